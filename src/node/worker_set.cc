#include "node/worker_set.h"

#include "base/parallel.h"
#include "metadata/keys.h"

namespace remora {

WorkerSet::WorkerSet(const WorkerContext& context, const NodeThreads& node_threads,
                     size_t directory_count, Callback<void()> on_loaded)
    : loop_(context.control.loop),
      store_worker_count_(std::min(directory_count, node_threads.io.size())),
      first_volume_index_(node_threads.io.size()) {
  std::vector<NodeThread> threads = node_threads.io;
  for (const NodeThread& thread : node_threads.volumes) threads.push_back(thread);
  for (const NodeThread& thread : threads) workers_.emplace_back(thread.loop);
  const auto start_worker = [&](const NodeThread& thread, const auto& finish) {
    Worker& worker = workers_[&thread - threads.data()];
    IoWorker::Events events{
        bind_to_loop(loop_, finish),
        [this, &loop = thread.loop](const auto& latencies, bool is_for_all_stores) {
          share_commit_latencies(latencies, is_for_all_stores, loop.get_time());
        },
        std::bind_front(&WorkerSet::is_any_thread_copying, this),
        [this](const Rewrite& rewrite, Rewrite::StartCallback start) {
          post_task(0, [rewrite, start = std::move(start)](IoWorker& first_worker) mutable {
            first_worker.acquire_rewrite(rewrite, std::move(start));
          });
        },
        worker.copy_end_time};
    thread.loop.post([&worker, context, thread, events = std::move(events)]() mutable {
      worker.state = std::make_unique<IoWorker>(context, thread, std::move(events));
    });
  };
  run_in_parallel(threads, start_worker, std::move(on_loaded));
  for (const auto& [id, suspended] : context.exporter.list_suspended_attachments()) {
    if (suspended.volume_id == VolumeId()) continue;
    suspended_keys_[suspended.volume_id] =
        metadata::get_attachment_key(context.control.host_name, suspended.volume_id);
  }
  attachment_watch_ =
      context.control.key_values.watch(metadata::get_attachment_prefix(context.control.host_name),
                                       std::bind_front(&WorkerSet::handle_attachment_update, this));
}

void WorkerSet::update_stores(const HostStores& stores) {
  const auto is_open = [](const HostStores& set, StoreId id) {
    return set.contains(id) && set.at(id) != nullptr;
  };
  for (const auto& [id, store] : stores_) {
    if (const auto index = find_worker(rpc::Route::to_store(id)); index && !is_open(stores, id)) {
      post_task(*index, [id](IoWorker& worker) { worker.remove_store(id); });
    }
  }
  const HostStores previous = std::exchange(stores_, stores);
  for (const auto& [id, store] : stores_) {
    if (const auto index = find_worker(rpc::Route::to_store(id)); index && !is_open(previous, id)) {
      store->run_task([&worker = workers_[*index], continuity = store->get_continuity()](
                          Store& opened, StatusCallback /*finish*/) {
        worker.state->add_store(opened, continuity);
      });
    }
  }
}

void WorkerSet::run_on_members(StoreId id,
                               Callback<void(MemberService&, StatusCallback finish)> task,
                               StatusCallback done) {
  const std::optional<size_t> index = find_worker(rpc::Route::to_store(id));
  if (!index) return;
  stores_.at(id)->run_task(
      [&worker = workers_[*index], id, task = std::move(task)](Store&,
                                                               StatusCallback finish) mutable {
        task(worker.state->get_members(id), std::move(finish));
      },
      std::move(done));
}

void WorkerSet::send_store_conditions(size_t index) {
  StoreConditions conditions;
  for (const auto& [id, store] : stores_) {
    StoreCondition& condition = conditions[id];
    if (store == nullptr) continue;
    const StoreSummary& summary = store->get_summary();
    condition = {true, summary.health.ok(), summary.usage.available_bytes};
  }
  post_task(index, [conditions = std::move(conditions)](IoWorker& worker) mutable {
    worker.set_store_conditions(std::move(conditions));
  });
}

std::optional<size_t> WorkerSet::find_worker(const rpc::Route& route) {
  if (route.target == rpc::Route::Target::kVolume) {
    const VolumeId id(route.id);
    return assignments_.contains(id) ? assignments_.at(id).index : assign_volume(id);
  }
  const auto store = stores_.find(StoreId(route.id));
  if (route.target != rpc::Route::Target::kStore || store == stores_.end() ||
      store->second == nullptr)
    return std::nullopt;
  return std::ranges::find(workers_, &store->second->get_store_loop(),
                           [](const Worker& worker) { return &worker.loop; }) -
         workers_.begin();
}

size_t WorkerSet::assign_volume(VolumeId id, bool is_guest_paused) {
  const auto [entry, is_new] = assignments_.try_emplace(id);
  Assignment& assignment = entry->second;
  if (is_new) {
    const auto first = workers_.begin() + static_cast<ptrdiff_t>(first_volume_index_);
    const auto shared_count =
        std::clamp(static_cast<ptrdiff_t>(first_volume_index_ - store_worker_count_), ptrdiff_t{1},
                   workers_.end() - first);
    const auto last = is_guest_paused ? first + shared_count : workers_.end();
    assignment.index =
        std::ranges::min_element(first, last, {}, &Worker::volume_count) - workers_.begin();
  }
  if (!std::exchange(assignment.is_counted, true)) ++workers_[assignment.index].volume_count;
  return assignment.index;
}

void WorkerSet::handle_attachment_update(const WatchUpdate& update) {
  std::vector<WatchUpdate> updates(get_count(), {.is_snapshot = update.is_snapshot});
  for (const auto& [id, key] : std::exchange(suspended_keys_, {}))
    updates[assign_volume(id)].changes.push_back({.key = key});
  for (const KeyValue& change : update.changes) {
    const auto id = metadata::parse_trailing_id(change.key);
    if (!id) continue;
    const size_t index = assign_volume(VolumeId(*id));
    updates[index].changes.push_back(change);
    if (change.revision != 0) continue;
    assignments_.at(VolumeId(*id)).is_counted = false;
    --workers_[index].volume_count;
  }
  for (size_t index = 0; index < get_count(); ++index) {
    if (!update.is_snapshot && updates[index].changes.empty()) continue;
    post_task(index, [part = std::move(updates[index])](IoWorker& worker) {
      worker.get_attachments().handle_watch_update(part);
    });
  }
}

// These two run on any I/O thread.
bool WorkerSet::is_any_thread_copying(Instant now) const {
  return std::ranges::any_of(
      workers_, [&](const Worker& worker) { return now <= worker.copy_end_time.load(); });
}

void WorkerSet::share_commit_latencies(const std::vector<Duration>& latencies,
                                       bool is_for_all_stores, Instant now) {
  for (size_t index = 0; index < workers_.size(); ++index) {
    const bool is_copying = now <= workers_[index].copy_end_time.load();
    if (!is_copying && (!is_for_all_stores || index >= store_worker_count_)) continue;
    post_task(index, [latencies](IoWorker& worker) { worker.record_commit_latencies(latencies); });
  }
}

}  // namespace remora
