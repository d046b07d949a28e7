#include "node/metered_device.h"

#include <algorithm>

#include "base/polling_requests.h"

namespace remora {

void MeteredDevice::read(uint64_t offset_bytes, Buffer destination, Completion done) {
  count_request(reads_, destination.size(), done);
  device_.read(offset_bytes, std::move(destination), std::move(done));
}

void MeteredDevice::write(uint64_t offset_bytes, Buffer data, Completion done) {
  count_request(writes_, data.size(), done);
  device_.write(offset_bytes, std::move(data), std::move(done));
}

void MeteredDevice::write_zeroes(uint64_t offset_bytes, uint64_t size_bytes, Completion done) {
  count_request(discards_, size_bytes, done);
  device_.write_zeroes(offset_bytes, size_bytes, std::move(done));
}

void MeteredDevice::write_with_progress(TrackedWrite request, Completion done) {
  count_request(request.data.size() == 0 ? discards_ : writes_, request.size_bytes, done);
  device_.write_with_progress(std::move(request), std::move(done));
}

void MeteredDevice::count_request(Sampler& sampler, uint64_t size_bytes, Completion& done) {
  sampler.counters.byte_count += size_bytes;
  ++pending_counts_[period_index_];
  if (closed_loop_detector_.record_start()) ++polling_requests.guest_count;
  const auto slot = pending_requests_.insert({std::move(done), period_index_});
  if (++sampler.counters.request_count != sampler.next_timed_count) {
    done = [this, slot](IoError error) { finish_request(slot, error); };
    return;
  }
  const Instant start_time = loop_.get_time();
  const uint32_t weight = sampler.group_size;
  choose_next_request(sampler, start_time);
  done = [this, &counters = sampler.counters, start_time, weight, slot](IoError error) {
    counters.record_latency(loop_.get_time() - start_time, weight);
    finish_request(slot, error);
  };
}

void MeteredDevice::choose_next_request(Sampler& sampler, Instant now) {
  const uint64_t request_count =
      sampler.next_timed_count - std::exchange(sampler.last_timed_count, sampler.next_timed_count);
  const Duration elapsed = std::max(now - std::exchange(sampler.last_timed_time, now), 1ns);
  // Growth is gradual, so that a short burst does not thin out the samples of a quiet volume.
  const uint32_t max_size = std::min(2 * sampler.group_size, kMaxGroupSize);
  sampler.group_size = std::clamp<uint64_t>(request_count * kSampleInterval / elapsed, 1, max_size);
  sampler.group_end_count += sampler.group_size;
  sampler.next_timed_count = sampler.group_end_count - (random_() % sampler.group_size);
}

void MeteredDevice::finish_request(SlotPool<PendingRequest>::Slot slot, IoError error) {
  PendingRequest request = pending_requests_.remove(slot);
  --pending_counts_[request.period_index];
  closed_loop_detector_.record_completion();
  request.done(error);
}

bool MeteredDevice::poll_blocked_request(bool is_throttled) {
  const Instant now = loop_.get_time();
  const bool has_earlier_request = pending_counts_[period_index_ ^ 1] > 0;
  if (!has_earlier_request) period_index_ ^= 1;
  if (!has_earlier_request || is_throttled) period_start_time_ = now;
  return now - period_start_time_ >= kBlockedDuration;
}

}  // namespace remora
