#include "os/interrupt.h"

#include <atomic>
#include <csignal>

namespace remora {
namespace {

std::atomic<bool> has_pending_interrupt = false;

}  // namespace

void install_interrupt_handler(std::initializer_list<int> signal_numbers) {
  struct sigaction action = {};
  action.sa_handler = [](int) { has_pending_interrupt = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  for (const int signal_number : signal_numbers) sigaction(signal_number, &action, nullptr);
}

bool is_interrupted() { return has_pending_interrupt; }

void clear_interrupt() { has_pending_interrupt = false; }

}  // namespace remora
