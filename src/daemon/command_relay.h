// A Unix socket on which a daemon relays a client's commands to the placement service.
#pragma once

#include <filesystem>
#include <memory>
#include <thread>

#include "reactor/reactor.h"
#include "rpc/relay.h"
#include "tls/revocation_list.h"

namespace remora {

// Commands are sent with the client's certificate and not with the daemon's, so whoever can open
// the socket has exactly that client's role. Runs on its own thread, so that a large reply does not
// delay the guests' I/O.
class CommandRelay {
 public:
  // Listens on the `socket` of the client configuration at `config_path`.
  static absl::StatusOr<std::unique_ptr<CommandRelay>> start(
      const std::filesystem::path& config_path, std::shared_ptr<RevocationList> revocations);

  explicit CommandRelay(std::unique_ptr<Reactor> reactor) : reactor_(std::move(reactor)) {}
  ~CommandRelay();

 private:
  std::unique_ptr<Reactor> reactor_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<rpc::Relay> relay_;
  std::unique_ptr<Listener> listener_;
  std::thread thread_;
};

}  // namespace remora
