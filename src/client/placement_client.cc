#include "client/placement_client.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/status_macros.h"
#include "io/backoff.h"
#include "network/tls_network.h"
#include "rpc/call_failure.h"

namespace remora {
namespace {

constexpr Duration kMinRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 200ms;
constexpr Duration kMaxResendDelay = 1s;  // Shorter than an election.
constexpr Duration kRelayPingTimeout = 300ms;
// How long an instance may take to answer before the next one is asked too.
constexpr Duration kNextInstanceDelay = 100ms;

bool is_unknown_outcome_reported(const absl::Status& status) {
  return rpc::has_unknown_outcome(status) && !rpc::is_call_failure(status);
}

std::string describe_cause(const absl::Status& status, const std::string& address) {
  std::string message(rpc::get_call_failure_cause(status).message());
  if (message.find(address) != std::string::npos) return message;
  return fmt::format("{} (placement endpoint {})", message, address);
}

absl::Status make_unreachable_error(const std::vector<std::string>& causes,
                                    bool has_version_mismatch) {
  const char* remedy =
      has_version_mismatch
          ? "Install the same version on every machine, and run `remora-activate` on each"
          : "If it is stopped, run `systemctl start remora-placement` on its machines, or "
            "`remora dev up` for a dev cluster";
  return absl::UnavailableError(fmt::format("cannot reach the placement service:\n  {}\n{}",
                                            absl::StrJoin(causes, "\n  "), remedy));
}

// A user of the socket need not be able to read the key, so the command then waits for the socket.
absl::Status describe_tls_failure(const absl::Status& status, const std::string& socket_path) {
  if (socket_path.empty()) return status;
  const std::string message(status.message());
  if (access(socket_path.c_str(), W_OK) == 0 || errno != EACCES) {
    return absl::UnavailableError(message);
  }
  return absl::PermissionDeniedError(
      fmt::format("this user may not open the socket {}, and {}", socket_path, message));
}

}  // namespace

absl::StatusOr<PlacementClient> PlacementClient::create(
    const std::filesystem::path& cluster_directory, Duration retry_period) {
  PlacementClient client;
  REMORA_ASSIGN_OR_RETURN(client.config_,
                          load_client_config(cluster_directory / kClientConfigName));
  client.retry_period_ = retry_period;
  REMORA_ASSIGN_OR_RETURN(client.reactor_, Reactor::create());
  if (const std::string& path = client.config_.socket_path; !path.empty()) {
    auto open_stream = [&reactor = *client.reactor_, path] { return connect_unix(reactor, path); };
    client.endpoints_.push_back(
        {.address = path,
         .uses_tls = false,
         .channel = std::make_unique<rpc::Channel>(*client.reactor_, kPlacementName, open_stream)});
  }
  for (const std::string& address : client.config_.placement_endpoints) {
    client.endpoints_.push_back({.address = address});
  }
  return client;
}

absl::Status PlacementClient::initialize_tls() {
  if (network_) return absl::OkStatus();
  absl::StatusOr<std::unique_ptr<Network>> network = create_network(*reactor_, config_.tls);
  if (!network.ok()) return describe_tls_failure(network.status(), config_.socket_path);
  network_ = *std::move(network);
  for (Endpoint& endpoint : endpoints_) {
    if (!endpoint.uses_tls) continue;
    auto open_stream = [&network = *network_, address = endpoint.address] {
      return network.connect(address, kPlacementName);
    };
    endpoint.channel = std::make_unique<rpc::Channel>(*reactor_, kPlacementName, open_stream);
  }
  return absl::OkStatus();
}

// Succeeds if the current instance is known to lead. A check that takes long stays pending while
// the other instances are asked, so a silent one costs little, and a distant one is still found.
absl::Status PlacementClient::check_instance() {
  REMORA_RETURN_IF_ERROR(initialize_tls());
  Endpoint& endpoint = endpoints_[current_index_];
  if (config_.placement_endpoints.size() == 1 || endpoint.check_result == absl::OkStatus()) {
    return absl::OkStatus();
  }
  if (!std::exchange(endpoint.is_check_pending, true)) {
    endpoint.channel->call_raw(
        rpc::kCheckLeader, {}, kCallTimeout,
        [&endpoint, &reactor = *reactor_](const absl::Status& status, rpc::Payload) {
          endpoint.is_check_pending = false;
          // Any other error is left to the command's own call.
          endpoint.check_result = absl::IsUnavailable(status) ? status : absl::OkStatus();
          if (endpoint.is_check_awaited) reactor.stop();
        });
  }
  Timer timer(*reactor_);
  timer.start(kNextInstanceDelay, [this] { reactor_->stop(); });
  endpoint.is_check_awaited = true;
  reactor_->run();
  endpoint.is_check_awaited = false;
  return endpoint.check_result.value_or(absl::UnavailableError("no answer yet"));
}

// A request must not wait in the socket of a paused daemon, which would forward it on resuming,
// long after this command has used another endpoint.
absl::Status PlacementClient::ping_relay() {
  absl::Status result;
  endpoints_[current_index_].channel->call_raw(
      {.id = rpc::kKeepaliveMethodId, .name = "ping"}, {}, kRelayPingTimeout,
      [&](const absl::Status& status, rpc::Payload) {
        result = set_code(status, absl::StatusCode::kUnavailable);
        reactor_->stop();
      });
  reactor_->run();
  return result;
}

absl::Status PlacementClient::find_leader() {
  // No host may have this name, so the cost of the call does not depend on the cluster's size.
  const absl::Status status = list_hosts(kPlacementName).status();
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

absl::StatusOr<proto::ListHostsResponse> PlacementClient::list_hosts(const std::string& host,
                                                                     bool awaits_reports,
                                                                     Duration timeout) {
  proto::ListHostsRequest request;
  request.set_host(host);
  request.set_awaits_reports(awaits_reports);
  proto::ListHostsResponse listing;
  do {
    REMORA_ASSIGN_OR_RETURN(const auto page, call_idempotent(rpc::kListHosts, request, timeout));
    listing.mutable_hosts()->MergeFrom(page.hosts());
    request.set_start_after(page.next_start_after());
  } while (!request.start_after().empty());
  return listing;
}

absl::StatusOr<proto::HostStatus> PlacementClient::get_host_status(const std::string& host) {
  REMORA_ASSIGN_OR_RETURN(const auto response, list_hosts(host));
  if (response.hosts().empty()) return absl::NotFoundError("unknown host " + host);
  return response.hosts(0);
}

absl::Status PlacementClient::retry_while_unavailable(
    const std::function<absl::Status()>& attempt) {
  const Instant deadline = reactor_->get_time() + retry_period_;
  bool may_be_applied = false;
  ErrorOutcome outcome = ErrorOutcome::kUnstated;
  Backoff backoff(kMinRetryDelay, kMaxRetryDelay);
  while (true) {
    std::vector<std::string> causes;
    bool has_reply = false;
    bool has_version_mismatch = false;
    while (causes.size() < endpoints_.size()) {
      absl::Status status = attempt();
      may_be_applied |= get_outcome(status) != ErrorOutcome::kNotApplied;
      // An attempt's outcome proves nothing about the earlier attempts.
      if (may_be_applied && !rpc::has_unknown_outcome(status))
        status = set_outcome(status, ErrorOutcome::kUnstated);
      if (!absl::IsUnavailable(status)) return status;
      Endpoint& endpoint = endpoints_[current_index_];
      if (endpoint.check_result) endpoint.check_result = status;
      has_reply |= endpoint.channel != nullptr && !rpc::is_call_failure(status);
      has_version_mismatch |= has_reason(status, rpc::kVersionMismatch);
      if (is_unknown_outcome_reported(status)) outcome = ErrorOutcome::kUnknown;
      causes.push_back(describe_cause(status, endpoint.address));
      current_index_ = (current_index_ + 1) % endpoints_.size();
    }
    const bool has_untried_instance = std::ranges::any_of(endpoints_, [](const Endpoint& endpoint) {
      return endpoint.check_result ? endpoint.check_result->ok() : endpoint.is_check_pending;
    });
    if (reactor_->get_time() >= deadline && !has_untried_instance) {
      return set_outcome(has_reply ? absl::UnavailableError(absl::StrJoin(causes, "; "))
                                   : make_unreachable_error(causes, has_version_mismatch),
                         outcome);
    }
    std::this_thread::sleep_for(backoff.take_delay());
  }
}

bool PlacementClient::may_resend(const absl::Status& status, Instant send_time) const {
  return !rpc::has_unknown_outcome(status) ||
         (rpc::is_call_failure(status) && reactor_->get_time() - send_time < kMaxResendDelay);
}

absl::Status PlacementClient::describe_outcome(const absl::Status& status) {
  if (!rpc::is_transient_error(status) || !rpc::has_unknown_outcome(status)) return status;
  return set_message(
      status, std::string(status.message()) +
                  "; the request may have been applied, so check with `volume show` or `status`");
}

absl::Status PlacementClient::describe_reported_outcome(const absl::Status& status) {
  return is_unknown_outcome_reported(status) ? describe_outcome(status) : status;
}

absl::Status PlacementClient::describe_single_attempt(const absl::Status& status) {
  if (get_outcome(status) == ErrorOutcome::kNotApplied) return status;
  return describe_outcome(rpc::annotate_unknown_outcome(status));
}

}  // namespace remora
