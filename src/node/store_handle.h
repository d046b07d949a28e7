#pragma once

#include <map>
#include <memory>
#include <optional>

#include "node/data_directory.h"
#include "replication/member/store_continuity.h"

namespace remora {

// A copy of what the control thread needs of a store.
struct StoreSummary {
  struct ReplicaEntry {
    ReplicaInfo info;
    Epoch promised_epoch;
    Sequence commit_point;
    std::string label;
  };

  StoreWatermark watermark;
  StoreUsage usage;
  absl::Status health;
  bool is_unresponsive = false;
  std::vector<ReplicaEntry> replicas;
  size_t deleted_count = 0;
  std::optional<DeletedReplica> newest_deletion;
};

// The control thread's access to a data directory and its store, which belong to an I/O thread.
// Calls other than write_label() take effect in order, also with other callbacks that are posted to
// that thread. Nothing waits for it, so a device that hangs delays only its own completions.
class StoreHandle {
 public:
  // Runs on the store's thread, where it calls `finish` once.
  using Task = Callback<void(Store&, StatusCallback finish)>;

  // `directory` exists for as long as its thread runs.
  StoreHandle(EventLoop& loop, DataDirectory& directory) : loop_(loop), directory_(directory) {}

  EventLoop& get_store_loop() const { return directory_.get_loop(); }
  // These four are those of DataDirectory.
  const std::string& get_path() const { return directory_.get_path(); }
  void inspect(ResultCallback<DataDirectory::State> done);
  void open_store(DataDirectory::OpenMode mode, StatusCallback done);
  void write_label(DirectoryLabel label, StatusCallback done);

  // What the directory has recorded, or is about to.
  const DirectoryLabel& get_label() const { return label_; }
  void set_label(const DirectoryLabel& label) { label_ = label; }
  // As of the last open_store() or task that has completed.
  const StoreSummary& get_summary() const { return summary_; }
  // As of the last open_store().
  const StoreWatermark& get_opened_watermark() const { return opened_watermark_; }
  // Set before the store enters service.
  const StoreContinuity& get_continuity() const { return continuity_; }
  void set_continuity(const StoreContinuity& continuity) { continuity_ = continuity; }
  // Does nothing unless the last open_store() has succeeded.
  void run_task(Task task, StatusCallback done = [](const absl::Status&) {});
  // Does nothing while an earlier refresh is pending.
  void refresh_summary(Callback<void()> done = [] {});
  // The store is open. No task starts afterwards.
  void close_store(Callback<void()> done);
  // Leaves the closing to the directory. No task starts or completes, nor a pending open_store().
  void release_store();

 private:
  class SummaryBatch;

  void start_label_write();
  void release_batch();

  EventLoop& loop_;
  DataDirectory& directory_;
  Store* store_ = nullptr;               // Only its own thread may use it.
  std::shared_ptr<SummaryBatch> batch_;  // The same.
  DirectoryLabel label_;
  bool is_writing_label_ = false;
  std::vector<StatusCallback> label_waiters_;  // For the next write, which they share.
  StoreSummary summary_;
  StoreWatermark opened_watermark_;
  StoreContinuity continuity_;
  bool is_refreshing_ = false;
  Lifetime label_lifetime_;
  Lifetime lifetime_;  // Reset when the store is replaced.
};

// A host's stores that are not lost. One that is missing, closed or still being opened is null.
using HostStores = std::map<StoreId, StoreHandle*>;

}  // namespace remora
