#include "frontend/nbd/server.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

namespace remora::nbd {
namespace {

// Keeps RFC 3986's unreserved characters, and "/", which is valid in both a path and a query.
std::string encode_uri_component(std::string_view text) {
  constexpr std::string_view kPlainPunctuation = "-._~/";
  std::string encoded;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) ||
        kPlainPunctuation.find(character) != std::string_view::npos) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return encoded;
}

}  // namespace

std::string format_uri(std::string_view export_name, std::string_view socket_path) {
  return fmt::format("nbd+unix:///{}?socket={}", encode_uri_component(export_name),
                     encode_uri_component(socket_path));
}

void Server::accept(std::unique_ptr<Stream> stream) {
  if (get_connection_count() >= kMaxConnectionCount) {
    spdlog::warn("refusing an NBD connection of volume {}: connection_count={} is the limit",
                 context_.name, kMaxConnectionCount);
    return;
  }
  sessions_.emplace_back(context_, budget_, std::move(stream), std::nullopt);
}

std::vector<Session::State> Server::suspend_sessions() {
  std::vector<Session::State> states;
  for (Session& session : std::exchange(sessions_, {})) {
    if (auto state = session.extract_state()) states.push_back(*std::move(state));
  }
  return states;
}

void Server::resume_session(std::unique_ptr<Stream> stream, Features features,
                            RepeatedRequests repeated_requests) {
  sessions_.emplace_back(context_, budget_, std::move(stream), features,
                         std::move(repeated_requests));
}

void Server::update_sessions() {
  sessions_.remove_if(std::mem_fn(&Session::is_finished));
  context_.update_read_barrier(has_read_barrier_,
                               sessions_.size() - get_connection_count() >= kMaxConnectionCount);
  for (Session& session : sessions_) session.resume_input();
}

size_t Server::get_connection_count() const {
  return std::ranges::count_if(sessions_, &Session::is_connected);
}

}  // namespace remora::nbd
