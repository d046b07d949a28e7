#include "placement/commands/member_confirmation.h"

#include "base/parallel.h"
#include "placement/health/volume_reasons.h"
#include "proto/attachments.pb.h"

namespace remora::placement {
namespace {

// Exceeds the timeouts of a running heartbeat and of the next one.
constexpr Duration kConfirmationTimeout = 7s;

bool needs_confirmation(const proto::VolumeRecord& record, const HostView& host) {
  return record.has_attachment() &&
         std::ranges::count(record.members(), host.name, &proto::Member::host) != 0;
}

}  // namespace

void confirm_members(Context context, const HostView& host,
                     Callback<void(std::set<VolumeId>)> done) {
  const auto confirmed_volumes = std::make_shared<std::set<VolumeId>>();
  const auto confirm_volume = [&](const auto& entry, const auto& finish) {
    const proto::VolumeRecord& record = *entry.second;
    if (!needs_confirmation(record, host)) return finish();
    proto::ConfirmMembersRequest request;
    request.set_ignored_host(host.name);
    request.set_volume_id(record.id());
    context.monitor.call_host(metadata::get_owner(record).host(), rpc::kConfirmMembers, request,
                              kConfirmationTimeout,
                              [confirmed_volumes, volume = entry.first, finish](const auto& reply) {
                                // An owner of version 0.4.0 lacks the method, so only its report
                                // counts. A rolling upgrade needs grants.
                                if (reply.ok() || absl::IsUnimplemented(reply.status()))
                                  confirmed_volumes->insert(volume);
                                finish();
                              });
  };
  run_in_parallel(context.catalog.get_volumes_on(host.name), confirm_volume,
                  [confirmed_volumes, done = std::move(done)]() mutable {
                    done(std::move(*confirmed_volumes));
                  });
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
