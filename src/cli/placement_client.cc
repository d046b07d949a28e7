#include "cli/placement_client.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "base/status_macros.h"
#include "cli/config.h"
#include "reactor/tls_network.h"

namespace remora::cli {
namespace {

constexpr Duration kMinRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 200ms;

std::string describe_cause(const absl::Status& status, const std::string& address) {
  std::string message(status.message());
  if (message.find(address) != std::string::npos) return message;
  return fmt::format("{} (placement endpoint {})", message, address);
}

}  // namespace

absl::StatusOr<PlacementClient> PlacementClient::create(
    const std::filesystem::path& cluster_directory, Duration retry_period) {
  REMORA_ASSIGN_OR_RETURN(const ClientConfig config,
                          load_client_config(cluster_directory / kClientConfigName));
  PlacementClient client;
  client.retry_period_ = retry_period;
  REMORA_ASSIGN_OR_RETURN(client.reactor_, Reactor::create({.poll_duration = Duration::zero()}));
  REMORA_ASSIGN_OR_RETURN(client.network_, create_network(*client.reactor_, config.tls));
  for (const std::string& address : config.placement_endpoints) {
    auto open_stream = [&network = *client.network_, address] {
      return network.connect(address, kPlacementName);
    };
    client.endpoints_.push_back(
        {address, std::make_unique<rpc::Channel>(*client.reactor_, kPlacementName, open_stream)});
  }
  return client;
}

absl::Status PlacementClient::find_leader() {
  // No host may have this name, so the cost of the call does not depend on the cluster's size.
  const absl::Status status = list_hosts(kPlacementName).status();
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

absl::StatusOr<proto::ListHostsResponse> PlacementClient::list_hosts(const std::string& host) {
  proto::ListHostsRequest request;
  request.set_host(host);
  return call_idempotent(rpc::kListHosts, request);
}

absl::StatusOr<proto::HostStatus> PlacementClient::get_host_status(const std::string& host) {
  REMORA_ASSIGN_OR_RETURN(const auto response, list_hosts(host));
  if (response.hosts().empty()) return absl::NotFoundError("unknown host " + host);
  return response.hosts(0);
}

absl::Status PlacementClient::retry_while_unavailable(
    const std::function<absl::Status()>& attempt) {
  const Instant deadline = reactor_->get_time() + retry_period_;
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    std::vector<std::string> causes;
    while (causes.size() < endpoints_.size()) {
      absl::Status status = attempt();
      if (!absl::IsUnavailable(status)) return status;
      causes.push_back(describe_cause(status, endpoints_[current_index_].address));
      current_index_ = (current_index_ + 1) % endpoints_.size();
    }
    if (reactor_->get_time() >= deadline) {
      return absl::UnavailableError(absl::StrJoin(causes, "; "));
    }
    std::this_thread::sleep_for(delay);
  }
}

absl::Status PlacementClient::annotate_unknown_outcome(const absl::Status& status) {
  if (!absl::IsUnavailable(status) && !absl::IsDeadlineExceeded(status)) return status;
  return {status.code(), std::string(status.message()) +
                             "; the request may have been applied, so check with `volume show`"};
}

}  // namespace remora::cli
