#pragma once

#include "frontend/common/testing/memory_device.h"
#include "frontend/vhost_user_blk/server.h"
#include "network/sockets.h"

namespace remora::vhost {

// Volume "db", served on the calling thread.
struct TestServer {
  explicit TestServer(size_t size_bytes = 4 * kMiB) : device(*reactor, size_bytes) {}

  // Returns the client's end of a new connection.
  FileDescriptor connect() {
    auto [client_socket, server_socket] = open_socket_pair().value();
    server->accept(std::move(server_socket));
    return std::move(client_socket);
  }

  // Continues each connection from only the handle of its record, as another process would.
  void restart_sessions() {
    for (const auto& record : server->suspend_sessions())
      server->resume_session(ConnectionRecord::open(record->get_handle()).value());
  }

  // Nothing here waits for time, so a count of iterations bounds what can still happen. In each
  // the reactor prepares to sleep, and a posted callback wakes it.
  void run_iterations(size_t count = 100) {
    for (; count > 0; --count) {
      reactor->post([this] { reactor->stop(); });
      reactor->run();
    }
  }

  std::unique_ptr<Reactor> reactor = Reactor::create().value();
  MemoryDevice device;
  ExportContext context{"db", device, [this] {
                          reactor->defer([this] {
                            if (server) server->update_sessions();
                          });
                        }};
  std::unique_ptr<Server> server = std::make_unique<Server>(*reactor, context);
};

}  // namespace remora::vhost
