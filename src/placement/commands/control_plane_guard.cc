#include "placement/commands/control_plane_guard.h"

#include "base/network_address.h"
#include "base/parallel.h"
#include "metadata/keys.h"
#include "metadata/names.h"
#include "rpc/call_failure.h"

namespace remora::placement {
namespace {

constexpr Duration kProbeTimeout = 2s;
constexpr const char* kNoAnswer = "does not answer";

std::string get_canonical_host(const std::string& endpoint) {
  return canonicalize_host(endpoint.substr(0, endpoint.rfind(':')));
}

}  // namespace

void ControlPlaneGuard::probe_services(const proto::StartMaintenanceRequest& request,
                                       Callback<void(const Liveness&)> done) {
  // With attached volumes only the daemon restarts, and the machine stays up.
  if (request.allows_control_plane_outage() || request.allows_attached_volumes()) return done({});
  const auto liveness = std::make_shared<Liveness>();
  for (const auto& [endpoint, client] : layout_.etcd_members) liveness->etcd_members[endpoint];
  for (const auto& endpoint : request.placement_endpoints())
    liveness->placement_instances[canonicalize_address(endpoint)];
  liveness->placement_instances[own_endpoint_];
  liveness->alias_error = find_alias_error(request.host(), *liveness);
  for (auto* endpoints : {&liveness->etcd_members, &liveness->placement_instances}) {
    const auto is_on_host = [&](const auto& entry) {
      return find_host(entry.first) == request.host();
    };
    if (std::ranges::none_of(*endpoints, is_on_host)) endpoints->clear();
  }
  // A member answers a linearizable read only if it has a leader and has caught up.
  const auto probe_member = [this](auto& entry, const auto& finish) {
    layout_.etcd_members.at(entry.first)
        ->read(metadata::kLeaderKey, lifetime_.guard([&entry, finish](const auto& value) {
          if (!value.ok()) entry.second = kNoAnswer;
          finish();
        }));
  };
  run_in_parallel(
      liveness->etcd_members, probe_member, [=, this, done = std::move(done)]() mutable {
        probe_instances(liveness,
                        [liveness, done = std::move(done)]() mutable { done(*liveness); });
      });
}

void ControlPlaneGuard::probe_instances(const std::shared_ptr<Liveness>& liveness,
                                        Callback<void()> done) {
  const auto probe_placement = [this](auto& entry, const auto& finish) {
    probe_instance(entry.first, [&entry, finish](const absl::Status& status) {
      if (rpc::is_call_failure(status)) {
        entry.second = kNoAnswer;
      } else if (!status.ok() && !has_reason(status, kStandby)) {
        entry.second = "cannot lead: it runs an earlier release, or cannot use etcd";
      }
      finish();
    });
  };
  run_in_parallel(liveness->placement_instances, probe_placement,
                  [this, liveness, done = std::move(done)]() mutable {
                    if (liveness->placement_instances.contains(own_endpoint_))
                      probed_instances_ = liveness->placement_instances;
                    done();
                  });
}

void ControlPlaneGuard::probe_instance(const std::string& endpoint, StatusCallback done) {
  const auto open_stream = [this, endpoint] {
    return network_.connect(endpoint, metadata::kPlacementName);
  };
  instance_channels_.try_emplace(endpoint, context_.loop, metadata::kPlacementName, open_stream)
      .first->second.call_raw(rpc::kCheckLeader, {}, kProbeTimeout,
                              [done = std::move(done)](const absl::Status& status,
                                                       rpc::Payload) mutable { done(status); });
}

std::string ControlPlaneGuard::describe_risk(const std::string& host,
                                             const Liveness& liveness) const {
  const auto describe_deficit = [&](const char* subject,
                                    const std::map<std::string, std::string>& endpoints,
                                    size_t required_count) -> std::string {
    size_t online_count = 0;
    std::string causes;
    for (const auto& [endpoint, failure] : endpoints) {
      const std::string name = find_host(endpoint);
      if (name == host) continue;
      if (context_.hosts.get_host(name).has_grant()) {
        causes += fmt::format("; {} is in maintenance", name);
      } else if (!failure.empty()) {
        causes += fmt::format("; {} {}", endpoint, failure);
      } else {
        ++online_count;
      }
    }
    if (endpoints.empty() || online_count >= required_count) return "";
    return fmt::format("online {} would drop to {} of {}{}", subject, online_count,
                       endpoints.size(), causes);
  };
  std::string risk =
      describe_deficit("etcd members", liveness.etcd_members, liveness.etcd_members.size() / 2 + 1);
  if (risk.empty()) risk = describe_deficit("placement instances", liveness.placement_instances, 1);
  return risk.empty() ? liveness.alias_error : risk;
}

void ControlPlaneGuard::refresh_instances(Callback<void()> done) {
  if (!context_.hosts.get_host(find_host(own_endpoint_)).has_grant()) return done();
  const auto liveness = std::make_shared<Liveness>();
  for (const auto& [endpoint, failure] : probed_instances_) liveness->placement_instances[endpoint];
  probe_instances(liveness, std::move(done));
}

void ControlPlaneGuard::list_failed_etcd_members(
    bool allows_cached, Callback<void(const std::vector<std::string>&)> done) {
  if (layout_.etcd_members.size() == 1) return done({});  // etcd_unavailable covers it.
  const auto endpoints = std::make_shared<std::set<std::string>>();
  const auto probe_member = [&](const auto& entry, const auto& finish) {
    const std::string& endpoint = entry.first;
    if (context_.hosts.get_host(find_host(endpoint)).has_grant()) return finish();
    etcd_probes_.try_emplace(endpoint, context_.loop, *entry.second)
        .first->second.check_etcd(allows_cached, [=](const absl::Status& status) {
          if (!status.ok()) endpoints->insert(endpoint);
          finish();
        });
  };
  run_in_parallel(layout_.etcd_members, probe_member,
                  [endpoints, done = std::move(done)]() mutable {
                    done({endpoints->begin(), endpoints->end()});
                  });
}

std::map<std::string, std::string> ControlPlaneGuard::list_grant_risks(
    const std::vector<std::string>& failed_etcd_members) const {
  std::map<std::string, std::string> members;
  for (const auto& [endpoint, client] : layout_.etcd_members) members[endpoint];
  for (const std::string& endpoint : failed_etcd_members) members[endpoint] = kNoAnswer;
  std::map<std::string, Liveness> services;  // By host.
  for (const auto& [endpoint, failure] : members)
    services[find_host(endpoint)].etcd_members = members;
  services[find_host(own_endpoint_)].placement_instances = probed_instances_;
  std::map<std::string, std::string> risks;
  for (const auto& [host, liveness] : services) {
    if (!context_.hosts.get_host(host).has_grant()) continue;
    if (std::string risk = describe_risk(host, liveness); !risk.empty())
      risks[host] = std::move(risk);
  }
  return risks;
}

bool ControlPlaneGuard::may_have_needed_service(const std::string& host) const {
  const auto is_on_host = [&](const std::string& endpoint) { return find_host(endpoint) == host; };
  return is_on_host(own_endpoint_) ||
         context_.hosts.get_host(find_host(own_endpoint_)).has_grant() ||
         std::ranges::any_of(layout_.etcd_members,
                             [&](const auto& entry) { return is_on_host(entry.first); }) ||
         std::ranges::any_of(layout_.hosts_by_alias,
                             [&](const auto& entry) { return entry.second == host; });
}

std::string ControlPlaneGuard::find_alias_error(const std::string& host,
                                                const Liveness& liveness) const {
  std::set<std::string> addresses;
  bool may_have_unassigned_endpoint = false;
  for (const auto* endpoints : {&liveness.etcd_members, &liveness.placement_instances}) {
    std::set<std::string> endpoint_hosts;
    for (const auto& [endpoint, failure] : *endpoints) {
      const std::string name = find_host(endpoint);
      if (!name.empty() && !context_.monitor.is_registered(name)) {
        return fmt::format("host_aliases assigns {} to the unknown host '{}'", endpoint, name);
      }
      endpoint_hosts.insert(name);
      addresses.insert(get_canonical_host(endpoint));
    }
    may_have_unassigned_endpoint |= endpoint_hosts.contains("") && !endpoint_hosts.contains(host);
  }
  if (!may_have_unassigned_endpoint) return "";
  for (const auto& [alias, name] : layout_.hosts_by_alias) {
    if (name != host || addresses.contains(canonicalize_host(alias))) continue;
    return fmt::format("the host_aliases entry '{}={}' matches no endpoint of etcd or placement",
                       alias, name);
  }
  return "";
}

// An address that several hosts have, as in a dev cluster, identifies none of them.
std::string ControlPlaneGuard::find_host(const std::string& endpoint) const {
  const std::string machine = get_canonical_host(endpoint);
  for (const auto& [alias, name] : layout_.hosts_by_alias) {
    if (canonicalize_host(alias) == machine) return name;
  }
  std::vector<std::string> names = context_.monitor.list_hosts();
  std::erase_if(names, [&](const std::string& name) {
    return get_canonical_host(context_.monitor.get_record(name).address()) != machine;
  });
  return names.size() == 1 ? names.front() : "";
}

}  // namespace remora::placement
