#pragma once

#include <sys/epoll.h>

#include "io/event_loop.h"

namespace remora {

// An event loop with descriptors, for the production implementations of io/.
class IoLoop : public EventLoop {
 public:
  // Short messages go first because a remote commit takes longer than the local one. Disk requests
  // do not wait for the encryption of bulk output. Guests' new requests come last, so that replies
  // do not wait for them; the other phases then run again.
  enum class FlushPhase : uint8_t { kShortOutput, kDiskSubmission, kBulkOutput, kGuestInput };

  class DescriptorHandler {
   public:
    virtual ~DescriptorHandler() = default;
    // `events` is a set of EPOLL* flags. May destroy the handler.
    virtual void handle_events(uint32_t events) = 0;
    // The type that a stall report names.
    virtual const std::type_info& get_type() const { return typeid(*this); }
  };

  // A source of events in shared memory. Either method may add and remove pollers.
  class Poller {
   public:
    virtual ~Poller() = default;
    // Called once per iteration. Returns whether it found an event.
    virtual bool poll() = 0;
    // Called before the reactor blocks. Makes later events arrive by a descriptor, then polls.
    virtual bool prepare_sleep() = 0;
  };

  // For state that belongs to a thread, such as a locked mutex. See MovableLoop.
  class MoveListener {
   public:
    virtual ~MoveListener() = default;
    virtual void leave_thread() = 0;
    virtual void enter_thread() = 0;
  };

  virtual void add_move_listener(MoveListener& /*listener*/) {}
  virtual void remove_move_listener(MoveListener& /*listener*/) {}
  // Readiness is level-triggered. A handler watches one descriptor, and removes it before either is
  // destroyed.
  virtual void add_descriptor(int descriptor, uint32_t events, DescriptorHandler& handler) = 0;
  virtual void modify_descriptor(int descriptor, uint32_t events, DescriptorHandler& handler) = 0;
  virtual void remove_descriptor(int descriptor, DescriptorHandler& handler) = 0;
  virtual void schedule_flush(FlushPhase phase, Callback<void()> callback) = 0;
  virtual uint64_t get_iteration_count() const = 0;
  virtual void add_poller(Poller& poller) = 0;
  virtual void remove_poller(Poller& poller) = 0;
  // False if the loop should do long tasks itself, because no request waits for it.
  virtual bool has_workers() const { return true; }
  // Runs `task` on one of three worker threads, which start on demand, then `done` on the loop.
  virtual void run_on_worker(Callback<void()> task, Callback<void()> done) = 0;
};

}  // namespace remora
