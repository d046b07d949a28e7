#pragma once

#include <array>
#include <random>

#include "base/slot_pool.h"
#include "io/block_device.h"
#include "node/closed_loop_detector.h"
#include "node/guest_counters.h"

namespace remora {

// Counts the requests that a frontend sends to a device, and measures their latency.
//
// Timing a request takes two readings of the clock, which cost far more than counting it. So the
// requests of each operation form groups that span about kSampleInterval, and one random request of
// each group is timed and stands for all of it. At low rates, every request is a group. Allocates
// nothing in steady state. `device` must run no completion after this object is destroyed.
class MeteredDevice final : public BlockDevice {
 public:
  static constexpr Duration kSampleInterval = 250us;
  static constexpr uint32_t kMaxGroupSize = 64;
  static constexpr Duration kBlockedDuration = 10s;

  MeteredDevice(EventLoop& loop, BlockDevice& device) : loop_(loop), device_(device) {}

  const GuestCounters& get_counters() const { return counters_; }
  // Returns true if a request has been pending since a call at least kBlockedDuration ago. The
  // duration restarts at each call with `is_throttled`, since an I/O limit delays on purpose.
  bool poll_blocked_request(bool is_throttled);

  uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  void read(uint64_t offset_bytes, Buffer destination, Completion done) override;
  void write(uint64_t offset_bytes, Buffer data, Completion done) override;
  void write_zeroes(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override;
  void write_with_progress(TrackedWrite request, Completion done) override;
  void get_extents(uint64_t offset_bytes, uint64_t size_bytes, ExtentsCompletion done) override {
    device_.get_extents(offset_bytes, size_bytes, std::move(done));
  }
  void handle_guest_event(GuestEvent event) override { device_.handle_guest_event(event); }
  void expedite_requests() override { device_.expedite_requests(); }
  bool has_exceeded_limits() override { return device_.has_exceeded_limits(); }
  void abandon_write(const AbandonedWrite& write) override { device_.abandon_write(write); }
  void block_reads(uint64_t offset_bytes, uint64_t size_bytes) override {
    device_.block_reads(offset_bytes, size_bytes);
  }
  void unblock_reads(uint64_t offset_bytes, uint64_t size_bytes) override {
    device_.unblock_reads(offset_bytes, size_bytes);
  }

 private:
  struct Sampler {
    OperationCounters& counters;
    uint64_t next_timed_count = 1;  // The request count at which the next request is timed,
    uint32_t group_size = 1;        // the size of its group,
    uint64_t group_end_count = 1;   // and the count at the group's last request.
    uint64_t last_timed_count = 0;
    Instant last_timed_time{};
  };

  struct PendingRequest {
    Completion done;
    uint8_t period_index = 0;
  };

  void count_request(Sampler& sampler, uint64_t size_bytes, Completion& done);
  void choose_next_request(Sampler& sampler, Instant now);
  void finish_request(SlotPool<PendingRequest>::Slot slot, IoError error);

  EventLoop& loop_;
  BlockDevice& device_;
  GuestCounters counters_;
  Sampler reads_{counters_.read};
  Sampler writes_{counters_.write};
  Sampler discards_{counters_.discard};
  std::minstd_rand random_;  // Its sequence need only be independent of the guest's.
  ClosedLoopDetector closed_loop_detector_;
  SlotPool<PendingRequest> pending_requests_;
  // Requests belong to alternating periods. A new one begins once the previous one has none left.
  std::array<uint32_t, 2> pending_counts_{};
  uint8_t period_index_ = 0;
  Instant period_start_time_{};
};

}  // namespace remora
