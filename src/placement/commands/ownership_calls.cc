#include "placement/commands/ownership_calls.h"

#include <algorithm>
#include <functional>

#include "base/parallel.h"
#include "placement/state/continuation.h"
#include "replication/record/copy_destruction.h"

namespace remora::placement {
namespace {

proto::VolumeRequest make_volume_request(const proto::VolumeRecord& record) {
  proto::VolumeRequest request;
  request.set_volume_id(record.id());
  return request;
}

void find_report(Context context, const proto::VolumeRecord& record,
                 const std::function<bool(const proto::ReplicaReport&)>& is_match,
                 Callback<void(bool)> done) {
  const auto has_match = std::make_shared<bool>();
  const auto inspect_member = [&](const proto::Member& member, const auto& finish) {
    proto::InspectReplicaRequest request;
    *request.mutable_replica() = metadata::make_replica_address(VolumeId(record.id()), member);
    context.monitor.call_host(member.host(), rpc::kInspectReplica, request, kOptionalCallTimeout,
                              [has_match, is_match, finish](const auto& response) {
                                *has_match |= response.ok() && is_match(response->report());
                                finish();
                              });
  };
  run_in_parallel(record.members(), inspect_member,
                  [has_match, done = std::move(done)]() mutable { done(*has_match); });
}

}  // namespace

void read_current_volume(Context context, const std::string& name,
                         ResultCallback<VersionedVolume> done) {
  auto await_switchover = [context](VersionedVolume volume, ResultCallback<VersionedVolume> done) {
    // The watch may have overtaken the read, and ended the note of a direct handover.
    const VersionedVolume* cached = context.catalog.find_volume(VolumeId(volume.record.id()));
    if (cached != nullptr && cached->revision > volume.revision) volume = *cached;
    const std::string host = context.catalog.get_destination(volume.record);
    if (!context.hosts.get_host(host).is_up) return done(std::move(volume));
    context.monitor.call_host(
        host, rpc::kAwaitSwitchover, make_volume_request(volume.record), kOptionalCallTimeout,
        [context, id = VolumeId(volume.record.id()), done = std::move(done)](const auto&) mutable {
          context.catalog.read_volume(id, std::move(done));
        });
  };
  context.tokens.await_revocations([context, name, await_switchover,
                                    done = std::move(done)](const absl::Status& status) mutable {
    if (!status.ok()) return done(status);
    context.catalog.read_volume(name, on_success(std::move(done), await_switchover));
  });
}

void read_permitted_volume(Context context, const std::string& name, const CommandLimits& limits,
                           ResultCallback<VersionedVolume> done) {
  auto check_permission = [limits](VersionedVolume volume, ResultCallback<VersionedVolume> done) {
    const absl::Status status = limits.check_permission(volume.record);
    status.ok() ? done(std::move(volume)) : done(status);
  };
  read_current_volume(context, name, on_success(std::move(done), check_permission));
}

void find_commit_above(Context context, const proto::VolumeRecord& record, uint64_t sequence,
                       Callback<void(bool)> done) {
  find_report(
      context, record, [sequence](const auto& report) { return report.commit_point() > sequence; },
      std::move(done));
}

void find_write_above(Context context, const proto::VolumeRecord& record, uint64_t sequence,
                      Callback<void(bool)> done) {
  proto::EpochEnd end;
  end.set_epoch(record.opened_epoch());
  end.set_sequence(sequence);
  const auto has_later_write = [end](const proto::ReplicaReport& report) {
    return has_write_after(end, report.commit_point(), report.tails());
  };
  // A salvage cannot read a hung store, so its member counts as silent, and keeps its writes.
  proto::VolumeRecord readable = record;
  readable.clear_members();
  for (const proto::Member& member : record.members()) {
    const StoreView* store = context.hosts.get_host(member.host()).find_store(member);
    if (store == nullptr || !store->is_unresponsive) *readable.add_members() = member;
  }
  find_report(context, readable, has_later_write, std::move(done));
}

void call_cancel(Context context, const proto::VolumeRecord& record, CommandDeadline deadline,
                 EmptyCallback done) {
  const std::string& host = record.attachment().host();
  call_with_token(context, host, rpc::kHostCancelMigration,
                  bind_request(context, host, proto::HostCancelRequest(), record, deadline),
                  deadline, kHandoverTimeout, std::move(done));
}

}  // namespace remora::placement
