#include "node/statistics.h"

namespace remora {

proto::AttachmentStatistics describe_owner(const Owner& owner, const proto::Attachment& identity) {
  const proto::OwnedVolumeReport report = owner.make_report();
  proto::AttachmentStatistics statistics;
  statistics.set_volume(owner.get_record().name());
  statistics.set_attachment_id(identity.id());
  statistics.set_remote_read_count(report.read_counts().remote());
  statistics.set_is_stalled(report.is_stalled() || !owner.is_serving());
  for (const auto& state : report.members()) {
    const proto::Member* member =
        metadata::find_member(owner.get_record(), ReplicaId(state.replica_id()));
    if (member == nullptr || member->role() == proto::ROLE_SPARE || !state.is_complete() ||
        !state.is_accepting_writes()) {
      continue;
    }
    statistics.set_copy_count(statistics.copy_count() + 1);
    if (member->host() == identity.host()) statistics.set_is_local(true);
  }
  return statistics;
}

proto::StoreStatistics describe_store(const MemberContext& context) {
  Store& store = context.store;
  proto::StoreStatistics statistics;
  const StoreUsage usage = store.get_usage();
  statistics.set_capacity_bytes(usage.capacity_bytes);
  statistics.set_live_bytes(usage.live_bytes);
  statistics.set_available_bytes(usage.available_bytes);
  const StoreActivity activity = store.get_activity();
  statistics.set_read_bytes(activity.read_bytes);
  statistics.set_written_bytes(activity.written_bytes);
  statistics.set_read_error_count(activity.read_error_count);
  statistics.set_filled_bytes(activity.filled_bytes);
  statistics.set_cleaned_bytes(activity.cleaned_bytes);
  statistics.set_cleaning_pressure(activity.cleaning_pressure);
  uint64_t damaged_block_count = 0;
  const std::vector<Replica*> replicas = store.get_replicas();
  for (const Replica* replica : replicas) {
    damaged_block_count += replica->get_damaged_blocks().count_values();
  }
  statistics.set_replica_count(replicas.size());
  statistics.set_damaged_block_count(damaged_block_count);
  statistics.set_copy_limit_bytes_per_second(
      static_cast<uint64_t>(context.copy_rate.get_last_bytes_per_second()));
  statistics.set_throttled_receive_count(context.receive_throttle.get_waiter_count());
  statistics.set_throttled_send_count(context.send_throttle.get_waiter_count());
  return statistics;
}

}  // namespace remora
