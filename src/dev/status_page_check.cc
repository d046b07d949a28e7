#include "dev/status_page_check.h"

#include <absl/cleanup/cleanup.h>
#include <netdb.h>
#include <sys/socket.h>

#include "config/addresses.h"
#include "os/file_descriptor.h"

namespace remora::dev {

bool is_status_page_served(const std::string& address) {
  constexpr std::string_view kRequest =
      "GET / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
  constexpr std::string_view kExpectedReply = "HTTP/1.1 200";
  constexpr timeval kTimeout{.tv_sec = 2};
  constexpr addrinfo kHints{.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_STREAM};
  addrinfo* peer = nullptr;
  if (getaddrinfo(get_address_host(address).c_str(),
                  std::to_string(get_address_port(address)).c_str(), &kHints, &peer) != 0) {
    return false;
  }
  const absl::Cleanup free_peer = [peer] { freeaddrinfo(peer); };
  const FileDescriptor connection(socket(peer->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO}) {
    setsockopt(connection.get(), SOL_SOCKET, option, &kTimeout, sizeof(kTimeout));
  }
  std::string reply(kExpectedReply.size(), ' ');
  return connect(connection.get(), peer->ai_addr, peer->ai_addrlen) == 0 &&
         send(connection.get(), kRequest.data(), kRequest.size(), MSG_NOSIGNAL) > 0 &&
         recv(connection.get(), reply.data(), reply.size(), MSG_WAITALL) > 0 &&
         reply == kExpectedReply;
}

}  // namespace remora::dev
