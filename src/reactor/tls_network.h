// The production Network: TLS 1.3 with mutual authentication over TCP, and Unix sockets.
#pragma once

#include <memory>

#include "io/network.h"
#include "reactor/certificates.h"
#include "reactor/reactor.h"

namespace remora {

// Fails, naming the file, unless `files` hold a certificate, its key and an authority.
// Handshakes run on a thread that the network owns, so they never delay `reactor`.
absl::StatusOr<std::unique_ptr<Network>> create_network(Reactor& reactor, const TlsFiles& files);

}  // namespace remora
