#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "replication/member/latency_signal.h"

namespace remora {

// Equal values fix the rate.
struct CopyRates {
  uint64_t min_bytes_per_second = 0;  // Unless that overloads the device or the network.
  uint64_t max_bytes_per_second = 0;
};

// Chooses the rate of one store's background copies. See journal/copy-control-by-cause.md.
//
// Copies pause now and then, and slow down only while guests' latency is higher than in the pauses.
// No latency is too high by itself, and all durations scale with the guests' latency. All stores
// pause at the same wall time, lest one take the others' copies for its reference.
//
// Each kind of guests' latency has a rate of its own, and the lowest applies.
class CopyRateController {
 public:
  // Every pause ends at a multiple of kPauseInterval in wall time, and guests' requests in at least
  // its last kMinReferenceDuration form the references.
  static constexpr Duration kPauseInterval = 500ms;
  static constexpr Duration kMinWindowDuration = 5ms;
  static constexpr Duration kMinReferenceDuration =
      LatencySignal::kReferenceWindowCount * kMinWindowDuration;

  // What keeps the copies from running faster.
  enum class Bottleneck : uint8_t {
    kTransfer,       // They do not reach their rate: a peer, the network or the device is slower.
    kDeviceLatency,  // They delay guests' requests to this store.
    kCommitLatency,  // They delay the commits of this host's guests.
    kNetworkDelay,   // See CongestionController.
    kMaxRate,
    kLimit,  // That of set_limit().
  };

  struct Pause {
    Instant start_time = Instant::min();
    Instant end_time = Instant::min();
  };

  CopyRateController(EventLoop& loop, CopyRates rates);

  CopyRates get_rates() const { return rates_; }

  // These two run for every append and read of the store, which show a busy device or thread.
  void record_guest_append(Instant start_time) { record_latency(signals_[kAppends], start_time); }
  void record_guest_read(Instant start_time) { record_latency(signals_[kReads], start_time); }
  // Runs for commits of the host's own guests, which also show a busy network.
  void record_guest_commit(Instant issue_time) { record_latency(signals_[kCommits], issue_time); }
  void record_copy(uint64_t size_bytes, bool is_repair);
  // Lets other threads see until when is_copying() holds. `end_time` outlives this object.
  void publish_copy_end_time(std::atomic<Instant>& end_time) { copy_end_time_ = &end_time; }
  // A pause outlasts a slice's transit time, so that the network's queues empty.
  void record_transit_time(Duration transit_time);

  // Bounds the fills that the store receives. Zero pauses all of them but repairs.
  void set_limit(std::optional<uint64_t> bytes_per_second) { limit_ = bytes_per_second; }
  std::optional<uint64_t> get_limit() const { return limit_; }
  bool has_guests(Instant now) const;
  bool is_copying(Instant now) const;

  // Ends the window if that is due. Recording a guest's request does so too.
  void update_rates() { advance_window(loop_.get_time()); }
  // The rate that guests' latency permits outside pauses, and what has set it.
  double get_last_bytes_per_second() const { return get_slowest_signal().bytes_per_second; }
  Bottleneck get_rate_cause() const;
  double get_achieved_bytes_per_second() const { return achieved_bytes_per_second_; }
  // A part of the highest rate that the copies have recently kept up. If delays begin below it,
  // they probably have another cause.
  double get_proven_bytes_per_second() const { return proven_bytes_per_second_; }
  // The rate outside pauses that delivers the guaranteed one, with which a copy ends under any
  // load.
  double get_guaranteed_bytes_per_second(bool is_repair) const;

  // Until this time guests' requests wait in a queue, and copies get only the guaranteed rate.
  Instant get_backoff_end_time() const { return backoff_end_time_; }
  // The current pause or the next one. No copy may start in it.
  const Pause& get_pause() const { return pause_; }
  Instant get_last_pause_end_time() const { return last_pause_end_time_; }
  // What copies may add to the commits of this host's guests. Zero without such guests.
  Duration get_tolerated_commit_delay() const { return tolerated_commit_delay_; }
  // The latency above which a guest's append is late. Zero if unknown.
  Duration get_tolerated_append_latency(Instant now) const;

 private:
  enum SignalIndex : uint8_t { kAppends, kReads, kCommits, kSignalCount };

  struct Signal {
    LatencySignal latency;
    double bytes_per_second = 0;
    double sampled_bytes_per_second = 0;  // At the last timely sample. Zero while it is inactive.
  };

  bool is_rate_fixed() const { return rates_.min_bytes_per_second >= rates_.max_bytes_per_second; }
  const Signal& get_slowest_signal() const;
  void record_latency(Signal& signal, Instant start_time);
  void advance_window(Instant now);
  // Returns the highest rate to which a window may raise the limit.
  double update_achieved_rate(Instant now);
  void update_rate(Signal& signal, double highest_rate, Instant now);
  void update_thresholds(Instant now);
  void schedule_window(Instant now);
  bool is_reference_window(const Signal& signal) const;

  EventLoop& loop_;
  const CopyRates rates_;
  std::optional<uint64_t> limit_;
  std::atomic<Instant>* copy_end_time_ = nullptr;
  std::array<Signal, kSignalCount> signals_;
  Duration tolerated_commit_delay_{};
  Duration transit_time_{};                // A moving average.
  double achieved_bytes_per_second_ = 0;   // A moving average of the windows outside pauses.
  double sustained_bytes_per_second_ = 0;  // A slower one.
  double proven_bytes_per_second_ = 0;
  // These two are not yet part of that average.
  uint64_t unmeasured_bytes_ = 0;
  Duration unmeasured_duration_{};
  Instant backoff_end_time_ = Instant::min();
  Instant last_copy_time_ = Instant::min();
  Instant last_repair_time_ = Instant::min();

  enum class Phase : uint8_t {
    kIdle,  // This store is not copying, but others may be.
    kCopying,
    kSettling,   // The first part of a pause, in which queues empty.
    kReference,  // Its last part.
  };
  Phase phase_ = Phase::kIdle;
  Instant window_start_time_;
  Instant window_end_time_ = Instant::min();
  Pause pause_;
  Duration pause_interval_ = kPauseInterval;
  double paused_fraction_ = 0;
  Instant last_pause_end_time_ = Instant::min();
  Instant last_early_pause_time_ = Instant::min();  // For a first reference.
};

}  // namespace remora
