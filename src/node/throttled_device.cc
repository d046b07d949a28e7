#include "node/throttled_device.h"

#include <algorithm>

namespace remora {

void ThrottledDevice::Bucket::set_rate(uint64_t rate) {
  if (std::exchange(units_per_second, rate) != rate) ready_time = Instant::min();
}

void ThrottledDevice::Bucket::charge(uint64_t unit_count, Instant now) {
  if (units_per_second == 0) return;
  const Duration cost(divide_rounding_up(unit_count * std::nano::den, units_per_second));
  ready_time = std::max(ready_time, now - kBurstDuration) + cost;
}

void ThrottledDevice::set_limits(const proto::IoLimits& limits) {
  operations_.set_rate(limits.iops());
  bytes_.set_rate(limits.bytes_per_second());
  if (timer_.is_running()) timer_.start(Duration::zero(), [this] { start_waiting_requests(); });
}

// Calls start(Completion).
template <class Function>
void ThrottledDevice::submit_request(bool is_write, uint64_t cost_bytes, Completion done,
                                     Function start) {
  if (!has_started_(is_write)) {
    return start([this, cost_bytes, done = std::move(done)](IoError error) mutable {
      if (error == IoError::kNone) charge_request(cost_bytes, loop_.get_time());
      done(error);
    });
  }
  start_when_admitted(cost_bytes, [start = std::move(start), done = std::move(done)]() mutable {
    start(std::move(done));
  });
}

template <class Function>
void ThrottledDevice::start_when_admitted(uint64_t cost_bytes, Function start) {
  if (waiting_requests_.empty() && try_admit(cost_bytes)) return start();
  waiting_requests_.push_back({cost_bytes, std::move(start)});
  schedule_pause_check();
}

void ThrottledDevice::charge_request(uint64_t cost_bytes, Instant now) {
  operations_.charge(1, now);
  bytes_.charge(cost_bytes, now);
}

MigrationPause ThrottledDevice::poll_pause() {
  if (expediting_caller_count_ > 0) return MigrationPause::kStarted;
  return get_pause_ ? get_pause_() : MigrationPause::kNotExpected;
}

void ThrottledDevice::start_expediting() {
  ++expediting_caller_count_;
  pause_timer_.cancel();
  schedule_pause_check();
}

void ThrottledDevice::schedule_pause_check() {
  if (waiting_requests_.empty() || pause_timer_.is_running()) return;
  pause_timer_.start(poll_pause() == MigrationPause::kNotExpected ? 100ms : 1ms, [this] {
    poll_pause() == MigrationPause::kStarted ? expedite_requests() : schedule_pause_check();
  });
}

// Starts the timer if it returns false.
bool ThrottledDevice::try_admit(uint64_t cost_bytes) {
  if (operations_.units_per_second == 0 && bytes_.units_per_second == 0) return true;
  const Instant now = loop_.get_time();
  const Instant ready_time = get_ready_time();
  if (ready_time > now) {
    timer_.start(ready_time - now, [this] { start_waiting_requests(); });
    return false;
  }
  expedited_count_ = expedited_bytes_ = 0;
  charge_request(cost_bytes, now);
  return true;
}

void ThrottledDevice::start_waiting_requests() {
  while (!waiting_requests_.empty() && try_admit(waiting_requests_.front().cost_bytes)) {
    waiting_requests_.front().start();
    waiting_requests_.pop_front();
  }
  forward_abandoned_writes();
}

void ThrottledDevice::expedite_requests() {
  while (!waiting_requests_.empty() && expedited_count_ < kMaxExpeditedCount &&
         expedited_bytes_ < kMaxExpeditedBytes) {
    Request request = std::move(waiting_requests_.front());
    waiting_requests_.pop_front();
    ++expedited_count_;
    expedited_bytes_ += request.cost_bytes;
    charge_request(request.cost_bytes, loop_.get_time());
    request.start();
  }
  forward_abandoned_writes();
}

bool ThrottledDevice::has_exceeded_limits() {
  if (expedited_count_ > 0 && get_ready_time() <= loop_.get_time())
    expedited_count_ = expedited_bytes_ = 0;
  return expedited_count_ > 0;
}

void ThrottledDevice::abandon_write(const AbandonedWrite& write) {
  abandoned_writes_.push_back(write);
  forward_abandoned_writes();
}

// `device_` must have received the writes. Frontends submit nothing until those have completed.
void ThrottledDevice::forward_abandoned_writes() {
  if (!waiting_requests_.empty() && has_started_(/*is_write=*/true)) return;
  for (const auto& write : std::exchange(abandoned_writes_, {})) device_.abandon_write(write);
}

void ThrottledDevice::admit_read(uint64_t size_bytes, Callback<void()> start) {
  start_when_admitted(size_bytes, std::move(start));
}

void ThrottledDevice::read(uint64_t offset_bytes, Buffer destination, Completion done) {
  const uint64_t size_bytes = destination.size();
  submit_request(
      /*is_write=*/false, size_bytes, std::move(done),
      [this, offset_bytes, destination = std::move(destination)](Completion done) mutable {
        device_.read(offset_bytes, std::move(destination), std::move(done));
      });
}

void ThrottledDevice::write(uint64_t offset_bytes, Buffer data, Completion done) {
  const uint64_t size_bytes = data.size();
  submit_request(/*is_write=*/true, size_bytes, std::move(done),
                 [this, offset_bytes, data = std::move(data)](Completion done) mutable {
                   device_.write(offset_bytes, std::move(data), std::move(done));
                 });
}

void ThrottledDevice::write_zeroes(uint64_t offset_bytes, uint64_t size_bytes, Completion done) {
  submit_request(/*is_write=*/true, 0, std::move(done),
                 [this, offset_bytes, size_bytes](Completion done) mutable {
                   device_.write_zeroes(offset_bytes, size_bytes, std::move(done));
                 });
}

void ThrottledDevice::write_with_progress(TrackedWrite request, Completion done) {
  const uint64_t cost_bytes = request.data.size();
  submit_request(/*is_write=*/true, cost_bytes, std::move(done),
                 [this, request = std::move(request)](Completion done) mutable {
                   device_.write_with_progress(std::move(request), std::move(done));
                 });
}

}  // namespace remora
