#pragma once

#include <list>
#include <thread>

#include "network/connection.h"
#include "reactor/reactor.h"
#include "tls/tls_context.h"

namespace remora {

// Establishes TLS connections on its own thread, because a handshake computes for
// milliseconds. Its methods are thread-safe, and `done` runs on the thread of `caller`.
// Every failure is kUnavailable, with a message that names the peer and the cause.
class HandshakeThread {
 public:
  // Covers the TCP connection and the TLS handshake together.
  static constexpr Duration kTimeout = 5s;
  // Further incoming connections are closed, which bounds what unauthenticated peers can hold.
  static constexpr size_t kMaxPendingHandshakes = 512;

  // `reactor` is for the new thread alone. `revocations` may be null.
  HandshakeThread(std::unique_ptr<Reactor> reactor, TlsContext context,
                  std::shared_ptr<RevocationList> revocations);
  ~HandshakeThread();

  // Drops the pending handshakes. No caller is used afterwards.
  void stop();

  void connect(EventLoop& caller, std::string address, std::string peer_name,
               ResultCallback<Connection> done);
  void accept(EventLoop& caller, FileDescriptor socket, ResultCallback<Connection> done);

 private:
  class Handshake;

  std::unique_ptr<Reactor> reactor_;
  TlsContext context_;
  std::shared_ptr<RevocationList> revocations_;
  std::list<Handshake> handshakes_;
  std::thread thread_;
};

}  // namespace remora
