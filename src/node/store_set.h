#pragma once

#include <deque>
#include <optional>
#include <span>

#include "node/store_boot.h"
#include "node/watermark_writer.h"
#include "proto/host_control.pb.h"
#include "replication/protocol/host_context.h"

namespace remora {

// The stores of one host: one for each data directory, and those that it had and cannot find.
//
// A store is identified by its id, never by its path. It enters service when it has passed its boot
// check and is in the host's watermark, independently of the others. A store that is not found is
// missing, and may return. It is declared lost, for good, only when every data directory is in
// service without it.
class StoreSet {
 public:
  // `on_change` runs when get_stores() or is_settled() may have changed. The arguments outlive this
  // object.
  StoreSet(EventLoop& loop, metadata::GenerationGuard& key_values,
           const metadata::HostDirectory& hosts, std::string host_name,
           std::span<DataDirectory* const> directories, Callback<void()> on_change);

  // Counts the boot and starts to open the stores. Waits for as long as etcd is unavailable. `done`
  // runs when the boot count is known: if etcd has no watermark, only once is_settled().
  void start(StatusCallback done);
  // Declares a failed store lost, and formats its directory.
  void format_store(StoreId id);
  // Formats each directory whose store is too damaged to open.
  void format_damaged_stores();
  // Takes every store out of service for the rest of this boot, and closes those that were in it.
  // `on_change` runs inside the call, and never afterwards. `done` may run inside it too.
  void close_stores(Callback<void()> done);

  uint64_t get_boot_count() const { return watermark_.boot_count(); }
  // Changes only just before `on_change`. A store that is removed stays valid during that call.
  const HostStores& get_stores() const { return stores_; }
  // For a recovery of the metadata: includes the stores whose boot check waits for it. Fails with
  // kUnavailable while one is being opened or waits for its mount, and after close_stores().
  absl::StatusOr<std::vector<Store*>> list_unchecked_stores() const;
  // True if no directory is being opened, and get_stores() reflects all of them.
  bool is_settled() const;
  bool has_damaged_store() const;
  // Not OK if no store is in service and one was refused, which is an error of configuration.
  absl::Status check_configuration() const;
  std::vector<proto::StoreReport> make_reports() const;
  WatermarkWriter& get_writer() { return writer_; }

 private:
  struct Slot {
    Slot(const BootContext& context, DataDirectory& directory);

    const std::string path;
    StoreBoot boot;
    Store* store = nullptr;  // Once it has passed its boot check.
    bool is_opening = true;
    absl::Status failure;  // Why it has no store.
    Timer retry_timer;
  };

  void open_stores(proto::HostWatermark recorded);
  void open_store(Slot& slot);
  void handle_boot(Slot& slot, absl::StatusOr<Store*> store);
  void record_store(Slot& slot);
  void remove_lost_stores();
  // Writes the watermark, and then makes get_stores() equal to it.
  void publish_stores(Callback<void()> done);
  proto::HostWatermark make_watermark() const;
  const Slot* find_slot(uint64_t store_id) const;
  const Slot* find_slot(const std::string& path) const;

  BootContext context_;
  Callback<void()> on_change_;
  StatusCallback on_started_;
  proto::HostWatermark watermark_;  // To be written, with the positions of the open stores.
  std::deque<Slot> slots_;
  HostStores stores_;
  int unpublished_count_ = 0;
  bool is_closed_ = false;
  WatermarkWriter writer_;
};

}  // namespace remora
