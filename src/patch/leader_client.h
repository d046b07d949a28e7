#pragma once

#include <deque>
#include <string>
#include <vector>

#include "metadata/names.h"
#include "rpc/channel.h"

namespace remora::patch {

// Concurrent calls to the placement service's leader, over any implementation of io/.
// Thread ownership: the event loop's thread.
class LeaderClient {
 public:
  // Longer than the reboot of a machine with the only placement instance.
  static constexpr Duration kRetryPeriod = 30min;

  LeaderClient(EventLoop& loop, Network& network, std::vector<std::string> endpoints)
      : loop_(loop), endpoints_(std::move(endpoints)) {
    for (const std::string& address : endpoints_) {
      channels_.emplace_back(loop, metadata::kPlacementName, [&network, address] {
        return network.connect(address, metadata::kPlacementName);
      });
    }
  }

  const std::vector<std::string>& get_endpoints() const { return endpoints_; }

  // After kUnavailable or a timeout, resends `request` to each instance in turn for kRetryPeriod.
  template <class Request, class Response>
  void call_idempotent(const rpc::Method<Request, Response>& method, const Request& request,
                       std::type_identity_t<ResultCallback<Response>> done) {
    call_instance(leader_index_, loop_.get_time() + kRetryPeriod, method, request, std::move(done));
  }

 private:
  static constexpr Duration kCallTimeout = 120s;
  static constexpr Duration kRetryDelay = 100ms;

  template <class Request, class Response>
  void call_instance(size_t index, Instant deadline, const rpc::Method<Request, Response>& method,
                     const Request& request, ResultCallback<Response> done) {
    auto handle_reply = [=, this, done = std::move(done)](absl::StatusOr<Response> reply) mutable {
      const bool is_transient =
          absl::IsUnavailable(reply.status()) || absl::IsDeadlineExceeded(reply.status());
      if (!is_transient) leader_index_ = index;
      if (!is_transient || loop_.get_time() >= deadline) return done(std::move(reply));
      auto retry_call = [=, this, done = std::move(done)]() mutable {
        call_instance((index + 1) % channels_.size(), deadline, method, request, std::move(done));
      };
      loop_.start_timer(loop_.get_time() + kRetryDelay, lifetime_.guard(std::move(retry_call)));
    };
    channels_[index].call(method, request, kCallTimeout, std::move(handle_reply));
  }

  EventLoop& loop_;
  std::vector<std::string> endpoints_;
  std::deque<rpc::Channel> channels_;
  size_t leader_index_ = 0;
  Lifetime lifetime_;
};

}  // namespace remora::patch
