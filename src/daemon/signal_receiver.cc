#include "daemon/signal_receiver.h"

#include <sys/signalfd.h>

#include <csignal>

#include "os/system_error.h"

namespace remora {

absl::StatusOr<FileDescriptor> SignalReceiver::block_signals(bool is_reloadable) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT}) sigaddset(&signals, signal_number);
  if (is_reloadable) sigaddset(&signals, SIGHUP);
  FileDescriptor descriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!descriptor.is_open()) return make_errno_status("cannot create a signalfd");
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return descriptor;
}

SignalReceiver::SignalReceiver(Reactor& reactor, FileDescriptor signals)
    : reactor_(reactor), signals_(std::move(signals)) {
  reactor_.add_descriptor(signals_.get(), EPOLLIN, *this);
}

void SignalReceiver::receive_signals() {
  for (signalfd_siginfo signal{}; read(signals_.get(), &signal, sizeof signal) > 0;) {
    if (signal.ssi_signo == SIGHUP) {
      is_reload_requested_ = true;
    } else {
      ++termination_count_;
    }
    reactor_.stop();
  }
}

}  // namespace remora
