#pragma once

#include <list>
#include <map>

#include "reactor/reactor.h"

namespace remora {

// An event loop that runs inside a reactor's iterations, and can move to another reactor between
// two callbacks. A user with state that belongs to a thread needs a MoveListener.
// See journal/movable-volumes.md.
// It is destroyed after its users, and after Reactor::drop_callbacks() of every stopped reactor.
class MovableLoop final : public IoLoop {
 public:
  explicit MovableLoop(Reactor& reactor) : reactor_(&reactor) {}

  // These four are thread-safe. Callbacks keep their order across a move.
  void move_to(Reactor& destination);
  Duration get_busy_duration() const { return account_.get_duration(); }
  // The I/O thread that has last called dispatch(), or null.
  const Reactor* get_peer_reactor() const { return peer_reactor_; }
  bool is_running_on(const Reactor* reactor);
  // Once all reactors have stopped, lets the calling thread use a loop that was moving.
  void cancel_move();
  // As Reactor::drop_callbacks(), for the timers.
  bool drop_callbacks();

  Instant get_time() override { return read_boot_time(); }
  WallTime get_wall_time() override { return std::chrono::system_clock::now(); }
  uint64_t draw_random() override { return reactor_->draw_random(); }
  void defer(Callback<void()> callback) override;
  void post(Callback<void()> callback) override;
  void dispatch(Callback<void()> callback) override;
  TimerId start_timer(Instant deadline, Callback<void()> callback) override;
  void cancel_timer(TimerId id) override;

  void add_move_listener(MoveListener& listener) override { listeners_.push_back(&listener); }
  void remove_move_listener(MoveListener& listener) override { std::erase(listeners_, &listener); }
  void add_descriptor(int descriptor, uint32_t events, DescriptorHandler& handler) override;
  void modify_descriptor(int descriptor, uint32_t events, DescriptorHandler& handler) override;
  void remove_descriptor(int descriptor, DescriptorHandler& handler) override;
  void schedule_flush(FlushPhase phase, Callback<void()> callback) override;
  uint64_t get_iteration_count() const override { return reactor_->get_iteration_count(); }
  void add_poller(Poller& poller) override;
  void remove_poller(Poller& poller) override;
  void run_on_worker(Callback<void()> task, Callback<void()> done) override;

 private:
  // These two pass each call on, and charge its duration to the loop. The call may destroy them.
  struct DescriptorProxy final : DescriptorHandler {
    void handle_events(uint32_t ready_events) override;
    const std::type_info& get_type() const override { return handler->get_type(); }

    MovableLoop* loop = nullptr;
    DescriptorHandler* handler = nullptr;
    uint32_t events = 0;
  };
  struct PollerProxy final : Poller {
    PollerProxy(MovableLoop& owner, Poller& target) : loop(owner), poller(target) {}
    bool poll() override { return loop.run_poller(poller, &Poller::poll); }
    bool prepare_sleep() override { return loop.run_poller(poller, &Poller::prepare_sleep); }

    MovableLoop& loop;
    Poller& poller;
  };

  // See Reactor::post_entry().
  void post_from(Reactor* caller, Callback<void()> callback);
  bool run_poller(Poller& poller, bool (Poller::*method)());
  // One timer of the reactor stands for all of `timers_`.
  void set_reactor_timer(std::optional<Instant> deadline);
  void run_next_timer();
  void leave_reactor(Reactor& destination);
  void enter_reactor(Reactor& destination);

  BusyAccount account_;
  std::atomic<const Reactor*> peer_reactor_ = nullptr;
  std::map<int, DescriptorProxy> descriptors_;
  std::list<PollerProxy> pollers_;
  std::vector<MoveListener*> listeners_;
  TimerQueue timers_;
  std::optional<Instant> reactor_deadline_;
  TimerId reactor_timer_id_ = 0;

  // The loop's thread changes the rest under the mutex, and reads it without.
  PriorityMutex mutex_;
  Reactor* reactor_;
  bool is_moving_ = false;
  Reactor::PendingCallbacks moving_callbacks_;
};

}  // namespace remora
