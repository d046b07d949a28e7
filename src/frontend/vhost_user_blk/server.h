// The vhost-user-blk frontend (docs/vhost-user-blk.md).
#pragma once

#include <list>

#include "frontend/vhost_user_blk/session.h"

namespace remora::vhost {

// The vhost-user connections of one export. Must not be destroyed inside one of its calls to the
// device.
class Server {
 public:
  // Further connections are closed at once. While as many closed ones have requests in flight,
  // new reads wait.
  static constexpr size_t kMaxConnectionCount = 4;

  Server(IoLoop& reactor, ExportContext& context, Session::Registry* registry = nullptr)
      : reactor_(reactor), context_(context), registry_(registry) {}

  void accept(FileDescriptor socket);
  // Removes the connections, so that resume_session() can continue them, also in another process.
  // If requests are in flight, only destruction may follow.
  std::vector<ConnectionRecord::Pointer> suspend_sessions();
  void resume_session(ConnectionRecord::Pointer record);
  // Destroys finished sessions, and lets the others continue.
  void update_sessions();
  // Call it when the device has grown.
  void announce_size();
  // Call it when the attachment's state has changed.
  void save_attachment();
  size_t get_connection_count() const;
  const std::list<Session>& get_sessions() const { return sessions_; }

 private:
  absl::Status add_connection(FileDescriptor socket);

  IoLoop& reactor_;
  ExportContext& context_;
  Session::Registry* const registry_;
  const std::shared_ptr<MappingBudget> mapping_budget_ = MappingBudget::create();
  std::list<Session> sessions_;
  bool has_read_barrier_ = false;
};

}  // namespace remora::vhost
