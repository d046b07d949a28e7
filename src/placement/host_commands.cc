#include "placement/host_commands.h"

#include "metadata/keys.h"
#include "placement/continuation.h"
#include "placement/planner.h"

namespace remora::placement {

void HostCommands::set_draining(const proto::SetHostDrainingRequest& request,
                                ResultCallback<proto::Empty> done) {
  proto::HostPolicy policy;
  policy.set_is_draining(request.is_draining());
  auto merge_policy = [this, policy, name = request.host()](const TransactionResult& result,
                                                            ResultCallback<proto::Empty> done) {
    context_.monitor.merge_policy(name, {policy, result.revision});
    done(proto::Empty());
  };
  auto write_policy = [this, policy, merge_policy](const HostView* host,
                                                   ResultCallback<proto::Empty> done) {
    context_.store.commit(
        {.puts = {{metadata::get_host_policy_key(host->name), metadata::encode_value(policy)}}},
        lifetime_.guard(on_success(std::move(done), merge_policy)));
  };
  context_.monitor.refresh_host(request.host(), on_success(std::move(done), write_policy));
}

void HostCommands::list_hosts(const proto::ListHostsRequest& request,
                              ResultCallback<proto::ListHostsResponse> done) {
  if (!request.host().empty()) {
    auto reply = [this](const HostView* host, ResultCallback<proto::ListHostsResponse> done) {
      proto::ListHostsResponse response;
      *response.add_hosts() = make_host_status(*host);
      done(std::move(response));
    };
    return context_.monitor.refresh_host(request.host(), on_success(std::move(done), reply));
  }
  context_.monitor.refresh_all_hosts([this, done = std::move(done)]() mutable {
    proto::ListHostsResponse response;
    for (const std::string& name : context_.monitor.list_hosts()) {
      *response.add_hosts() = make_host_status(context_.hosts.get_host(name));
    }
    done(std::move(response));
  });
}

proto::HostStatus HostCommands::make_host_status(const HostView& host) const {
  const proto::HostReport& report = context_.monitor.get_report(host.name);
  proto::HostStatus status;
  status.set_name(host.name);
  status.set_domain(host.domain);
  status.set_is_up(host.is_up);
  status.set_is_draining(host.is_draining);
  status.set_store_failure(report.store_failure());
  status.set_capacity_bytes(host.capacity_bytes);
  status.set_live_bytes(host.live_bytes);

  std::set<uint64_t> replicas;
  // A failed store cannot delete its replicas.
  if (!host.is_failed) replicas.insert(report.replica_ids().begin(), report.replica_ids().end());
  for (const auto& [volume, listed_record] : context_.catalog.get_volumes_on(host.name)) {
    const proto::VolumeRecord& record = *listed_record;
    if (has_guest(record) && record.attachment().host() == host.name) {
      status.add_attached_volumes(record.name());
    }
    bool has_member = false;
    for (const proto::Member& member : record.members()) {
      if (member.host() != host.name) continue;
      replicas.insert(member.replica_id());
      has_member = true;
    }
    if (!host.is_draining || !has_member) continue;
    if (const std::string reason = get_drain_wait_reason(record, host); !reason.empty()) {
      status.add_drain_wait_reasons(fmt::format("volume {}: {}", record.name(), reason));
    }
  }
  std::ranges::sort(*status.mutable_attached_volumes());
  status.set_replica_count(replicas.size());
  return status;
}

std::string HostCommands::get_drain_wait_reason(const proto::VolumeRecord& record,
                                                const HostView& host) const {
  if (has_guest(record) && record.attachment().host() == host.name) {
    return "it is still attached to this host; migrate or detach it";
  }
  if (record.successor().attachment().host() == host.name) {
    return "a migration to this host is prepared; abort it";
  }
  return reconciler_.get_wait_reason(VolumeId(record.id()));
}

}  // namespace remora::placement
