#include "placement/commands/host_commands.h"

#include "metadata/keys.h"
#include "placement/commands/ownership_table.h"
#include "placement/health/cluster_status.h"
#include "placement/health/volume_reasons.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

using ReadinessReply = ResultCallback<proto::HostReadiness>;

constexpr size_t kHostsPerSlice = 8;
// With more drains, `status` shows their last samples instead of visiting their volumes.
constexpr size_t kMaxVisitedDrainCount = 8;

proto::HostPolicy make_policy(bool is_draining, bool is_retiring) {
  proto::HostPolicy policy;
  policy.set_is_draining(is_draining);
  policy.set_is_retiring(is_retiring);
  return policy;
}

proto::HostReadiness make_ready_result() {
  proto::HostReadiness readiness;
  readiness.set_is_ready(true);
  return readiness;
}

}  // namespace

void HostCommands::set_draining(const proto::SetHostDrainingRequest& request,
                                ResultCallback<proto::Empty> done) {
  auto write = [this, is_draining = request.is_draining()](const HostView* host,
                                                           ResultCallback<proto::Empty> done) {
    write_policy(host->name, make_policy(is_draining, is_draining && host->is_retiring),
                 [done = std::move(done)](const absl::Status& status) mutable {
                   status.ok() ? done(proto::Empty()) : done(status);
                 });
  };
  context_.monitor.refresh_host(request.host(), on_success(std::move(done), write));
}

void HostCommands::write_policy(const std::string& host, const proto::HostPolicy& policy,
                                StatusCallback done) {
  auto merge_policy = [this, host, policy](const TransactionResult& result, StatusCallback done) {
    context_.monitor.merge_policy(host, {policy, result.revision});
    done(absl::OkStatus());
  };
  context_.store.execute(
      {.puts = {{metadata::get_host_policy_key(host), metadata::encode_value(policy)}}},
      lifetime_.guard(on_success(std::move(done), merge_policy)));
}

void HostCommands::remove_host(const proto::NamedHostRequest& request, ReadinessReply done) {
  context_.monitor.refresh_host(request.host(), [this, request, done = std::move(done)](
                                                    absl::StatusOr<const HostView*> found) mutable {
    const HostView& host = context_.hosts.get_host(request.host());
    if (absl::IsNotFound(found.status()) && host.is_retiring) return done(make_ready_result());
    if (!found.ok()) return done(found.status());
    if (request.is_repeated()) {
      if (host.is_retiring) return unregister_if_empty(host, std::move(done));
      return done(absl::AbortedError(fmt::format("host '{}' was undrained", host.name)));
    }
    write_policy(host.name, make_policy(true, true),
                 [this, &host, done = std::move(done)](const absl::Status& status) mutable {
                   status.ok() ? unregister_if_empty(host, std::move(done)) : done(status);
                 });
  });
}

// The policy and the tombstones stay. If the host's daemon ever starts again, it therefore deletes
// its old replicas and receives no new one.
void HostCommands::unregister_if_empty(const HostView& host, ReadinessReply done) {
  proto::HostReadiness readiness;
  for (const auto& [volume, record] : context_.catalog.get_volumes_on(host.name)) {
    const std::string reason = progress_.get_drain_wait_reason(*record, host);
    add_blocking_volume(readiness, record->name(),
                        reason.empty() ? "its replica is being replaced" : reason);
  }
  if (readiness.blocking_volume_count() != 0 || progress_.count_replicas(host) != 0) {
    return done(readiness);
  }
  maintenance_.erase_entry(
      host.name, [this, &host, done = std::move(done)](const absl::Status& status) mutable {
        if (!status.ok()) return done(status);
        context_.store.execute(
            {.deletes = {metadata::get_host_key(host.name)}},
            lifetime_.guard(on_success(std::move(done), [](const auto& /*result*/, auto done) {
              done(make_ready_result());
            })));
      });
}

void HostCommands::list_hosts(const proto::ListHostsRequest& request,
                              ResultCallback<proto::ListHostsResponse> done) {
  const bool awaits_reports = request.awaits_reports();
  if (!request.host().empty()) {
    auto reply = [=, this](const HostView* host, ResultCallback<proto::ListHostsResponse> done) {
      describe_hosts({host->name}, awaits_reports, std::move(done));
    };
    return context_.monitor.refresh_host(request.host(), on_success(std::move(done), reply));
  }
  context_.monitor.refresh_all_hosts([=, this, done = std::move(done)]() mutable {
    describe_hosts(context_.monitor.list_hosts(), awaits_reports, std::move(done));
  });
}

