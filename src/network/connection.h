#pragma once

#include "io/network.h"
#include "os/file_descriptor.h"
#include "tls/revocation_list.h"
#include "tls/traffic_key.h"

namespace remora {

// A connected socket that is ready for application data. May be moved between threads.
struct Connection {
  FileDescriptor socket;
  TrafficKeys keys;  // Empty for a Unix socket.
  PeerIdentity peer;
  RevocationList::Registration registration;
};

}  // namespace remora
