#include "simulation/io/process.h"

#include "base/check.h"

namespace remora::sim {
namespace {

constexpr __int128_t kPermille = 1000;

}  // namespace

Process::Process(Scheduler& scheduler, std::string name, ProcessOptions options)
    : scheduler_(scheduler), name_(std::move(name)), options_(options) {}

Process::~Process() { drop_callbacks(); }

Instant Process::get_time() {
  const int64_t elapsed_ns = scheduler_.get_time().count() * options_.clock_rate_permille / 1000;
  return Instant(options_.clock_offset + Duration(elapsed_ns));
}

EventLoop::TimerId Process::start_timer(Instant deadline, Callback<void()> callback) {
  const int64_t elapsed_ns = (deadline.time_since_epoch() - options_.clock_offset).count();
  const int64_t rate = options_.clock_rate_permille;
  const Duration true_deadline(static_cast<int64_t>((elapsed_ns * kPermille + rate - 1) / rate));
  const TimerId id = scheduler_.add_event(true_deadline, this, true, std::move(callback));
  if (is_crashed_) cancel_timer(id);
  return id;
}

void Process::post(Duration delay, Callback<void()> callback) {
  if (is_crashed_) return;
  scheduler_.add_event(scheduler_.get_time() + delay, this, false, std::move(callback));
}

void Process::post_message(Duration& last_message_time, Callback<void()> callback) {
  const Duration now = scheduler_.get_time();
  last_message_time =
      std::max(last_message_time + 1ns, now + options_.message_latency.draw_delay(get_random()));
  post(last_message_time - now, std::move(callback));
}

void Process::defer(Callback<void()> callback) { add_to_iteration(deferred_, std::move(callback)); }

void Process::defer_flush(Callback<void()> callback) {
  add_to_iteration(flushes_, std::move(callback));
}

void Process::add_to_iteration(std::vector<Callback<void()>>& queue, Callback<void()> callback) {
  if (is_crashed_) return;
  queue.push_back(std::move(callback));
  if (std::exchange(is_iteration_open_, true)) return;
  post(get_random().draw_duration(0s, options_.max_iteration_duration),
       [this] { finish_iteration(); });
}

void Process::finish_iteration() {
  // More batches than this are a loop of deferred callbacks, which would never let time advance.
  constexpr int kMaxBatchCount = 100'000;
  for (int batch_count = 0; !deferred_.empty() || !flushes_.empty(); ++batch_count) {
    REMORA_CHECK_LT(batch_count, kMaxBatchCount);
    running_batch_.swap(deferred_.empty() ? flushes_ : deferred_);
    for (Callback<void()>& callback : running_batch_) callback();
    running_batch_.clear();
  }
  is_iteration_open_ = false;
}

void Process::resume() {
  is_paused_ = false;
  scheduler_.resume_events(std::exchange(suspended_events_, {}));
}

void Process::crash(CrashKind kind) {
  ++crash_count_;
  REMORA_CHECK(scheduler_.get_running_process() != this);
  is_crashed_ = true;
  for (Callback<void(CrashKind)>& handler : crash_handlers_) handler(kind);
  drop_callbacks();
}

void Process::drop_callbacks() {
  is_crashed_ = true;
  is_paused_ = false;
  is_iteration_open_ = false;
  incarnation_.reset();
  suspended_events_.clear();
  deferred_.clear();
  flushes_.clear();
  scheduler_.cancel_events(*this);
}

void Process::add_crash_handler(Callback<void(CrashKind)> handler) {
  crash_handlers_.push_back(std::move(handler));
}

}  // namespace remora::sim
