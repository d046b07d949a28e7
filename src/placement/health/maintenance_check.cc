#include "placement/health/maintenance_check.h"

#include <absl/strings/str_join.h>

#include "placement/control/volume_condition.h"
#include "placement/health/volume_reasons.h"

namespace remora::placement {
namespace {

constexpr size_t kMinOnlineCopies = 2;

// Returns why `member` would accept no writes, or an empty string.
std::string describe_outage(const VolumeLayout& layout, const MemberView& member) {
  if (accepts_writes(layout, member)) return "";
  if (!member.is_reachable || !layout.get_record().has_attachment())
    return member.describe_outage(layout.get_record());
  if (member.host->find_store(*member.entry)->is_file_system_full) return "is full";
  if (!member.is_counted()) return "does not count until the owner has recorded that in etcd";
  return "is not known to accept the owner's writes";
}

// A restarted host lists the volume as suspect until it has caught up, which covers the time in
// which the owner's last report predates the restart.
bool is_current_copy(Context context, const proto::VolumeRecord& record, const MemberView& member) {
  if (!member.is_online_full() || is_replica_suspect(context, record, *member.entry)) return false;
  if (!record.has_attachment()) return !may_have_incomplete_copy(record);
  const auto* report = context.find_owner_report(record);
  const auto* state = find_member_state(report, *member.entry);
  return state != nullptr && state->is_complete() && member.is_counted() &&
         report->epoch() == record.epoch();
}

std::string describe_downtime_risk(Context context, const proto::VolumeRecord& record,
                                   const HostView& host,
                                   const std::set<StoreId>* confirmed_stores) {
  const VolumeLayout layout = context.make_layout(record);
  const MemberView* own_member = layout.find_member_on(host);
  if (own_member == nullptr) return "";
  std::set<std::string> member_hosts;
  std::set<std::string> copy_hosts;
  std::vector<std::string> causes;
  bool has_granted_copy = false;
  for (const MemberView& member : layout.get_members()) {
    if (member.host == &host) continue;
    has_granted_copy |= member.host->has_grant() && member.is_live_copy();
    std::string cause =
        member.host->has_grant() ? "is in maintenance" : describe_outage(layout, member);
    if (cause.empty() && confirmed_stores != nullptr &&
        !confirmed_stores->contains(StoreId(member.entry->store_id()))) {
      cause = "has not completed a write to its device";
    }
    if (cause.empty()) {
      member_hosts.insert(member.host->name);
      if (is_current_copy(context, record, member)) {
        copy_hosts.insert(member.host->name);
      } else if (!member.is_spare()) {
        cause = "is catching up";
      }
    }
    if (!cause.empty()) causes.push_back(fmt::format("; {} {}", member.host->name, cause));
  }
  const std::string details = absl::StrJoin(causes, "");
  if (copy_hosts.size() < kMinOnlineCopies) {
    return fmt::format("online full copies would drop to {}{}", copy_hosts.size(), details);
  }
  if (std::ssize(member_hosts) < kCopyCount) {
    return fmt::format("online members would drop to {}, and writes need {}{}", member_hosts.size(),
                       kCopyCount, causes.empty() ? "; it has no spare" : details);
  }
  const auto stays_online = [&](const MemberView& member) {
    return member_hosts.contains(member.host->name);
  };
  if (!layout.spans_domains(layout.collect_hosts(stays_online)))
    return "the online members would be in one domain or zone, and writes need two" + details;
  if (!permits_takeover(layout, &host))
    return "too many members would be offline to attach or recover the volume" + details;
  // An owner removes any member while three other copies are complete. If at most one of those has
  // a grant, two stay online even after a removal that was requested before this check.
  if (has_granted_copy && !own_member->is_spare()) {
    return "another of its copies is on a host in maintenance" + details;
  }
  return "";
}

template <class Function>
proto::HostReadiness check_volumes(Context context, const HostView& host, Function get_reason) {
  proto::HostReadiness readiness;
  for (const auto& [volume, record] : context.catalog.get_volumes_on(host.name)) {
    const std::string reason = get_reason(*record);
    if (!reason.empty()) add_blocking_volume(readiness, record->name(), reason);
  }
  readiness.set_is_ready(readiness.blocking_volume_count() == 0);
  return readiness;
}

// A recovery without a volume's stores omits it, although its guest may continue.
void add_unlisted_volumes(Context context, const HostView& host, proto::HostReadiness& readiness) {
  for (const VolumeId id : context.monitor.get_reported_state(host.name).list_owned_volumes()) {
    if (context.catalog.find_volume(id) != nullptr) continue;
    add_blocking_volume(readiness, fmt::format("{:016x}", id),
                        "the host serves it, but etcd does not list it; run `remora metadata "
                        "recover` with all hosts");
    readiness.set_is_ready(false);
  }
}

void add_attached_snapshots(Context context, const HostView& host,
                            proto::HostReadiness& readiness) {
  for (const auto& [volume, record] : context.catalog.get_volumes_with_snapshot_on(host.name)) {
    for (const proto::Snapshot& snapshot : record->snapshots()) {
      if (std::ranges::count(snapshot.attached_hosts(), host.name) == 0) continue;
      add_blocking_volume(readiness, record->name(),
                          fmt::format("its snapshot is attached to this host; run `remora snapshot "
                                      "detach {}@{} --host {}`",
                                      record->name(), snapshot.name(), host.name));
      readiness.set_is_ready(false);
    }
  }
}

}  // namespace

proto::HostReadiness check_downtime(Context context, const HostView& host,
                                    bool allows_attached_volumes,
                                    const std::set<StoreId>* confirmed_stores) {
  proto::HostReadiness readiness =
      check_volumes(context, host, [&](const proto::VolumeRecord& record) -> std::string {
        std::string guest = describe_guest_on_host(context.catalog, record, host.name);
        if (!guest.empty() && !allows_attached_volumes) return guest;
        if (!guest.empty() &&
            !context.monitor.get_reported_state(host.name).get_etcd_failure().empty()) {
          return "its guest would wait after a restart, because the host cannot use etcd";
        }
        return describe_downtime_risk(context, record, host, confirmed_stores);
      });
  if (allows_attached_volumes) return readiness;
  add_arriving_volumes(context, host, readiness);
  add_unlisted_volumes(context, host, readiness);
  add_attached_snapshots(context, host, readiness);
  return readiness;
}

void add_arriving_volumes(Context context, const HostView& host, proto::HostReadiness& readiness) {
  for (const std::string& volume : context.arrivals.list_volumes(host.name)) {
    add_blocking_volume(readiness, volume, "a command is moving it to this host");
    readiness.set_is_ready(false);
  }
}

proto::HostReadiness check_catch_up(Context context, const HostView& host) {
  proto::HostReadiness readiness =
      check_volumes(context, host, [&](const proto::VolumeRecord& record) -> std::string {
        const VolumeLayout layout = context.make_layout(record);
        const MemberView* member = layout.find_member_on(host);
        if (member == nullptr || !member->is_full() || is_current_copy(context, record, *member)) {
          return "";
        }
        const std::string outage = describe_outage(layout, *member);
        return fmt::format("{} {}", host.name, !outage.empty() ? outage : "is catching up");
      });
  readiness.set_is_ready(readiness.is_ready() && host.is_up);
  return readiness;
}

}  // namespace remora::placement
