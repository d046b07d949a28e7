// Lets a child program run a function of this process as a command: `remora-bench hook SOCKET ...`.
#pragma once

#include <absl/status/status.h>

#include <functional>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "os/file_descriptor.h"
#include "os/temporary_directory.h"

namespace remora::bench {

inline constexpr std::string_view kHookCommand = "hook";

// Listens on a Unix socket in a new private directory. Destruction waits for the running calls.
class HookServer {
 public:
  // Each call runs on its own thread.
  using Handler = std::function<absl::Status(const std::vector<std::string>& arguments)>;

  explicit HookServer(Handler handler);
  ~HookServer();
  HookServer(const HookServer&) = delete;
  HookServer& operator=(const HookServer&) = delete;

  std::string get_socket_path() const { return directory_.get_path("hook.sock"); }

 private:
  void accept_calls();
  void serve_call(int socket);

  Handler handler_;
  TemporaryDirectory directory_{"/tmp"};  // $TMPDIR may be too long for a socket.
  FileDescriptor listener_;
  std::thread thread_;
};

// Returns the result of the server's handler.
absl::Status call_hook(const std::string& socket_path, const std::vector<std::string>& arguments);

}  // namespace remora::bench
