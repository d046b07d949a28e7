#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "config/daemon_config.h"
#include "daemon/command_relay.h"
#include "daemon/signal_receiver.h"
#include "io/key_value_store.h"
#include "io/network.h"
#include "reactor/reactor.h"

namespace remora {

// What every daemon has. Objects that use it are destroyed first.
class Daemon {
 public:
  static absl::StatusOr<std::unique_ptr<Daemon>> create(const std::string& name,
                                                        const DaemonConfig& config,
                                                        const std::string& thread_name,
                                                        bool is_host);

  Daemon(std::unique_ptr<Reactor> reactor, FileDescriptor signals)
      : reactor_(std::move(reactor)), signals_(*reactor_, std::move(signals)) {}
  // A fatal error is printed after the log's last line.
  ~Daemon();

  Reactor& get_reactor() { return *reactor_; }
  Network& get_network() { return *network_; }
  KeyValueStore& get_etcd() { return *etcd_; }
  SignalReceiver& get_signals() { return signals_; }
  const absl::Status& get_start_status() const { return start_status_; }
  bool must_exit() const { return !start_status_.ok() || signals_.get_termination_count() > 0; }
  // A second termination signal ends every wait of a stop.
  bool is_stop_forced() const { return signals_.get_termination_count() > 1; }

  // Drops the pending requests and their callbacks.
  void disconnect_etcd();

  // Reports readiness if `status` is OK. Otherwise the daemon must exit.
  void finish_start(absl::Status status);

  // Calls `must_extend` periodically, and extends the supervisor's timeout while that returns true.
  void extend_stop_timeout(const std::function<bool()>& must_extend);

  // Evaluates `condition` after each Reactor::stop().
  void run_until(const std::function<bool()>& condition);
  // Also evaluates it periodically.
  void poll_until(const std::function<bool()>& condition);

 private:
  std::unique_ptr<Reactor> reactor_;
  SignalReceiver signals_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<KeyValueStore> etcd_;
  std::unique_ptr<KeyValueStore::Watch> revocation_watch_;
  std::vector<std::unique_ptr<CommandRelay>> relays_;
  absl::Status start_status_;
  Timer extension_timer_{*reactor_};
};

}  // namespace remora
