#pragma once

#include <deque>
#include <span>

#include "node/cluster_id_watcher.h"
#include "node/restart_evidence.h"
#include "node/store_slot.h"
#include "node/watermark_writer.h"
#include "proto/host_control.pb.h"
#include "replication/protocol/host_context.h"

namespace remora {

// The stores of one host: one for each data directory, and those that it had and cannot find. Each
// directory has its own state machine, a StoreSlot. Thread ownership: one event loop.
//
// A store is identified by its id, never by its path. It enters service when it has passed its boot
// check and is in the host's watermark, independently of the others. A store that is not found is
// missing, and may return. It is declared lost only by discard_store(), or when every directory
// that the host has had, configured or not, is in service without it or is being formatted. Nothing
// but discard_store() erases data, and nothing but readmit_store() lets a lost store serve.
class StoreSet final : private StoreSlot::Listener {
 public:
  // `on_change` runs when get_stores() or is_opening_complete() may have changed. The arguments
  // outlive this object. See NodeOptions for the last two.
  StoreSet(EventLoop& loop, metadata::GenerationGuard& key_values, std::string host_name,
           std::span<DataDirectory* const> directories, Callback<void()> on_change,
           std::span<StoreWatermark> acknowledged_watermarks = {},
           std::span<RestartProof> restart_proofs = {});

  // Counts the boot and starts to open the stores. Waits for as long as etcd is unavailable. `done`
  // runs when the boot count is known: if etcd has no watermark, only once is_opening_complete().
  // With `has_guests`, check_configuration() never fails, because they can use other hosts' copies.
  void start(bool has_guests, StatusCallback done);
  // Declares `store` lost, and formats its directory unless it is missing. `done` runs when etcd
  // has recorded the loss. Fails with kAborted if the store has changed its state, or if etcd
  // took so long that the caller must decide again; the store is not formatted then.
  void discard_store(const DefectiveStore& store, StatusCallback done);
  // Fails if `path` no longer leads to the directory that was opened, as after an unmount, or if
  // the absent files of its damaged store have returned.
  void check_directory(const std::string& path, StatusCallback done);
  // Returns a lost, unverified or rolled-back store of the current list_defective_stores() to
  // service.
  void readmit_store(const DefectiveStore& store);
  // `done` runs when the store's label has the cluster's id and a revision from after this call,
  // unless its file system is full. An etcd that lacks an earlier record is then noticed, even if
  // the store no longer opens.
  void renew_label(StoreId id, StatusCallback done);
  // Adds to the reports why the store in `path` is not formatted.
  void set_retention_reason(const std::string& path, std::string reason);
  // Takes every store out of service for the rest of this boot, and closes those that were in it.
  // `on_change` runs inside the call, and never afterwards. `done` may run inside it too.
  void close_stores(Callback<void()> done);
  // `done` runs when etcd has the final watermarks of the closed stores, possibly inside the call.
  void await_final_watermark(Callback<void()> done);

  // The labels record it after the next refresh.
  void add_removed_host(Revision revision, const std::string& name) {
    context_.removed_hosts.emplace(revision, name);
  }

  size_t get_directory_count() const { return slots_.size(); }
  uint64_t get_boot_count() const { return watermark_.boot_count(); }
  // Changes only just before `on_change`. A store that is removed stays valid during that call.
  const HostStores& get_stores() const { return stores_; }
  std::vector<DefectiveStore> list_defective_stores() const;
  // For a recovery of the metadata: includes the stores that have not passed their check. Fails
  // with kUnavailable while one is being opened or waits for its mount, and after close_stores().
  absl::StatusOr<std::vector<StoreHandle*>> list_unchecked_stores() const;
  // True if no directory is being opened, and get_stores() reflects all of them.
  bool is_opening_complete() const;
  // Not OK if no store has opened and one was refused, which is an error of configuration.
  absl::Status check_configuration() const;
  std::vector<proto::StoreReport> make_reports() const;
  // Reports and defects follow the summaries, which are also refreshed periodically.
  void refresh_summaries() const;
  WatermarkWriter& get_writer() { return writer_; }

 private:
  void open_stores(metadata::Versioned<proto::HostWatermark> previous);
  const StoreSlot* find_open_slot(StoreId id) const;
  Revision get_watermark_revision() const override { return writer_.get_revision(); }
  void handle_slot_change(const StoreSlot& slot) override;
  void record_store(const StoreSlot& slot);
  void record_unopened_stores();
  void write_final_watermark(StoreHandle& store);
  bool is_omitted(const proto::HostWatermark::Directory& directory) const;
  absl::Status check_is_only_instance(const StoreSlot& slot) const;
  void remove_lost_stores();
  void schedule_refresh();
  // Writes the watermark, and then makes get_stores() equal to it.
  void publish_stores(Callback<void()> done);
  void create_cluster_id(const StoreSlot& slot, StatusCallback done);
  void update_labels();
  void save_labels(Revision revision);
  proto::HostWatermark make_watermark() const;
  bool has_slot(DirectoryState state) const;
  bool has_slot_in_transition() const;

  RestartEvidence evidence_;
  BootContext context_;
  Callback<void()> on_change_;
  std::span<StoreWatermark> acknowledged_watermarks_;
  StatusCallback on_started_;
  proto::HostWatermark watermark_;  // To be written, with the positions of the open stores.
  std::deque<StoreSlot> slots_;
  HostStores stores_;
  int unpublished_count_ = 0;
  int unwritten_final_count_ = 0;
  bool has_guests_ = false;
  bool is_updating_labels_ = false;
  Timer refresh_timer_{context_.loop};
  WatermarkWriter writer_;
  ClusterIdWatcher cluster_;
};

}  // namespace remora
