// Turns termination signals into a flag, so that a program can clean up before it exits.
#pragma once

#include <csignal>
#include <initializer_list>

namespace remora {

// A second signal of the same kind terminates the process.
void install_interrupt_handler(std::initializer_list<int> signal_numbers = {SIGINT, SIGTERM});

// Thread-safe.
bool is_interrupted();
void clear_interrupt();

}  // namespace remora
