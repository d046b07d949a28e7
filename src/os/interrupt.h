// Turns termination signals into a flag, so that a program can clean up before it exits.
#pragma once

namespace remora {

// Handles SIGINT and SIGTERM. A second signal of the same kind terminates the process.
void install_interrupt_handler();
// Handles any number of SIGINT, SIGTERM, SIGPIPE and SIGHUP, because a closed terminal and
// timeout(1) each deliver their signal twice. SIGHUP stays ignored under nohup(1).
void defer_termination_signals();

// Thread-safe.
bool is_interrupted();
void clear_interrupt();

}  // namespace remora
