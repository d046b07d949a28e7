// Turns SIGINT and SIGTERM into a flag, so that a run can save its state and delete its volumes.
#pragma once

namespace remora::bench {

// A second signal of the same kind terminates the process.
void install_interrupt_handler();

// Thread-safe.
bool is_interrupted();
void clear_interrupt();

}  // namespace remora::bench
