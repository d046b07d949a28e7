#pragma once

#include <deque>

#include "node/io_worker.h"
#include "node/store_handle.h"

namespace remora {

// The control thread's side of a host's I/O threads: which of them runs each store and volume, and
// messages to them. It exists for as long as they run.
class WorkerSet {
 public:
  // A thread that is blocked for longer, as by a device, no longer delays queries.
  static constexpr Duration kQueryTimeout = 1s;

  // `on_loaded` runs once every attachment that the records named at the start has its socket.
  WorkerSet(const WorkerContext& context, const NodeThreads& node_threads, size_t directory_count,
            Callback<void()> on_loaded);

  size_t get_count() const { return workers_.size(); }
  // A store that is absent or null in `stores` leaves its thread before any later task runs there.
  void update_stores(const HostStores& stores);
  const HostStores& get_stores() const { return stores_; }
  // As StoreHandle::run_task(). Does nothing unless the store is open.
  void run_on_members(StoreId id, Callback<void(MemberService&, StatusCallback finish)> task,
                      StatusCallback done);
  void send_store_conditions(size_t index);
  // Returns nothing for a store that is not open. Assigns a volume that never had a thread.
  std::optional<size_t> find_worker(const rpc::Route& route);
  // A volume keeps its worker until the daemon stops.
  // One whose guest is paused shares the connections of the first workers, to need few handshakes.
  size_t assign_volume(VolumeId id, bool is_guest_paused = false);

  // Runs task(IoWorker&) on that worker's thread. Thread-safe.
  template <class Function>
  void post_task(size_t index, Function task) {
    Worker& worker = workers_[index];
    worker.loop.post([&worker, task = std::move(task)]() mutable { task(*worker.state); });
  }

  // Runs query(IoWorker&) on every thread. The result of one that does not answer in time is empty.
  template <class Function, class Result = std::invoke_result_t<Function, IoWorker&>>
  void query_workers(const Function& query,
                     std::type_identity_t<Callback<void(std::vector<std::optional<Result>>)>> done);

  // Called on that thread, after its loop has stopped for good.
  void destroy_worker(size_t index) { workers_[index].state.reset(); }

 private:
  struct Worker {
    EventLoop& loop;
    std::unique_ptr<IoWorker> state{};  // Only `loop` may use it.
    size_t volume_count = 0;
    bool is_overdue = false;
    std::atomic<Instant> copy_end_time{Instant::min()};  // See IoWorker::Events.
  };
  struct Assignment {
    size_t index = 0;
    bool is_counted = false;  // False once no record names an attachment on this host.
  };

  void handle_attachment_update(const WatchUpdate& update);
  bool is_any_thread_copying(Instant now) const;
  void share_commit_latencies(const std::vector<Duration>& latencies, bool is_for_all_stores,
                              Instant now);

  EventLoop& loop_;
  std::deque<Worker> workers_;
  const size_t store_worker_count_;  // The first ones.
  const size_t first_volume_index_;
  HostStores stores_;
  std::map<VolumeId, Assignment> assignments_;
  // The first snapshot also loads the volumes of the previous daemon's connections.
  std::map<VolumeId, std::string> suspended_keys_;
  Lifetime lifetime_;
  std::unique_ptr<KeyValueStore::Watch> attachment_watch_;
};

template <class Function, class Result>
void WorkerSet::query_workers(
    const Function& query,
    std::type_identity_t<Callback<void(std::vector<std::optional<Result>>)>> done) {
  struct State {
    std::vector<std::optional<Result>> results;
    decltype(done) on_results;
    size_t pending_count = 0;
    EventLoop::TimerId timer_id = 0;
  };
  const auto state =
      std::make_shared<State>(std::vector<std::optional<Result>>(get_count()), std::move(done));
  for (size_t index = 0; index < get_count(); ++index) {
    if (workers_[index].is_overdue) continue;
    ++state->pending_count;
    auto store_result = lifetime_.guard([this, state, index](Result result) {
      if (!state->on_results) return;
      state->results[index] = std::move(result);
      if (--state->pending_count > 0) return;
      loop_.cancel_timer(state->timer_id);
      state->on_results(std::move(state->results));
    });
    post_task(index, [query, finish = bind_to_loop(loop_, std::move(store_result))](
                         IoWorker& worker) mutable { finish(query(worker)); });
  }
  state->timer_id = loop_.start_timer(
      loop_.get_time() + (state->pending_count > 0 ? kQueryTimeout : 0s),
      lifetime_.guard([this, state] {
        for (size_t index = 0; index < get_count(); ++index) {
          if (state->results[index] || std::exchange(workers_[index].is_overdue, true)) continue;
          workers_[index].loop.post(bind_to_loop(
              loop_, lifetime_.guard([this, index] { workers_[index].is_overdue = false; })));
        }
        std::exchange(state->on_results, {})(std::move(state->results));
      }));
}

}  // namespace remora
