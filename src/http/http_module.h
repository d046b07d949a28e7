// HTTP and Prometheus's text format. Debian has cpp-httplib and prometheus-cpp only as shared
// libraries, and loading them would delay every CLI command. So they are behind this interface, in
// the module remora-http.so, which only the daemons load.
#pragma once

#include <prometheus/metric_family.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace remora::http {

struct Request {
  std::string host;  // The Host header.
  std::string path;
  std::string argument;  // The decoded query parameter "request".
};

struct Response {
  int status_code = 200;
  std::string content_type;
  std::string body;
};

// Answers GET and HEAD, one request for each connection, on threads of its own. Destruction waits
// for the running handlers, and up to a second for a client that sends nothing.
class Server {
 public:
  // Runs on several threads at once.
  using Handler = std::function<Response(const Request&)>;

  virtual ~Server() = default;
  virtual int get_port() const = 0;
};

// Thread-safe. No exception may leave the module, because `remora` has its own copy of libstdc++.
class Module {
 public:
  virtual ~Module() = default;

  // Port 0 selects a free port. If it cannot listen, returns null and sets `error_message`.
  virtual std::unique_ptr<Server> start_server(const std::string& ip, int port, int thread_count,
                                               Server::Handler handler,
                                               std::string& error_message) const = 0;
  virtual std::string serialize_metrics(
      const std::vector<prometheus::MetricFamily>& families) const = 0;
};

}  // namespace remora::http

// The module's only exported symbol.
extern "C" [[gnu::visibility("default")]] const remora::http::Module* remora_get_http_module();
