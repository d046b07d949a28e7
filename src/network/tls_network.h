// The production Network: TLS 1.3 with mutual authentication over TCP, and Unix sockets.
#pragma once

#include <memory>

#include "io/network.h"
#include "reactor/reactor.h"
#include "tls/certificates.h"
#include "tls/revocation_list.h"

namespace remora {

// Fails if `files` are unusable, and follows their changes: see tls/tls_context.h.
// Handshakes run on threads that the network owns, so they never delay `reactor`.
// Without `revocations`, it refuses the keys of load_revocation_list().
absl::StatusOr<std::unique_ptr<Network>> create_network(
    Reactor& reactor, const TlsFiles& files, std::shared_ptr<RevocationList> revocations = nullptr,
    size_t handshake_thread_count = 1);

// Returns a network for another reactor, with the certificate and the handshake threads of
// `network`, which create_network() returned.
std::unique_ptr<Network> share_network(const Network& network, IoLoop& reactor);
// Ends those threads, which must precede the destruction of any of the reactors.
void stop_handshakes(const Network& network);

// Needs no certificate and does not initialize OpenSSL. A failure closes the stream.
std::unique_ptr<Stream> connect_unix(Reactor& reactor, const std::string& path);

}  // namespace remora
