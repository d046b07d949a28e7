#include "simulation/cluster/convergence.h"

#include <numeric>
#include <set>

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "metadata/volume_records.h"
#include "replication/record/witnesses.h"
#include "simulation/checkers/clone_checker.h"
#include "simulation/cluster/snapshot_client.h"

namespace remora::sim {
namespace {

constexpr Duration kReadTimeout = 60s;

Store* find_store(Cluster& cluster, const proto::Member& member) {
  Device* device = cluster.get_host(member.host()).find_device(StoreId(member.store_id()));
  return device == nullptr ? nullptr : device->get_store();
}

std::string describe_host_divergence(Cluster& cluster, Host& host) {
  if (!host.is_in_service()) return "host or store is not in service";
  // A recovery that lacks a store cannot tell a deleted volume from an omitted one.
  const bool may_be_omitted = cluster.parameters.loses_metadata &&
                              std::ranges::any_of(cluster.hosts, &Host::is_storage_damaged);
  for (const auto& [id, guest] : host.get_guests()) {
    if (guest->is_idle() || guest->get_volume().is_unrecoverable) continue;
    if (!may_be_omitted || !guest->get_volume().is_deleted())
      return fmt::format("guest request is pending: attachment={:016x}", id);
    cluster.environment.record_exemption("deleted volume's request pending");
  }
  for (const auto& device : host.get_devices()) {
    if (device->get_store() == nullptr) return "store is not open";
    for (const Replica* replica : device->get_store()->get_replicas()) {
      const ReplicaInfo& info = replica->get_info();
      const MonitoredVolume& volume = cluster.monitor.get_volume(info.volume_id);
      if (volume.is_unrecoverable || metadata::find_member(volume.record, info.id) != nullptr)
        continue;
      // A recovery drops the watermark, so a rollback may bring back a replica without a tombstone.
      if (!cluster.parameters.loses_metadata || !host.is_storage_damaged())
        return fmt::format("replica is leaked: replica={:016x}", info.id);
      cluster.environment.record_exemption("replica left on a damaged store");
    }
  }
  if (!cluster.environment.etcd.read_prefix(metadata::get_tombstone_prefix(host.get_name()))
           .empty()) {
    return "tombstone remains";
  }
  return "";
}

std::string describe_replica_divergence(Cluster& cluster, const MonitoredVolume& volume,
                                        const proto::Member& member) {
  Store* store = find_store(cluster, member);
  if (store == nullptr) return "lost member is listed";
  if (member.role() == proto::ROLE_INCOMING) return "member is incoming";
  const Sequence commit_point = volume.durability.get_commit_point();
  if (member.role() == proto::ROLE_SPARE || commit_point == Sequence()) return "";
  const Replica* replica = store->find_replica(ReplicaId(member.replica_id()));
  if (replica == nullptr) return "member has no replica";
  if (!replica->get_damaged_blocks().empty()) return "member is damaged";
  const Sequence last_cut = replica->get_snapshots().get_last_snapshot();
  if (volume.has_guest() && last_cut != Sequence() && last_cut < commit_point &&
      std::ranges::count(volume.record.snapshots(), last_cut.value(), &proto::Snapshot::sequence) ==
          0) {
    return "member retains an unused cut";
  }
  // A detached volume's release may stay in the tail.
  const Sequence complete_through = replica->get_coverage().get_complete_through();
  const bool lacks_only_release = !volume.has_guest() && complete_through + 1 == commit_point &&
                                  replica->get_release().sequence == commit_point;
  if (complete_through < commit_point && !lacks_only_release) return "member is incomplete";
  return "";
}

std::string describe_member_divergence(Cluster& cluster, const MonitoredVolume& volume,
                                       const proto::Member& member) {
  if (is_draining(cluster, member.host()) && member.host() != volume.record.attachment().host()) {
    return "member is on a draining host";
  }
  std::string divergence = describe_replica_divergence(cluster, volume, member);
  if (!divergence.empty() || !volume.has_guest() || member.role() != proto::ROLE_FULL)
    return divergence;
  // An owner learns late of its own resize if etcd's reply is lost.
  const Replica* replica =
      find_store(cluster, member)->find_replica(ReplicaId(member.replica_id()));
  const bool lacks_chunks = replica != nullptr && replica->get_info().chunk_count <
                                                      get_chunk_count(volume.record.size_bytes());
  return lacks_chunks ? "member has not grown" : "";
}

std::string describe_volume_divergence(Cluster& cluster, const MonitoredVolume& volume) {
  const proto::VolumeRecord& record = volume.record;
  if (record.has_attachment() && record.opened_epoch() != record.epoch())
    return "takeover is running";
  if (metadata::get_owner(record).is_internal()) return "internal attachment remains";
  if (volume.has_guest() && cluster.find_guest(volume) == nullptr)
    return "attachment has no export";
  if (record.is_importing() || record.attachment().transfer_id() != 0)
    return "transfer is unfinished";
  if (record.has_successor()) return "successor remains";
  if (record.lineage().is_flattening()) return "flatten is running";
  if (record.has_attachment() &&
      volume.ownership.get_last_release_epoch() == Epoch(record.epoch())) {
    return "handover is unrecorded";
  }
  int full_count = 0;
  std::set<std::string> hosts;
  bool has_local_copy = false;
  for (const proto::Member& member : record.members()) {
    const std::string divergence = describe_member_divergence(cluster, volume, member);
    if (!divergence.empty()) return fmt::format("{}: host={}", divergence, member.host());
    if (!hosts.insert(member.host()).second) return "two members share a host";
    if (member.role() != proto::ROLE_FULL) continue;
    ++full_count;
    has_local_copy |= member.host() == record.attachment().host();
  }
  if (full_count != kCopyCount || record.members_size() > kWitnessHostCount) {
    return fmt::format("wrong member count: full_count={} member_count={}", full_count,
                       record.members_size());
  }
  if (volume.has_guest() && !has_local_copy && !is_draining(cluster, record.attachment().host())) {
    return "no copy is local";
  }
  return "";
}

// Reads whole blocks, so `sectors` may be unaligned.
IoError check_stored_range(Cluster& cluster, MonitoredVolume& volume, Replica& replica,
                           SectorRange sectors) {
  std::vector<BlockIndex> blocks((sectors.end - 1) / kSectorsPerBlock -
                                 sectors.begin / kSectorsPerBlock + 1);
  std::iota(blocks.begin(), blocks.end(), BlockIndex(sectors.begin / kSectorsPerBlock));
  const GuestRequest request = volume.data.start_request(RequestKind::kRead, sectors);
  spdlog::debug("request={} reads replica={:016x}", request.start, replica.get_info().id);
  auto result = std::make_shared<std::optional<IoError>>();
  replica.read_blocks(
      blocks, Sequence(), ReadPriority::kBackground,
      [&volume, request, result](IoError error, const BlockData& blocks) {
        *result = error;
        if (error != IoError::kNone) return volume.data.abandon_request(request);
        const std::vector<std::byte> data = add_inherited_content(
            volume, UINT64_MAX, BlockIndex(request.sectors.begin / kSectorsPerBlock), blocks);
        volume.data.complete_read(
            request, Bytes(data).subspan(request.sectors.get_offset_bytes() % kBlockBytes));
      });
  std::ignore = cluster.run_until([&] { return result->has_value(); }, kReadTimeout);
  return result->value_or(IoError::kDeviceFailed);
}

bool check_stored_member(Cluster& cluster, MonitoredVolume& volume, const proto::Member& member) {
  constexpr uint64_t kTransferSectors = kMaxTransferBlocks * kSectorsPerBlock;
  bool is_intact = true;
  for (const SectorRange& window : volume.data.get_windows()) {
    for (uint64_t begin = window.begin, end = 0; begin < window.end; begin = end) {
      end = std::min(window.end, (begin / kTransferSectors + 1) * kTransferSectors);
      Store* store = find_store(cluster, member);
      Replica* replica =
          store == nullptr ? nullptr : store->find_replica(ReplicaId(member.replica_id()));
      is_intact &= replica != nullptr &&
                   end * kSectorBytes <= replica->get_info().chunk_count * kChunkBytes &&
                   check_stored_range(cluster, volume, *replica, {begin, end}) == IoError::kNone;
    }
  }
  return is_intact;
}

bool check_stored_snapshot(Cluster& cluster, MonitoredVolume& volume, const proto::Member& member,
                           const proto::Snapshot& snapshot) {
  if (snapshot.sequence() == 0 || snapshot.deletion_id() != 0) return true;
  bool is_intact = true;
  for (const BlockSet::Interval& range : list_window_ranges(volume, snapshot.size_bytes())) {
    Store* store = find_store(cluster, member);
    Replica* replica =
        store == nullptr ? nullptr : store->find_replica(ReplicaId(member.replica_id()));
    if (replica == nullptr) return false;
    std::vector<BlockIndex> blocks(range.end - range.begin);
    std::iota(blocks.begin(), blocks.end(), range.begin);
    auto result = std::make_shared<std::optional<IoError>>();
    replica->read_snapshot_blocks(
        Sequence(snapshot.sequence()), blocks, Sequence(), ReadPriority::kBackground,
        [&volume, snapshot, range, result](IoError error, const BlockData& read) {
          *result = error;
          if (error != IoError::kNone) return;
          volume.snapshots.check_blocks(
              snapshot.id(), range.begin,
              add_inherited_content(volume, snapshot.sequence(), range.begin, read));
        });
    std::ignore = cluster.run_until([&] { return result->has_value(); }, kReadTimeout);
    is_intact &= *result == IoError::kNone;
  }
  return is_intact;
}

}  // namespace

std::string describe_divergence(Cluster& cluster) {
  if (!read_maintenance_record(cluster).entries().empty()) return "maintenance remains";
  for (const MonitoredVolume* volume : cluster.monitor.list_live_volumes()) {
    const std::string divergence = describe_volume_divergence(cluster, *volume);
    if (!divergence.empty()) return fmt::format("{}: volume={}", divergence, volume->record.name());
  }
  for (const auto& host : cluster.hosts) {
    const std::string divergence = host->is_lost() ? "" : describe_host_divergence(cluster, *host);
    if (!divergence.empty()) return fmt::format("{}: host={}", divergence, host->get_name());
  }
  return "";
}

bool has_three_complete_copies(Cluster& cluster, const MonitoredVolume& volume) {
  std::set<std::string> hosts;
  for (const proto::Member& member : volume.record.members()) {
    if (member.role() == proto::ROLE_FULL &&
        describe_replica_divergence(cluster, volume, member).empty()) {
      hosts.insert(member.host());
    }
  }
  return hosts.size() >= kCopyCount;
}

bool check_stored_data(Cluster& cluster) {
  bool is_intact = true;
  for (MonitoredVolume* volume : cluster.monitor.list_live_volumes()) {
    const proto::VolumeRecord record = volume->record;  // It may change during the reads.
    if (record.opened_epoch() == 0) continue;  // The first attachment creates the replicas.
    for (const proto::Member& member : record.members()) {
      if (member.role() != proto::ROLE_FULL) continue;
      is_intact &= check_stored_member(cluster, *volume, member);
      for (const proto::Snapshot& snapshot : record.snapshots())
        is_intact &= check_stored_snapshot(cluster, *volume, member, snapshot);
    }
  }
  return is_intact;
}

proto::MaintenanceRecord read_maintenance_record(Cluster& cluster) {
  const KeyValue entry = cluster.environment.etcd.read(metadata::kMaintenanceKey);
  return metadata::decode_value<proto::MaintenanceRecord>(entry).value_or(
      proto::MaintenanceRecord());
}

bool is_draining(Cluster& cluster, const std::string& host) {
  const KeyValue entry = cluster.environment.etcd.read(metadata::get_host_policy_key(host));
  return entry.revision != 0 && metadata::decode_value<proto::HostPolicy>(entry)->is_draining();
}

}  // namespace remora::sim
