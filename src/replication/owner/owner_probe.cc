#include "replication/owner/owner_probe.h"

#include <set>

#include "base/parallel.h"
#include "metadata/volume_records.h"
#include "proto/peer.pb.h"

namespace remora {

void check_owner_is_gone(HostContext& host, const Lifetime& lifetime,
                         const proto::VolumeRecord& record, StatusCallback done) {
  constexpr Duration kProbeTimeout = 2s;
  struct Answers {
    std::set<std::string> silent_hosts;
    bool has_live_owner = false;
  };
  const auto answers = std::make_shared<Answers>();
  const auto probe_member = [&](const proto::Member& member, const auto& finish) {
    if (member.is_excluded()) return finish();
    proto::InspectReplicaRequest probe;
    *probe.mutable_replica() = metadata::make_replica_address(VolumeId(record.id()), member);
    host.share_channel(member)->call(
        rpc::kProbeReplica, probe, kProbeTimeout,
        lifetime.guard([answers, name = member.host(), finish](const auto& response) {
          if (response.ok()) {
            answers->has_live_owner |= response->has_live_owner();
          } else if (!absl::IsNotFound(response.status()) &&
                     !absl::IsFailedPrecondition(response.status())) {
            answers->silent_hosts.insert(name);
          }
          finish();
        }));
  };
  run_in_parallel(record.members(), probe_member, [answers, done = std::move(done)]() mutable {
    if (answers->has_live_owner)
      return done(absl::FailedPreconditionError("the owner still reaches its members"));
    if (std::ssize(answers->silent_hosts) < kCopyCount) return done(absl::OkStatus());
    done(absl::FailedPreconditionError(
        fmt::format("the owner may still write to the members on {}, which do not answer",
                    fmt::join(answers->silent_hosts, ", "))));
  });
}

}  // namespace remora
