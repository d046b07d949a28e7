#pragma once

#include <string>
#include <vector>

#include "io/event_loop.h"
#include "metadata/generation_guard.h"
#include "metadata/host_directory.h"
#include "node/data_directory.h"
#include "proto/records.pb.h"

namespace remora {

// What the boots of a host's stores share. It outlives them.
struct BootContext {
  EventLoop& loop;
  metadata::GenerationGuard& key_values;
  const metadata::HostDirectory& hosts;
  std::string host_name;
  size_t directory_count = 0;
  proto::HostWatermark recorded;  // By the previous boot.
};

// Opens the store of one data directory and decides whether it can be trusted.
//
// A store records (boot count, log position) on its device and afterwards in etcd. One that is
// behind etcd's copy was rolled back, and one that etcd does not list has been declared lost. Both
// are formatted again, under a new id, so that their former members count as lost.
class StoreBoot {
 public:
  // The arguments outlive this object.
  StoreBoot(const BootContext& context, DataDirectory& directory)
      : context_(context), directory_(directory), timer_(context.loop) {}

  // Checks that etcd is not older than the records in the store, and waits for a recovery if it is.
  // Checks the store, counts the boot, and raises each replica's promised epoch to the recorded
  // one. Retries for as long as etcd is unavailable. A store with a corrupt map is returned out of
  // service. Fails with kNotFound if the directory's file system is not mounted, with kDataLoss if
  // is_damaged(), and with kFailedPrecondition if an operator must decide; nothing was erased then.
  void open_store(ResultCallback<Store*> done);
  // The same with a new store in place of the open one.
  void format_store(ResultCallback<Store*> done);
  // True if the directory holds a store that is too damaged to open.
  bool is_damaged() const { return is_damaged_; }
  // Returns the open store, unless it has failed its check, or null.
  Store* get_unchecked_store() const { return store_; }
  // Valid once a store has been returned.
  const std::string& get_mount_point() const { return state_.mount_point; }

 private:
  absl::Status check_mount_point() const;
  void create_store();
  void start_opening(DataDirectory::OpenMode mode);
  void report_damage(const absl::Status& cause);
  void check_metadata();
  void check_watermark();
  void erase_store(int required_copy_count);
  void refuse_erasure(std::string_view reason);
  void count_boot();
  void raise_promise(ReplicaId id);
  void finish_boot(absl::StatusOr<Store*> result);

  const BootContext& context_;
  DataDirectory& directory_;
  ResultCallback<Store*> done_;
  DataDirectory::State state_;
  Store* store_ = nullptr;
  bool is_damaged_ = false;
  bool was_frozen_ = false;  // The metadata was, so the recorded watermark may be outdated.
  bool has_missed_recovery_ = false;  // All its replicas are from an earlier generation.
  size_t unchecked_count_ = 0;
  absl::Status check_status_;
  size_t unraised_count_ = 0;
  int absent_watermark_count_ = 0;  // Erase checks that found another host without a watermark.
  std::vector<ReplicaId> retried_replicas_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
