#pragma once

#include <memory>
#include <set>
#include <string>

#include "http/server.h"
#include "monitoring/metric_set.h"
#include "monitoring/reactor_bridge.h"

namespace remora::monitoring {

struct ServerOptions {
  std::string ip;
  int port = 0;                             // Zero selects a free port.
  std::set<std::string> certificate_paths;  // Their expiry is a metric.
};

// What one kind of daemon serves. Its methods run on the server's threads, several at once, and
// reach the daemon's state only through `bridge`.
class Content {
 public:
  virtual ~Content() = default;

  virtual absl::Status collect_metrics(ReactorBridge& bridge, MetricSet& metrics) = 0;
  // Serves the paths other than /metrics. Fails with kNotFound for an unknown one.
  virtual absl::StatusOr<http::Response> serve_page(ReactorBridge& bridge,
                                                    const http::Request& request) = 0;
};

// A daemon's read-only HTTP server. Created and destroyed on the reactor's thread.
//
// It has no authentication. A web page could reach it through the operator's browser, under a DNS
// name that the page's author points at it. So it refuses a Host header with a name other than
// "localhost", except for /metrics on an address that is open to the network anyway.
class MonitoringServer {
 public:
  static absl::StatusOr<std::unique_ptr<MonitoringServer>> start(Reactor& reactor,
                                                                 ServerOptions options,
                                                                 std::unique_ptr<Content> content);
  ~MonitoringServer() { bridge_.close(); }

  int get_port() const { return server_->get_port(); }

 private:
  MonitoringServer(Reactor& reactor, ServerOptions options, std::unique_ptr<Content> content);

  absl::StatusOr<http::Response> serve_request(const http::Request& request);
  absl::StatusOr<http::Response> serve_metrics();

  const ServerOptions options_;
  std::unique_ptr<Content> content_;
  ReactorBridge bridge_;
  std::unique_ptr<http::Server> server_;
};

}  // namespace remora::monitoring
