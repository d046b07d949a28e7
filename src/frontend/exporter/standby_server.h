#pragma once

#include <map>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "frontend/vhost_user_blk/connection_record.h"
#include "reactor/reactor.h"

namespace remora {

// A restart normally ends within this time. Until then a ring's stop waits for the daemon, which
// completes the ring's requests first.
inline constexpr Duration kStandbyDelay = 5s;

// Answers the control messages of vhost-user connections that have no export, so that QEMU does
// not block. It executes no request. Destruction leaves the connections open.
class StandbyServer {
 public:
  StandbyServer(Reactor& reactor, std::string socket_directory);
  ~StandbyServer();

  void add_connection(vhost::ConnectionRecord::Pointer record);
  std::vector<vhost::ConnectionRecord::Pointer> take_connections(AttachmentId id);
  bool has_connections() const;

 private:
  class Connection;

  Reactor& reactor_;
  const std::string socket_directory_;
  std::multimap<AttachmentId, std::unique_ptr<Connection>> connections_;
};

// Holds a daemon's inherited connections until their attachments open, which needs etcd. After
// kStandbyDelay it serves them with a StandbyServer. It is thread-safe.
class StandbyThread {
 public:
  using Records = std::vector<vhost::ConnectionRecord::Pointer>;

  StandbyThread(std::unique_ptr<Reactor> reactor, std::string socket_directory, Records records);
  ~StandbyThread() { reactor_->stop(); }

  // Waits for one iteration of the thread, which never blocks.
  Records take_connections(AttachmentId id);

 private:
  void run_thread(const std::string& socket_directory);

  const std::unique_ptr<Reactor> reactor_;
  std::map<AttachmentId, Records> waiting_records_;
  std::optional<StandbyServer> server_;
  std::jthread thread_;
};

}  // namespace remora
