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

  // Receives a callback to call when the read has finished.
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
    while (slot_timers_.size() < kSlotCount && !waiting_reads_.empty()) {
      const uint64_t id = ++read_count_;
      const auto release_slot = [this, id] {
        schedule_reads();
        slot_timers_.erase(id);
      };
      slot_timers_.try_emplace(id, loop_).first->second.start(kSlotTimeout, release_slot);
      Read read = std::move(waiting_reads_.front());
      waiting_reads_.pop_front();
      read(release_slot);
    }
  }

  EventLoop& loop_;
  std::deque<Read> waiting_reads_;
  std::map<uint64_t, Timer> slot_timers_;  // By read.
  uint64_t read_count_ = 0;
  Timer start_timer_;
};

}  // namespace remora::placement
