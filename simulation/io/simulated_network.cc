#include "simulation/io/simulated_network.h"

#include "simulation/io/connection.h"

namespace remora::sim {
namespace {

constexpr Duration kConnectRetryInterval = 500ms;

}  // namespace

class SimulatedListener final : public Listener {
 public:
  SimulatedListener(NetworkFabric& fabric, std::string address)
      : fabric_(fabric), address_(std::move(address)), binding_(fabric.bindings_.at(address_)) {}
  SimulatedListener(const SimulatedListener&) = delete;
  SimulatedListener& operator=(const SimulatedListener&) = delete;
  ~SimulatedListener() override {
    // After a crash, another listener may have the address.
    const auto entry = fabric_.bindings_.find(address_);
    if (entry != fabric_.bindings_.end() && entry->second == binding_.lock()) {
      fabric_.bindings_.erase(entry);
    }
  }

  std::string get_address() const override { return address_; }

 private:
  NetworkFabric& fabric_;
  std::string address_;
  std::weak_ptr<NetworkFabric::Binding> binding_;
};

void NetworkFabric::block_link(const std::string& source, const std::string& destination) {
  blocked_links_.emplace(source, destination);
}

void NetworkFabric::unblock_link(const std::string& source, const std::string& destination) {
  blocked_links_.extract({source, destination});
  retransmit_all();
}

void NetworkFabric::reconnect_process(const std::string& name) {
  isolated_processes_.extract(name);
  retransmit_all();
}

void NetworkFabric::heal_partitions() {
  blocked_links_.clear();
  isolated_processes_.clear();
  retransmit_all();
}

bool NetworkFabric::is_blocked(const std::string& source, const std::string& destination) const {
  if (source == destination) return false;
  return isolated_processes_.contains(source) || isolated_processes_.contains(destination) ||
         (!blocked_links_.empty() && blocked_links_.contains({source, destination}));
}

bool NetworkFabric::draw_loss(const std::string& source, const std::string& destination) {
  if (uplinks_.empty() || source == destination) return false;
  const double probability =
      std::max(uplinks_[source].loss_probability, uplinks_[destination].loss_probability);
  return probability > 0 && scheduler_.get_random().draw_boolean(probability);
}

Duration NetworkFabric::enqueue_bytes(const std::string& source, uint64_t byte_count) {
  const auto entry = uplinks_.find(source);
  if (entry == uplinks_.end() || entry->second.bytes_per_second == 0) return {};
  Uplink& uplink = entry->second;
  uplink.idle_time = std::max(uplink.idle_time, scheduler_.get_time()) +
                     Duration(Duration(1s) * byte_count / uplink.bytes_per_second);
  return uplink.idle_time - scheduler_.get_time();
}

void NetworkFabric::reset_streams(const std::string& first, const std::string& second) {
  abort_streams(first, second);
  abort_streams(second, first);
}

void NetworkFabric::abort_streams(const std::string& source, const std::string& destination) {
  for (const auto& connection : list_connections()) {
    if (connection->is_between(source, destination)) connection->reset_end(source);
  }
}

Duration NetworkFabric::find_last_arrival_time() {
  Duration time = scheduler_.get_time();
  for (const auto& connection : list_connections())
    time = std::max(time, connection->get_last_arrival_time());
  return time;
}

void NetworkFabric::stall_streams(const std::string& source, const std::string& destination,
                                  Duration delay) {
  for (const auto& connection : list_connections()) {
    if (connection->is_between(source, destination)) connection->delay_input(destination, delay);
  }
}

std::vector<std::shared_ptr<Connection>> NetworkFabric::list_connections() {
  std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
  return {connections_.begin(), connections_.end()};
}

void NetworkFabric::retransmit_all() {
  for (const auto& connection : list_connections()) connection->retransmit();
}

SimulatedNetwork::SimulatedNetwork(NetworkFabric& fabric, Process& process, PeerIdentity identity)
    : fabric_(fabric), process_(process), identity_(std::move(identity)) {
  process.add_crash_handler(lifetime_.guard([this](CrashKind kind) { handle_crash(kind); }));
}

absl::StatusOr<std::unique_ptr<Listener>> SimulatedNetwork::listen(const std::string& address,
                                                                   AcceptCallback on_accept) {
  if (address.ends_with(":0")) {
    const std::string_view ip = std::string_view(address).substr(0, address.size() - 2);
    return bind_address(fmt::format("{}:{}", ip, fabric_.next_port_++), std::move(on_accept));
  }
  if (fabric_.bindings_.contains(address)) {
    return absl::AlreadyExistsError(fmt::format("address={} is in use", address));
  }
  return bind_address(address, std::move(on_accept));
}

absl::StatusOr<std::unique_ptr<Listener>> SimulatedNetwork::listen_unix(const std::string& path,
                                                                        AcceptCallback on_accept) {
  return bind_address(path, std::move(on_accept));
}

std::unique_ptr<Listener> SimulatedNetwork::bind_address(const std::string& address,
                                                         AcceptCallback on_accept) {
  fabric_.bindings_[address] = std::make_shared<NetworkFabric::Binding>(this, std::move(on_accept));
  return std::make_unique<SimulatedListener>(fabric_, address);
}

std::unique_ptr<Stream> SimulatedNetwork::connect(const std::string& address,
                                                  const std::string& peer_name) {
  return start_connect(address, peer_name);
}

std::unique_ptr<Stream> SimulatedNetwork::connect_unix(const std::string& path) {
  return start_connect(path, std::nullopt);
}

std::unique_ptr<Stream> SimulatedNetwork::start_connect(const std::string& address,
                                                        std::optional<std::string> peer_name) {
  auto connection = std::make_shared<Connection>(fabric_);
  fabric_.connections_.push_back(connection);
  const NetworkOptions& options = fabric_.get_options();
  const Duration deadline = fabric_.get_scheduler().get_time() + options.connect_timeout;
  const Duration handshake_duration = peer_name ? options.handshake_duration : Duration();
  schedule_attempt(options.latency.draw_delay(process_.get_random()) + handshake_duration,
                   {connection, address, std::move(peer_name), deadline});
  return connection->open_client(process_);
}

void SimulatedNetwork::schedule_attempt(Duration delay, ConnectAttempt attempt) {
  process_.post(delay, lifetime_.guard([this, attempt = std::move(attempt)]() mutable {
    attempt_connect(std::move(attempt));
  }));
}

void SimulatedNetwork::attempt_connect(ConnectAttempt attempt) {
  Connection& connection = *attempt.connection;
  if (!connection.is_client_open()) return;
  const auto refuse_client = [&](std::string_view cause) {
    connection.refuse_client(absl::UnavailableError(
        fmt::format("connecting to address={}: {}", attempt.address, cause)));
  };
  const auto entry = fabric_.bindings_.find(attempt.address);
  if (entry == fabric_.bindings_.end()) return refuse_client("connection refused");

  SimulatedNetwork& server = *entry->second->network;
  if (fabric_.is_blocked(process_.get_name(), server.process_.get_name()) ||
      fabric_.is_blocked(server.process_.get_name(), process_.get_name())) {
    if (fabric_.get_scheduler().get_time() >= attempt.deadline) return refuse_client("timeout");
    return schedule_attempt(kConnectRetryInterval, std::move(attempt));
  }
  if (attempt.peer_name && attempt.peer_name != server.identity_.name) {
    return refuse_client(fmt::format("the certificate names {}, expected {}", server.identity_.name,
                                     *attempt.peer_name));
  }
  std::unique_ptr<Stream> stream =
      attempt.peer_name ? connection.open_server(server.process_, identity_, server.identity_)
                        : connection.open_server(server.process_, {}, {});
  server.process_.post(
      0s, [weak_binding = std::weak_ptr(entry->second), stream = std::move(stream)]() mutable {
        if (const auto binding = weak_binding.lock()) binding->on_accept(std::move(stream));
      });
}

void SimulatedNetwork::handle_crash(CrashKind kind) {
  std::erase_if(fabric_.bindings_,
                [this](const auto& entry) { return entry.second->network == this; });
  for (const auto& connection : fabric_.list_connections())
    connection->handle_crash(process_, kind);
}

}  // namespace remora::sim
