#include "node/statistics.h"

#include <map>

#include "replication/member/store_load.h"

namespace remora {
namespace {

// A slow member exceeds the fastest one's latency by both. The margin covers the round trip, which
// the local member lacks.
constexpr uint64_t kSlowLatencyFactor = 4;
constexpr uint64_t kSlowLatencyMarginNs = 2ms / 1ns;
constexpr Duration kUnansweredDelay = 500ms;

proto::MemberStatistics describe_member(const MemberLink& link, Instant now) {
  proto::MemberStatistics member;
  member.set_replica_id(link.member.replica_id());
  member.set_host(link.member.host());
  proto::LatencySummary& latency = *member.mutable_write_latency() =
      link.append_latency.make_summary(now);
  // A member that has stopped answering adds no sample.
  const Duration wait = now - link.timed_append_time;
  if (link.session.is_timing_append && wait > kUnansweredDelay) {
    latency.set_recent_mean_ns(std::max<uint64_t>(latency.recent_mean_ns(), wait.count()));
  }
  return member;
}

bool is_slower(const proto::LatencySummary& latency, const proto::LatencySummary& other) {
  const uint64_t other_ns = other.recent_mean_ns();
  return other.has_recent_mean_ns() &&
         latency.recent_mean_ns() >
             std::max(kSlowLatencyFactor * other_ns, other_ns + kSlowLatencyMarginNs);
}

// Members of different zones are not compared, because their round trips differ.
void describe_members(const MemberLinks& links, Instant now,
                      proto::AttachmentStatistics& statistics) {
  std::multimap<std::string_view, proto::MemberStatistics*> members_by_zone;
  for (const auto& link : links) {
    members_by_zone.emplace(link->zone, &(*statistics.add_members() = describe_member(*link, now)));
  }
  for (const auto& [zone, member] : members_by_zone) {
    const auto [first, last] = members_by_zone.equal_range(zone);
    member->set_is_slow(std::any_of(first, last, [&](const auto& other) {
      return is_slower(member->write_latency(), other.second->write_latency());
    }));
  }
}

}  // namespace

proto::AttachmentStatistics describe_owner(const Owner& owner, const proto::Attachment& identity,
                                           Instant now) {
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
  describe_members(owner.get_links(), now, statistics);
  return statistics;
}

proto::StoreStatistics describe_store(const MemberContext& context) {
  Store& store = context.store;
  proto::StoreStatistics statistics;
  const StoreUsage usage = store.get_usage();
  statistics.set_capacity_bytes(usage.capacity_bytes);
  statistics.set_live_bytes(usage.live_bytes);
  statistics.set_retained_bytes(usage.retained_bytes);
  statistics.set_available_bytes(usage.available_bytes);
  const StoreActivity activity = store.get_activity();
  statistics.set_read_bytes(activity.read_bytes);
  statistics.set_written_bytes(activity.written_bytes);
  statistics.set_read_error_count(activity.read_error_count);
  statistics.set_filled_bytes(activity.filled_bytes);
  statistics.set_cleaned_bytes(activity.cleaned_bytes);
  statistics.set_appended_bytes(activity.appended_bytes);
  statistics.set_recycled_bytes(activity.recycled_bytes);
  statistics.set_throttled_write_count(activity.throttled_write_count);
  statistics.set_discarded_bytes(activity.discarded_bytes);
  statistics.set_map_written_bytes(activity.map_written_bytes);
  statistics.set_cleaning_pressure(activity.cleaning_pressure);
  uint64_t damaged_block_count = 0;
  const std::vector<Replica*> replicas = store.get_replicas();
  for (const Replica* replica : replicas) {
    damaged_block_count += replica->get_damaged_blocks().count_values();
  }
  statistics.set_replica_count(replicas.size());
  statistics.set_damaged_block_count(damaged_block_count);
  statistics.set_copy_limit_bytes_per_second(
      static_cast<uint64_t>(context.receive_throttle.get_permitted_bytes_per_second()));
  statistics.set_throttled_receive_count(context.receive_throttle.get_waiter_count());
  statistics.set_throttled_send_count(context.send_throttle.get_waiter_count());
  *statistics.mutable_load() = describe_store_load(context);
  return statistics;
}

}  // namespace remora
