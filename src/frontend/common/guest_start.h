// The answer to a vhost-user client that starts its rings, and how another process can follow it.
#pragma once

namespace remora {

enum class GuestStart : char { kAccepted = 'a', kRefused = 'r' };

// If a FIFO has the vhost-user socket's path with this suffix, the daemon writes each answer to it.
inline constexpr const char* kGuestStartFifoSuffix = ".start";

}  // namespace remora
