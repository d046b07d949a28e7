#pragma once

#include <deque>
#include <map>

#include "io/event_loop.h"

namespace remora::placement {

// Bounds the slice reads of all verifications together, so that a migration never waits behind
// thousands of their replies. Reads start in the order of their arrival.
class ReadLimiter {
 public:
  static constexpr size_t kSlotCount = 16;
  // A read then frees its slot, so that a host that hangs does not stop other verifications.
  static constexpr Duration kSlotTimeout = 250ms;
  // Includes the reads that have freed their slots. Further ones wait here, and not in the
  // queues of slow hosts.
  static constexpr size_t kMaxPendingReadCount = 64;
  // At most kSlotCount reads start in this period, which bounds their share of the leader's thread.
  static constexpr Duration kRatePeriod = 2ms;

  // Receives a callback to call once, when the read has finished.
  using Read = Callback<void(Callback<void()> release_slot)>;

  explicit ReadLimiter(EventLoop& loop) : loop_(loop), start_timer_(loop) {}

  void enqueue_read(Read read) {
    waiting_reads_.push_back(std::move(read));
    schedule_reads();
  }

 private:
  void schedule_reads() {
    if (!start_timer_.is_running()) start_timer_.start(Duration::zero(), [this] { start_reads(); });
  }

  void start_reads() {
    if (loop_.get_time() >= period_end_time_) {
      period_end_time_ = loop_.get_time() + kRatePeriod;
      max_read_count_ = read_count_ + kSlotCount;
    }
    while (slot_timers_.size() < kSlotCount && pending_count_ < kMaxPendingReadCount &&
           !waiting_reads_.empty()) {
      if (read_count_ == max_read_count_) {
        return start_timer_.start(period_end_time_ - loop_.get_time(), [this] { start_reads(); });
      }
      const uint64_t id = ++read_count_;
      const auto release_slot = [this, id] {
        schedule_reads();
        slot_timers_.erase(id);
      };
      slot_timers_.try_emplace(id, loop_).first->second.start(kSlotTimeout, release_slot);
      ++pending_count_;
      Read read = std::move(waiting_reads_.front());
      waiting_reads_.pop_front();
      read([this, release_slot] {
        --pending_count_;
        release_slot();
      });
    }
  }

  EventLoop& loop_;
  std::deque<Read> waiting_reads_;
  std::map<uint64_t, Timer> slot_timers_;  // By read.
  size_t pending_count_ = 0;
  uint64_t read_count_ = 0;
  uint64_t max_read_count_ = 0;  // Until `period_end_time_`.
  Instant period_end_time_ = Instant::min();
  Timer start_timer_;
};

}  // namespace remora::placement
