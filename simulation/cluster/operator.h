#pragma once

#include <map>
#include <set>
#include <string>

#include "rpc/channel.h"
#include "simulation/checkers/command_checker.h"
#include "simulation/cluster/cluster.h"

namespace remora::sim {

// The administrator and the hypervisors. Sends commands to the placement service, mostly sensible
// ones and without waiting for earlier ones, and reports them to the checkers.
class Operator {
 public:
  explicit Operator(Cluster& cluster);

  void start_random_commands();
  void stop_random_commands() { is_active_ = false; }

  // Soon forces the volumes that are attached to `host` to other hosts.
  void schedule_failover(const std::string& host);

  void create_volume();
  // `host` is ignored by commands that take none, and `volume` by those that concern a host.
  void send_command(Command command, MonitoredVolume& volume, const std::string& host);
  // Drops the command if random commands have stopped by then.
  void schedule_command(Duration max_delay, Command command, MonitoredVolume& volume,
                        const std::string& host);
  void attach_for_transfer(MonitoredVolume& volume, const std::string& host, uint64_t transfer_id,
                           StatusCallback done);
  void detach_transfer(MonitoredVolume& volume, uint64_t transfer_id);
  // Makes later preparations those of the libvirt hook.
  void set_incoming_domain(std::string uuid) { incoming_domain_uuid_ = std::move(uuid); }
  // The libvirt hook's attach of a domain that starts on the volume's current attachment.
  void start_domain(const MonitoredVolume& volume, StatusCallback done);
  // Reports a salvage that has found the writes through `end_sequence`.
  void finish_salvage(const MonitoredVolume& volume, Sequence end_sequence);
  void force_deletion(const MonitoredVolume& volume);
  void repeat_resize(const MonitoredVolume& volume);
  void set_size(const MonitoredVolume& volume, uint64_t size_bytes);
  void limit_volume(MonitoredVolume& volume, uint64_t iops);
  void set_draining(const std::string& host, bool is_draining);
  void remove_host(const std::string& host);
  void send_store_command(const rpc::Method<proto::StoreRequest, proto::Empty>& method,
                          const std::string& host, const std::string& path, bool is_forced = false);
  void start_maintenance(const std::string& host);
  void end_maintenance(const std::string& host);

  rpc::Channel& get_leader_channel();
  size_t get_pending_count() const { return pending_count_; }
  // The result of the command that completed last. It is also an error if show reported fewer than
  // three copies, or verify a problem.
  const absl::Status& get_last_status() const { return last_status_; }

 private:
  void schedule_random_command();
  void send_random_command();
  std::string draw_host(Command command, const MonitoredVolume& volume);
  template <class Request, class Response, class Function>
  void call_leader(const rpc::Method<Request, Response>& method, const Request& request,
                   const Function& on_success, StatusCallback done = {});

  void attach_volume(MonitoredVolume& volume, const std::string& host, bool is_forced);
  void detach_volume(MonitoredVolume& volume, bool is_forced);
  void fence_host(MonitoredVolume& volume, const std::string& host);
  void migrate_volume(MonitoredVolume& volume, const std::string& host, bool is_preparation);
  void resize_volume(MonitoredVolume& volume);
  void start_first_write(MonitoredVolume& volume);
  void show_volume(const MonitoredVolume& volume);
  void verify_volume(const MonitoredVolume& volume);

  Cluster& cluster_;
  Environment& environment_;
  CommandChecker command_checker_{environment_};
  Process process_;
  SimulatedNetwork network_;
  std::map<std::string, rpc::Channel> channels_;  // By address.
  bool is_active_ = false;
  size_t pending_count_ = 0;
  size_t created_volume_count_ = 0;
  std::string incoming_domain_uuid_;
  absl::Status last_status_;
};

}  // namespace remora::sim
