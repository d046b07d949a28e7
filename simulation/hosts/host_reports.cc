#include "simulation/hosts/host_reports.h"

#include "proto/conversions.h"
#include "simulation/hosts/simulated_owner.h"

namespace remora::fleet {

proto::HostReport make_host_report(const DataModel& data, const std::string& host) {
  const ModelledHost& modelled_host = data.get_hosts().at(host);
  std::vector<proto::StoreReport> stores;
  for (const StoreId id : modelled_host.stores) {
    const ModelledStore& store = data.get_store(id);
    proto::StoreReport& entry = stores.emplace_back();
    entry.set_id(id.value());
    entry.set_path(fmt::format("/var/lib/remora/device{}", stores.size() - 1));
    if (store.is_failed) entry.set_failure("simulated device failure");
    entry.set_capacity_bytes(store.capacity_bytes);
    entry.set_live_bytes(store.live_bytes);
    entry.set_available_bytes(store.capacity_bytes -
                              std::min(store.capacity_bytes, store.live_bytes));
  }
  proto::HostReport report;
  report.mutable_stores()->Add(stores.begin(), stores.end());
  for (const ReplicaId id : modelled_host.replicas) {
    const ModelledReplica& replica = *data.find_replica(id);
    report.add_replica_ids(id.value());
    report.add_replica_volume_ids(replica.volume.value());
    report.add_replica_bytes(replica.stored_bytes);
    report.add_replica_filled_bytes(replica.filled_bytes);
    if (replica.is_unconfirmed) report.add_suspect_volume_ids(replica.volume.value());
  }
  return report;
}

proto::Inventory make_inventory(const DataModel& data, const proto::HostRecord& record) {
  const ModelledHost& host = data.get_hosts().at(record.name());
  proto::Inventory inventory;
  *inventory.mutable_host() = record;
  for (const auto& [name, other] : data.get_hosts()) inventory.add_registered_hosts(name);
  for (const StoreId store_id : host.stores) {
    inventory.add_store_ids(store_id.value());
    proto::Inventory::Store& store = *inventory.add_stores();
    store.set_id(store_id.value());
    for (const ReplicaId id : host.replicas) {
      const ModelledReplica& replica = *data.find_replica(id);
      const metadata::VersionedVolume* volume = data.find_volume(replica.volume);
      if (volume == nullptr || replica.store != &data.get_store(store_id)) continue;
      store.add_volume_ids(replica.volume.value());
      proto::Inventory::Replica& entry = *inventory.add_replicas();
      entry.set_id(id.value());
      entry.set_volume_id(replica.volume.value());
      *entry.mutable_record()->mutable_record() = volume->record;
      entry.mutable_record()->set_revision(volume->revision);
      entry.set_promised_epoch(volume->record.epoch());
      entry.set_commit_point(kModelledCommitPoint.value());
    }
  }
  return inventory;
}

absl::StatusOr<proto::InspectReplicaResponse> inspect_replica(const DataModel& data, ReplicaId id) {
  const ModelledReplica* replica = data.find_replica(id);
  const proto::VolumeRecord* record = replica ? data.find_record(replica->volume) : nullptr;
  if (record == nullptr) return absl::NotFoundError(fmt::format("no replica {:016x}", id));
  proto::InspectReplicaResponse response;
  response.set_filled_bytes(replica->filled_bytes);
  for (const proto::Member& member : record->members()) {
    if (member.is_excluded()) response.add_excluded_replica_ids(member.replica_id());
  }
  ChunkBitmap data_chunks;
  data_chunks.add(ChunkIndex(0), ChunkIndex(get_chunk_count(replica->stored_bytes)));
  response.set_data_chunks(data_chunks.encode());
  proto::ReplicaReport& report = *response.mutable_report();
  report.set_commit_point(kModelledCommitPoint.value());
  const uint64_t complete_chunk_count =
      get_chunk_count(record->size_bytes()) - get_chunk_count(replica->missing_bytes);
  if (complete_chunk_count > 0) {
    proto::Coverage::Addition& addition = *report.mutable_coverage()->add_additions();
    addition.set_end_chunk(complete_chunk_count);
    *addition.mutable_sequences() =
        encode_intervals(SequenceSet(Sequence(1), kModelledCommitPoint + 1));
  }
  return response;
}

}  // namespace remora::fleet
