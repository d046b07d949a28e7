#pragma once

#include <deque>

#include "store/format/resident_rows.h"
#include "store/log/log_scanner.h"
#include "store/page_log/page_log.h"

namespace remora::store {

// The rows of the map database that stay in memory.
struct LoadedCheckpoint {
  proto::StoreCheckpoint header;
  std::vector<std::pair<ReplicaKey, proto::ReplicaCheckpoint>> replicas;
  ResidentRows rows;
  std::unique_ptr<PageLog> page_log = std::make_unique<PageLog>();
};

struct LoadedStore {
  proto::Superblock superblock;
  Geometry geometry;
  LoadedCheckpoint checkpoint;
  RecoveredLog log;
};

// Reads the superblock, the last checkpoint and the log after it, and checks that they belong
// together and to this host. Changes nothing.
class StoreLoader {
 public:
  // `done` receives kNotFound if formatting is safe or requested, and kDataLoss for damage.
  // It may destroy this object.
  StoreLoader(EventLoop& loop, Disk& disk, MapDatabase& database, const StoreOptions& options,
              ResultCallback<LoadedStore> done);

 private:
  void load_checkpoint(const absl::StatusOr<proto::Superblock>& superblock);
  void load_page_log(const absl::StatusOr<proto::Superblock>& superblock);
  void run_job(MapDatabase::ReadJob job, Callback<void()> done);
  absl::Status check_store(const absl::StatusOr<proto::Superblock>& superblock,
                           const absl::Status& checkpoint_status);
  absl::Status check_geometry();
  void scan_log();
  void finish_loading(const absl::Status& status);

  Device device_;
  uint64_t disk_bytes_;
  const StoreOptions& options_;
  ResultCallback<LoadedStore> done_;
  LoadedStore store_;
  // In the order of the jobs' start. An element and `store_.checkpoint` belong to a running job.
  std::deque<absl::Status> job_statuses_;
  std::optional<LogScanner> scanner_;
};

}  // namespace remora::store
