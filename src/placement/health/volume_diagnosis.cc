#include "placement/health/volume_diagnosis.h"

#include <algorithm>

#include "placement/planning/planner.h"

namespace remora::placement {
namespace {

using MemberStatus = proto::VolumeStatus::MemberStatus;

bool needs_copy(const MemberStatus& member) {
  return member.role() != proto::ROLE_SPARE && member.has_completeness() &&
         member.completeness() < 1;
}

// An operator's limit and the network's delay bound only what a store receives.
bool is_throttled_source(const MemberStatus& member) {
  const proto::CopyBottleneck bottleneck = member.store_load().copy_bottleneck();
  return member.role() != proto::ROLE_SPARE && !needs_copy(member) &&
         bottleneck != proto::COPY_BOTTLENECK_NONE &&
         bottleneck != proto::COPY_BOTTLENECK_TRANSFER &&
         bottleneck != proto::COPY_BOTTLENECK_NETWORK_DELAY &&
         bottleneck != proto::COPY_BOTTLENECK_OPERATOR_LIMIT;
}

// A target that does not reach its own rate may be waiting for a source's throttle.
void set_copy_bottleneck(MemberStatus& target, const proto::VolumeStatus& status) {
  const auto source = std::ranges::find_if(status.members(), is_throttled_source);
  const bool is_waiting = target.store_load().copy_bottleneck() == proto::COPY_BOTTLENECK_TRANSFER;
  const MemberStatus& cause = is_waiting && source != status.members().end() ? *source : target;
  target.set_copy_bottleneck(cause.store_load().copy_bottleneck());
  target.set_copy_bottleneck_host(cause.host());
}

}  // namespace

void diagnose_members(const proto::VolumeRecord& record, const Inspections& inspections,
                      const proto::AttachmentStatistics& activity, proto::VolumeStatus& status) {
  for (int index = 0; index < record.members_size(); ++index) {
    const proto::Member& member = record.members(index);
    MemberStatus& entry = *status.mutable_members(index);
    entry.set_store_id(member.store_id());
    if (const auto found = inspections.find(ReplicaId(member.replica_id()));
        found != inspections.end()) {
      *entry.mutable_store_load() = found->second.store_load();
    }
    if (!entry.is_reachable()) continue;  // The owner's figures predate the failure.
    const auto link = std::ranges::find(activity.members(), member.replica_id(),
                                        &proto::MemberStatistics::replica_id);
    if (link == activity.members().end() || !link->write_latency().has_recent_mean_ns()) continue;
    entry.set_write_latency_ns(link->write_latency().recent_mean_ns());
    entry.set_is_slow(link->is_slow());
  }
  for (MemberStatus& entry : *status.mutable_members()) {
    if (needs_copy(entry)) set_copy_bottleneck(entry, status);
  }
}

std::string describe_missing_local_copy(Context context, const proto::VolumeRecord& record) {
  if (!has_guest(record) || record.has_successor()) return "";
  const VolumeLayout layout = context.make_layout(record);
  const HostView& host = context.hosts.get_host(record.attachment().host());
  const MemberView* member = layout.find_member_on(host);
  if (!host.is_in_service() || (member != nullptr && !member->is_spare()) ||
      choose_copy_store(layout, host, kAdmissionPercent) != nullptr)
    return "";
  return fmt::format("its data cannot follow the guest: no store of {} has room below {}%",
                     host.name, kAdmissionPercent);
}

}  // namespace remora::placement
