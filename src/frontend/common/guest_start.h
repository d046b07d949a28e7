// The answer to a vhost-user client that starts its rings, and how another process can follow it.
#pragma once

namespace remora {

enum class GuestStart : char { kAccepted = 'a', kRefused = 'r' };

// If a FIFO has the vhost-user socket's path with this suffix, the daemon writes each answer to it.
// While a FIFO with the NBD socket's path and this suffix exists, the daemon delays the first
// mutation of a domain that migrates here, and writes a byte to the FIFO at each retry.
inline constexpr const char* kGuestStartFifoSuffix = ".start";

}  // namespace remora
