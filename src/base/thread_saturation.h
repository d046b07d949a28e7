#pragma once

namespace remora {

// True while this thread has real-time priority and uses most of a core. ElevatedPriority sets it.
// Requests then queue for the thread, so it should pass work to others. See
// journal/send-offload.md.
inline constinit thread_local bool is_thread_saturated = false;

}  // namespace remora
