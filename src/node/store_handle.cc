#include "node/store_handle.h"

#include "io/cross_thread.h"

namespace remora {
namespace {

StoreSummary summarize_store(Store& store, const DataDirectory& directory) {
  const std::vector<DeletedReplica> markers = store.get_deleted_replicas();
  StoreSummary summary{.watermark = store.get_watermark(),
                       .usage = store.get_usage(),
                       .health = store.get_health(),
                       .is_unresponsive = store.get_activity().is_unresponsive,
                       .deleted_count = markers.size()};
  if (directory.is_file_system_full()) {
    summary.usage.is_file_system_full = true;
    summary.usage.available_bytes = 0;
  }
  for (const Replica* replica : store.get_replicas()) {
    summary.replicas.push_back({replica->get_info(), replica->get_promised_epoch(),
                                replica->get_commit_point(), replica->get_label()});
  }
  if (!markers.empty())
    summary.newest_deletion = std::ranges::max(markers, {}, &DeletedReplica::revision);
  return summary;
}

}  // namespace

// A summary visits every replica, and a start or a mass deletion runs a task for each. So the tasks
// that finish together share one. Thread ownership: the store's.
class StoreHandle::SummaryBatch : public std::enable_shared_from_this<SummaryBatch> {
 public:
  // Only the first of a batch receives the summary.
  using Completion = Callback<void(const absl::Status&, std::optional<StoreSummary>)>;

  SummaryBatch(Store& store, DataDirectory& directory) : store_(&store), directory_(directory) {}

  void add_result(const absl::Status& status, Completion done) {
    if (store_ == nullptr) return;
    if (results_.empty())
      directory_.get_loop().defer([self = shared_from_this()] { self->send_results(); });
    results_.emplace_back(status, std::move(done));
  }
  // Precedes the closing of the store.
  void release_store() {
    send_results();
    store_ = nullptr;
  }

 private:
  void send_results() {
    if (results_.empty()) return;
    std::optional summary = summarize_store(*store_, directory_);
    for (auto& [status, done] : std::exchange(results_, {}))
      done(status, std::exchange(summary, std::nullopt));
  }

  Store* store_;
  DataDirectory& directory_;
  std::vector<std::pair<absl::Status, Completion>> results_;
};

void StoreHandle::inspect(ResultCallback<DataDirectory::State> done) {
  get_store_loop().post(
      [&directory = directory_, done = bind_to_loop(loop_, std::move(done))]() mutable {
        directory.inspect(std::move(done));
      });
}

void StoreHandle::write_label(DirectoryLabel label, StatusCallback done) {
  label_ = std::move(label);
  label_waiters_.push_back(std::move(done));
  if (!is_writing_label_) start_label_write();
}

void StoreHandle::start_label_write() {
  is_writing_label_ = !label_waiters_.empty();
  if (!is_writing_label_) return;
  auto finish = [this,
                 waiters = std::exchange(label_waiters_, {})](const absl::Status& status) mutable {
    for (StatusCallback& done : waiters) done(status);
    start_label_write();
  };
  get_store_loop().post(
      [&directory = directory_, label = label_,
       done = bind_to_loop(loop_, label_lifetime_.guard(std::move(finish)))]() mutable {
        directory.write_label(label, std::move(done));
      });
}

void StoreHandle::open_store(DataDirectory::OpenMode mode, StatusCallback done) {
  release_store();
  auto finish = bind_to_loop(
      loop_, lifetime_.guard([this, done = std::move(done)](const absl::StatusOr<Store*>& store,
                                                            StoreSummary summary) mutable {
        store_ = store.value_or(nullptr);
        if (store_ != nullptr) batch_ = std::make_shared<SummaryBatch>(*store_, directory_);
        summary_ = std::move(summary);
        opened_watermark_ = summary_.watermark;
        done(store.status());
      }));
  get_store_loop().post([&directory = directory_, mode, finish = std::move(finish)]() mutable {
    directory.open_store(mode, [&directory, finish = std::move(finish)](
                                   const absl::StatusOr<Store*>& store) mutable {
      finish(store, store.ok() ? summarize_store(**store, directory) : StoreSummary());
    });
  });
}

void StoreHandle::run_task(Task task, StatusCallback done) {
  if (store_ == nullptr) return;
  auto finish = bind_to_loop(
      loop_,
      lifetime_.guard([this, done = std::move(done)](const absl::Status& status,
                                                     std::optional<StoreSummary> summary) mutable {
        if (summary) summary_ = *std::move(summary);
        done(status);
      }));
  get_store_loop().post([batch = batch_, store = store_, task = std::move(task),
                         finish = std::move(finish)]() mutable {
    task(*store, [batch, finish = std::move(finish)](const absl::Status& status) mutable {
      batch->add_result(status, std::move(finish));
    });
  });
}

void StoreHandle::refresh_summary(Callback<void()> done) {
  if (store_ == nullptr || std::exchange(is_refreshing_, true)) return;
  const auto check_log = [&directory = directory_](Store& store, StatusCallback finish) {
    // An idle store makes no sync by itself.
    if (store.get_health().ok() && directory.is_log_deleted()) {
      return store.write_checkpoint(std::move(finish));
    }
    finish(absl::OkStatus());
  };
  run_task(check_log, [this, done = std::move(done)](const absl::Status&) mutable {
    is_refreshing_ = false;
    done();
  });
}

void StoreHandle::close_store(Callback<void()> done) {
  release_batch();
  get_store_loop().post([&directory = directory_, store = std::exchange(store_, nullptr),
                         done = bind_to_loop(loop_, std::move(done))]() mutable {
    directory.close_open_store(*store, std::move(done));
  });
}

void StoreHandle::release_store() {
  release_batch();
  store_ = nullptr;
  is_refreshing_ = false;
  lifetime_.reset();
}

void StoreHandle::release_batch() {
  if (batch_ != nullptr)
    get_store_loop().post([batch = std::exchange(batch_, nullptr)] { batch->release_store(); });
}

}  // namespace remora
