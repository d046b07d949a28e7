#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <vector>

#include "rpc/call_failure.h"
#include "rpc/channel.h"
#include "rpc/server.h"
#include "simulation/io/simulated_network.h"

namespace remora::rpc {

// NOLINTNEXTLINE(readability-identifier-naming)
MATCHER_P2(IsCallFailure, expected, outcome, "") {
  return is_call_failure(arg) && format_status(arg) == format_status(expected) &&
         get_outcome(arg) == outcome;
}

// A server on host1, and a channel to it from host0. The server echoes kRead, and leaves kAppend
// pending in `responders`.
class RpcFixture : public testing::Test {
 protected:
  struct Result {
    std::string request;
    absl::Status status;
    std::string body;
    std::string data;
  };

  RpcFixture() {
    server->add_raw_handler(kRead,
                            [](Payload request, Responder responder) { responder.reply(request); });
    server->add_raw_handler(kAppend, [this](Payload request, Responder responder) {
      appended_bodies.push_back(copy_text(request.body));
      responders.push_back(std::move(responder));
    });
  }

  static std::string copy_text(Bytes bytes) {
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  }

  std::unique_ptr<Stream> open_stream() {
    return client_network.connect(listener->get_address(), "host1");
  }

  // Appends the outcome to `results`, and then calls `on_result`.
  void start_call(const RawMethod& method, const std::string& body, Duration timeout = kNoTimeout,
                  std::string_view data = {}) {
    channel->call_raw(
        method, {view_text(body), view_text(data)}, timeout,
        [this, body = body](const absl::Status& status, Payload reply) {
          results.push_back({body, status, copy_text(reply.body), copy_text(reply.data)});
          on_result();
        });
  }

  bool wait_for_results(size_t result_count) {
    return scheduler.run_until([&] { return results.size() >= result_count; });
  }
  bool wait_for_responders(size_t responder_count) {
    return scheduler.run_until([&] { return responders.size() >= responder_count; });
  }

  sim::Scheduler scheduler{1};
  sim::NetworkFabric fabric{scheduler};
  sim::Process client_process{scheduler, "host0"};
  sim::Process server_process{scheduler, "host1"};
  sim::SimulatedNetwork client_network{fabric, client_process, PeerRole::kHost};
  sim::SimulatedNetwork server_network{fabric, server_process, PeerRole::kHost};
  std::optional<Server> server{std::in_place, server_process};
  Network::AcceptCallback on_accept = [this](std::unique_ptr<Stream> stream) {
    server->accept(std::move(stream));
  };
  int connection_count = 0;
  std::unique_ptr<Listener> listener =
      *server_network.listen("10.0.0.1:7000", [this](std::unique_ptr<Stream> stream) {
        ++connection_count;
        on_accept(std::move(stream));
      });
  std::optional<Channel> channel{std::in_place, client_process, "host1",
                                 [this] { return open_stream(); }};

  std::vector<std::string> appended_bodies;
  std::vector<Responder> responders;
  std::vector<Result> results;
  Callback<void()> on_result = [] {};
};

inline std::string get_message(const absl::Status& status) { return std::string(status.message()); }

}  // namespace remora::rpc
