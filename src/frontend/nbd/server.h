// The NBD frontend (docs/nbd.md).
#pragma once

#include <list>
#include <memory>
#include <string>
#include <vector>

#include "frontend/nbd/session.h"

namespace remora::nbd {

std::string format_uri(std::string_view export_name, std::string_view socket_path);

// The NBD connections of one export. Must not be destroyed inside one of its calls to the device.
class Server {
 public:
  // Further connections are closed at once. While as many closed ones have requests in flight,
  // new reads wait.
  static constexpr size_t kMaxConnectionCount = 64;

  explicit Server(ExportContext& context) : context_(context), budget_(context) {}

  void accept(std::unique_ptr<Stream> stream);
  // Removes the connections. Only destruction may follow.
  std::vector<Session::State> suspend_sessions();
  // The input of `stream` begins with a suspended session's unanswered input.
  void resume_session(std::unique_ptr<Stream> stream, Features features,
                      RepeatedRequests repeated_requests);
  // Destroys finished sessions, and lets the others continue.
  void update_sessions();
  size_t get_connection_count() const;
  const std::list<Session>& get_sessions() const { return sessions_; }

 private:
  ExportContext& context_;
  VolumeBudget budget_;
  std::list<Session> sessions_;
  bool has_read_barrier_ = false;
};

}  // namespace remora::nbd
