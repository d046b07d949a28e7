#include "node/request_router.h"

#include "base/error.h"
#include "proto/attachments.pb.h"
#include "proto/backup.pb.h"
#include "proto/snapshots.pb.h"
#include "proto/volumes.pb.h"
#include "rpc/stream_pair.h"

namespace remora {
namespace {

// Registers handle(method, const Request&, rpc::Payload, rpc::Responder).
template <class Request, class Response, class Function>
void add_forwarder(rpc::Server& server, const rpc::Method<Request, Response>& method,
                   const Function& handle) {
  server.add_handler(method, [method, handle](const Request& request, rpc::Responder responder) {
    handle(method, request, {view_text(request.SerializeAsString())}, std::move(responder));
  });
}

template <class Request>
StoreId get_store_id(const Request& request) {
  if constexpr (std::is_same_v<Request, proto::FillRequest>) {
    return StoreId(request.source().store_id());
  } else {
    return StoreId(request.replica().store_id());
  }
}

}  // namespace

RequestRouter::RequestRouter(EventLoop& loop, WorkerSet& workers, BulkRelay& bulk_relay,
                             rpc::Server& server)
    : loop_(loop), workers_(workers), bulk_relay_(bulk_relay) {
  server.set_router(loop, std::bind_front(&RequestRouter::find_destination, this));
  add_store_handlers(server);
  add_volume_handlers(server);
}

void RequestRouter::add_store_handlers(rpc::Server& server) {
  for (const rpc::RawMethod& method : {rpc::kAppend, rpc::kRead}) {
    server.add_raw_handler(method, [this, method](rpc::Payload request, rpc::Responder responder) {
      Bytes body = request.body;
      const absl::StatusOr<RequestHeader> header = consume_request_header(body);
      if (!header.ok()) return responder.fail(header.status());
      forward_call(rpc::Route::to_store(header->replica.store_id), method, request,
                   std::move(responder));
    });
  }
  const auto forward = [this](const rpc::RawMethod& method, const auto& request,
                              rpc::Payload payload, rpc::Responder responder) {
    forward_call(rpc::Route::to_store(get_store_id(request)), method, payload,
                 std::move(responder));
  };
  const auto add_methods = [&](const auto&... methods) {
    (add_forwarder(server, methods, forward), ...);
  };
  add_methods(rpc::kHeartbeat, rpc::kReadTail, rpc::kInspectTail, rpc::kFill, rpc::kInspectReplica,
              rpc::kProbeReplica, rpc::kProbeDevice, rpc::kCheckStore, rpc::kReadSnapshot);
}

void RequestRouter::add_volume_handlers(rpc::Server& server) {
  const auto forward = [this]<class Request>(const rpc::RawMethod& method, const Request& request,
                                             rpc::Payload payload, rpc::Responder responder) {
    const VolumeId id(request.volume_id());
    const size_t index =
        workers_.assign_volume(id, /*is_guest_paused=*/method.id == rpc::kHostSwitchOver.id);
    if (std::is_same_v<Request, proto::HostMigrationRequest>) workers_.send_store_conditions(index);
    forward_call(rpc::Route::to_volume(id), method, payload, std::move(responder));
  };
  const auto add_methods = [&](const auto&... methods) {
    (add_forwarder(server, methods, forward), ...);
  };
  add_methods(rpc::kHostAttach, rpc::kHostDetach, rpc::kHostPrepareMigration, rpc::kHostSwitchOver,
              rpc::kHostCancelMigration, rpc::kHostFenceSource, rpc::kAwaitSwitchover,
              rpc::kHostUpdateVolume, rpc::kChangeMembers, rpc::kCountConnections,
              rpc::kPrepareHandover, rpc::kRelease, rpc::kForwardRead, rpc::kCheckServing,
              rpc::kReadTap, rpc::kInspectDomain, rpc::kConfirmMembers, rpc::kCutStreams,
              rpc::kUpdateSnapshotExport, rpc::kHostRollBack, rpc::kCountChanges);
}

Network::AcceptCallback RequestRouter::find_destination(const rpc::Route& route) {
  const std::optional<size_t> index = workers_.find_worker(route);
  if (!index) return {};
  const auto pass_to_worker = [&workers = workers_, index = *index,
                               route](std::unique_ptr<Stream> stream) {
    workers.post_task(index, [route, stream = std::move(stream)](IoWorker& worker) mutable {
      worker.adopt_connection(route, std::move(stream));
    });
  };
  if (route.traffic_class != rpc::TrafficClass::kCopy) return pass_to_worker;
  return [this, pass_to_worker](std::unique_ptr<Stream> stream) {
    bulk_relay_.adopt(std::move(stream), pass_to_worker);
  };
}

void RequestRouter::forward_call(const rpc::Route& route, const rpc::RawMethod& method,
                                 rpc::Payload request, rpc::Responder responder) {
  const StoreId store_id(route.target == rpc::Route::Target::kStore ? route.id : 0);
  const std::optional<size_t> index = workers_.find_worker(route);
  if (!index) {
    const bool is_lost = !workers_.get_stores().contains(store_id);
    return responder.fail(
        {is_lost ? absl::StatusCode::kFailedPrecondition : absl::StatusCode::kUnavailable,
         fmt::format("store {:016x} is {}", store_id, is_lost ? "lost" : "not open")});
  }
  const auto open_stream = [this, route] {
    auto [near_end, far_end] =
        rpc::create_stream_pair(loop_, {.name = "control", .is_authorized = true});
    far_end->detach();
    find_destination(route)(std::move(far_end));
    return std::move(near_end);
  };
  channels_.try_emplace({*index, store_id}, loop_, "an I/O thread", open_stream)
      .first->second.call_raw(method, request, rpc::kNoTimeout,
                              [responder = std::move(responder)](const absl::Status& status,
                                                                 rpc::Payload reply) mutable {
                                status.ok()
                                    ? responder.reply(reply)
                                    : responder.fail(set_outcome(status, get_outcome(status)));
                              });
}

}  // namespace remora
