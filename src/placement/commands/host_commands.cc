#include "placement/commands/host_commands.h"

#include <array>

#include "metadata/keys.h"
#include "placement/commands/ownership_table.h"
#include "placement/commands/resumable_guests.h"
#include "placement/health/cluster_status.h"
#include "placement/health/maintenance_check.h"
#include "placement/health/volume_reasons.h"
#include "placement/state/continuation.h"
#include "proto/recovery.pb.h"
#include "replication/record/record_changes.h"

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

std::string format_wait_reason(const std::string& volume, const std::string& reason) {
  return fmt::format("volume {}: {}", volume, reason);
}

// A host without volumes has only the reasons that confirm_drains() adds.
void add_source_wait_reasons(proto::HostStatus& host) {
  if (!host.drain_wait_reasons().empty()) return;
  for (const proto::VolumeReason& entry : host.drain().stuck_volumes()) {
    host.add_drain_wait_reasons(format_wait_reason(entry.volume(), entry.reason()));
  }
}

// Appends `message` to the host's condition of `type`, or adds that condition.
void report_host_condition(proto::ClusterStatus& status, const ConditionType& type,
                           const std::string& host, const std::string& message) {
  for (proto::Condition& condition : *status.mutable_conditions()) {
    if (condition.host() == host && condition.code() == type.code)
      return condition.set_message(condition.message() + "; " + message);
  }
  add_condition(status, type, message).set_host(host);
}

}  // namespace

void HostCommands::set_draining(const proto::SetHostDrainingRequest& request,
                                const CommandLimits& limits, ResultCallback<proto::Empty> done) {
  const auto change = [request](proto::HostPolicy& policy) {
    if (request.cycle_id() != 0 && policy.is_draining() && policy.cycle_id() != request.cycle_id())
      return;
    policy = make_policy(request.is_draining(), request.is_draining() && policy.is_retiring());
    if (request.is_draining()) policy.set_cycle_id(request.cycle_id());
  };
  auto write = [this, change, deadline = limits.deadline](const HostView* host, auto done) {
    change_policy(host->name, deadline, change, std::move(done));
  };
  context_.monitor.refresh_host(request.host(), on_success(std::move(done), write));
}

void HostCommands::change_policy(const std::string& host, CommandDeadline deadline,
                                 const std::function<void(proto::HostPolicy&)>& change,
                                 ResultCallback<proto::Empty> done) {
  auto swap_policy = [=, this](VersionedPolicy policy, ResultCallback<proto::Empty> done) {
    change(policy.record);
    auto merge_policy = [this, host, policy](Revision revision, ResultCallback<proto::Empty> done) {
      context_.monitor.merge_policy(host, {policy.record, revision});
      done(proto::Empty());
    };
    execute_if_unchanged(
        host, policy.revision, deadline,
        {.puts = {{metadata::get_host_policy_key(host), metadata::encode_value(policy.record)}}},
        on_success(std::move(done), merge_policy));
  };
  read_policy(host, on_success(std::move(done), swap_policy));
}

void HostCommands::read_policy(const std::string& host, ResultCallback<VersionedPolicy> done) {
  const auto decode_policy = [](const KeyValue& value, ResultCallback<VersionedPolicy> done) {
    done(VersionedPolicy{
        metadata::decode_value<proto::HostPolicy>(value).value_or(proto::HostPolicy()),
        value.revision});
  };
  context_.store.read(metadata::get_host_policy_key(host),
                      lifetime_.guard(on_success(std::move(done), decode_policy)));
}

void HostCommands::execute_if_unchanged(const std::string& host, Revision revision,
                                        CommandDeadline deadline, Transaction transaction,
                                        ResultCallback<Revision> done) {
  transaction.conditions.push_back({metadata::get_host_policy_key(host), revision});
  const auto check_result = [host](const TransactionResult& result, ResultCallback<Revision> done) {
    if (result.is_applied) return done(result.revision);
    done(absl::UnavailableError(fmt::format("another command has changed host '{}'", host)));
  };
  context_.tokens.execute_transaction(
      deadline, std::move(transaction),
      report_unknown_outcome(on_success(std::move(done), check_result)));
}

