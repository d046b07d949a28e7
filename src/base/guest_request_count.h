#pragma once

#include <cstdint>

namespace remora {

// The guests' requests that have started on this thread. Its reactor adapts to their rate.
inline thread_local uint64_t guest_request_count = 0;

}  // namespace remora
