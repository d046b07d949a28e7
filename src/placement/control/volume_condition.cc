#include "placement/control/volume_condition.h"

#include <absl/strings/str_join.h>

#include "metadata/clones.h"
#include "metadata/unproven_records.h"

namespace remora::placement {
namespace {

// A detach records that a member is incomplete, but not which one.
bool has_unidentified_incomplete_copy(const VolumeLayout& layout) {
  const proto::VolumeRecord& record = layout.get_record();
  return may_have_incomplete_copy(record) &&
         std::ranges::all_of(layout.get_members(), [](const MemberView& member) {
           return member.is_spare() || member.is_online_full();
         });
}

bool is_unverified_copy(const VolumeLayout& layout, const MemberView& member) {
  return member.is_online_full() && layout.get_history().unverified_members.contains(member.id);
}

bool is_current_copy(Context context, const VolumeLayout& layout, const MemberView& member) {
  const proto::VolumeRecord& record = layout.get_record();
  return member.is_online_full() && !is_replica_suspect(context, record, *member.entry) &&
         (!is_unverified_copy(layout, member) || context.find_owner_report(record) == nullptr);
}

bool lacks_second_zone(const HostTable& hosts, const VolumeLayout& layout) {
  if (!layout.get_zone_goal().is_spread()) return false;
  const HostList copy_hosts = layout.collect_hosts(&MemberView::is_live_full);
  const auto is_in_other_zone = [&](const HostView* host) {
    return !host->domain.empty() && host->zone != copy_hosts.front()->zone;
  };
  return !copy_hosts.empty() && std::ranges::none_of(copy_hosts, is_in_other_zone) &&
         std::ranges::any_of(hosts.get_hosts(),
                             [&](const auto& entry) { return is_in_other_zone(&entry.second); });
}

// An ancestor without a record has no copy.
LayerHealth assess_ancestor(Context context, const proto::Ancestor& ancestor) {
  const VersionedVolume* volume = context.catalog.find_volume(VolumeId(ancestor.volume_id()));
  return volume != nullptr ? assess_layer(context, context.make_layout(volume->record))
                           : LayerHealth();
}

// Returns an empty string if the ancestor's copies meet their goal.
std::string describe_ancestor_risk(Context context, const proto::Ancestor& ancestor) {
  const LayerHealth health = assess_ancestor(context, ancestor);
  const std::string prefix = "its ancestor " + ancestor.name();
  if (health.online_count < kCopyCount)
    return fmt::format("{} has {} of {} copies online", prefix, health.online_count, kCopyCount);
  if (health.lacks_second_zone) return prefix + " has all copies in one zone";
  return health.shares_domain ? prefix + " has two copies in one domain" : "";
}

}  // namespace

const HostView* find_down_guest_host(Context context, const proto::VolumeRecord& record) {
  if (!has_guest(record)) return nullptr;
  const auto is_down = [](const HostView& host) { return !host.is_up && !host.is_awaiting_poll; };
  const HostView& recorded_host = context.hosts.get_host(record.attachment().host());
  if (is_down(recorded_host)) return &recorded_host;
  // A source that has released the volume no longer reports it.
  if (!record.has_successor() || context.find_owner_report(record) != nullptr) return nullptr;
  const HostView& destination = context.hosts.get_host(record.successor().attachment().host());
  return is_down(destination) ? &destination : nullptr;
}

bool is_replica_suspect(Context context, const proto::VolumeRecord& record,
                        const proto::Member& member) {
  return record.opened_epoch() != 0 &&
         (context.monitor.get_reported_state(member.host()).is_suspect(VolumeId(record.id())) ||
          context.hosts.get_host(member.host()).is_replica_missing(member));
}

bool may_have_incomplete_copy(const proto::VolumeRecord& record) {
  return record.needs_repair() && record.complete_copies_epoch() != record.epoch();
}

bool permits_takeover(const VolumeLayout& layout, const HostView* stopped_host) {
  const auto stays_online = [&](const proto::Member& entry) {
    const MemberView& member = layout.get_member(ReplicaId(entry.replica_id()));
    return member.is_reachable && member.host != stopped_host && !member.host->has_grant();
  };
  if (layout.get_record().witness_quorum() != 0)
    return is_record_proven(layout.get_record(), stays_online);
  proto::VolumeRecord claimed = layout.get_record();
  initialize_witnesses(claimed);
  return is_record_proven(claimed, stays_online);
}

bool accepts_writes(const VolumeLayout& layout, const MemberView& member) {
  if (!member.is_reachable) return false;
  const StoreView& store = *member.host->find_store(*member.entry);
  if (layout.get_record().has_attachment())
    return member.is_accepting && member.is_counted() && !store.is_file_system_full;
  // A spare refuses writes from this level on, and a copy is within 1/32 of that.
  return !store.is_copy_blocked;
}

std::string describe_missing_source(Context context, const VolumeLayout& layout) {
  const int suspect_count = layout.count_members([&](const MemberView& member) {
    return member.is_online_full() && !member.is_reported_complete &&
           is_replica_suspect(context, layout.get_record(), *member.entry);
  });
  if (suspect_count == 0 || suspect_count < layout.count_members(&MemberView::is_online_full))
    return "";
  return "every online copy is damaged or unconfirmed; if that lasts, see `remora volume verify`";
}

LayerHealth assess_layer(Context context, const VolumeLayout& layout) {
  const auto is_current = std::bind_front(is_current_copy, context, std::cref(layout));
  const int current_count = layout.count_hosts(is_current);
  const int online_count =
      has_unidentified_incomplete_copy(layout)
          ? std::min(current_count, layout.count_hosts(&MemberView::is_full) - 1)
          : current_count;
  // It may hold the third copy of the writes that a member in maintenance has missed.
  const bool has_offline_auxiliary =
      std::ranges::any_of(layout.get_members(), [](const MemberView& member) {
        return member.is_auxiliary() && !member.is_reachable &&
               (member.is_dead || !member.host->has_grant());
      });
  const int excused_count = layout.count_hosts([&](const MemberView& member) {
    return !has_offline_auxiliary && member.host->has_grant() && member.is_live_full() &&
           !is_current(member);
  });
  return {
      .online_count = online_count,
      .excused_count = excused_count,
      .shares_domain = std::ssize(layout.collect_domains(&MemberView::is_live_full)) < kCopyCount,
      .lacks_second_zone = lacks_second_zone(context.hosts, layout)};
}

VolumeCondition assess_volume(Context context, const VolumeLayout& layout) {
  const proto::VolumeRecord& record = layout.get_record();
  const bool has_report = context.find_owner_report(record) != nullptr;
  const auto is_unverified = std::bind_front(is_unverified_copy, std::cref(layout));
  const auto is_current = std::bind_front(is_current_copy, context, std::cref(layout));
  std::vector<LayerHealth> layers{assess_layer(context, layout)};
  for (const proto::Ancestor& ancestor : metadata::get_ancestors(record))
    layers.push_back(assess_ancestor(context, ancestor));
  const int online_count = layers.front().online_count;
  const int min_online_count =
      std::ranges::min(layers, {}, &LayerHealth::online_count).online_count;
  const auto is_degraded = [](const LayerHealth& layer) {
    return layer.online_count + layer.excused_count < kCopyCount;
  };
  // No host reports a volume for a moment during each migration.
  const bool is_report_pending = !has_report && layout.count_hosts(is_unverified) == 0;
  const auto stays_online = [&](const MemberView& member) {
    return !member.host->has_grant() &&
           (is_report_pending ? member.is_reachable : accepts_writes(layout, member));
  };
  const int lost_copy_count = layout.count_hosts(
      [&](const MemberView& member) { return is_current(member) && !stays_online(member); });
  const HostList remaining_hosts = layout.collect_hosts(stays_online);

  const auto select_type = [&]() -> const ConditionType* {
    if (record.has_missing_proof()) return &kVolumeStalled;
    if (find_down_guest_host(context, record) != nullptr) return &kVolumeOwnerDown;
    if (layout.is_stalled() || layout.is_takeover_waiting()) return &kVolumeStalled;
    if (min_online_count < kCopyCount - 1) return &kVolumeCopiesCritical;
    if (std::ranges::any_of(layers, is_degraded)) return &kVolumeDegraded;
    // A migration's destination may be promoted between the source's last report and its release.
    const int unverified_count = layout.count_hosts(is_unverified);
    if (!has_report && unverified_count != 0 && online_count - unverified_count < kCopyCount) {
      return &kVolumeStateUnknown;
    }
    if (std::ranges::any_of(layers, &LayerHealth::shares_domain) ||
        std::ranges::any_of(layers, &LayerHealth::lacks_second_zone)) {
      return &kVolumeDomainShared;
    }
    return min_online_count < kCopyCount ? &kVolumeInMaintenance : nullptr;
  };
  return {.type = select_type(),
          .online_copy_count = min_online_count,
          .is_local = std::ranges::any_of(
              layout.get_members(),
              [&](const MemberView& member) { return member.is_local && is_current(member); }),
          .has_guest = has_guest(record),
          .tolerates_grants = online_count - lost_copy_count >= kCopyCount - 1 &&
                              std::ssize(remaining_hosts) >= kCopyCount &&
                              layout.spans_domains(remaining_hosts) &&
                              permits_takeover(layout, nullptr)};
}

std::string describe_down_owner(const std::string& host) {
  return fmt::format("the owner, host {}, is down", host);
}

std::string add_down_owner(Context context, const proto::VolumeRecord& record,
                           const std::string& wait_reason) {
  const HostView* host = find_down_guest_host(context, record);
  if (host == nullptr) return wait_reason;
  const std::string cause = describe_down_owner(host->name);
  return wait_reason.empty() || wait_reason == cause ? cause : cause + "; " + wait_reason;
}

std::string describe_retained_replicas(Context context, VolumeId volume) {
  std::string suffix;
  for (const auto& [name, host] : context.hosts.get_hosts()) {
    if (!host.is_in_service()) continue;
    for (const auto& replica : context.monitor.get_reported_state(name).get_retained_replicas()) {
      if (VolumeId(replica.volume_id()) != volume || replica.truncated_epoch() != 0) continue;
      const uint64_t bytes = host.get_replica_bytes(ReplicaId(replica.member().replica_id()));
      suffix += fmt::format(
          "; {0} retains a removed replica of {1} MiB in store {2:016x} until three other copies "
          "are complete: bring back the missing copy, free space on {0}, or add a store or a host",
          name, (bytes + kMiB - 1) / kMiB, replica.member().store_id());
    }
  }
  return suffix;
}

std::string describe_condition(Context context, const VolumeLayout& layout,
                               const VolumeCondition& condition, const std::string& wait_reason) {
  const proto::VolumeRecord& record = layout.get_record();
  if (const absl::Status status = metadata::check_record_is_proven(record); !status.ok()) {
    return std::string(status.message());
  }
  // `wait_reason` then names the same hosts as the causes below.
  if (condition.is_stalled() || find_down_guest_host(context, record) != nullptr) {
    return add_down_owner(context, record, wait_reason);
  }
  const bool has_report = context.find_owner_report(record) != nullptr;
  std::vector<std::string> causes;
  if (condition.type == &kVolumeStateUnknown) {
    causes.push_back(
        fmt::format("the owner, host {}, does not report it", record.attachment().host()));
  }
  const LayerHealth health = assess_layer(context, layout);
  if (health.lacks_second_zone) causes.emplace_back("all copies are in one zone");
  if (condition.type == &kVolumeDomainShared && health.shares_domain) {
    const bool has_group = std::ranges::any_of(layout.get_members(), [](const MemberView& member) {
      return !member.host->grouped_domain.empty();
    });
    causes.emplace_back(has_group ? "two copies share a domain or a domain group"
                                  : "two copies share a domain");
  }
  if (has_unidentified_incomplete_copy(layout)) {
    causes.emplace_back("its last detach left a copy incomplete");
  }
  const std::string missing_source = describe_missing_source(context, layout);
  if (!missing_source.empty() && missing_source != wait_reason) causes.push_back(missing_source);
  for (const MemberView& member : layout.get_members()) {
    const std::string& host = member.host->name;
    if (member.is_incoming() && member.is_reachable) causes.push_back("copying to " + host);
    if (!member.is_full()) continue;
    if (!member.is_reachable || (has_report && !member.is_accepting)) {
      causes.push_back(host + " " + member.describe_outage(layout.get_record()));
    } else if (missing_source.empty() && (is_replica_suspect(context, record, *member.entry) ||
                                          (has_report && !member.is_reported_complete))) {
      causes.push_back(host + " is catching up");
    }
  }
  for (const proto::Ancestor& ancestor : metadata::get_ancestors(record)) {
    if (std::string risk = describe_ancestor_risk(context, ancestor); !risk.empty())
      causes.push_back(std::move(risk));
  }
  if (!wait_reason.empty()) causes.push_back(wait_reason);
  return absl::StrJoin(causes, "; ");
}

}  // namespace remora::placement
