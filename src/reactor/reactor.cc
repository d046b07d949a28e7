#include "reactor/reactor.h"

#include <sched.h>
#include <sys/eventfd.h>
#include <sys/random.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <ctime>
#include <iterator>

#include "base/buffer.h"
#include "base/check.h"
#include "base/polling_requests.h"
#include "os/system_error.h"

namespace remora {
namespace {

constexpr Duration kPollDuration = 500us;
// Spans several windows of a ClosedLoopDetector at depth 1.
constexpr Duration kPollingRequestDuration = 100ms;
// Huge pages are worth their memory only to a reactor whose events have been frequent for this
// long.
constexpr Duration kHugePageBusyDuration = 100ms;
// A shorter wait for events has found one without sleeping.
constexpr Duration kMinSleepDuration = 3us;

constinit thread_local Reactor* running_reactor = nullptr;

}  // namespace

absl::StatusOr<std::unique_ptr<Reactor>> Reactor::create(const ReactorOptions& options) {
  FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.is_open()) return make_errno_status("cannot create an epoll instance");
  FileDescriptor wakeup(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!wakeup.is_open()) return make_errno_status("cannot create an eventfd");
  FileDescriptor timer(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK));
  if (!timer.is_open()) return make_errno_status("cannot create a timerfd");
  return std::unique_ptr<Reactor>(
      new Reactor(options, std::move(epoll), std::move(wakeup), std::move(timer)));
}

Reactor::Reactor(const ReactorOptions& options, FileDescriptor epoll, FileDescriptor wakeup,
                 FileDescriptor timer)
    : epoll_(std::move(epoll)),
      wakeup_(std::make_shared<Wakeup>(std::move(wakeup))),
      timer_(std::move(timer)),
      scheduling_mode_(options.scheduling_mode),
      has_workers_(options.has_workers),
      polling_policy_(kPollDuration),
      load_detector_(options.min_polling_load_percent),
      stall_detector_(*this, options.name, options.stall_threshold),
      workers_("reactor-worker", /*max_thread_count=*/3,
               scheduling_mode_ == SchedulingMode::kNormal ? WorkerPool::Priority::kNormal
                                                           : WorkerPool::Priority::kElevated) {
  // Each write or expiry is an edge, so the counters are never read.
  for (const int descriptor : {wakeup_->get_descriptor(), timer_.get()})
    control_epoll(EPOLL_CTL_ADD, descriptor, EPOLLIN | EPOLLET, /*target=*/nullptr);
}

Reactor::~Reactor() { drop_callbacks(); }

// A dropped callback may own objects whose destructors call the reactor.
bool Reactor::drop_callbacks() {
  bool has_dropped = false;
  while (collect_posted_callbacks() || has_queued_callbacks() || timers_.get_next_deadline()) {
    timers_.pop_expired(Instant::max());
    std::exchange(deferred_, {});
    std::exchange(flushes_, {});
    has_dropped = true;
  }
  return has_dropped;
}

void Reactor::run() {
  if (scheduling_mode_ == SchedulingMode::kSharedCore) priority_.emplace();
  stall_detector_.start_run();
  polling_request_count_ = polling_requests.get_total();
  Reactor* const outer_reactor = std::exchange(running_reactor, this);
  while (!is_stop_requested_.load(std::memory_order_acquire)) {
    run_iteration();
    if (priority_)
      priority_->enforce_budget(/*has_work=*/has_found_event() || has_queued_callbacks());
  }
  priority_.reset();
  running_reactor = outer_reactor;
  is_stop_requested_ = false;
}

Reactor* Reactor::get_running_reactor() { return running_reactor; }

void Reactor::stop() {
  is_stop_requested_ = true;
  wakeup_->wake_up();
}

void Reactor::post(Callback<void()> callback) { post_entry({std::move(callback)}); }

void Reactor::dispatch(Callback<void()> callback) {
  if (running_reactor == this) return defer(std::move(callback));
  post_entry({std::move(callback)}, running_reactor);
}

// A woken thread that finds a PriorityMutex locked sleeps again, and then owns it until it has
// woken a second time. See journal/write-path.md.
void Reactor::post_entry(QueuedCallback entry, Reactor* caller) {
  std::unique_lock lock(posted_mutex_);
  posted_.push_back(std::move(entry));
  has_posted_callbacks_ = true;
  if (!wakeup_->may_sleep()) return;
  auto wake_up = [wakeup = wakeup_] { wakeup->wake_up_if_sleeping(); };
  lock.unlock();
  caller == nullptr ? wake_up()
                    : caller->schedule_flush(FlushPhase::kShortOutput, std::move(wake_up));
}

Instant read_boot_time() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

uint64_t Reactor::draw_random() {
  uint64_t value = 0;
  REMORA_CHECK(getentropy(&value, sizeof value) == 0);
  return value;
}

void Reactor::defer(Callback<void()> callback) { deferred_.push_back({std::move(callback)}); }

