#pragma once

#include <algorithm>
#include <cstdint>

namespace remora::store {

// Bounds the work (block_map.h) that waits for the next checkpoint, and with it the deltas' memory,
// the checkpoint's duration and the replay after a crash.
//
// A replica may use as much as remains unused. So one that would take everything gets half, and
// the others are not slowed down.
class DeltaBudget {
 public:
  // One replica's part.
  struct Account {
    uint64_t generation = 0;
    uint64_t work = 0;
  };

  explicit DeltaBudget(uint64_t max_work) : max_work_(max_work) {}

  void add_work(Account& account, uint64_t work) {
    account = {generation_, get_work(account) + work};
    total_work_ += work;
  }
  bool is_exhausted(const Account& account) const {
    // Requests that were in flight can exceed the budget, which must not stop light replicas.
    return get_work(account) + total_work_ >= max_work_ && get_work(account) > max_work_ / 16;
  }
  // Called when a checkpoint starts.
  void reset() {
    ++generation_;
    total_work_ = 0;
  }

 private:
  uint64_t get_work(const Account& account) const {
    return account.generation == generation_ ? account.work : 0;
  }

  uint64_t max_work_;
  uint64_t total_work_ = 0;
  uint64_t generation_ = 0;
};

}  // namespace remora::store
