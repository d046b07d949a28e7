#include "store/log/write_throttle.h"

#include <algorithm>

namespace remora::store {
namespace {

// Freed segments take effect within the longer period.
constexpr Duration kMinTimerPeriod = 100us;
constexpr Duration kMaxTimerPeriod = 2ms;

}  // namespace

void WriteThrottle::complete_request(ReplicaKey owner, uint64_t block_count, IoError error,
                                     Disk::Completion done) {
  if (!queues_.contains(owner) && (block_count == 0 || get_block_delay() == Duration::zero()))
    return run_completion(error, done);
  if (block_count > 0 && kind_ == Kind::kAppends) ++device_.get_activity().throttled_write_count;
  const Instant now = device_.get_loop().get_time();
  const auto [queue, is_new] = queues_.try_emplace(owner);
  queue->second.requests.push_back({block_count, now + kMaxDelay, error, std::move(done)});
  if (!is_new) return;
  queue->second.last_release_time = now;
  timer_.start(Duration::zero(), [this] { release_due_requests(); });
}

void WriteThrottle::mark_deleted(ReplicaKey owner) {
  const auto queue = queues_.find(owner);
  if (queue == queues_.end()) return;
  for (Request& request : queue->second.requests) request.error = IoError::kDeleted;
}

Duration WriteThrottle::get_block_delay() const {
  if (device_.is_failed()) return Duration::zero();
  return kind_ == Kind::kFills ? segments_.get_fill_delay() : segments_.get_backpressure_delay();
}

void WriteThrottle::run_completion(IoError error, Disk::Completion& done) const {
  done(error == IoError::kNone ? device_.get_error() : error);
}

// A completion may call mark_deleted(), but LogWriter defers any complete_request().
void WriteThrottle::release_due_requests() {
  const Instant now = device_.get_loop().get_time();
  const Duration block_delay = get_block_delay() * std::ssize(queues_);
  Duration period = kMaxTimerPeriod;
  for (auto& [owner, queue] : queues_) {
    for (; !queue.requests.empty(); queue.requests.pop_front()) {
      Request& request = queue.requests.front();
      const Duration delay = block_delay * static_cast<int64_t>(request.block_count);
      const Instant release_time = std::min(queue.last_release_time + delay, request.deadline);
      if (release_time > now) {
        period = std::min(period, release_time - now);
        break;
      }
      queue.last_release_time = release_time;
      run_completion(request.error, request.done);
    }
  }
  absl::erase_if(queues_, [](const auto& queue) { return queue.second.requests.empty(); });
  if (!queues_.empty())
    timer_.start(std::max(period, kMinTimerPeriod), [this] { release_due_requests(); });
}

}  // namespace remora::store
