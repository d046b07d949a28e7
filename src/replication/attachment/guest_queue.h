#pragma once

#include "replication/attachment/flattener.h"
#include "replication/attachment/read_path.h"
#include "replication/attachment/write_path.h"

namespace remora {

// A guest's requests. They wait while nothing serves them, and fail while the queue is closed.
class GuestQueue {
 public:
  explicit GuestQueue(EventLoop& loop) : loop_(loop), failure_timer_(loop) {}

  void read(uint64_t offset_bytes, const Buffer& destination, BlockDevice::Completion done);
  // `write.progress` may be null.
  void write(const TrackedWrite& write, BlockDevice::Completion done);
  void get_extents(uint64_t offset_bytes, uint64_t size_bytes, BlockDevice::ExtentsCompletion done);
  void block_reads(uint64_t offset_bytes, uint64_t size_bytes) {
    reads_.block_range(offset_bytes, size_bytes);
  }
  void unblock_reads(uint64_t offset_bytes, uint64_t size_bytes);
  // Runs `done`, possibly at once, when a read of the range would reach the owner. Drops it if
  // there is none.
  void await_repeated_writes(uint64_t offset_bytes, uint64_t size_bytes, Callback<void()> done);

  // Each of these three replaces the effect of the others. `owner` is null or has begun to serve.
  void set_owner(Owner* owner);
  void forward_reads(BlockReader& reader);
  // With `on_request`, requests wait for the next of these calls, and the first one runs it.
  void close_queue(Callback<void()> on_request = {});

  void handle_write_progress(Sequence commit_point);
  // See WritePath.
  void rewrite_block(BlockIndex block, BlockDevice::Completion done);
  void set_write_gate(Callback<bool()> gate) { writes_.set_gate(std::move(gate)); }
  void fail_waiting_writes() { writes_.fail_waiting_writes(); }
  void abandon_write(const AbandonedWrite& write) { writes_.abandon_write(write); }
  bool has_only_abandoned_writes() const { return writes_.has_only_abandoned_writes(); }
  void fail_writes() { writes_.fail_requests(); }
  bool has_waiting_writes() const { return writes_.has_waiting_writes(); }
  // False until a request can first be served.
  bool has_started() const { return has_started_; }

 private:
  BlockDevice::Completion track_initial_write(uint64_t offset_bytes, uint64_t size_bytes,
                                              BlockDevice::Completion done);
  void start_flattener_if_requested();
  void start_reads_if_ready();
  void schedule_waiters();
  void schedule_failures();
  void fail_requests();

  EventLoop& loop_;
  Owner* owner_ = nullptr;
  Instant owner_start_time_;
  bool is_closed_ = false;
  Callback<void()> on_request_;
  bool has_started_ = false;
  ReadPath reads_;
  WritePath writes_;
  std::optional<Flattener> flattener_;
  std::vector<Callback<void()>> waiters_;  // Each repeats a call of await_repeated_writes().
  Timer waiter_timer_{loop_};
  Timer failure_timer_;
};

}  // namespace remora
