#pragma once

#include <optional>

#include "metadata/generation_guard.h"
#include "metadata/host_directory.h"
#include "node/store_set.h"
#include "node/worker_set.h"
#include "replication/protocol/inventory_transfer.h"
#include "rpc/server.h"

namespace remora {

// A host's part in a recovery of the metadata: it says where the host listens, reports the
// replicas, and fences their epochs. None of this needs a store that has passed its boot check.
class RecoveryService {
 public:
  // `etcd` is the store under `guard`. `make_host_record` describes the host. The arguments outlive
  // this object.
  RecoveryService(EventLoop& loop, KeyValueStore& etcd, metadata::GenerationGuard& guard,
                  const metadata::HostDirectory& hosts, const StoreSet& stores,
                  const Exporter& exporter, Callback<proto::HostRecord()> make_host_record)
      : etcd_(etcd),
        guard_(guard),
        hosts_(hosts),
        stores_(stores),
        exporter_(exporter),
        make_host_record_(std::move(make_host_record)),
        sender_(loop) {}

  // `workers` outlives `server`, and is null for a host that does not serve yet.
  void add_handler(rpc::Server& server, WorkerSet* workers = nullptr);
  // One attempt to write the host's address key. Call it regularly while the metadata is frozen.
  void publish_address();

 private:
  void handle_request(const proto::InventoryRequest& request, WorkerSet* workers,
                      rpc::Responder responder);

  KeyValueStore& etcd_;
  metadata::GenerationGuard& guard_;
  const metadata::HostDirectory& hosts_;
  const StoreSet& stores_;
  const Exporter& exporter_;
  Callback<proto::HostRecord()> make_host_record_;
  InventorySender sender_;
  Lifetime lifetime_;
};

}  // namespace remora
