#include "simulation/hosts/data_model.h"

#include <algorithm>
#include <unordered_map>

#include "metadata/keys.h"

namespace remora::fleet {

namespace {

// Rebuilding a host's report after each step would dominate a fleet's simulation.
constexpr int kStepsPerFillReport = 8;
constexpr int kSharingRoundCount = 8;

}  // namespace

DataModel::DataModel(EventLoop& loop, KeyValueStore& key_values, DataRates rates, Events events)
    : loop_(loop),
      rates_(rates),
      events_(std::move(events)),
      step_timer_(loop),
      records_(
          key_values, metadata::kVolumePrefix,
          [this](const std::string& /*key*/, const auto* previous, const auto* current) {
            if (current == nullptr) {
              volume_by_id_.erase(VolumeId(previous->record.id()));
              volumes_.erase(VolumeId(previous->record.id()));
              return;
            }
            volume_by_id_[VolumeId(current->record.id())] = current;
            apply_record(previous != nullptr ? &previous->record : nullptr, current->record);
          },
          [] {}) {}

void DataModel::add_host(const std::string& name, const std::string& domain, int store_count,
                         uint64_t store_capacity_bytes) {
  ModelledHost& host = hosts_[name];
  host.domain = domain;
  for (int index = 0; index < store_count; ++index) {
    const StoreId id = host.stores.emplace_back(stores_.size() + 1);
    stores_[id] = {.host = &host, .capacity_bytes = store_capacity_bytes};
  }
}

void DataModel::set_host_online(const std::string& name, bool is_online) {
  ModelledHost& host = hosts_.at(name);
  if (std::exchange(host.is_online, is_online) == is_online) return;
  invalidate_reports(host);
  const Instant now = loop_.get_time();
  const Duration downtime = now - std::exchange(host.change_time, now);
  if (!is_online) return;
  const auto changed_bytes =
      static_cast<uint64_t>(convert_to_seconds(downtime) * rates_.change_bytes_per_second);
  for (const ReplicaId id : host.replicas) {
    ModelledReplica& replica = replicas_.at(id);
    const proto::VolumeRecord* record = find_record(replica.volume);
    if (record == nullptr) continue;
    if (record->has_attachment() && !record->attachment().is_internal()) {
      replica.is_unconfirmed |= replica.missing_bytes == 0 && changed_bytes != 0;
      replica.missing_bytes = std::min(replica.missing_bytes + changed_bytes, record->size_bytes());
      add_fill(id);
    }
    notify_owner(*record);
  }
}

void DataModel::fail_store(StoreId store) {
  stores_.at(store).is_failed = true;
  invalidate_reports(*stores_.at(store).host);
}

// Also those of the owners of its replicas.
void DataModel::invalidate_reports(ModelledHost& host) {
  ++host.storage_version;
  for (const ReplicaId id : host.replicas) {
    const proto::VolumeRecord* record = find_record(replicas_.at(id).volume);
    if (record != nullptr && record->has_attachment()) events_.on_member_change(*record);
  }
}

void DataModel::delete_replica(ReplicaId id) {
  deleted_replicas_.insert(id);
  if (!replicas_.contains(id)) return;
  const ModelledReplica replica = replicas_.extract(id).mapped();
  replica.store->live_bytes -= replica.stored_bytes;
  replica.store->host->replicas.erase(id);
  ++replica.store->host->storage_version;
}

const metadata::VersionedVolume* DataModel::find_volume(VolumeId volume) const {
  const auto found = volume_by_id_.find(volume);
  return found != volume_by_id_.end() ? found->second : nullptr;
}

const proto::VolumeRecord* DataModel::find_record(VolumeId volume) const {
  const auto* entry = find_volume(volume);
  return entry != nullptr ? &entry->record : nullptr;
}

const ModelledReplica* DataModel::find_replica(ReplicaId id) const {
  const auto found = replicas_.find(id);
  return found != replicas_.end() ? &found->second : nullptr;
}

int DataModel::count_replicas(const proto::VolumeRecord& record,
                              bool (ModelledReplica::*predicate)() const) const {
  std::set<std::string_view> hosts;
  for (const proto::Member& member : record.members()) {
    const ModelledReplica* replica = find_replica(ReplicaId(member.replica_id()));
    if (replica != nullptr && (replica->*predicate)()) hosts.insert(member.host());
  }
  return static_cast<int>(hosts.size());
}

void DataModel::apply_record(const proto::VolumeRecord* previous,
                             const proto::VolumeRecord& record) {
  volumes_.emplace(record.id());
  for (const proto::Member& member : record.members()) {
    const ReplicaId id(member.replica_id());
    if (record.has_attachment() && !replicas_.contains(id) && !deleted_replicas_.contains(id)) {
      create_replica(record, member);
    }
    if (member.role() == proto::ROLE_INCOMING) add_fill(id);
  }
  events_.on_record_change(previous, record);
  notify_owner(record);
}

// Only a volume's initial members are full before their replicas exist.
void DataModel::create_replica(const proto::VolumeRecord& record, const proto::Member& member) {
  ModelledStore& store = stores_.at(StoreId(member.store_id()));
  const uint64_t stored_bytes = member.role() == proto::ROLE_FULL ? record.size_bytes() : 0;
  replicas_[ReplicaId(member.replica_id())] = {.volume = VolumeId(record.id()),
                                               .store = &store,
                                               .stored_bytes = stored_bytes,
                                               .missing_bytes = record.size_bytes() - stored_bytes};
  store.live_bytes += stored_bytes;
  store.host->replicas.emplace(member.replica_id());
  ++store.host->storage_version;
}

void DataModel::notify_owner(const proto::VolumeRecord& record) {
  if (!record.has_attachment()) return;
  events_.on_member_change(record);
  events_.on_member_progress(record);
}

void DataModel::add_fill(ReplicaId id) {
  unfinished_fills_.insert(id);
  if (step_timer_.is_running()) return;
  last_step_time_ = loop_.get_time();
  step_timer_.start(rates_.step_interval, [this] { advance_fills(); });
}

std::vector<const ModelledHost*> DataModel::list_sources(const proto::VolumeRecord& record) const {
  std::vector<const ModelledHost*> sources;
  for (const proto::Member& member : record.members()) {
    const ModelledReplica* replica = find_replica(ReplicaId(member.replica_id()));
    if (replica != nullptr && replica->is_online_copy()) sources.push_back(replica->store->host);
  }
  if (sources.size() > 1) std::erase(sources, &hosts_.at(record.attachment().host()));
  return sources;
}

// Also forgets the fills that have finished or lost their purpose.
std::vector<DataModel::Fill> DataModel::list_running_fills() {
  std::vector<Fill> fills;
  std::erase_if(unfinished_fills_, [&](ReplicaId id) {
    const ModelledReplica* target = find_replica(id);
    const proto::VolumeRecord* record = target != nullptr ? find_record(target->volume) : nullptr;
    const proto::Member* entry = record != nullptr ? metadata::find_member(*record, id) : nullptr;
    if (entry == nullptr || entry->role() == proto::ROLE_SPARE || target->missing_bytes == 0) {
      return true;
    }
    if (!target->is_online() || !record->has_attachment() ||
        !hosts_.at(record->attachment().host()).is_online) {
      return false;
    }
    fills.push_back({&replicas_.at(id), record, list_sources(*record)});
    return false;
  });
  return fills;
}

// Each round divides the flow from a source to a target by the higher of their two loads. No load
// then exceeds 1, and the flows that share a host take up what the others leave unused.
std::vector<double> DataModel::compute_rate_shares(const std::vector<Fill>& fills) {
  struct Flow {
    size_t fill_index;
    double& source_load;
    double& target_load;
    double target_speed;
    double share = 1;
  };
  // Neither is iterated.
  std::unordered_map<const ModelledHost*, double> source_loads;
  std::unordered_map<const ModelledHost*, double> target_loads;
  std::vector<Flow> flows;
  for (size_t index = 0; index < fills.size(); ++index) {
    for (const ModelledHost* source : fills[index].sources) {
      const ModelledHost* target = fills[index].target->store->host;
      flows.push_back({index, source_loads[source], target_loads[target], target->receive_speed});
    }
  }
  for (int round = 0; round < kSharingRoundCount; ++round) {
    for (const Flow& flow : flows) flow.source_load = flow.target_load = 0;
    for (const Flow& flow : flows) {
      flow.source_load += flow.share;
      flow.target_load += flow.share / flow.target_speed;
    }
    for (Flow& flow : flows) flow.share /= std::max(flow.source_load, flow.target_load);
  }
  std::vector<double> shares(fills.size());
  for (const Flow& flow : flows) shares[flow.fill_index] += flow.share;
  return shares;
}

void DataModel::advance_fills() {
  const Instant now = loop_.get_time();
  const double host_bytes =
      convert_to_seconds(now - std::exchange(last_step_time_, now)) * rates_.copy_bytes_per_second;
  const std::vector<Fill> fills = list_running_fills();
  const std::vector<double> shares = compute_rate_shares(fills);
  for (size_t index = 0; index < fills.size(); ++index) {
    copy_bytes(fills[index], static_cast<uint64_t>(shares[index] * host_bytes));
  }
  if (unfinished_fills_.empty()) return;
  step_timer_.start(rates_.step_interval, [this] { advance_fills(); });
}

void DataModel::copy_bytes(const Fill& fill, uint64_t byte_count) {
  ModelledReplica& target = *fill.target;
  ModelledStore& store = *target.store;
  byte_count = std::min(byte_count, target.missing_bytes);
  const uint64_t added_bytes =
      std::min(byte_count, fill.record->size_bytes() - target.stored_bytes);
  target.missing_bytes -= byte_count;
  target.filled_bytes += byte_count;
  target.stored_bytes += added_bytes;
  store.live_bytes += added_bytes;
  store.peak_filled_bytes = std::max(store.peak_filled_bytes, store.live_bytes);
  if (target.missing_bytes == 0 ||
      last_step_time_ >=
          store.host->fill_report_time + kStepsPerFillReport * rates_.step_interval) {
    store.host->fill_report_time = last_step_time_;
    ++store.host->storage_version;
  }
  copied_bytes_ += byte_count;
  if (target.missing_bytes != 0) return;
  target.is_unconfirmed = false;
  notify_owner(*fill.record);
}

}  // namespace remora::fleet
