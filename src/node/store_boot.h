#pragma once

#include <string>
#include <vector>

#include "io/event_loop.h"
#include "metadata/generation_guard.h"
#include "node/data_directory.h"
#include "proto/records.pb.h"

namespace remora {

// Opens the store of one data directory and decides whether it can be trusted.
//
// A store records (boot count, log position) on its device and afterwards in etcd. One that is
// behind etcd's copy was rolled back, and one that etcd does not list has been declared lost. Both
// are formatted again, under a new id, so that their former members count as lost.
class StoreBoot {
 public:
  // `recorded` is the watermark that the previous boot left. The arguments outlive this object.
  StoreBoot(EventLoop& loop, metadata::GenerationGuard& key_values, DataDirectory& directory,
            const std::string& host_name, const proto::HostWatermark& recorded)
      : key_values_(key_values),
        directory_(directory),
        host_name_(host_name),
        recorded_(recorded),
        timer_(loop) {}

  // Checks that etcd is not older than the records in the store, and waits for a recovery if it is.
  // Checks the store, counts the boot, and raises each replica's promised epoch to the recorded
  // one. Retries for as long as etcd is unavailable. A store with a corrupt map is returned out of
  // service. Fails with kNotFound if the directory's file system is not mounted, and with
  // kFailedPrecondition if an operator must decide; nothing was erased in either case.
  void open_store(ResultCallback<Store*> done);
  // The same with a new store in place of the open one.
  void format_store(ResultCallback<Store*> done);
  // Returns the open store, whether or not it has passed its check, or null.
  Store* get_unchecked_store() const { return store_; }
  // Valid once a store has been returned.
  const std::string& get_mount_point() const { return state_.mount_point; }

 private:
  absl::Status check_mount_point() const;
  void start_opening(DataDirectory::OpenMode mode);
  void check_metadata();
  void check_watermark();
  void erase_store(int required_copy_count);
  void count_boot();
  void raise_promise(ReplicaId id);
  void finish_boot(absl::StatusOr<Store*> result);

  metadata::GenerationGuard& key_values_;
  DataDirectory& directory_;
  const std::string& host_name_;
  const proto::HostWatermark& recorded_;
  ResultCallback<Store*> done_;
  DataDirectory::State state_;
  Store* store_ = nullptr;
  bool was_frozen_ = false;  // The metadata was, so `recorded_` may be outdated.
  size_t unchecked_count_ = 0;
  absl::Status check_status_;
  size_t unraised_count_ = 0;
  int absent_watermark_count_ = 0;  // Erase checks that found another host without a watermark.
  std::vector<ReplicaId> retried_replicas_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
