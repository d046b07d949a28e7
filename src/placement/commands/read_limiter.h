#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <vector>

#include "io/event_loop.h"

namespace remora::placement {

// Bounds the slice reads of all verifications together, so that a migration never waits behind
// thousands of their replies. Reads start in the order of their arrival.
class ReadLimiter {
 public:
  static constexpr size_t kSlotCount = 16;
  // A read then frees its slot, so that a host that hangs does not stop other verifications.
  static constexpr Duration kSlotTimeout = 250ms;
  // For each store. Includes the reads that have freed their slots. Further ones wait here, and not
  // in the queues of slow hosts, and reads of other stores pass them.
  static constexpr size_t kMaxPendingReadCount = 64;
  // At most kSlotCount reads start in this period, which bounds their share of the leader's thread.
  static constexpr Duration kRatePeriod = 2ms;

  struct Read {
    std::vector<uint64_t> store_ids;
    // Must call finish_store_read() once for each store, and then `release_slot`.
    Callback<void(Callback<void()> release_slot)> start;
  };

  explicit ReadLimiter(EventLoop& loop) : loop_(loop), start_timer_(loop) {}

  void enqueue_read(Read read) {
    waiting_reads_.push_back(std::move(read));
    schedule_reads();
  }

  void finish_store_read(uint64_t store_id) {
    Store& store = stores_.at(store_id);
    // The last one resumes all, because a resumed read may be blocked again by another store.
    const bool is_idle = --store.pending_count == 0;
    const auto begin = store.blocked_reads.begin();
    const auto end = is_idle || store.blocked_reads.empty() ? store.blocked_reads.end() : begin + 1;
    std::move(begin, end, std::back_inserter(waiting_reads_));
    store.blocked_reads.erase(begin, end);
    if (is_idle) stores_.erase(store_id);
    schedule_reads();
  }

 private:
  struct Store {
    size_t pending_count = 0;
    std::deque<Read> blocked_reads;
  };

  void schedule_reads() {
    if (!start_timer_.is_running()) start_timer_.start(Duration::zero(), [this] { start_reads(); });
  }

  void start_reads() {
    if (loop_.get_time() >= period_end_time_) {
      period_end_time_ = loop_.get_time() + kRatePeriod;
      max_read_count_ = read_count_ + kSlotCount;
    }
    while (slot_timers_.size() < kSlotCount && !waiting_reads_.empty()) {
      if (read_count_ == max_read_count_) {
        return start_timer_.start(period_end_time_ - loop_.get_time(), [this] { start_reads(); });
      }
      Read read = std::move(waiting_reads_.front());
      waiting_reads_.pop_front();
      const auto full_store = std::ranges::find_if(read.store_ids, [this](uint64_t id) {
        return stores_.contains(id) && stores_.at(id).pending_count >= kMaxPendingReadCount;
      });
      if (full_store == read.store_ids.end()) {
        start_read(std::move(read));
      } else {
        stores_.at(*full_store).blocked_reads.push_back(std::move(read));
      }
    }
  }

  void start_read(Read read) {
    const uint64_t id = ++read_count_;
    const auto release_slot = [this, id] {
      schedule_reads();
      slot_timers_.erase(id);
    };
    slot_timers_.try_emplace(id, loop_).first->second.start(kSlotTimeout, release_slot);
    for (const uint64_t store_id : read.store_ids) ++stores_[store_id].pending_count;
    read.start(release_slot);
  }

  EventLoop& loop_;
  std::deque<Read> waiting_reads_;
  std::map<uint64_t, Timer> slot_timers_;  // By read.
  std::map<uint64_t, Store> stores_;       // Those with a pending read, by id.
  uint64_t read_count_ = 0;
  uint64_t max_read_count_ = 0;  // Until `period_end_time_`.
  Instant period_end_time_ = Instant::min();
  Timer start_timer_;
};

}  // namespace remora::placement
