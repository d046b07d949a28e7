#include "placement/commands/source_fence.h"

#include "base/parallel.h"

namespace remora::placement {
namespace {

// `done` receives true if a member has committed a write of the migration's destination.
void find_destination_write(Context context, const proto::VolumeRecord& record,
                            Callback<void(bool)> done) {
  const auto has_write = std::make_shared<bool>();
  // The sequence after the source's release may be the release of an abort.
  const uint64_t abort_sequence = record.predecessor().release_sequence() + 1;
  const auto inspect_member = [&](const proto::Member& member, const auto& finish) {
    proto::InspectReplicaRequest request;
    *request.mutable_replica() = metadata::make_replica_address(VolumeId(record.id()), member);
    context.monitor.call_host(member.host(), rpc::kInspectReplica, request, kOptionalCallTimeout,
                              [has_write, abort_sequence, finish](const auto& response) {
                                *has_write |= response.ok() &&
                                              response->report().commit_point() > abort_sequence;
                                finish();
                              });
  };
  run_in_parallel(record.members(), inspect_member,
                  [has_write, done = std::move(done)]() mutable { done(*has_write); });
}

}  // namespace

void fence_source(Context context, const proto::VolumeRecord& record, CommandDeadline deadline,
                  EmptyCallback done) {
  const std::string& owner = record.attachment().host();
  context.monitor.call_host(
      owner, rpc::kHostFenceSource,
      bind_request(context, owner, proto::HostCancelRequest(), record, deadline),
      kOptionalCallTimeout, [context, record, done = std::move(done)](const auto& result) mutable {
        if (result.ok()) return done(result);
        const absl::Status error(
            result.status().code(),
            fmt::format("host '{}' may still take the volume back from host '{}'; repeat the "
                        "command, or fence that host first: {}",
                        record.predecessor().attachment().host(), record.attachment().host(),
                        std::string(result.status().message())));
        // After a recorded abort, the writes may be the source's.
        if (record.successor().is_abort()) return done(error);
        find_destination_write(context, record,
                               [error, done = std::move(done)](bool has_write) mutable {
                                 has_write ? done(proto::Empty()) : done(error);
                               });
      });
}

}  // namespace remora::placement