Reactor::TimerId Reactor::start_timer(Instant deadline, Callback<void()> callback) {
  return timers_.add_timer(deadline, std::move(callback));
}

void Reactor::cancel_timer(TimerId id) { timers_.cancel_timer(id); }

void Reactor::add_descriptor(int descriptor, uint32_t events, DescriptorHandler& handler) {
  control_epoll(EPOLL_CTL_ADD, descriptor, events, &handler);
}

void Reactor::modify_descriptor(int descriptor, uint32_t events, DescriptorHandler& handler) {
  control_epoll(EPOLL_CTL_MOD, descriptor, events, &handler);
}

void Reactor::remove_descriptor(int descriptor, DescriptorHandler& handler) {
  control_epoll(EPOLL_CTL_DEL, descriptor, 0, nullptr);
  for (epoll_event& event : ready_events_) {
    if (event.data.ptr == &handler) event.data.ptr = nullptr;
  }
}

void Reactor::schedule_flush(FlushPhase phase, Callback<void()> callback) {
  flushes_[static_cast<size_t>(phase)].push_back({std::move(callback)});
}

void Reactor::add_poller(Poller& poller) { pollers_.push_back(&poller); }

void Reactor::remove_poller(Poller& poller) { std::ranges::replace(pollers_, &poller, nullptr); }

void Reactor::run_on_worker(Callback<void()> task, Callback<void()> done) {
  auto run_task = [this, task = std::move(task), done = std::move(done)]() mutable {
    task();
    post(std::move(done));
  };
  // At the process's thread limit, a queued task would stop its connection.
  if (workers_.ensure_thread()) {
    workers_.submit_task(std::move(run_task));
  } else {
    run_task();
  }
}

void Reactor::run_iteration() {
  ++iteration_count_;
  const bool may_sleep = prepare_wait();
  if (!pollers_.empty()) stall_detector_.skip_to(get_time());
  has_polled_event_ = run_pollers(/*is_before_sleep=*/may_sleep);
  dispatch_events(may_sleep && !has_polled_event_ && !has_queued_callbacks());
  const Instant now = get_time();
  while (Callback<void()> callback = timers_.pop_expired(now)) run_callback(std::move(callback));
  const bool has_guest_input = !flushes_[static_cast<size_t>(FlushPhase::kGuestInput)].empty();
  run_queued_callbacks();
  if (has_guest_input) run_queued_callbacks();
  stall_detector_.finish_iteration();
}

void Reactor::run_queued_callbacks() {
  while (!deferred_.empty()) run_callbacks(deferred_);
  for (CallbackQueue& phase : flushes_) run_callbacks(phase);
}

bool Reactor::is_polling_requested(Instant now) {
  const uint64_t request_count = polling_requests.get_total();
  if (std::exchange(polling_request_count_, request_count) != request_count)
    polling_end_time_ = now + kPollingRequestDuration;
  return now < polling_end_time_;
}

bool Reactor::apply_scheduling_policy(Instant now, bool has_frequent_events) {
  if (!priority_) return has_frequent_events;
  if (long_wait_meter_.needs_sample(now)) long_wait_meter_.record_sample(now, read_own_usage());
  const bool is_requested = is_polling_requested(now);
  const bool has_high_load = load_detector_.has_high_load(now, get_busy_duration());
  const SchedulingAction action = choose_scheduling_action(
      {.host_load = host_load_,
       .is_real_time_available = priority_->is_real_time_available(),
       .is_polling_useful = has_frequent_events && (is_requested || has_high_load),
       .has_disk_requests = disk_request_count_ > 0,
       .time_since_event = now - last_event_time_});
  priority_->set_suspended(action == SchedulingAction::kSleep || action == SchedulingAction::kPoll);
  return action == SchedulingAction::kPoll || action == SchedulingAction::kRealTimePoll;
}

bool Reactor::prepare_wait() {
  const Instant now = get_time();
  const bool has_event = has_found_event();
  if (has_event) last_event_time_ = now;
  const bool is_busy =
      scheduling_mode_ != SchedulingMode::kNormal && polling_policy_.should_poll(now);
  if (!is_busy) last_idle_time_ = now;
  if (now - last_idle_time_ > kHugePageBusyDuration) Buffer::use_huge_pages();
  if (apply_scheduling_policy(now, is_busy)) {
    // An iteration that handled events is followed by a check for more, without a yield.
    if (!has_event && !has_queued_callbacks()) sched_yield();
    return false;
  }
  // Only an iteration that does not sleep can show that the thread has no work.
  if (priority_ && priority_->is_migration_due()) return false;
  return !has_queued_callbacks() && timers_.get_next_deadline().value_or(Instant::max()) > now;
}

