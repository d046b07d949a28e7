#include "bench/interrupt.h"

#include <atomic>
#include <csignal>

namespace remora::bench {
namespace {

std::atomic<bool> has_pending_interrupt = false;

}  // namespace

void install_interrupt_handler() {
  struct sigaction action = {};
  action.sa_handler = [](int) { has_pending_interrupt = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

bool is_interrupted() { return has_pending_interrupt; }

void clear_interrupt() { has_pending_interrupt = false; }

}  // namespace remora::bench
