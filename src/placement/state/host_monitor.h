#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/network.h"
#include "metadata/record_cache.h"
#include "placement/state/command_deadline.h"
#include "placement/state/fill_rate_tracker.h"
#include "placement/state/host_table.h"
#include "placement/state/reachability_tracker.h"
#include "placement/state/reported_state.h"
#include "placement/state/restart_tracker.h"
#include "proto/host_control.pb.h"
#include "rpc/host_channels.h"

namespace remora::placement {

// Keeps a HostTable current from the hosts' records, policies and polled reports, and carries all
// calls to hosts.
class HostMonitor {
 public:
  struct Events {
    Callback<void()> on_cache_update;
    // A property that plans depend on, other than the load, has changed.
    Callback<void(const HostView&)> on_host_change;
    ReportedState::ChangeCallback on_volume_report;
    Callback<void(const proto::StoredHandover&)> on_stored_handover;
    // The request and the reply of kExchangeLeaderRevision. Without a request, none is sent.
    Callback<std::optional<Revision>()> get_leader_revision;
    Callback<void(Revision)> on_leader_revision;
  };

  HostMonitor(EventLoop& loop, Network& network, KeyValueStore& store, HostTable& table,
              Duration replacement_delay, DomainGroups domain_groups, Events events);

  bool is_loaded() const { return records_.is_loaded() && policies_.is_loaded(); }
  bool is_registered(const std::string& name) const { return hosts_.contains(name); }
  std::vector<std::string> list_hosts() const;
  Duration get_replacement_delay() const { return replacement_delay_; }
  // The host is registered.
  const proto::HostRecord& get_record(const std::string& name) const;

  // Empty for a host that is down or unknown.
  const ReportedState& get_reported_state(const std::string& name) const;

  // Polls the host sooner than the regular interval would.
  void request_report(const std::string& name);
  // Calls `done`, possibly inside this call, once each of `names` is down or has answered a poll
  // that was sent after this call.
  void await_reports(std::vector<std::string> names, Callback<void()> done);
  // Makes the view of a host that has just started current: reads its record, and polls it if it
  // seems down. Fails with kNotFound for an unknown host, and if a CommandDeadline passes
  // meanwhile.
  void refresh_host(const std::string& name, ResultCallback<const HostView*> done);
  // The same for every host, new ones included. The cost grows with the fleet.
  void refresh_all_hosts(Callback<void()> done);
  // Changes from a standby's poll interval to a leader's, and restarts each host's downtime: the
  // standby's own network may have been at fault.
  void start_leading();
  // Calls `done` once each host that is not silent has answered a new poll, or failed it.
  void poll_all_hosts(Callback<void()> done);
  // True while many hosts are going down or returning. The table then shows an arbitrary part
  // of the fleet as down, and steps planned from it would add to the load.
  bool is_reachability_changing() const { return reachability_.is_changing(loop_.get_time()); }
  // Records a policy that the caller has just written.
  void merge_policy(const std::string& name, metadata::Versioned<proto::HostPolicy> policy);

  // Returns the `deadline` of a request to the host. It has passed if the host never reported.
  proto::HostTime convert_deadline(const std::string& name, CommandDeadline deadline) const;

  // An error names the host, and is never kUnavailable, which tells the CLI to try another
  // instance.
  template <class Request, class Response, class Function>
  void call_host(const std::string& name, const rpc::Method<Request, Response>& method,
                 const Request& request, Duration timeout, Function done,
                 rpc::TrafficClass traffic_class = rpc::TrafficClass::kForeground) {
    channels_.get_channel(name, traffic_class)
        .call(method, request, timeout,
              [name, done = std::move(done)](absl::StatusOr<Response> response) mutable {
                if (!response.ok()) response = annotate_error(name, response.status());
                done(std::move(response));
              });
  }
  const RestartTracker& get_restarts() const { return restarts_; }

  const DomainGroups& get_domain_groups() const { return domain_groups_; }

 private:
  struct Host {
    explicit Host(EventLoop& loop) : poll_timer(loop) {}

    ReportedState state;
    HostClock clock;
    std::optional<Instant> down_since;
    bool is_silent = false;       // The last poll timed out, so commands do not wait for another.
    bool is_unreachable = false;  // The last poll failed, outside a granted maintenance.
    bool is_report_requested = false;
    uint64_t last_poll_id = 0;  // The newest one that was sent.
    uint64_t applied_poll_id = 0;
    Revision leader_revision = 0;  // From its last reply in this boot.
    Timer poll_timer;              // Not running while the newest poll is pending.
  };

  struct SnapshotRead {
    explicit SnapshotRead(EventLoop& loop) : timer(loop) {}

    std::unique_ptr<KeyValueStore::Watch> watch;
    Timer timer;
  };

  static absl::Status annotate_error(const std::string& name, const absl::Status& status);

  void check_reports(std::vector<std::string> names, uint64_t poll_id, Callback<void()> done);
  void set_unreachable(Host& host, bool is_unreachable);
  void handle_record(const std::string& name, const proto::HostRecord* record);
  bool is_declared_lost(const std::string& name) const;
  void revoke_loss_declaration(const std::string& name);
  void update_view(const std::string& name, absl::FunctionRef<void(HostView&)> update);
  void poll_host(const std::string& name, Duration timeout, Callback<void()> done);
  void exchange_leader_revision(const std::string& name);
  void poll_host_if_down(const std::string& name, Callback<void()> done);
  void schedule_poll(const std::string& name, Duration delay);
  Duration draw_poll_delay() const;
  // Fills `parsed_report_`, and fails unless it matches the host's record.
  absl::Status parse_report(const std::string& name, Bytes encoding);
  void apply_poll_result(const std::string& name, Instant send_time, absl::Status status,
                         Bytes encoding);

  EventLoop& loop_;
  KeyValueStore& store_;
  HostTable& table_;
  Duration replacement_delay_;
  DomainGroups domain_groups_;
  Events events_;
  std::map<std::string, Host> hosts_;
  // Reused by every poll, which otherwise allocates and frees several messages for each volume.
  proto::HostReport parsed_report_;
  uint64_t poll_count_ = 0;
  Duration poll_interval_;
  ReachabilityTracker reachability_;
  RestartTracker restarts_;
  FillRateTracker fill_rates_;
  std::list<SnapshotRead> snapshot_reads_;
  metadata::RecordCache<proto::HostRecord> records_;
  metadata::RecordCache<proto::HostPolicy> policies_;
  rpc::HostChannels channels_;
  Lifetime lifetime_;
};

}  // namespace remora::placement
