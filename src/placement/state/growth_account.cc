#include "placement/state/growth_account.h"

#include "placement/state/host_table.h"

namespace remora::placement {

uint64_t get_reserved_copy_bytes(const proto::VolumeRecord& record) {
  const bool is_copying = record.is_importing() &&
                          (record.attachment().transfer_id() != 0 || record.opened_epoch() == 0);
  return is_copying || record.lineage().is_flattening() ? record.reserved_copy_bytes() : 0;
}

void GrowthAccount::count_record(const proto::VolumeRecord& record, int sign) {
  const uint64_t copy_bytes = get_reserved_copy_bytes(record);
  if (copy_bytes == 0) return;
  const VolumeId volume(record.id());
  if (sign > 0) {
    recorded_holds_.emplace(volume, hold_growth(record, copy_bytes));
  } else {
    recorded_holds_.erase(recorded_holds_.lower_bound(volume));
  }
}

GrowthAccount::Hold GrowthAccount::hold_growth(const proto::VolumeRecord& record,
                                               uint64_t copy_bytes) {
  std::erase_if(growths_, [](const auto& growth) { return growth.expired(); });
  auto growth =
      std::make_shared<const Growth>(Growth{VolumeId(record.id()), copy_bytes, record.members()});
  growths_.push_back(growth);
  return growth;
}

GrowthAccount::StoreBytes GrowthAccount::compute_pending_bytes(const HostTable& hosts,
                                                               VolumeId excluded_volume) const {
  // A command's hold and its record may both count a replica.
  std::map<std::pair<StoreId, ReplicaId>, uint64_t> replica_bytes;
  for (const auto& entry : growths_) {
    const std::shared_ptr<const Growth> growth = entry.lock();
    if (!growth || growth->volume == excluded_volume) continue;
    for (const proto::Member& member : growth->members) {
      if (member.role() == proto::ROLE_SPARE) continue;
      const Reservation reservation{StoreId(member.store_id()), ReplicaId(member.replica_id()),
                                    growth->copy_bytes};
      uint64_t& bytes = replica_bytes[{reservation.store, reservation.replica}];
      bytes = std::max(bytes, hosts.get_host(member.host()).get_unfilled_bytes(reservation));
    }
  }
  StoreBytes store_bytes;
  for (const auto& [key, bytes] : replica_bytes) store_bytes[key.first] += bytes;
  return store_bytes;
}

}  // namespace remora::placement
