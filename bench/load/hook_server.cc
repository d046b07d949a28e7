#include "bench/load/hook_server.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <future>
#include <list>

#include "base/check.h"

namespace remora::bench {
namespace {

// A call is one packet of arguments, one per line. Its reply is one packet: this, or the error.
constexpr std::string_view kSuccessReply = "ok";
constexpr size_t kMaxPacketBytes = 128 * 1024;

FileDescriptor open_socket() {
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  REMORA_CHECK(descriptor.is_open());
  return descriptor;
}

bool bind_or_connect(int (*function)(int, const sockaddr*, socklen_t), int socket,
                     const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof(address.sun_path) - 1);
  return function(socket, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

// After a failure, the peer receives an empty packet.
void send_packet(int socket, std::string_view text) {
  if (send(socket, text.data(), text.size(), MSG_NOSIGNAL) < 0) shutdown(socket, SHUT_RDWR);
}

std::string receive_packet(int socket) {
  std::string text(kMaxPacketBytes, '\0');
  text.resize(std::max<ssize_t>(recv(socket, text.data(), text.size(), 0), 0));
  return text;
}

}  // namespace

HookServer::HookServer(Handler handler) : handler_(std::move(handler)), listener_(open_socket()) {
  REMORA_CHECK(bind_or_connect(bind, listener_.get(), get_socket_path()));
  REMORA_CHECK(listen(listener_.get(), SOMAXCONN) == 0);
  thread_ = std::thread([this] { accept_calls(); });
}

HookServer::~HookServer() {
  shutdown(listener_.get(), SHUT_RDWR);
  thread_.join();
}

void HookServer::accept_calls() {
  std::list<std::future<void>> calls;
  for (int socket = 0; (socket = accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)) >= 0;) {
    calls.remove_if([](const std::future<void>& call) {
      return call.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
    calls.push_back(std::async(std::launch::async, &HookServer::serve_call, this, socket));
  }
}

void HookServer::serve_call(int socket) {
  const absl::Status status = handler_(absl::StrSplit(receive_packet(socket), '\n'));
  send_packet(socket, status.ok() ? kSuccessReply : std::string(status.message()));
  close(socket);
}

absl::Status call_hook(const std::string& socket_path, const std::vector<std::string>& arguments) {
  const FileDescriptor socket = open_socket();
  if (!bind_or_connect(connect, socket.get(), socket_path)) {
    return absl::ErrnoToStatus(errno, "cannot connect to " + socket_path);
  }
  send_packet(socket.get(), absl::StrJoin(arguments, "\n"));
  const std::string reply = receive_packet(socket.get());
  if (reply == kSuccessReply) return absl::OkStatus();
  return absl::UnknownError(reply.empty() ? "no reply from " + socket_path : reply);
}

}  // namespace remora::bench
