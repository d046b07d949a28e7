#pragma once

#include "replication/owner/delay_window.h"
#include "replication/owner/iteration_budget.h"

namespace remora {

// Keeps a saturating volume from queueing ahead of its neighbours, in the reactor, on the network
// and on the devices. While a member shares its store with another active volume, reads and writes
// each stay within a DelayWindow.
class FairShare {
 public:
  enum class Direction : uint8_t { kRead, kWrite };

  static constexpr Duration kSharingMemory = 250ms;
  // Applies without sharing too, because a neighbour on another store may share the thread.
  static constexpr uint64_t kMaxIterationWriteBytes = kMiB;

  explicit FairShare(EventLoop& loop)
      : loop_(loop),
        read_window_(loop, kReadLatencyFactor),
        write_window_(loop, kWriteLatencyFactor),
        write_budget_(loop, kMaxIterationWriteBytes) {}

  void record_sharing() { shared_until_ = loop_.get_time() + kSharingMemory; }
  void set_pause_expected(bool is_expected) {
    read_window_.set_pause_expected(is_expected);
    write_window_.set_pause_expected(is_expected);
  }

  // Call only while a request waits, and record_start() if it returns true. It does if
  // `bytes_in_flight` is zero, so a refused request can wait for a completion.
  bool admit_request(Direction direction, uint64_t bytes_in_flight);
  void record_start(Direction direction, uint64_t bytes_in_flight, uint64_t size_bytes);
  void record_completion(Direction direction, Instant start_time, Instant now) {
    get_window(direction).record_completion(start_time, now);
  }

 private:
  // Writes need a longer queue, because they commit in order and in batches.
  static constexpr double kReadLatencyFactor = 1.3;
  static constexpr double kWriteLatencyFactor = 1.75;

  DelayWindow& get_window(Direction direction) {
    return direction == Direction::kRead ? read_window_ : write_window_;
  }

  EventLoop& loop_;
  Instant shared_until_ = Instant::min();
  DelayWindow read_window_;
  DelayWindow write_window_;
  IterationBudget write_budget_;
};

}  // namespace remora
