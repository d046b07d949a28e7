#pragma once

#include <absl/status/statusor.h>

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
// for the running handlers, but for no client.
class Server {
 public:
  // Runs on several threads at once.
  using Handler = std::function<Response(const Request&)>;

  virtual ~Server() = default;
  virtual int get_port() const = 0;
};

// Port 0 selects a free port.
absl::StatusOr<std::unique_ptr<Server>> start_server(const std::string& ip, int port,
                                                     int thread_count, Server::Handler handler);

}  // namespace remora::http
