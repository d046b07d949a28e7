#include "placement/commands/member_refresher.h"

#include "placement/commands/ownership_calls.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

// Merges the checks of consecutive commands.
constexpr Duration kRoundInterval = 10s;
constexpr int kParallelVolumeCount = 8;

proto::InspectReplicaRequest make_request(VolumeId volume, const proto::Member& member) {
  proto::InspectReplicaRequest request;
  *request.mutable_replica() = metadata::make_replica_address(volume, member);
  return request;
}

// A replica that does not exist is created from the current record.
void refresh_member(Context context, const VersionedVolume& volume, const proto::Member& member,
                    StatusCallback done) {
  const VolumeId id(volume.record.id());
  proto::InspectReplicaRequest request = make_request(id, member);
  request.set_required_revision(volume.revision);
  auto store = [context, request, host = member.host(), version = volume.record.snapshots_version(),
                done = std::move(done)](const auto& response) mutable {
    if (absl::IsNotFound(response.status())) return done(absl::OkStatus());
    if (!response.ok() || response->report().snapshots_version() >= version)
      return done(response.status());
    context.monitor.call_host(
        host, rpc::kInspectReplica, request, kOptionalCallTimeout,
        [done = std::move(done)](const auto& result) mutable { done(result.status()); });
  };
  inspect_member(context, id, member, std::move(store));
}

}  // namespace

void inspect_member(Context context, VolumeId volume, const proto::Member& member,
                    ResultCallback<proto::InspectReplicaResponse> done) {
  if (!context.hosts.get_host(member.host()).can_serve(member)) {
    return done(
        absl::FailedPreconditionError(fmt::format("the member on {} is down", member.host())));
  }
  context.monitor.call_host(member.host(), rpc::kInspectReplica, make_request(volume, member),
                            kOptionalCallTimeout, std::move(done));
}

void refresh_members(Context context, const VersionedVolume& volume, StatusCallback done) {
  if (volume.record.snapshots_version() == 0) return done(absl::OkStatus());
  const auto result = std::make_shared<absl::Status>();
  const auto refresh = [&](const proto::Member& member, const auto& finish) {
    refresh_member(context, volume, member, [result, finish](const absl::Status& status) {
      result->Update(status);
      finish();
    });
  };
  run_in_parallel(volume.record.members(), refresh,
                  [result, done = std::move(done)]() mutable { done(*result); });
}

void MemberRefresher::start() {
  for (const auto& [name, id] : context_.catalog.get_volumes_by_name()) schedule_check(id);
}

// A volume that has opened no epoch has no blocks, and no member stores an unproven record.
const VersionedVolume* MemberRefresher::find_detached_volume(VolumeId id) const {
  const VersionedVolume* volume = context_.catalog.find_volume(id);
  if (volume == nullptr) return nullptr;
  const proto::VolumeRecord& record = volume->record;
  const bool may_have_outdated_member = !record.has_attachment() && record.opened_epoch() != 0 &&
                                        record.snapshots_version() != 0 &&
                                        !record.has_missing_proof();
  return may_have_outdated_member ? volume : nullptr;
}

void MemberRefresher::schedule_check(VolumeId volume) {
  if (find_detached_volume(volume) == nullptr) return;
  scheduled_ids_.insert(volume);
  if (!timer_.is_running()) timer_.start(kRoundInterval, [this] { start_round(); });
}

void MemberRefresher::start_round() {
  round_ids_.merge(std::exchange(scheduled_ids_, {}));
  while (running_count_ < kParallelVolumeCount) {
    ++running_count_;
    context_.loop.defer(lifetime_.guard([this] { refresh_next_volume(); }));
  }
}

void MemberRefresher::refresh_next_volume() {
  while (!round_ids_.empty()) {
    const VolumeId id = round_ids_.extract(round_ids_.begin()).value();
    const VersionedVolume* volume = find_detached_volume(id);
    if (volume == nullptr) continue;
    return refresh_members(context_, *volume, [this, id](const absl::Status& status) {
      if (!status.ok()) schedule_check(id);
      context_.loop.defer(lifetime_.guard([this] { refresh_next_volume(); }));
    });
  }
  --running_count_;
}

}  // namespace remora::placement
