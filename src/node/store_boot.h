#pragma once

#include <array>
#include <set>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "metadata/generation_guard.h"
#include "node/directory_state.h"
#include "node/store_handle.h"
#include "proto/records.pb.h"

namespace remora {

// What the boots of a host's stores share. It outlives them.
struct BootContext {
  EventLoop& loop;
  metadata::GenerationGuard& key_values;
  std::string host_name;
  metadata::Versioned<proto::HostWatermark> previous;  // As the previous boot left it in etcd.
  std::set<StoreId> lost_ids;                          // Declared lost in this boot.
};

// Opens the store of one data directory and decides whether it can be trusted. Erases data only in
// format_store().
//
// A store records (boot count, log position) on its device and afterwards in the host's watermark
// in etcd. One that is behind etcd's copy was rolled back, and one that etcd does not list has been
// declared lost. Conversely, the directory records the watermark's revision, which reveals a
// rollback of etcd even if the store is damaged or has been formatted.
class StoreBoot {
 public:
  // Receives the result of each of the next four methods, and kFilesRestored. `failure` is for the
  // operator.
  using EventCallback = Callback<void(DirectoryEvent event, absl::Status failure)>;

  // `context` and `directory` outlive this object.
  StoreBoot(const BootContext& context, DataDirectory& directory, EventCallback on_event)
      : context_(context),
        directory_(context.loop, directory),
        on_event_(std::move(on_event)),
        timer_(context.loop) {}

  // Checks that etcd is not older than what the directory knows, and waits for a recovery if it is.
  // Checks the store, counts the boot, and raises each replica's promised epoch to the recorded
  // one. Retries for as long as etcd is unavailable. A store with a corrupt map passes the check.
  void open_store();
  // Replaces the store by an empty one. `watermark_revision` is the latest.
  void format_store(Revision watermark_revision);
  // Continues after kFoundOutdated, as if the store matched its watermark.
  void readmit_store() { count_boot(); }
  // Reports kFoundOutdated for the open store.
  void report_outdated_store(bool is_rolled_back);

  // Records the revision, unless the store has the same replicas as at the last call.
  void save_watermark_revision(Revision revision);

  // Null unless the store is open. It may not have passed its check.
  StoreHandle* get_store() const { return store_; }
  const std::string& get_mount_point() const { return state_.mount_point; }
  bool has_served() const { return state_.watermark_revision != 0; }
  // After kFoundOutdated: true if the store may lack writes that it has acknowledged.
  bool is_rolled_back() const { return is_rolled_back_; }
  // After kFoundDamaged or kFoundOutdated: fails if etcd may not list all of the store's volumes.
  absl::Status check_volumes_are_listed() const;

 private:
  absl::Status check_mount_point() const;
  void start_opening(DataDirectory::OpenMode mode);
  void report_damage(const absl::Status& cause);
  void poll_absent_files();
  bool is_watermark_outdated() const;
  void require_recovery(StatusCallback done);
  bool has_missed_recovery() const;
  void check_metadata();
  void check_deletion(const DeletedReplica& marker, StatusCallback done);
  void check_watermark();
  void count_boot();
  void raise_promise(const ReplicaInfo& replica);
  void finish_boot();
  void fail_boot(const absl::Status& failure);

  const BootContext& context_;
  StoreHandle directory_;
  EventCallback on_event_;
  DataDirectory::State state_;
  StoreHandle* store_ = nullptr;
  bool is_rolled_back_ = false;
  bool was_frozen_ = false;          // The metadata was, so the previous watermark may be outdated.
  bool has_saved_revision_ = false;  // In this boot.
  // The generation, and the numbers of replicas and deleted ones, at the last saved revision.
  std::optional<std::array<uint64_t, 3>> saved_counts_;
  std::set<ReplicaId> checked_replicas_;  // A repeated check_metadata() skips these.
  size_t unchecked_count_ = 0;
  absl::Status check_status_;
  size_t unraised_count_ = 0;
  std::vector<ReplicaInfo> retried_replicas_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