void HostCommands::remove_host(const proto::NamedHostRequest& request, const CommandLimits& limits,
                               ReadinessReply done) {
  context_.monitor.refresh_host(
      request.host(), [this, request, deadline = limits.deadline,
                       done = std::move(done)](absl::StatusOr<const HostView*> found) mutable {
        const HostView& host = context_.hosts.get_host(request.host());
        if (absl::IsNotFound(found.status()) && host.is_retiring) return done(make_ready_result());
        if (!found.ok()) return done(found.status());
        const auto unregister_host = [this, &host, deadline](const VersionedPolicy& policy,
                                                             ReadinessReply done) {
          if (!policy.record.is_retiring()) {
            return done(absl::AbortedError(fmt::format("host '{}' was undrained", host.name)));
          }
          unregister_if_empty(host, policy.revision, deadline, std::move(done));
        };
        const auto check_policy = [this, &host, unregister_host](const proto::Empty&,
                                                                 ReadinessReply done) {
          read_policy(host.name, on_success(std::move(done), unregister_host));
        };
        if (request.is_repeated()) return check_policy({}, std::move(done));
        const auto retire_host = [&host](proto::HostPolicy& policy) {
          policy = make_policy(true, true);
          policy.set_is_declared_lost(!host.is_up);
        };
        // The host may have failed since its last poll.
        context_.monitor.await_reports(
            {host.name}, lifetime_.guard([=, this, &host, done = std::move(done)]() mutable {
              change_policy(host.name, deadline, retire_host,
                            on_success(std::move(done), check_policy));
            }));
      });
}

proto::HostReadiness HostCommands::check_removal(const HostView& host) const {
  proto::HostReadiness readiness;
  readiness.set_is_ready(progress_.is_drained(host));
  for (const auto& [volume, record] : context_.catalog.get_volumes_on(host.name)) {
    const std::string reason = progress_.get_drain_wait_reason(*record, host);
    add_blocking_volume(readiness, record->name(),
                        reason.empty() ? "its replica is being replaced" : reason);
  }
  add_arriving_volumes(context_, host, readiness);
  return readiness;
}

