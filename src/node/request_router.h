#pragma once

#include "node/worker_set.h"

namespace remora {

// Brings each call that reaches the control thread to the thread of its store or volume. A
// connection that names a route moves there, and single calls on other connections are forwarded.
//
// Only this class says that a store is lost, which a takeover accepts as proof. No other thread
// knows all stores.
class RequestRouter {
 public:
  // The arguments outlive this object.
  RequestRouter(EventLoop& loop, WorkerSet& workers, BulkRelay& bulk_relay, rpc::Server& server);

 private:
  void add_store_handlers(rpc::Server& server);
  void add_volume_handlers(rpc::Server& server);
  Network::AcceptCallback find_destination(const rpc::Route& route);
  void forward_call(const rpc::Route& route, const rpc::RawMethod& method, rpc::Payload request,
                    rpc::Responder responder);

  EventLoop& loop_;
  WorkerSet& workers_;
  BulkRelay& bulk_relay_;
  // By worker and store. Store zero stands for the worker's volumes.
  std::map<std::pair<size_t, StoreId>, rpc::Channel> channels_;
};

}  // namespace remora
