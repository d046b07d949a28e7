#include "daemon/command_relay.h"

#include <pthread.h>

#include "base/status_macros.h"
#include "config/config.h"
#include "network/tls_network.h"

namespace remora {

absl::StatusOr<std::unique_ptr<CommandRelay>> CommandRelay::start(
    const std::filesystem::path& config_path, std::shared_ptr<RevocationList> revocations) {
  REMORA_ASSIGN_OR_RETURN(const ClientConfig config, load_relayed_client_config(config_path));
  std::error_code error;  // listen_unix() reports the failure.
  std::filesystem::create_directories(std::filesystem::path(config.socket_path).parent_path(),
                                      error);
  REMORA_ASSIGN_OR_RETURN(auto reactor, Reactor::create());
  auto self = std::make_unique<CommandRelay>(std::move(reactor));
  REMORA_ASSIGN_OR_RETURN(self->network_,
                          create_network(*self->reactor_, config.tls, std::move(revocations)));

  std::vector<std::unique_ptr<rpc::Channel>> channels;
  channels.reserve(config.placement_endpoints.size());
  for (const std::string& address : config.placement_endpoints) {
    channels.push_back(std::make_unique<rpc::Channel>(
        *self->reactor_, kPlacementName, [&network = *self->network_, address] {
          return network.connect(address, kPlacementName);
        }));
  }
  self->relay_ = std::make_unique<rpc::Relay>(*self->reactor_, std::move(channels));
  const auto accept = [&relay = *self->relay_](std::unique_ptr<Stream> stream) {
    relay.accept(std::move(stream));
  };
  REMORA_ASSIGN_OR_RETURN(self->listener_, self->network_->listen_unix(config.socket_path, accept));
  self->thread_ = std::thread([&reactor = *self->reactor_] { reactor.run(); });
  pthread_setname_np(self->thread_.native_handle(), "command-relay");
  return self;
}

CommandRelay::~CommandRelay() {
  reactor_->stop();
  if (thread_.joinable()) thread_.join();
}

}  // namespace remora
