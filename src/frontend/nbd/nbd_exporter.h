// The NBD frontend (docs/nbd.md).
#pragma once

#include <memory>
#include <string>

#include "io/block_device.h"
#include "io/event_loop.h"
#include "io/network.h"

namespace remora {

// Further connections to an export are closed at once. A closed connection counts until the device
// has completed its requests.
inline constexpr size_t kMaxNbdConnections = 64;

// Each export listens on `socket_directory`/<16 hex digits of the attachment id>.sock.
// `socket_directory` is an absolute path. An export must not be destroyed inside one of its calls
// to the device.
std::unique_ptr<Exporter> create_nbd_exporter(EventLoop& loop, Network& network,
                                              std::string socket_directory);

}  // namespace remora
