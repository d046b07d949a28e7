#include "placement/commands/member_confirmation.h"

#include "base/parallel.h"
#include "placement/health/volume_reasons.h"
#include "proto/attachments.pb.h"
#include "proto/peer.pb.h"

namespace remora::placement {
namespace {

// Exceeds the timeouts of a running heartbeat and of the next one.
constexpr Duration kConfirmationTimeout = 7s;
constexpr Duration kDeviceProbeTimeout = 3s;  // As for a heartbeat.

bool has_member_on(const proto::VolumeRecord& record, const HostView& host) {
  return std::ranges::count(record.members(), host.name, &proto::Member::host) != 0;
}

bool needs_confirmation(const proto::VolumeRecord& record, const HostView& host) {
  return record.has_attachment() && has_member_on(record, host);
}

void confirm_volumes(Context context, const HostView& host, std::set<VolumeId>& confirmed_volumes,
                     Callback<void()> done) {
  const auto confirm_volume = [&](const auto& entry, const auto& finish) {
    const proto::VolumeRecord& record = *entry.second;
    if (!needs_confirmation(record, host)) return finish();
    proto::ConfirmMembersRequest request;
    request.set_ignored_host(host.name);
    request.set_volume_id(record.id());
    context.monitor.call_host(
        metadata::get_owner(record).host(), rpc::kConfirmMembers, request, kConfirmationTimeout,
        [&confirmed_volumes, volume = entry.first, finish](const auto& reply) {
          if (reply.ok()) confirmed_volumes.insert(volume);
          finish();
        });
  };
  run_in_parallel(context.catalog.get_volumes_on(host.name), confirm_volume, std::move(done));
}

void probe_stores(Context context, const HostView& host, std::set<StoreId>& confirmed_stores,
                  Callback<void()> done) {
  std::map<StoreId, std::string> hosts_by_store;
  for (const auto& [volume, record] : context.catalog.get_volumes_on(host.name)) {
    if (!has_member_on(*record, host)) continue;
    for (const proto::Member& member : record->members()) {
      const HostView& peer = context.hosts.get_host(member.host());
      if (&peer != &host && !peer.has_grant() && peer.can_serve(member))
        hosts_by_store.emplace(member.store_id(), member.host());
    }
  }
  const auto probe_store = [&](const auto& entry, const auto& finish) {
    proto::InspectReplicaRequest request;
    request.mutable_replica()->set_store_id(entry.first.value());
    context.monitor.call_host(entry.second, rpc::kProbeDevice, request, kDeviceProbeTimeout,
                              [&confirmed_stores, store = entry.first, finish](const auto& reply) {
                                if (reply.ok()) confirmed_stores.insert(store);
                                finish();
                              });
  };
  run_in_parallel(hosts_by_store, probe_store, std::move(done));
}

}  // namespace

void confirm_members(Context context, const HostView& host, Callback<void(Confirmations)> done) {
  const auto confirmations = std::make_shared<Confirmations>();
  const auto finish = [confirmations, pending_count = std::make_shared<int>(2),
                       done = std::make_shared<decltype(done)>(std::move(done))] {
    if (--*pending_count == 0) (*done)(std::move(*confirmations));
  };
  confirm_volumes(context, host, confirmations->volumes, finish);
  probe_stores(context, host, confirmations->stores, finish);
}

void add_unconfirmed_volumes(Context context, const HostView& host,
                             const std::set<VolumeId>& confirmed_volumes,
                             proto::HostReadiness& readiness) {
  for (const auto& [volume, record] : context.catalog.get_volumes_on(host.name)) {
    if (!needs_confirmation(*record, host) || confirmed_volumes.contains(volume)) continue;
    add_blocking_volume(readiness, record->name(), "its owner has not confirmed the other copies");
    readiness.set_is_ready(false);
  }
}

}  // namespace remora::placement
