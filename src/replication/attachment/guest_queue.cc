#include "replication/attachment/guest_queue.h"

namespace remora {

void GuestQueue::read(uint64_t offset_bytes, const Buffer& destination,
                      BlockDevice::Completion done) {
  reads_.read(offset_bytes, destination, std::move(done));
  schedule_failures();
}

void GuestQueue::write(const TrackedWrite& write, BlockDevice::Completion done) {
  writes_.write(write, track_initial_write(write.offset_bytes, write.size_bytes, std::move(done)));
  schedule_failures();
}

void GuestQueue::rewrite_block(BlockIndex block, BlockDevice::Completion done) {
  writes_.rewrite_block(block, std::move(done));
  schedule_failures();
}

void GuestQueue::get_extents(uint64_t offset_bytes, uint64_t size_bytes,
                             BlockDevice::ExtentsCompletion done) {
  reads_.get_extents(offset_bytes, size_bytes, std::move(done));
  schedule_failures();
}

// After a restart of the daemon, frontends repeat the unanswered writes, which the takeover may
// also have adopted. Overlapping reads wait for them, so that none sees a write take effect twice.
BlockDevice::Completion GuestQueue::track_initial_write(uint64_t offset_bytes, uint64_t size_bytes,
                                                        BlockDevice::Completion done) {
  if (has_started_) return done;
  reads_.block_range(offset_bytes, size_bytes);
  return [=, this, done = std::move(done)](IoError error) mutable {
    unblock_reads(offset_bytes, size_bytes);
    done(error);
  };
}

void GuestQueue::unblock_reads(uint64_t offset_bytes, uint64_t size_bytes) {
  reads_.unblock_range(offset_bytes, size_bytes);
  schedule_waiters();
}

void GuestQueue::await_repeated_writes(uint64_t offset_bytes, uint64_t size_bytes,
                                       Callback<void()> done) {
  if (owner_ == nullptr) return;
  if (reads_.has_reader() && !reads_.is_blocked(offset_bytes, size_bytes)) return done();
  waiters_.emplace_back([=, this, done = std::move(done)]() mutable {
    await_repeated_writes(offset_bytes, size_bytes, std::move(done));
  });
}

// The stream may be in the middle of a commit.
void GuestQueue::schedule_waiters() {
  if (waiters_.empty()) return;
  waiter_timer_.start(Duration::zero(), [this] {
    for (Callback<void()>& waiter : std::exchange(waiters_, {})) waiter();
  });
}

void GuestQueue::set_owner(Owner* owner) {
  // Requests that were made to the closed queue must not run in the next epoch.
  if (failure_timer_.is_running() && !on_request_) fail_requests();
  failure_timer_.cancel();
  on_request_ = {};
  is_closed_ = false;
  owner_ = owner;
  has_started_ |= owner != nullptr;
  flattener_.reset();
  owner_start_time_ = loop_.get_time();
  start_flattener_if_requested();
  reads_.set_reader(nullptr);
  writes_.set_owner(owner);
  start_reads_if_ready();
  schedule_waiters();
}

void GuestQueue::start_reads_if_ready() {
  if (owner_ == nullptr || reads_.has_reader() || writes_.has_repeated_records()) return;
  reads_.set_reader(owner_);
  schedule_waiters();
}

void GuestQueue::handle_write_progress(Sequence commit_point) {
  writes_.handle_progress(commit_point);
  start_reads_if_ready();
  start_flattener_if_requested();
}

void GuestQueue::start_flattener_if_requested() {
  if (owner_ != nullptr && !flattener_ && owner_->get_effective_record().lineage().is_flattening())
    flattener_.emplace(loop_, *owner_, writes_, owner_start_time_);
}

void GuestQueue::forward_reads(BlockReader& reader) {
  set_owner(nullptr);
  has_started_ = true;
  reads_.set_reader(&reader);
}

void GuestQueue::close_queue(Callback<void()> on_request) {
  set_owner(nullptr);
  on_request_ = std::move(on_request);
  is_closed_ = true;
  schedule_failures();
}

void GuestQueue::schedule_failures() {
  if (!is_closed_ || failure_timer_.is_running()) return;
  failure_timer_.start(Duration::zero(), [this] {
    if (!on_request_) return fail_requests();
    if (!reads_.has_requests() && !writes_.has_requests()) return;
    is_closed_ = false;
    std::exchange(on_request_, {})();
  });
}

void GuestQueue::fail_requests() {
  reads_.fail_requests();
  writes_.fail_requests();
}

}  // namespace remora
