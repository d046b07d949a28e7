#include "node/metered_device.h"

#include <algorithm>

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
  if (++sampler.counters.request_count == sampler.next_timed_count) time_request(sampler, done);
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

void MeteredDevice::time_request(Sampler& sampler, Completion& done) {
  const Instant start_time = loop_.get_time();
  const uint32_t weight = sampler.group_size;
  choose_next_request(sampler, start_time);
  const auto slot = timed_completions_.insert(std::move(done));
  done = [this, &counters = sampler.counters, start_time, weight, slot](IoError error) {
    counters.record_latency(loop_.get_time() - start_time, weight);
    timed_completions_.remove(slot)(error);
  };
}

}  // namespace remora
