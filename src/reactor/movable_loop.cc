#include "reactor/movable_loop.h"

namespace remora {

void MovableLoop::move_to(Reactor& destination) {
  post([this, &destination] { leave_reactor(destination); });
}

void MovableLoop::leave_reactor(Reactor& destination) {
  for (auto& [descriptor, proxy] : descriptors_) reactor_->remove_descriptor(descriptor, proxy);
  for (PollerProxy& proxy : pollers_) reactor_->remove_poller(proxy);
  set_reactor_timer(std::nullopt);
  for (MoveListener* listener : listeners_) listener->leave_thread();
  {
    const std::scoped_lock lock(mutex_);
    is_moving_ = true;
    moving_callbacks_ = reactor_->extract_callbacks(account_);
  }
  destination.post([this, &destination] { enter_reactor(destination); });
}

// The deferred callbacks run in this iteration, and so before the loop's next event.
void MovableLoop::enter_reactor(Reactor& destination) {
  {
    const std::scoped_lock lock(mutex_);
    reactor_ = &destination;
    is_moving_ = false;
    destination.insert_callbacks(std::exchange(moving_callbacks_, {}));
  }
  for (auto& [descriptor, proxy] : descriptors_)
    destination.add_descriptor(descriptor, proxy.events, proxy);
  for (PollerProxy& proxy : pollers_) destination.add_poller(proxy);
  for (MoveListener* listener : listeners_) listener->enter_thread();
  set_reactor_timer(timers_.get_next_deadline());
}

bool MovableLoop::is_running_on(const Reactor* reactor) {
  const std::scoped_lock lock(mutex_);
  return !is_moving_ && reactor_ == reactor;
}

void MovableLoop::cancel_move() {
  if (is_moving_) enter_reactor(*reactor_);
}

bool MovableLoop::drop_callbacks() {
  bool has_dropped = false;
  while (timers_.pop_expired(Instant::max())) has_dropped = true;
  return has_dropped;
}

void MovableLoop::defer(Callback<void()> callback) {
  reactor_->deferred_.push_back({std::move(callback), &account_});
}

void MovableLoop::post(Callback<void()> callback) { post_from(nullptr, std::move(callback)); }

void MovableLoop::post_from(Reactor* caller, Callback<void()> callback) {
  const std::scoped_lock lock(mutex_);
  if (is_moving_) return moving_callbacks_.deferred.push_back({std::move(callback), &account_});
  reactor_->post_entry({std::move(callback), &account_}, caller);
}

void MovableLoop::dispatch(Callback<void()> callback) {
  Reactor* const caller = Reactor::get_running_reactor();
  if (caller != nullptr && caller->scheduling_mode_ != SchedulingMode::kNormal) {
    peer_reactor_.store(caller, std::memory_order_relaxed);
  }
  is_running_on(caller) ? defer(std::move(callback)) : post_from(caller, std::move(callback));
}

MovableLoop::TimerId MovableLoop::start_timer(Instant deadline, Callback<void()> callback) {
  const TimerId id = timers_.add_timer(deadline, std::move(callback));
  set_reactor_timer(timers_.get_next_deadline());
  return id;
}

void MovableLoop::cancel_timer(TimerId id) {
  timers_.cancel_timer(id);
  set_reactor_timer(timers_.get_next_deadline());
}

void MovableLoop::set_reactor_timer(std::optional<Instant> deadline) {
  if (std::exchange(reactor_deadline_, deadline) == deadline) return;
  if (reactor_timer_id_ != 0) reactor_->cancel_timer(std::exchange(reactor_timer_id_, 0));
  if (deadline) reactor_timer_id_ = reactor_->start_timer(*deadline, [this] { run_next_timer(); });
}

void MovableLoop::run_next_timer() {
  reactor_deadline_.reset();
  reactor_timer_id_ = 0;  // After a move, it would name a timer of another reactor.
  Callback<void()> callback = timers_.pop_expired(Instant::max());
  set_reactor_timer(timers_.get_next_deadline());
  reactor_->stall_detector_.charge_handler_to(&account_);
  callback();
}

void MovableLoop::add_descriptor(int descriptor, uint32_t events, DescriptorHandler& handler) {
  DescriptorProxy& proxy = descriptors_[descriptor];
  proxy.loop = this;
  proxy.handler = &handler;
  proxy.events = events;
  reactor_->add_descriptor(descriptor, events, proxy);
}

void MovableLoop::modify_descriptor(int descriptor, uint32_t events, DescriptorHandler& handler) {
  DescriptorProxy& proxy = descriptors_.at(descriptor);
  proxy.handler = &handler;
  proxy.events = events;
  reactor_->modify_descriptor(descriptor, events, proxy);
}

void MovableLoop::remove_descriptor(int descriptor, DescriptorHandler& /*handler*/) {
  reactor_->remove_descriptor(descriptor, descriptors_.at(descriptor));
  descriptors_.erase(descriptor);
}

void MovableLoop::DescriptorProxy::handle_events(uint32_t ready_events) {
  loop->reactor_->stall_detector_.charge_handler_to(&loop->account_);
  handler->handle_events(ready_events);
}

void MovableLoop::schedule_flush(FlushPhase phase, Callback<void()> callback) {
  reactor_->flushes_[static_cast<size_t>(phase)].push_back({std::move(callback), &account_});
}

void MovableLoop::add_poller(Poller& poller) {
  reactor_->add_poller(pollers_.emplace_back(*this, poller));
}

void MovableLoop::remove_poller(Poller& poller) {
  const auto proxy =
      std::ranges::find(pollers_, &poller, [](const PollerProxy& entry) { return &entry.poller; });
  if (proxy == pollers_.end()) return;
  reactor_->remove_poller(*proxy);
  pollers_.erase(proxy);
}

bool MovableLoop::run_poller(Poller& poller, bool (Poller::*method)()) {
  const bool has_event = (poller.*method)();
  if (has_event) reactor_->stall_detector_.charge_handler_to(&account_);
  return has_event;
}

void MovableLoop::run_on_worker(Callback<void()> task, Callback<void()> done) {
  reactor_->run_on_worker(std::move(task),
                          [this, done = std::move(done)]() mutable { post(std::move(done)); });
}

}  // namespace remora
