#include "os/interrupt.h"

#include <atomic>
#include <csignal>
#include <initializer_list>

namespace remora {
namespace {

std::atomic<bool> has_pending_interrupt = false;

void set_interrupt_handler(std::initializer_list<int> signal_numbers, unsigned flags) {
  struct sigaction action = {};
  action.sa_handler = [](int) { has_pending_interrupt = true; };
  action.sa_flags = static_cast<int>(flags | SA_RESTART);
  for (const int signal_number : signal_numbers) sigaction(signal_number, &action, nullptr);
}

}  // namespace

void install_interrupt_handler() { set_interrupt_handler({SIGINT, SIGTERM}, SA_RESETHAND); }

void defer_termination_signals() {
  set_interrupt_handler({SIGINT, SIGTERM, SIGPIPE}, 0);
  struct sigaction hangup_action = {};
  sigaction(SIGHUP, nullptr, &hangup_action);
  if (hangup_action.sa_handler != SIG_IGN) set_interrupt_handler({SIGHUP}, 0);
}

bool is_interrupted() { return has_pending_interrupt; }

void clear_interrupt() { has_pending_interrupt = false; }

}  // namespace remora