void HostCommands::describe_hosts(std::vector<std::string> names, bool awaits_reports,
                                  ResultCallback<proto::ListHostsResponse> done) {
  auto reply = [this, names, done = std::move(done)]() mutable {
    const auto response = std::make_shared<proto::ListHostsResponse>();
    visit_in_slices(
        context_.loop, lifetime_, std::move(names), kHostsPerSlice,
        [this, response](const std::string& name) {
          *response->add_hosts() = make_host_status(context_.hosts.get_host(name));
        },
        [response, done = std::move(done)]() mutable { done(std::move(*response)); });
  };
  awaits_reports ? context_.monitor.await_reports(std::move(names), std::move(reply)) : reply();
}

proto::HostStatus HostCommands::make_host_status(const HostView& host) const {
  proto::HostStatus status;
  status.set_name(host.name);
  status.set_domain(host.domain);
  status.set_is_up(host.is_up);
  status.set_is_incompatible(host.is_incompatible);
  status.set_is_draining(host.is_draining);
  status.set_is_retiring(host.is_retiring);
  status.set_maintenance(host.maintenance);
  *status.mutable_stores() = context_.monitor.get_reported_state(host.name).get_stores();
  for (const proto::StoreReport& store : status.stores()) {
    if (store.failure().empty() || !status.store_failure().empty()) continue;
    status.set_store_failure(store.path().empty() ? store.failure()
                                                  : store.path() + ": " + store.failure());
  }
  status.set_capacity_bytes(host.get_capacity_bytes());
  status.set_live_bytes(host.get_live_bytes());
  status.set_provisioned_bytes(host.get_provisioned_bytes());
  status.set_replica_count(progress_.count_replicas(host));
  if (host.is_draining) *status.mutable_drain() = progress_.describe_drain(host);
  for (const auto& [volume, record] : context_.catalog.get_volumes_on(host.name)) {
    if (has_guest(*record) && record->attachment().host() == host.name) {
      status.add_attached_volumes(record->name());
    } else if (may_be_used_on(*record, context_.catalog.get_destination(*record), host.name)) {
      status.add_unsettled_volumes(record->name());
    }
    if (!host.is_draining) continue;
    if (const std::string reason = progress_.get_drain_wait_reason(*record, host);
        !reason.empty()) {
      status.add_drain_wait_reasons(fmt::format("volume {}: {}", record->name(), reason));
    }
  }
  std::ranges::sort(*status.mutable_attached_volumes());
  return status;
}

void HostCommands::get_cluster_status(const proto::ClusterStatusRequest& request,
                                      ResultCallback<proto::ClusterStatus> done) {
  const bool awaits_reports = request.awaits_reports();
  etcd_probe_.check_etcd(
      !awaits_reports, [=, this, done = std::move(done)](const absl::Status& etcd_status) mutable {
        auto reply = [this, etcd_status, done = std::move(done)]() mutable {
          describe_cluster(etcd_status, std::move(done));
        };
        context_.monitor.await_reports(
            awaits_reports ? context_.monitor.list_hosts() : std::vector<std::string>(),
            [this, reply = std::move(reply)]() mutable {
              reconciler_.call_when_current(std::move(reply));
            });
      });
}

void HostCommands::describe_cluster(const absl::Status& etcd_status,
                                    ResultCallback<proto::ClusterStatus> done) {
  const auto status =
      std::make_shared<proto::ClusterStatus>(summarize_cluster(context_, reconciler_, etcd_status));
  progress_.describe_copies(*status);
  std::vector<std::string> draining_hosts;
  for (const proto::ClusterStatus::Host& host : status->hosts()) {
    if (host.is_draining()) draining_hosts.push_back(host.name());
  }
  const bool uses_samples = draining_hosts.size() > kMaxVisitedDrainCount;
  visit_in_slices(
      context_.loop, lifetime_, std::move(draining_hosts), 1,
      [this, status, uses_samples](const std::string& name) {
        const HostView& host = context_.hosts.get_host(name);
        add_drain(*status, uses_samples ? progress_.describe_sampled_drain(host)
                                        : progress_.describe_drain(host));
      },
      [status, done = std::move(done)]() mutable { done(std::move(*status)); });
}

}  // namespace remora::placement
