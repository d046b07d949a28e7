#pragma once

#include "io/network.h"
#include "os/file_descriptor.h"
#include "tls/openssl.h"
#include "tls/revocation_list.h"

namespace remora {

// A connected socket that is ready for application data. May be moved between threads.
struct Connection {
  FileDescriptor socket;
  OpenSslPointer<SSL> ssl;  // Null for a Unix socket.
  PeerIdentity peer;
  RevocationList::Registration registration;
};

}  // namespace remora