// A timeout of epoll_wait() would program the core's hardware timer twice for each sleep.
void Reactor::arm_timer(Instant now) {
  const Instant deadline = timers_.get_next_deadline().value_or(Instant::max());
  // For a busy reactor, a needless wake-up is cheaper than a system call for each cancelled timer.
  const bool is_armed = now < armed_deadline_ && armed_deadline_ <= deadline;
  if (is_armed && (armed_deadline_ == deadline || polling_policy_.should_poll(now))) return;
  armed_deadline_ = deadline;
  const Duration time = std::max(deadline, now).time_since_epoch();
  const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  REMORA_CHECK(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
}

bool Reactor::run_pollers(bool is_before_sleep) {
  std::erase(pollers_, nullptr);
  bool has_event = false;
  // NOLINTNEXTLINE(modernize-loop-convert): a poller may add another.
  for (size_t index = 0; index < pollers_.size(); ++index) {
    if (Poller* poller = pollers_[index]) {
      const std::type_info& type = typeid(*poller);
      if (!(is_before_sleep ? poller->prepare_sleep() : poller->poll())) continue;
      has_event = true;
      stall_detector_.finish_handler(type);
    }
  }
  // Idle pollers share one clock reading.
  if (!pollers_.empty()) stall_detector_.finish_handler(typeid(Poller));
  return has_event;
}

void Reactor::dispatch_events(bool may_sleep) {
  // Either this thread sees a posted callback, or the poster sees that it must wake this thread.
  if (may_sleep) wakeup_->set_may_sleep(true);
  const bool is_sleeping = may_sleep && !has_posted_callbacks_;
  const Instant sleep_time = is_sleeping ? get_time() : Instant::max();
  if (is_sleeping) arm_timer(sleep_time);
  const int event_count = epoll_wait(epoll_.get(), event_storage_.data(),
                                     static_cast<int>(event_storage_.size()), is_sleeping ? -1 : 0);
  if (event_count < 0) REMORA_CHECK_EQ(errno, EINTR);
  if (may_sleep) wakeup_->set_may_sleep(false);
  has_polled_event_ |= collect_posted_callbacks();
  ready_events_ = std::span(event_storage_).first(std::max(event_count, 0));
  const Instant now = get_time();
  stall_detector_.skip_to(now);
  if (now - kMinSleepDuration > sleep_time) stall_detector_.record_sleep();
  if (has_found_event()) polling_policy_.record_event(now);
  for (const epoll_event& event : ready_events_) {
    if (auto* handler = static_cast<DescriptorHandler*>(event.data.ptr)) {
      const std::type_info& type = handler->get_type();
      handler->handle_events(event.events);
      stall_detector_.finish_handler(type);
    }
  }
}

bool Reactor::collect_posted_callbacks() {
  if (!has_posted_callbacks_) return false;
  const std::scoped_lock lock(posted_mutex_);
  has_posted_callbacks_ = false;
  std::ranges::move(posted_, std::back_inserter(deferred_));
  posted_.clear();
  return true;
}

Reactor::PendingCallbacks Reactor::extract_callbacks(const BusyAccount& account) {
  stall_detector_.charge_handler_to(nullptr);
  const auto extract_from = [&](CallbackQueue& source, CallbackQueue& destination) {
    for (QueuedCallback& entry : source) {
      if (entry.account == &account && entry.callback)
        destination.push_back(std::exchange(entry, {}));
    }
  };
  PendingCallbacks callbacks;
  collect_posted_callbacks();
  extract_from(running_, callbacks.deferred);
  extract_from(deferred_, callbacks.deferred);
  for (size_t index = 0; index < flushes_.size(); ++index)
    extract_from(flushes_[index], callbacks.flushes[index]);
  return callbacks;
}

void Reactor::insert_callbacks(PendingCallbacks callbacks) {
  std::ranges::move(callbacks.deferred, std::back_inserter(deferred_));
  for (size_t index = 0; index < flushes_.size(); ++index) {
    std::ranges::move(callbacks.flushes[index], std::back_inserter(flushes_[index]));
  }
}

void Reactor::run_callbacks(CallbackQueue& queue) {
  running_.swap(queue);
  for (auto& [callback, account] : running_) {
    if (!callback) continue;  // It has been extracted.
    stall_detector_.charge_handler_to(account);
    run_callback(std::move(callback));
  }
  running_.clear();
}

void Reactor::run_callback(Callback<void()> callback) {
  const std::type_info& type = callback.get_type();
  callback();
  callback = {};  // Destroying the captures is part of the handler.
  stall_detector_.finish_handler(type);
}

bool Reactor::has_queued_callbacks() const {
  return !deferred_.empty() || !std::ranges::all_of(flushes_, &CallbackQueue::empty);
}

void Reactor::control_epoll(int operation, int descriptor, uint32_t events, void* target) {
  epoll_event event{.events = events, .data = {.ptr = target}};
  if (epoll_ctl(epoll_.get(), operation, descriptor, &event) != 0) {
    fail_check(__FILE__, __LINE__, make_errno_status("epoll_ctl({})", descriptor).ToString());
  }
}

}  // namespace remora
