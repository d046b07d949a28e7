#pragma once

#include "simulation/io/process.h"

namespace remora::sim {

// A further event loop of a process, which is paused and crashes with it. Threads share only
// messages, so the delays of those produce their interleavings.
class ThreadLoop final : public EventLoop {
 public:
  explicit ThreadLoop(Process& process) : process_(process) {}

  Instant get_time() override { return process_.get_time(); }
  WallTime get_wall_time() override { return process_.get_wall_time(); }
  uint64_t draw_random() override { return process_.draw_random(); }
  void defer(Callback<void()> callback) override { process_.defer(std::move(callback)); }
  void post(Callback<void()> callback) override {
    process_.post_message(last_message_time_, std::move(callback));
  }
  TimerId start_timer(Instant deadline, Callback<void()> callback) override {
    return process_.start_timer(deadline, std::move(callback));
  }
  void cancel_timer(TimerId id) override { process_.cancel_timer(id); }

 private:
  Process& process_;
  Duration last_message_time_{};
};

}  // namespace remora::sim
