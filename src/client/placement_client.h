// Blocking calls to the placement service's leader.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status_macros.h"
#include "config/config.h"
#include "proto/admin.pb.h"
#include "reactor/reactor.h"
#include "rpc/channel.h"
#include "rpc/unknown_outcome.h"

namespace remora {

class PlacementClient {
 public:
  // Longer than an election.
  static constexpr Duration kRetryPeriod = 5s;
  // Longer than the service's own timeouts, whose errors are more specific.
  static constexpr Duration kCallTimeout = 120s;

  // Reads client.toml in `cluster_directory`. Does not connect yet. If the file names a socket,
  // that is the first endpoint, and TLS is initialized only once it has failed.
  static absl::StatusOr<PlacementClient> create(const std::filesystem::path& cluster_directory,
                                                Duration retry_period = kRetryPeriod);

  // While the call fails with kUnavailable, resends it to each endpoint in turn: at least once to
  // each, and until the retry period has passed.
  template <class Request, class Response>
  absl::StatusOr<Response> call_idempotent(const rpc::Method<Request, Response>& method,
                                           const Request& request,
                                           Duration timeout = kCallTimeout) {
    absl::StatusOr<Response> response;
    REMORA_RETURN_IF_ERROR(describe_reported_outcome(retry_while_unavailable([&] {
      response = call_current_endpoint(method, request, timeout);
      return response.status();
    })));
    return response;
  }

  // Like call_idempotent(), but does not resend a request that an instance has held before it fell
  // silent, or whose outcome it reports as unknown. It may have been applied, and another command
  // may have undone it since.
  template <class Request, class Response>
  absl::StatusOr<Response> call_without_late_resend(const rpc::Method<Request, Response>& method,
                                                    const Request& request) {
    absl::StatusOr<Response> response;
    REMORA_RETURN_IF_ERROR(retry_while_unavailable([&] {
      const Instant send_time = reactor_->get_time();
      response = call_current_endpoint(method, request, kCallTimeout);
      if (may_resend(response.status(), send_time)) return response.status();
      response = describe_outcome(response.status());
      return absl::OkStatus();
    }));
    return response;
  }

  // Sends `request` at most once. A lost connection does not tell whether a request was applied, so
  // the leader is found beforehand.
  template <class Request, class Response>
  absl::StatusOr<Response> call_once(const rpc::Method<Request, Response>& method,
                                     const Request& request) {
    REMORA_ASSIGN_OR_RETURN(auto responses, call_each_once(method, std::vector{request}));
    return std::move(responses.front());
  }
  // The same for concurrent requests. Returns their responses in order.
  template <class Request, class Response>
  absl::StatusOr<std::vector<absl::StatusOr<Response>>> call_each_once(
      const rpc::Method<Request, Response>& method, const std::vector<Request>& requests) {
    REMORA_RETURN_IF_ERROR(find_leader());
    std::vector<absl::StatusOr<Response>> responses(requests.size());
    size_t pending_count = requests.size();
    for (size_t index = 0; index < requests.size(); ++index) {
      endpoints_[current_index_].channel->call(
          method, requests[index], kCallTimeout, [&, index](absl::StatusOr<Response> reply) {
            responses[index] =
                reply.ok() ? std::move(reply) : describe_single_attempt(reply.status());
            if (--pending_count == 0) reactor_->stop();
          });
    }
    if (pending_count > 0) reactor_->run();
    return responses;
  }

  const ClientConfig& get_config() const { return config_; }
  // Returns a random identifier, which is never zero.
  uint64_t draw_id() { return reactor_->draw_random() | 1; }
  // Selects the leader's endpoint with a read-only call.
  absl::Status find_leader();
  // Lists all hosts if `host` is empty.
  absl::StatusOr<proto::ListHostsResponse> list_hosts(const std::string& host,
                                                      bool awaits_reports = false,
                                                      Duration timeout = kCallTimeout);
  // Fails with kNotFound if `host` has never registered.
  absl::StatusOr<proto::HostStatus> get_host_status(const std::string& host);

 private:
  struct Endpoint {
    std::string address;
    bool uses_tls = true;
    std::unique_ptr<rpc::Channel> channel;  // With TLS, null until initialize_tls().
    bool is_check_pending = false;
    bool is_check_awaited = false;                  // The reactor runs for this check.
    std::optional<absl::Status> check_result = {};  // Of the last kCheckLeader that completed.
  };

  PlacementClient() = default;

  template <class Request, class Response>
  absl::StatusOr<Response> call_current_endpoint(const rpc::Method<Request, Response>& method,
                                                 const Request& request, Duration timeout) {
    REMORA_RETURN_IF_ERROR(
        set_outcome(endpoints_[current_index_].uses_tls ? check_instance() : ping_relay(),
                    ErrorOutcome::kNotApplied));
    absl::StatusOr<Response> response;
    endpoints_[current_index_].channel->call(method, request, timeout,
                                             [&](absl::StatusOr<Response> reply) {
                                               response = std::move(reply);
                                               reactor_->stop();
                                             });
    reactor_->run();
    return response;
  }

  absl::Status initialize_tls();
  absl::Status check_instance();
  absl::Status ping_relay();
  absl::Status retry_while_unavailable(const std::function<absl::Status()>& attempt);
  bool may_resend(const absl::Status& status, Instant send_time) const;
  // Each adds "the request may have been applied" to the message of a transient error:
  static absl::Status describe_outcome(const absl::Status& status);  // If its outcome is unknown.
  static absl::Status describe_reported_outcome(const absl::Status& status);  // If a reply says so.
  static absl::Status describe_single_attempt(const absl::Status& status);    // Unless not applied.

  ClientConfig config_;
  std::unique_ptr<Reactor> reactor_;
  std::unique_ptr<Network> network_;
  std::vector<Endpoint> endpoints_;
  size_t current_index_ = 0;
  Duration retry_period_{};
};

}  // namespace remora
