#include "monitoring/placement_content.h"

#include <google/protobuf/util/json_util.h>

#include "base/status_macros.h"
#include "metadata/generation_guard.h"
#include "monitoring/cluster_client.h"
#include "monitoring/cluster_metrics.h"
#include "monitoring/page_files.h"
#include "placement/state/etcd_probe.h"
#include "proto/admin.pb.h"
#include "proto/events.pb.h"
#include "proto/volumes.pb.h"

namespace remora::monitoring {
namespace {

namespace json = google::protobuf::util;

constexpr Duration kCallTimeout = 3800ms;
// With the leader's timeout for the host's reply, this is below kCallTimeout.
constexpr uint32_t kRankingIntervalMs = 500;

absl::Status parse_request(const std::string& text, google::protobuf::Message& request) {
  const auto status = json::JsonStringToMessage(text.empty() ? "{}" : text, &request);
  if (status.ok()) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("the parameter 'request' is not a {} in JSON: {}",
                                                request.GetTypeName(),
                                                status.message().as_string()));
}

absl::StatusOr<http::Response> make_json_response(const google::protobuf::Message& message) {
  json::JsonPrintOptions options;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  http::Response response{.content_type = "application/json"};
  const auto status = json::MessageToJsonString(message, &response.body, options);
  if (!status.ok()) return absl::InternalError(status.ToString());
  return response;
}

absl::Status restrict_request(google::protobuf::Message& /*request*/) { return absl::OkStatus(); }

// HTTP clients are not authenticated, so each request measures only one host, briefly.
absl::Status restrict_request(proto::RankVolumesRequest& request) {
  request.set_interval_ms(kRankingIntervalMs);
  return request.host().empty() ? absl::InvalidArgumentError("expected a host") : absl::OkStatus();
}

class PlacementContent final : public Content {
 public:
  PlacementContent(EventLoop& loop, Network& network, KeyValueStore& store, std::string address)
      : store_(store), address_(std::move(address)), client_(loop, network, store, address_) {}

  absl::Status collect_metrics(ReactorBridge& bridge, MetricSet& metrics) override {
    const auto probe = bridge.call<TransactionResult>([this](auto done) {
      store_.execute(placement::make_probe_transaction(), std::move(done));
    });
    metrics.add_gauge("placement_etcd_up", "1 if this instance can write to etcd.", probe.ok());
    if (probe.ok()) {
      metrics.add_gauge("placement_metadata_frozen", "1 while etcd's records await a recovery.",
                        metadata::decode_generation(probe->current.at(0)).record.is_frozen());
    }
    const auto status = bridge.call<proto::ClusterStatus>([this](auto done) {
      if (client_.get_leader_address() != address_) return done(absl::UnavailableError(""));
      send_request(rpc::kGetClusterStatus, proto::ClusterStatusRequest(), std::move(done));
    });
    metrics.add_gauge("placement_leader", "1 if this instance leads and answers.", status.ok());
    if (status.ok()) add_cluster_metrics(metrics, *status);
    return absl::OkStatus();
  }

  // Every method here must be open to the read-only role.
  absl::StatusOr<http::Response> serve_page(ReactorBridge& bridge,
                                            const http::Request& request) override {
    const auto& [host, path, argument] = request;
    if (path == "/api/status") return serve_call(bridge, rpc::kGetClusterStatus, argument);
    if (path == "/api/events") return serve_call(bridge, rpc::kListEvents, argument);
    if (path == "/api/volumes") return serve_call(bridge, rpc::kListVolumes, argument);
    if (path == "/api/volume") return serve_call(bridge, rpc::kShowVolume, argument);
    if (path == "/api/activity") return serve_call(bridge, rpc::kGetVolumeActivity, argument);
    if (path == "/api/top") return serve_call(bridge, rpc::kRankVolumes, argument);
    return get_page_file(path);
  }

 private:
  template <class Request, class Response>
  absl::StatusOr<http::Response> serve_call(ReactorBridge& bridge,
                                            const rpc::Method<Request, Response>& method,
                                            const std::string& argument) {
    Request request;
    REMORA_RETURN_IF_ERROR(parse_request(argument, request));
    REMORA_RETURN_IF_ERROR(restrict_request(request));
    REMORA_ASSIGN_OR_RETURN(const Response response,
                            bridge.call<Response>([this, method, request](auto done) {
                              this->send_request(method, request, std::move(done));
                            }));
    return make_json_response(response);
  }

  template <class Request, class Response>
  void send_request(const rpc::Method<Request, Response>& method, const Request& request,
                    ResultCallback<Response> done) {
    const absl::StatusOr<rpc::Channel*> channel = get_channel(request);
    if (!channel.ok()) return done(channel.status());
    (*channel)->call(method, request, kCallTimeout, std::move(done));
  }

  absl::StatusOr<rpc::Channel*> get_channel(const google::protobuf::Message& /*request*/) {
    return client_.get_leader_channel();
  }
  absl::StatusOr<rpc::Channel*> get_channel(const proto::VolumeActivityRequest& request) {
    return client_.get_host_channel(request.host());
  }

  KeyValueStore& store_;
  const std::string address_;
  ClusterClient client_;
};

}  // namespace

std::unique_ptr<Content> create_placement_content(EventLoop& loop, Network& network,
                                                  KeyValueStore& store, std::string address) {
  return std::make_unique<PlacementContent>(loop, network, store, std::move(address));
}

}  // namespace remora::monitoring
