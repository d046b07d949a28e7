#include "simulation/hosts/invariants.h"

#include <algorithm>

#include "placement/state/host_view.h"
#include "replication/record/witnesses.h"

namespace remora::fleet {
namespace {

constexpr Duration kDiscoveryTime = 3s;

absl::Status make_violation(const proto::VolumeRecord& record, const std::string& problem) {
  std::string members;
  for (const proto::Member& member : record.members()) {
    members += fmt::format(" {}:{}", member.host(), proto::Role_Name(member.role()));
  }
  return absl::InternalError(fmt::format("volume {} {}; owner={} members:{}", record.name(),
                                         problem, record.attachment().host(), members));
}

bool is_intact(const DataModel& data, const proto::Member& member) {
  return !data.get_store(StoreId(member.store_id())).is_failed;
}

bool is_online(const DataModel& data, const proto::Member& member) {
  return is_intact(data, member) && data.get_hosts().at(member.host()).is_online;
}

// The planner may not know yet that such a host has stopped or returned.
bool has_recent_host_change(const DataModel& data, const proto::VolumeRecord& record) {
  return std::ranges::any_of(record.members(), [&](const proto::Member& member) {
    return data.get_time() - data.get_hosts().at(member.host()).change_time < kDiscoveryTime;
  });
}

// Returns the domain of each online full member.
std::vector<std::string> list_copy_domains(const DataModel& data,
                                           const proto::VolumeRecord& record) {
  std::vector<std::string> domains;
  for (const proto::Member& member : record.members()) {
    if (member.role() == proto::ROLE_FULL && is_online(data, member)) {
      domains.push_back(data.get_hosts().at(member.host()).domain);
    }
  }
  return domains;
}

size_t count_distinct(const std::vector<std::string>& values) {
  return std::set(values.begin(), values.end()).size();
}

bool has_space_for_local_copy(const DataModel& data, const proto::VolumeRecord& record) {
  return std::ranges::any_of(
      data.get_hosts().at(record.attachment().host()).stores, [&](StoreId id) {
        const ModelledStore& store = data.get_store(id);
        return !store.is_failed && (store.live_bytes + record.size_bytes()) * 100 <=
                                       store.capacity_bytes * placement::kAdmissionPercent;
      });
}

}  // namespace

absl::Status check_record_change(const DataModel& data, const proto::VolumeRecord& previous,
                                 const proto::VolumeRecord& current) {
  if (current.epoch() < previous.epoch()) return make_violation(current, "has a lower epoch");
  const auto count_copies = [&](const proto::VolumeRecord& record) {
    std::set<std::string> hosts;
    for (const proto::Member& member : record.members()) {
      if (member.role() == proto::ROLE_FULL && is_intact(data, member)) hosts.insert(member.host());
    }
    return std::min<size_t>(hosts.size(), kCopyCount);
  };
  const auto count_domains = [&](const proto::VolumeRecord& record) {
    return std::min<size_t>(count_distinct(list_copy_domains(data, record)), kCopyCount);
  };
  if (count_copies(current) < count_copies(previous)) {
    return make_violation(current, "has lost one of its last three copies to a removal");
  }
  if (count_domains(current) < count_domains(previous) && !has_recent_host_change(data, previous)) {
    return make_violation(current, "has lost one of its last three domains to a removal");
  }
  return absl::OkStatus();
}

absl::Status check_stopped_host(const DataModel& data, const std::string& host,
                                int min_copy_count) {
  for (const ReplicaId id : data.get_hosts().at(host).replicas) {
    const proto::VolumeRecord* record = data.find_record(data.find_replica(id)->volume);
    if (record == nullptr) continue;
    const int copy_count = data.count_replicas(*record, &ModelledReplica::is_online_copy);
    const int member_count = data.count_replicas(*record, &ModelledReplica::is_online);
    if (copy_count < min_copy_count || member_count < kCopyCount) {
      return make_violation(
          *record, fmt::format("has {} online copies and {} online members without {}", copy_count,
                               member_count, host));
    }
  }
  return absl::OkStatus();
}

absl::Status check_volume_convergence(const DataModel& data, VolumeId volume) {
  const proto::VolumeRecord& record = *data.find_record(volume);
  std::map<std::string, int> member_count_by_domain;
  bool has_local_copy = false;
  for (const proto::Member& member : record.members()) {
    if (++member_count_by_domain[data.get_hosts().at(member.host()).domain] > 2)
      return make_violation(record, "has three members in one domain");
    has_local_copy |=
        member.role() == proto::ROLE_FULL && member.host() == record.attachment().host();
  }
  if (list_copy_domains(data, record).size() != kCopyCount ||
      count_distinct(list_copy_domains(data, record)) != kCopyCount ||
      data.count_replicas(record, &ModelledReplica::is_online_copy) != kCopyCount ||
      data.count_replicas(record, &ModelledReplica::is_online) != record.members_size() ||
      record.members_size() > kWitnessHostCount) {
    return make_violation(record, "does not have exactly three online copies and online spares");
  }
  if (std::ssize(member_count_by_domain) < kWitnessHostCount) {
    const int domain_limit = record.members_size() < kWitnessHostCount ? 2 : 1;
    for (const auto& [name, host] : data.get_hosts()) {
      if (host.is_online && member_count_by_domain[host.domain] < domain_limit &&
          std::ranges::count(record.members(), name, &proto::Member::host) == 0) {
        return make_violation(record, "lacks a spare on " + name);
      }
    }
  }
  return has_local_copy || !has_space_for_local_copy(data, record)
             ? absl::OkStatus()
             : make_violation(record, "has no local copy");
}

absl::Status check_host_convergence(const DataModel& data, const std::string& name) {
  for (const ReplicaId id : data.get_hosts().at(name).replicas) {
    const ModelledReplica& replica = *data.find_replica(id);
    const proto::VolumeRecord* record = data.find_record(replica.volume);
    if (!replica.is_online()) continue;
    if (record == nullptr || metadata::find_member(*record, id) == nullptr) {
      return absl::InternalError(fmt::format("{} holds the unlisted replica {:016x}", name, id));
    }
    if (replica.store->live_bytes > replica.store->capacity_bytes) {
      return absl::InternalError(fmt::format("a store of {} exceeds its capacity", name));
    }
  }
  return absl::OkStatus();
}

}  // namespace remora::fleet
