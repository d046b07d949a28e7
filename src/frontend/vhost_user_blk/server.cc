#include "frontend/vhost_user_blk/server.h"

#include <spdlog/spdlog.h>

#include <functional>

#include "base/status_macros.h"

namespace remora::vhost {

void Server::accept(FileDescriptor socket) {
  if (const absl::Status status = add_connection(std::move(socket)); !status.ok()) {
    spdlog::warn("refusing a vhost-user connection of volume {}: {}", context_.name,
                 std::string(status.message()));
  }
}

absl::Status Server::add_connection(FileDescriptor socket) {
  if (get_connection_count() >= kMaxConnectionCount) {
    return absl::ResourceExhaustedError(
        fmt::format("connection_count={} is the limit", kMaxConnectionCount));
  }
  REMORA_ASSIGN_OR_RETURN(auto record,
                          ConnectionRecord::create(share_descriptor(std::move(socket))));
  if (registry_ != nullptr) REMORA_RETURN_IF_ERROR(registry_->add_connection(*record));
  resume_session(std::move(record));
  return absl::OkStatus();
}

std::vector<ConnectionRecord::Pointer> Server::suspend_sessions() {
  std::vector<ConnectionRecord::Pointer> records;
  for (Session& session : std::exchange(sessions_, {})) {
    if (auto record = session.release_record()) records.push_back(std::move(record));
  }
  return records;
}

void Server::resume_session(ConnectionRecord::Pointer record) {
  sessions_.emplace_back(reactor_, context_, registry_, std::move(record), mapping_budget_);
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

void Server::save_attachment() {
  for (Session& session : sessions_) session.save_attachment();
}

size_t Server::get_connection_count() const {
  return std::ranges::count_if(sessions_, &Session::is_connected);
}

}  // namespace remora::vhost
