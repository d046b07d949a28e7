#pragma once

#include <array>
#include <optional>

#include "replication/member/latency_signal.h"

namespace remora {

// Equal values fix the rate.
struct CopyRates {
  uint64_t min_bytes_per_second = 0;  // Unless that overloads the device or the network.
  uint64_t max_bytes_per_second = 0;
};

// Chooses the rate of one store's background copies. See journal/copy-control.md.
//
// Each kind of guests' latency has a rate of its own, and the lowest applies. Copies pause now and
// then, so that the references follow the guests' load and the device's state. All stores pause at
// the same wall time, lest one take the others' copies for its reference.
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

  CopyRateController(EventLoop& loop, CopyRates rates);

  CopyRates get_rates() const { return rates_; }

  // These two run for every append and read of the store, which show a busy device or thread.
  void record_guest_append(Instant start_time) { record_latency(signals_[kAppends], start_time); }
  void record_guest_read(Instant start_time) { record_latency(signals_[kReads], start_time); }
  // Runs for commits of the host's own guests, which also show a busy network.
  void record_guest_commit(Instant issue_time) { record_latency(signals_[kCommits], issue_time); }
  void record_copy(uint64_t size_bytes, bool is_repair);

  // Bounds the fills that the store receives. Zero pauses all of them but repairs.
  void set_limit(std::optional<uint64_t> bytes_per_second) { limit_ = bytes_per_second; }
  std::optional<uint64_t> get_limit() const { return limit_; }
  Bottleneck get_bottleneck() const;
  Instant get_last_copy_time() const { return last_copy_time_; }
  bool has_guests(Instant now) const;

  // The rate that guests' latency permits.
  double get_bytes_per_second();
  // The rate under any load, which guarantees that a copy ends.
  uint64_t get_guaranteed_bytes_per_second(bool is_repair) const;
  // The last result of get_bytes_per_second(). Changes nothing.
  double get_last_bytes_per_second() const { return get_slowest_signal().bytes_per_second; }
  // No copy may start before this time, which is usually past.
  Instant get_resume_time() const { return resume_time_; }
  // Until this time guests' requests wait in a queue, and copies get only the backoff rate.
  Instant get_backoff_end_time() const { return backoff_end_time_; }
  uint64_t get_backoff_bytes_per_second(bool is_repair) const;

 private:
  enum SignalIndex : uint8_t { kAppends, kReads, kCommits, kSignalCount };

  struct Signal {
    LatencySignal latency;
    double bytes_per_second = 0;
  };

  bool is_rate_fixed() const { return rates_.min_bytes_per_second >= rates_.max_bytes_per_second; }
  const Signal& get_slowest_signal() const;
  LatencySignal::Tolerance get_tolerance(const Signal& signal, Instant now) const;
  void record_latency(Signal& signal, Instant start_time);
  void advance_window(Instant now);
  void update_rates(bool is_copying, Instant now);
  void schedule_pause(bool needs_reference, Instant now);

  EventLoop& loop_;
  const CopyRates rates_;
  std::optional<uint64_t> limit_;
  std::array<Signal, kSignalCount> signals_;
  double achieved_bytes_per_second_ = 0;  // A moving average of the windows outside pauses.
  // These two are not yet part of that average.
  uint64_t unmeasured_bytes_ = 0;
  Duration unmeasured_duration_{};
  Instant window_start_time_;
  Instant window_end_time_;
  bool is_window_paused_ = false;
  bool is_reference_window_ = true;
  Instant last_request_time_ = Instant::min();
  Instant last_copy_time_ = Instant::min();
  Instant last_repair_time_ = Instant::min();
  Instant resume_time_;
  Instant backoff_end_time_;
};

}  // namespace remora
