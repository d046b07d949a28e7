#pragma once

#include "reactor/reactor.h"

namespace remora {

// Counts SIGTERM, SIGINT and SIGHUP, and stops the reactor at each. They are blocked in every
// thread, so one that arrives during exec() stays pending for the next program.
class SignalReceiver final : private Reactor::DescriptorHandler {
 public:
  // Returns the descriptor for the constructor. Call it before any other thread starts.
  static absl::StatusOr<FileDescriptor> block_signals(bool is_reloadable);

  SignalReceiver(Reactor& reactor, FileDescriptor signals);
  ~SignalReceiver() override { reactor_.remove_descriptor(signals_.get(), *this); }

  // Only needed while the reactor does not run.
  void receive_signals();
  int get_termination_count() const { return termination_count_; }
  bool is_reload_requested() const { return is_reload_requested_; }
  void clear_reload_request() { is_reload_requested_ = false; }

 private:
  void handle_events(uint32_t /*events*/) override { receive_signals(); }

  Reactor& reactor_;
  FileDescriptor signals_;
  int termination_count_ = 0;
  bool is_reload_requested_ = false;
};

}  // namespace remora
