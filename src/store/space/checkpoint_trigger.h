#pragma once

#include "io/event_loop.h"

namespace remora::store {

// Decides when the next checkpoint starts. It is paused at first, and again from each start.
class CheckpointTrigger {
 public:
  CheckpointTrigger(EventLoop& loop, Duration delay, uint64_t interval_blocks,
                    Callback<void()> start_checkpoint)
      : delay_(delay),
        interval_blocks_(interval_blocks),
        start_checkpoint_(std::move(start_checkpoint)),
        timer_(loop) {}

  void note_mutation() { request_within(delay_); }
  // Space becomes free only in a checkpoint.
  void note_reclaimable_space() { request_within(delay_ / 20); }
  // Counts blocks to replay and map entries to merge.
  void add_work(uint64_t block_count) {
    work_blocks_ += block_count;
    if (work_blocks_ >= interval_blocks_) request_checkpoint();
  }
  // The checkpoint starts after this call has returned.
  void request_checkpoint() { request_within(Duration::zero()); }
  void resume();
  // Returns the work since the last start, in intervals.
  double get_backlog() const { return 1.0 * work_blocks_ / interval_blocks_; }

 private:
  void request_within(Duration delay) {
    if (delay < requested_delay_) start_timer(delay);
  }
  void start_timer(Duration delay);
  void start_if_due();

  Duration delay_;
  uint64_t interval_blocks_;
  Callback<void()> start_checkpoint_;
  Timer timer_;
  Duration requested_delay_ = Duration::max();  // The shortest since the last start.
  uint64_t work_blocks_ = 0;
  bool is_due_ = false;
  bool is_paused_ = true;
};

}  // namespace remora::store
