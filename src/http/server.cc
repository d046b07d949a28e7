#include "http/server.h"

#include <httplib.h>

#include <system_error>
#include <thread>

#include "base/thread_creation.h"
#include "http/bounded_server.h"

namespace remora::http {
namespace {

constexpr int kMethodNotAllowed = 405;

// Through a provider, because cpp-httplib would compress a plain body with Brotli's slowest level.
void set_body(httplib::Response& response, std::string body, const std::string& content_type) {
  if (body.empty()) return;
  const size_t size_bytes = body.size();
  response.set_content_provider(
      size_bytes, content_type,
      [body = std::move(body)](size_t offset, size_t length, httplib::DataSink& sink) {
        // The arguments come from the Range header, unchecked.
        return offset < body.size() &&
               sink.write(body.data() + offset, std::min(length, body.size() - offset));
      });
}

class HttplibServer final : public Server {
 public:
  HttplibServer(const std::string& ip, int port, int thread_count, Handler handler)
      : handler_(std::move(handler)), server_(thread_count) {
    // The default, SO_REUSEPORT, would let two daemons share a port unnoticed.
    server_.set_socket_options([](int socket) {
      const int is_enabled = 1;
      setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    });
    server_.set_default_headers({
        {"Cache-Control", "no-store"},
        {"Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'"},
        {"X-Content-Type-Options", "nosniff"},
    });
    // Before routing, no request body is read.
    server_.set_pre_routing_handler([this](const auto& request, auto& response) {
      handle_request(request, response);
      return httplib::Server::HandlerResponse::Handled;
    });
    port_ = bind_socket(ip, port);
    server_.defer_idle_connections();
    thread_ = std::jthread([this] {
      const ThreadCreationRetryScope retry_scope;
      server_.listen_after_bind();
    });
    while (!server_.is_running()) std::this_thread::yield();  // Until then, stop() does nothing.
  }

  ~HttplibServer() override {
    server_.stop();
    server_.close_connections();
  }

  int get_port() const override { return port_; }

 private:
  int bind_socket(const std::string& ip, int port) {
    if (port != 0 && server_.bind_to_port(ip, port)) return port;
    const int bound_port = port == 0 ? server_.bind_to_any_port(ip) : -1;
    if (bound_port < 0) throw std::system_error(errno, std::generic_category());
    return bound_port;
  }

  void handle_request(const httplib::Request& request, httplib::Response& response) const {
    if (request.method != "GET" && request.method != "HEAD") {
      response.status = kMethodNotAllowed;
      response.set_header("Allow", "GET, HEAD");
      return;
    }
    Response result = handler_(
        {request.get_header_value("Host"), request.path, request.get_param_value("request")});
    // cpp-httplib chooses between 200 and 206.
    if (result.status_code != Response().status_code) response.status = result.status_code;
    set_body(response, std::move(result.body), result.content_type);
  }

  Handler handler_;
  BoundedServer server_;
  int port_ = 0;
  std::jthread thread_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Server>> start_server(const std::string& ip, int port,
                                                     int thread_count, Server::Handler handler) {
  try {
    return std::make_unique<HttplibServer>(ip, port, thread_count, std::move(handler));
  } catch (const std::system_error& error) {
    return absl::UnavailableError(error.what());
  }
}

}  // namespace remora::http
