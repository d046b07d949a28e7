#pragma once

#include <optional>
#include <vector>

#include "io/event_loop.h"

namespace remora {

struct CopyRates {
  uint64_t min_bytes_per_second =
      0;  // Of a repair, and of other copies unless guests have a backlog.
  uint64_t max_bytes_per_second = 0;
};

// Chooses the rate of one store's background copies from the latency of guests' requests.
//
// It compares the p99 latency of windows with copies against that of windows without, and pauses
// the copies now and then so that the reference follows the guests' load and the device's state.
// All stores pause at the same wall time, lest one take the others' copies for its reference.
class CopyRateController {
 public:
  // What keeps the copies from running faster.
  enum class Bottleneck : uint8_t {
    kTransfer,       // They do not reach their rate: a peer, the network or the device is slower.
    kDeviceLatency,  // They delay guests' requests to this store.
    kCommitLatency,  // They delay the commits of this host's guests.
    kMaxRate,
    kLimit,  // That of set_limit().
  };

  CopyRateController(EventLoop& loop, CopyRates rates)
      : loop_(loop), rates_(rates), bytes_per_second_(rates.max_bytes_per_second) {}

  // Runs for every append and read of the store, which shows a busy device.
  void record_guest_request(Instant start_time) { record_latency(device_, start_time); }
  // Runs for commits of the host's own guests, which also show a busy network.
  void record_guest_commit(Instant issue_time) { record_latency(commits_, issue_time); }
  void record_copy(uint64_t size_bytes);

  // Bounds the fills that the store receives. Zero pauses all of them but repairs.
  void set_limit(std::optional<uint64_t> bytes_per_second) { limit_ = bytes_per_second; }
  std::optional<uint64_t> get_limit() const { return limit_; }
  Bottleneck get_bottleneck() const;
  Instant get_last_copy_time() const { return last_copy_time_; }

  uint64_t get_bytes_per_second();
  uint64_t get_min_bytes_per_second() const {
    return std::min(rates_.min_bytes_per_second, rates_.max_bytes_per_second);
  }
  // The last result of get_bytes_per_second(). Changes nothing.
  double get_last_bytes_per_second() const { return bytes_per_second_; }
  // No copy may start before this time, which is usually past.
  Instant get_resume_time() const { return resume_time_; }

 private:
  // One kind of latency.
  struct Signal {
    std::vector<Duration> latencies;  // Of the current window.
    std::optional<double> reference_log_p99;

    bool has_median_above(Duration latency) const;
    // Returns the factor by which the rate should change, or nothing without requests.
    std::optional<double> finish_window(bool has_copied);
  };

  void record_latency(Signal& signal, Instant start_time);
  void advance_window(Instant now);
  void set_rate(double bytes_per_second, bool needs_reference);

  EventLoop& loop_;
  const CopyRates rates_;
  double bytes_per_second_;
  double min_rate_share_ = 1;  // Of the configured minimum.
  std::optional<uint64_t> limit_;
  double achieved_bytes_per_second_ = 0;  // A moving average of the windows with copies.
  Bottleneck slowest_signal_ = Bottleneck::kDeviceLatency;
  Signal device_;
  Signal commits_;
  Instant window_end_time_;
  uint64_t window_copied_bytes_ = 0;
  Instant last_request_time_ = Instant::min();
  Instant last_copy_time_ = Instant::min();
  Instant resume_time_;
};

}  // namespace remora
