#include "frontend/vhost_user_blk/server.h"

#include <spdlog/spdlog.h>

#include <functional>

namespace remora::vhost {

void Server::accept(FileDescriptor socket) {
  if (get_connection_count() >= kMaxConnectionCount) {
    spdlog::warn("refusing a vhost-user connection of volume {}: connection_count={} is the limit",
                 context_.name, kMaxConnectionCount);
    return;
  }
  resume_session({.socket = share_descriptor(std::move(socket))});
}

std::vector<Session::State> Server::suspend_sessions() {
  std::vector<Session::State> states;
  for (const Session& session : std::exchange(sessions_, {})) {
    if (auto state = session.get_state()) states.push_back(*std::move(state));
  }
  return states;
}

void Server::resume_session(Session::State state) {
  sessions_.emplace_back(reactor_, context_, keeper_, std::move(state));
}

void Server::update_sessions() {
  sessions_.remove_if(std::mem_fn(&Session::is_finished));
  context_.update_read_barrier(has_read_barrier_,
                               sessions_.size() - get_connection_count() >= kMaxConnectionCount);
  for (Session& session : sessions_) session.update();
}

void Server::announce_size() {
  for (Session& session : sessions_) session.announce_size();
}

size_t Server::get_connection_count() const {
  return std::ranges::count_if(sessions_, &Session::is_connected);
}

}  // namespace remora::vhost
