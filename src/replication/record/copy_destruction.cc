#include "replication/record/copy_destruction.h"

#include <algorithm>
#include <set>

#include "metadata/generation.h"
#include "metadata/unproven_records.h"
#include "proto/conversions.h"
#include "replication/record/stored_record.h"
#include "store/contract/copy_count.h"

namespace remora {
namespace {

template <class Predicate>
ptrdiff_t count_hosts(EvidenceSpan evidence, Predicate predicate) {
  std::set<std::string_view> hosts;
  for (const ReplicaEvidence& copy : evidence) {
    if (std::invoke(predicate, copy)) hosts.insert(copy.member.host());
  }
  return std::ssize(hosts);
}

bool is_full(const ReplicaEvidence& copy) { return copy.member.role() == proto::ROLE_FULL; }

bool is_readable(const ReplicaEvidence& copy) {
  return !copy.is_deleted && !copy.report.is_damaged;
}

bool is_complete(const ReplicaEvidence& copy, Sequence through) {
  return is_readable(copy) && copy.report.covered_through >= through;
}

// Includes the tail.
Sequence get_last_stored(const ReplicaEvidence& copy) {
  Sequence last = copy.report.highest_sequence;
  for (const EpochTail& tail : copy.report.tails) {
    if (!tail.sequences.empty()) last = std::max(last, tail.sequences.get_end() - 1);
  }
  return last;
}

bool has_complete_copy(EvidenceSpan evidence, Sequence through) {
  return through == Sequence() || std::ranges::any_of(evidence, [&](const auto& copy) {
           return is_complete(copy, through);
         });
}

// Counts the hosts that may have a write which the `readable` members of `evidence` lack.
ptrdiff_t count_unverified_hosts(const proto::VolumeRecord& record, EvidenceSpan evidence,
                                 EvidenceSpan readable) {
  // A fill passes a damaged block's version on, so one bad block can mark several members.
  const auto is_verified = [&](const ReplicaEvidence& copy) {
    return is_readable(copy) ||
           (!copy.is_deleted && has_complete_copy(readable, get_last_stored(copy)));
  };
  const bool ignores_excluded = has_complete_copy(readable, Sequence(record.committed_sequence()));
  std::set<std::string_view> hosts;
  for (const proto::Member& member : record.members()) {
    const auto is_member = [&](const ReplicaEvidence& copy) {
      return copy.member.replica_id() == member.replica_id() && is_verified(copy);
    };
    if (member.is_excluded() && ignores_excluded) continue;
    if (std::ranges::none_of(evidence, is_member)) hosts.insert(member.host());
  }
  return std::ssize(hosts);
}

// The number of answers proves nothing if an answering member has itself lost writes, as in a
// rollback that was not detected or that an operator has accepted.
bool lacks_committed_write(EvidenceSpan readable, Sequence committed) {
  if (has_complete_copy(readable, committed)) return false;
  const auto is_nonempty = [](const auto& copy) { return get_last_stored(copy) > Sequence(); };
  if (std::ranges::count_if(readable, is_nonempty) == 1) {
    const ReplicaReport& report = std::ranges::find_if(readable, is_nonempty)->report;
    // No other member can hold what it has missed.
    if (report.highest_sequence > report.covered_through) return true;
  }
  return std::ranges::none_of(readable,
                              [&](const auto& copy) { return get_last_stored(copy) >= committed; });
}

}  // namespace

Sequence find_trim_sequence(EvidenceSpan evidence) {
  Sequence through;
  for (const ReplicaEvidence& copy : evidence) {
    const Sequence candidate = copy.report.covered_through;
    if (candidate > through && may_remove_member(evidence, candidate)) through = candidate;
  }
  return through;
}

bool may_remove_member(EvidenceSpan evidence, Sequence commit_point) {
  const auto is_copy = [&](const auto& copy) {
    return is_full(copy) && is_complete(copy, commit_point);
  };
  return count_hosts(evidence, is_copy) >= kCopyCount;
}

bool may_remove_incomplete_member(EvidenceSpan evidence, Sequence commit_point,
                                  Sequence highest_trim, uint64_t chunk_count) {
  if (commit_point == Sequence()) return false;
  std::vector<ReplicaCoverage> replicas;
  for (const ReplicaEvidence& copy : evidence) {
    auto replica = decode_replica_coverage(copy.member.host(), copy.inspection, chunk_count);
    if (!replica.ok()) continue;
    // A delayed trim may have counted the member that is being removed. Only a full member is known
    // to refuse it.
    if (!is_full(copy)) replica->coverage.remove_through(highest_trim);
    // The added chunk stands for those of a later resize.
    replica->coverage.grow(chunk_count + 1);
    replicas.push_back(*std::move(replica));
  }
  std::vector<const ReplicaCoverage*> pointers(replicas.size());
  std::ranges::transform(replicas, pointers.begin(), [](const auto& replica) { return &replica; });
  return count_min_copies(pointers, chunk_count + 1, commit_point) >= kCopyCount;
}

bool is_replica_unlisted(ReplicaId id, const proto::VersionedRecord& stored,
                         const metadata::VersionedVolume& volume) {
  return !volume.record.has_missing_proof() &&
         metadata::find_member(volume.record, id) == nullptr &&
         volume.revision >= stored.revision() &&
         volume.record.opened_epoch() >= stored.record().opened_epoch();
}

// An owner may remove a partial copy although no three members are complete.
Sequence get_required_sequence(const Coverage& coverage, bool is_removed) {
  return is_removed ? coverage.get_complete_through() : coverage.get_highest_sequence();
}

bool may_delete_removed_replica_without_evidence(Sequence required_sequence, bool has_lost_writes) {
  return required_sequence == Sequence() && !has_lost_writes;
}

bool may_delete_unlisted_replica(EvidenceSpan evidence, Sequence required_sequence) {
  const auto has_its_writes = [&](const auto& copy) {
    return is_complete(copy, required_sequence);
  };
  return count_hosts(evidence, has_its_writes) >= kCopyCount;
}

// A recovery may have omitted a volume of an earlier generation, and removals leave markers too.
bool may_be_deleted_in_etcd(const proto::VersionedRecord& stored, Revision last_deletion_revision) {
  return last_deletion_revision > stored.revision() &&
         metadata::get_generation(last_deletion_revision) ==
             metadata::get_generation(stored.revision());
}

// A member without a replica may never have created it, so only a deletion marker counts. A single
// one may be from a removal.
bool may_delete_unrecorded_replica(EvidenceSpan evidence) {
  return count_hosts(evidence, &ReplicaEvidence::is_deleted) >= kCopyCount - 1;
}

bool has_write_after(const proto::EpochEnd& end, uint64_t commit_point,
                     const google::protobuf::RepeatedPtrField<proto::EpochTail>& tails) {
  const auto has_next_record = [&end](const proto::EpochTail& tail) {
    const auto sequences = decode_intervals<Sequence>(tail.sequences());
    return tail.epoch() >= end.epoch() &&
           (!sequences.ok() || sequences->contains(Sequence(end.sequence() + 1)));
  };
  return commit_point > end.sequence() || std::ranges::any_of(tails, has_next_record);
}

// Only an owner's tombstone has the ends of the epochs that the replica has missed. A recovery may
// have accepted a record from before its last writes, whose sequences the volume has then reused.
bool may_reuse_replica(ReplicaId id, const proto::VersionedRecord& stored, Sequence commit_point,
                       const proto::Tombstone& tombstone, const metadata::VersionedVolume& volume) {
  return is_replica_unlisted(id, stored, volume) && stored.has_record() &&
         tombstone.has_last_record() &&
         !has_lost_writes(stored, commit_point, tombstone.last_record()) &&
         !has_lost_writes(stored, commit_point, volume.record) &&
         metadata::get_generation(stored.revision()) == metadata::get_generation(volume.revision);
}

std::optional<absl::Status> decide_erasure_from_record(const proto::VolumeRecord& record,
                                                       ReplicaId id, Redundancy required) {
  if (record.has_missing_proof())
    return absl::FailedPreconditionError(metadata::check_record_is_proven(record).message());
  if (metadata::find_member(record, id) == nullptr) return absl::OkStatus();
  if (required.must_be_unlisted)
    return absl::FailedPreconditionError(fmt::format("volume {} lists it", record.name()));
  // The volume has no data, and may have no replica that could answer.
  if (record.opened_epoch() == 0) return absl::OkStatus();
  return std::nullopt;
}

// A full member may have missed writes, so members on all but two hosts must answer too: they have
// every write between them.
absl::Status check_member_may_be_erased(const proto::VolumeRecord& record, EvidenceSpan evidence,
                                        Sequence commit_point, int required_full_copy_count) {
  std::vector<ReplicaEvidence> readable;
  std::ranges::copy_if(evidence, std::back_inserter(readable), is_readable);
  const ptrdiff_t full_copy_count = count_hosts(readable, is_full);
  const ptrdiff_t unverified_count = count_unverified_hosts(record, evidence, readable);
  if (full_copy_count < required_full_copy_count || unverified_count >= kCopyCount) {
    return absl::FailedPreconditionError(
        fmt::format("it may hold the last copy of writes to volume {} ({} of {} required full "
                    "copies answer, and members on {} hosts do not)",
                    record.name(), full_copy_count, required_full_copy_count, unverified_count));
  }
  const Sequence committed =
      std::max({commit_point, Sequence(record.last_end()), Sequence(record.committed_sequence())});
  if (!lacks_committed_write(readable, committed)) return absl::OkStatus();
  Sequence complete_through;
  for (const ReplicaEvidence& copy : readable)
    complete_through = std::max(complete_through, copy.report.covered_through);
  return absl::FailedPreconditionError(
      fmt::format("it may hold the last copy of writes to volume {} (sequence {} is committed, "
                  "but the members that answer are complete only through {})",
                  record.name(), committed, complete_through));
}

}  // namespace remora
