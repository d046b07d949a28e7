#include "node/erase_check.h"

#include <memory>

#include "replication/protocol/replica_evidence.h"

namespace remora {
namespace {

struct EraseCheck {
  const HostContext& host;
  const Lifetime& lifetime;
  std::vector<ReplicaInfo> replicas;  // The unchecked ones.
  std::map<ReplicaId, Sequence> commit_points;
  Redundancy required;
  StatusCallback done;
};

void check_replica(EraseCheck& check, ReplicaId id, const proto::VolumeRecord& record,
                   StatusCallback done) {
  if (const auto decision = decide_erasure_from_record(record, id, check.required))
    return done(*decision);
  proto::VolumeRecord others = record;
  others.clear_members();
  for (const proto::Member& member : record.members()) {
    if (member.host() != check.host.host_name) *others.add_members() = member;
  }
  const auto check_evidence = [record, commit_point = check.commit_points[id],
                               count = check.required.full_copy_count](EvidenceSpan evidence) {
    return check_member_may_be_erased(record, evidence, commit_point, count);
  };
  collect_replica_evidence(
      check.host, others, [=](EvidenceSpan evidence) { return check_evidence(evidence).ok(); },
      check.lifetime.guard([=, done = std::move(done)](EvidenceSpan evidence) mutable {
        done(check_evidence(evidence));
      }));
}

void check_next_replica(const std::shared_ptr<EraseCheck>& check) {
  if (check->replicas.empty()) return check->done(absl::OkStatus());
  const ReplicaInfo replica = check->replicas.back();
  check->replicas.pop_back();
  const auto handle_record = [check,
                              replica](const absl::StatusOr<metadata::VersionedVolume>& volume) {
    if (absl::IsNotFound(volume.status())) return check_next_replica(check);
    if (!volume.ok()) return check->done(volume.status());
    check_replica(*check, replica.id, volume->record, [check](const absl::Status& status) {
      status.ok() ? check_next_replica(check) : check->done(status);
    });
  };
  metadata::read_volume(check->host.key_values, replica.volume_id,
                        check->lifetime.guard(handle_record));
}

}  // namespace

void check_replicas_are_redundant(const HostContext& host, const Lifetime& lifetime,
                                  std::vector<ReplicaInfo> replicas,
                                  std::map<ReplicaId, Sequence> commit_points, Redundancy required,
                                  StatusCallback done) {
  check_next_replica(std::make_shared<EraseCheck>(
      host, lifetime, std::move(replicas), std::move(commit_points), required, std::move(done)));
}

void find_listed_replica(KeyValueStore& key_values, std::vector<ReplicaInfo> replicas,
                         ResultCallback<bool> done) {
  if (replicas.empty()) return done(false);
  const ReplicaInfo replica = replicas.back();
  replicas.pop_back();
  auto check_record =
      [&key_values, replica, replicas = std::move(replicas),
       done = std::move(done)](const absl::StatusOr<metadata::VersionedVolume>& volume) mutable {
        if (!volume.ok() && !absl::IsNotFound(volume.status())) return done(volume.status());
        if (volume.ok() && metadata::find_member(volume->record, replica.id) != nullptr) {
          return done(true);
        }
        find_listed_replica(key_values, std::move(replicas), std::move(done));
      };
  metadata::read_volume(key_values, replica.volume_id, std::move(check_record));
}

}  // namespace remora
