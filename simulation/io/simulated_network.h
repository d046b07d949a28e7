#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/types.h"
#include "io/network.h"
#include "simulation/io/process.h"

namespace remora::sim {

class Connection;
class SimulatedNetwork;

struct NetworkOptions {
  Latency latency{20us, 100us};  // One way.
  // The most bytes that were sent and not yet shown to the receiver, per stream and direction.
  size_t window_bytes = 256 * kKiB;
  // Of dividing a transmission at an arbitrary byte; applied again to the remainder.
  double split_probability = 0.2;
  Duration connect_timeout = 3s;
  Duration handshake_duration{};  // Delays the first byte of a TLS stream, beyond one `latency`.
};

// The links between processes, which are identified by name.
class NetworkFabric {
 public:
  explicit NetworkFabric(Scheduler& scheduler, NetworkOptions options = {})
      : scheduler_(scheduler), options_(options) {}

  // May be changed at any time.
  NetworkOptions& get_options() { return options_; }
  Scheduler& get_scheduler() const { return scheduler_; }

  // As with TCP, traffic on a blocked link is delayed until the link is unblocked, and connection
  // attempts time out. Calls nest: each block needs its own unblock.
  void block_link(const std::string& source, const std::string& destination);
  void unblock_link(const std::string& source, const std::string& destination);
  // Blocks all links from and to a process.
  void isolate_process(const std::string& name) { isolated_processes_.insert(name); }
  void reconnect_process(const std::string& name);
  void heal_partitions();
  bool is_blocked(const std::string& source, const std::string& destination) const;

  // The process loses this share of the segments that it sends and receives. As in TCP, a lost
  // segment is resent when a later one arrives, or after 200 ms.
  void set_loss_probability(const std::string& name, double probability) {
    uplinks_[name].loss_probability = probability;
  }
  // What the process sends waits in one queue. Zero is unlimited.
  void set_rate_limit(const std::string& name, uint64_t bytes_per_second) {
    uplinks_[name].bytes_per_second = bytes_per_second;
  }
  bool draw_loss(const std::string& source, const std::string& destination);
  // Returns the delay until `byte_count` further bytes have left `source`.
  Duration enqueue_bytes(const std::string& source, uint64_t byte_count);

  // Closes both ends of each stream between two processes, and drops the bytes in transit.
  void reset_streams(const std::string& first, const std::string& second);
  // Closes only the ends in `source`. What they have sent still arrives.
  void abort_streams(const std::string& source, const std::string& destination);
  // What the existing streams send from now on arrives after `delay`, so new streams overtake them.
  void stall_streams(const std::string& source, const std::string& destination, Duration delay);
  // Returns when every stall and queue of the existing streams has ended.
  Duration find_last_arrival_time();

 private:
  friend class SimulatedNetwork;
  friend class SimulatedListener;

  struct Uplink {
    double loss_probability = 0;
    uint64_t bytes_per_second = 0;
    Duration idle_time{};  // When its queue is empty.
  };
  struct Binding {
    SimulatedNetwork* network = nullptr;
    Network::AcceptCallback on_accept;
  };

  std::vector<std::shared_ptr<Connection>> list_connections();
  void retransmit_all();

  Scheduler& scheduler_;
  NetworkOptions options_;
  std::multiset<std::pair<std::string, std::string>> blocked_links_;
  std::map<std::string, Uplink> uplinks_;  // Of the processes that have had a fault.
  std::multiset<std::string> isolated_processes_;
  std::map<std::string, std::shared_ptr<Binding>> bindings_;  // By address or path.
  std::vector<std::weak_ptr<Connection>> connections_;
  int next_port_ = 32768;
};

// One process's access to the fabric. Addresses are compared as strings, and all processes share
// one namespace of Unix socket paths. Outlives its streams and listeners.
class SimulatedNetwork final : public Network {
 public:
  // The certificate names the process.
  SimulatedNetwork(NetworkFabric& fabric, Process& process, PeerRole role)
      : SimulatedNetwork(fabric, process, PeerIdentity{process.get_name(), role}) {}
  SimulatedNetwork(NetworkFabric& fabric, Process& process, PeerIdentity identity);

  absl::StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                                   AcceptCallback on_accept) override;
  absl::StatusOr<std::unique_ptr<Listener>> listen_unix(const std::string& path,
                                                        AcceptCallback on_accept) override;
  std::unique_ptr<Stream> connect(const std::string& address,
                                  const std::string& peer_name) override;
  std::unique_ptr<Stream> connect_unix(const std::string& path);

 private:
  struct ConnectAttempt {
    std::shared_ptr<Connection> connection;
    std::string address;
    std::optional<std::string> peer_name;  // None for a Unix socket.
    Duration deadline{};
  };

  std::unique_ptr<Listener> bind_address(const std::string& address, AcceptCallback on_accept);
  std::unique_ptr<Stream> start_connect(const std::string& address,
                                        std::optional<std::string> peer_name);
  void schedule_attempt(Duration delay, ConnectAttempt attempt);
  void attempt_connect(ConnectAttempt attempt);
  void handle_crash(CrashKind kind);

  NetworkFabric& fabric_;
  Process& process_;
  PeerIdentity identity_;
  Lifetime lifetime_;
};

}  // namespace remora::sim