// The policy and the tombstones stay. If the host's daemon ever starts again, it therefore deletes
// its old replicas and receives no new one.
void HostCommands::unregister_if_empty(const HostView& host, Revision policy_revision,
                                       CommandDeadline deadline, ReadinessReply done) {
  if (const auto readiness = check_removal(host); !readiness.is_ready()) return done(readiness);
  const auto delete_record = [=, this, &host](ReadinessReply done, const absl::Status& status) {
    if (!status.ok()) return done(status);
    // An abort may have returned a volume meanwhile.
    if (const auto readiness = check_removal(host); !readiness.is_ready()) return done(readiness);
    proto::RemovedHost removal;
    removal.set_name(host.name);
    removal.set_revision(policy_revision);
    execute_if_unchanged(
        host.name, policy_revision, deadline,
        {.puts = {{metadata::get_removed_host_key(host.name), metadata::encode_value(removal)}},
         .deletes = {metadata::get_host_key(host.name), metadata::get_address_key(host.name)}},
        on_success(std::move(done), [](Revision, auto done) { done(make_ready_result()); }));
  };
  check_resumable_guests(
      context_, host, [=, this, &host, done = std::move(done)](const auto& readiness) mutable {
        if (!readiness.is_ready()) return done(readiness);
        maintenance_.release_entry(
            host.name, /*cycle_id=*/0, deadline,
            [delete_record, done = std::move(done)](const absl::Status& status) mutable {
              delete_record(std::move(done), status);
            });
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
  auto reply = [=, this, done = std::move(done)]() mutable {
    std::vector<std::string> names = context_.monitor.list_hosts();
    names.erase(names.begin(), std::ranges::upper_bound(names, request.start_after()));
    describe_hosts(std::move(names), awaits_reports, std::move(done));
  };
  context_.monitor.refresh_all_hosts(std::move(reply));
}

void HostCommands::confirm_drains(std::vector<proto::DrainStatus*> drains, Callback<void()> done) {
  std::erase_if(drains, [this](const proto::DrainStatus* drain) {
    return !drain->is_complete() ||
           context_.catalog.get_volumes_migrated_from(drain->host()).empty();
  });
  const auto confirm_drain = [this](proto::DrainStatus* drain, const auto& finish) {
    const HostView& host = context_.hosts.get_host(drain->host());
    check_self_resuming_guests(context_, host, [=, this, &host](const auto& readiness) {
      // An abort may have returned a volume meanwhile.
      drain->set_is_complete(readiness.is_ready() && progress_.is_drained(host));
      drain->set_stuck_volume_count(readiness.blocking_volume_count());
      *drain->mutable_stuck_volumes() = readiness.blocking_volumes();
      finish();
    });
  };
  run_in_parallel(drains, confirm_drain, std::move(done));
}

void HostCommands::describe_hosts(std::vector<std::string> names, bool awaits_reports,
                                  ResultCallback<proto::ListHostsResponse> done) {
  auto reply = [this, names, done = std::move(done)]() mutable {
    const auto response = std::make_shared<proto::ListHostsResponse>();
    visit_in_slices(
        context_.loop, lifetime_, std::move(names), kHostsPerSlice,
        [this, response, size_bytes = size_t{0}](const std::string& name) mutable {
          if (size_bytes > kMaxPageBytes)
            return response->set_next_start_after(response->hosts().rbegin()->name());
          size_bytes += (*response->add_hosts() = make_host_status(context_.hosts.get_host(name)))
                            .ByteSizeLong();
        },
        [this, response, done = std::move(done)]() mutable {
          std::vector<proto::DrainStatus*> drains;
          for (proto::HostStatus& host : *response->mutable_hosts()) {
            if (host.has_drain()) drains.push_back(host.mutable_drain());
          }
          confirm_drains(std::move(drains), [response, done = std::move(done)]() mutable {
            std::ranges::for_each(*response->mutable_hosts(), add_source_wait_reasons);
            done(std::move(*response));
          });
        });
  };
  if (!awaits_reports) return reply();
  // A new leader learns of unrecorded destinations from the other hosts' first reports.
  reconciler_.call_when_planned(
      [this, names = std::move(names), reply = std::move(reply)]() mutable {
        context_.monitor.await_reports(std::move(names), std::move(reply));
      });
}

proto::HostStatus HostCommands::make_host_status(const HostView& host) const {
  proto::HostStatus status;
  status.set_name(host.name);
  status.set_domain(host.get_own_domain());
  status.set_zone(host.zone);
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
    if (has_guest(*record) && record->attachment().host() == host.name &&
        !is_host_being_fenced(*record, host.name)) {
      status.add_attached_volumes(record->name());
    } else if (may_be_used_on(*record, context_.catalog.get_destination(*record), host.name)) {
      status.add_unsettled_volumes(record->name());
    }
    if (!host.is_draining) continue;
    if (const std::string reason = progress_.get_drain_wait_reason(*record, host);
        !reason.empty()) {
      status.add_drain_wait_reasons(format_wait_reason(record->name(), reason));
    }
  }
  for (const auto& [volume, record] : context_.catalog.get_volumes_migrated_from(host.name)) {
    if (!may_be_used_on(*record, context_.catalog.get_destination(*record), host.name))
      status.add_unsettled_volumes(record->name());
  }
  for (const std::string& name : context_.arrivals.list_volumes(host.name)) {
    if (context_.catalog.find_volume(name) != nullptr &&
        std::ranges::count(status.attached_volumes(), name) == 0 &&
        std::ranges::count(status.unsettled_volumes(), name) == 0)
      status.add_unsettled_volumes(name);
  }
  std::ranges::sort(*status.mutable_attached_volumes());
  return status;
}

void HostCommands::get_cluster_status(const proto::ClusterStatusRequest& request,
                                      ResultCallback<proto::ClusterStatus> done) {
  const bool awaits_reports = request.awaits_reports();
  auto await_reports = [=, this, done = std::move(done)](
                           const absl::Status& etcd_status,
                           const std::vector<std::string>& failed_etcd_members) mutable {
    auto reply = [=, this, done = std::move(done)]() mutable {
      describe_cluster(etcd_status, failed_etcd_members, std::move(done));
    };
    context_.monitor.await_reports(
        awaits_reports ? context_.monitor.list_hosts() : std::vector<std::string>(),
        [this, reply = std::move(reply)]() mutable {
          reconciler_.call_when_current(std::move(reply));
        });
  };
  etcd_probe_.check_etcd(!awaits_reports, [=, this, await_reports = std::move(await_reports)](
                                              const absl::Status& etcd_status) mutable {
    if (!etcd_status.ok()) return await_reports(etcd_status, {});
    // One dead machine can make both probes time out, and the status page waits for only one.
    const auto failed_members = std::make_shared<std::vector<std::string>>();
    const auto probe = [&](bool is_etcd, const auto& finish) {
      if (!is_etcd) return control_plane_.refresh_instances(finish);
      control_plane_.list_failed_etcd_members(!awaits_reports, [=](const auto& endpoints) {
        *failed_members = endpoints;
        finish();
      });
    };
    run_in_parallel(std::array{false, true}, probe,
                    [failed_members, await_reports = std::move(await_reports)]() mutable {
                      await_reports(absl::OkStatus(), *failed_members);
                    });
  });
}

void HostCommands::describe_cluster(const absl::Status& etcd_status,
                                    const std::vector<std::string>& failed_etcd_members,
                                    ResultCallback<proto::ClusterStatus> done) {
  const auto status =
      std::make_shared<proto::ClusterStatus>(summarize_cluster(context_, reconciler_, etcd_status));
  for (const std::string& endpoint : failed_etcd_members) {
    add_condition(*status, kEtcdMemberDown,
                  fmt::format("the etcd member at {} accepts no writes", endpoint));
  }
  for (const auto& [name, risk] : control_plane_.list_grant_risks(failed_etcd_members)) {
    const auto host =
        std::ranges::find(*status->mutable_hosts(), name, &proto::ClusterStatus::Host::name);
    if (host == status->mutable_hosts()->end()) continue;
    host->clear_is_safe_to_reboot();
    if (!host->is_up()) continue;
    if (failed_etcd_members.empty()) {
      // No warning: the grant may be for a daemon's restart, or the standbys may only be unknown.
      report_host_condition(
          *status, kHostInMaintenance, name,
          fmt::format(
              "it is not known to be safe to reboot: {}; `remora host maintenance {}` checks again",
              risk, name));
    } else {
      report_host_condition(*status, kMaintenanceUnsafe, name, "do not reboot it: " + risk);
    }
  }
  progress_.describe_copies(*status);
  std::vector<std::string> draining_hosts;
  for (const proto::ClusterStatus::Host& host : status->hosts()) {
    if (host.is_draining()) draining_hosts.push_back(host.name());
  }
  const bool uses_samples = draining_hosts.size() > kMaxVisitedDrainCount;
  const auto drains = std::make_shared<google::protobuf::RepeatedPtrField<proto::DrainStatus>>();
  auto reply = [this, status, drains, etcd_status, done = std::move(done)]() mutable {
    for (const proto::DrainStatus& drain : *drains) {
      add_drain(*status, drain,
                drain.is_complete() && !control_plane_.may_have_needed_service(drain.host()) &&
                    !has_attached_snapshot(context_, drain.host()));
    }
    // Without etcd, another leader may have ended a grant or a drain.
    if (!etcd_status.ok()) {
      for (auto& host : *status->mutable_hosts()) host.clear_is_safe_to_reboot();
    }
    done(std::move(*status));
  };
  visit_in_slices(
      context_.loop, lifetime_, std::move(draining_hosts), 1,
      [this, drains, uses_samples](const std::string& name) {
        const HostView& host = context_.hosts.get_host(name);
        *drains->Add() =
            uses_samples ? progress_.describe_sampled_drain(host) : progress_.describe_drain(host);
      },
      [this, drains, reply = std::move(reply)]() mutable {
        confirm_drains({drains->pointer_begin(), drains->pointer_end()}, std::move(reply));
      });
}

}  // namespace remora::placement
