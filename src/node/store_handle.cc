#include "node/store_handle.h"

#include "io/cross_thread.h"

namespace remora {
namespace {

StoreSummary summarize_store(Store& store) {
  const std::vector<DeletedReplica> markers = store.get_deleted_replicas();
  StoreSummary summary{.watermark = store.get_watermark(),
                       .usage = store.get_usage(),
                       .health = store.get_health(),
                       .is_unresponsive = store.get_activity().is_unresponsive,
                       .deleted_count = markers.size()};
  for (const Replica* replica : store.get_replicas()) {
    summary.replicas.push_back(
        {replica->get_info(), replica->get_promised_epoch(), replica->get_label()});
  }
  if (!markers.empty())
    summary.newest_deletion = std::ranges::max(markers, {}, &DeletedReplica::revision);
  return summary;
}

}  // namespace

void StoreHandle::inspect(ResultCallback<DataDirectory::State> done) {
  get_store_loop().post(
      [&directory = directory_, done = bind_to_loop(loop_, std::move(done))]() mutable {
        directory.inspect(std::move(done));
      });
}

void StoreHandle::write_watermark_revision(Revision revision, StatusCallback done) {
  get_store_loop().post(
      [&directory = directory_, revision, done = bind_to_loop(loop_, std::move(done))]() mutable {
        directory.write_watermark_revision(revision, std::move(done));
      });
}

void StoreHandle::open_store(DataDirectory::OpenMode mode, StatusCallback done) {
  store_ = nullptr;
  is_refreshing_ = false;
  lifetime_.reset();
  auto finish = bind_to_loop(
      loop_, lifetime_.guard([this, done = std::move(done)](const absl::StatusOr<Store*>& store,
                                                            StoreSummary summary) mutable {
        store_ = store.value_or(nullptr);
        summary_ = std::move(summary);
        done(store.status());
      }));
  get_store_loop().post([&directory = directory_, mode, finish = std::move(finish)]() mutable {
    directory.open_store(mode,
                         [finish = std::move(finish)](const absl::StatusOr<Store*>& store) mutable {
                           finish(store, store.ok() ? summarize_store(**store) : StoreSummary());
                         });
  });
}

void StoreHandle::run_task(Task task, StatusCallback done) {
  if (store_ == nullptr) return;
  auto finish = bind_to_loop(
      loop_, lifetime_.guard([this, done = std::move(done)](const absl::Status& status,
                                                            StoreSummary summary) mutable {
        summary_ = std::move(summary);
        done(status);
      }));
  get_store_loop().post(
      [store = store_, task = std::move(task), finish = std::move(finish)]() mutable {
        task(*store, [store, finish = std::move(finish)](const absl::Status& status) mutable {
          finish(status, summarize_store(*store));
        });
      });
}

void StoreHandle::refresh_summary() {
  if (store_ == nullptr || std::exchange(is_refreshing_, true)) return;
  run_task([](Store&, StatusCallback finish) { finish(absl::OkStatus()); },
           [this](const absl::Status&) { is_refreshing_ = false; });
}

void StoreHandle::close_store(Callback<void()> done) {
  get_store_loop().post(
      [store = std::exchange(store_, nullptr),
       done = bind_to_loop(loop_, std::move(done))]() mutable { store->close(std::move(done)); });
}

}  // namespace remora
