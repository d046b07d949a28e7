// The production KeyValueStore: etcd's v3 API over gRPC.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/key_value_store.h"
#include "reactor/reactor.h"
#include "tls/certificates.h"

namespace remora {

struct EtcdOptions {
  bool detects_restores = false;  // Enables TransactionResult::is_restored; see RestoreDetector.
  // A watch of this prefix receives bursts of changes late and in batches; see EtcdWatch.
  std::string coalesced_prefix;
  // The changes that a watch of this prefix receives cause compactions; see HistoryCompactor.
  std::string compacted_prefix;
};

// `endpoints` are one or more "HOST:PORT" addresses of one etcd cluster. A call that fails for lack
// of a connection, a leader or a timely reply moves later calls to the next endpoint.
// Connects in the background. If `files` are unreadable, every call fails with that error.
std::unique_ptr<KeyValueStore> connect_etcd(Reactor& reactor, std::vector<std::string> endpoints,
                                            const TlsFiles& files, const EtcdOptions& options = {});

}  // namespace remora
