#pragma once

#include <functional>
#include <map>

#include "io/backoff.h"
#include "replication/protocol/replica_evidence.h"

namespace remora {

// Deletes the replicas that no volume lists: those that an owner has removed, and those without a
// tombstone, as in a store that was readmitted or that a recovery of the metadata has not seen.
//
// etcd alone is no proof, because it may be outdated, or have applied a removal late. Other hosts
// must confirm that the listed members hold everything that the replica does, or that they have
// deleted their own replicas after a deletion in the generation of the replica's record.
class OrphanCollector {
 public:
  // `revision` is one at which the replica was unlisted, or the last one that it knows.
  using DeleteCallback = Callback<void(ReplicaId, Revision revision, StatusCallback done)>;

  enum class Retention : uint8_t { kNone, kAwaitsCopies, kHasLostWrites };

  OrphanCollector(HostContext& host, DeleteCallback delete_replica)
      : host_(host), delete_replica_(std::move(delete_replica)), timer_(host.loop) {}

  // Checks the replica until it turns out to be listed, or is deleted.
  void add_candidate(const Replica& replica);
  // The same for a replica with Tombstone.last_record, starting at once. `done` receives the result
  // of a deletion.
  void add_removed_replica(const Replica& replica, const proto::Tombstone& tombstone,
                           Revision revision, StatusCallback done);
  void remove_candidate(ReplicaId id) { candidates_.erase(id); }
  // The same for a replica that a new member reuses. Returns the callback for its deletion.
  StatusCallback release_candidate(ReplicaId id);
  // A heartbeat may be older than a removal.
  void handle_heartbeat(ReplicaId id);
  Retention get_retention(ReplicaId id) const;
  bool is_reusable(ReplicaId id) const;  // As of the last check.

 private:
  // By then an owner has sent most replicas a heartbeat, which shows that they are listed.
  static constexpr Duration kFirstCheckDelay = 3s;
  static constexpr Duration kMaxCheckDelay = 60s;

  struct Candidate {
    ReplicaInfo info;
    proto::VersionedRecord stored_record;
    Sequence commit_point;
    Sequence required_sequence;  // Three other hosts must be complete through it.
    int unrecorded_count = 0;    // Of the checks that found no record of the volume.
    bool has_lost_writes = false;
    bool is_reusable = false;
    proto::Tombstone tombstone{};
    Revision tombstone_revision = 0;
    Instant report_time = Instant::max();  // An ordinary removal has finished by then.
    StatusCallback on_deletion = [](const absl::Status&) {};
  };
  using Rule = std::function<bool(EvidenceSpan)>;

  void check_candidates();
  void check_candidate(const Candidate& candidate);
  void handle_record(Candidate& candidate, const absl::StatusOr<metadata::VersionedVolume>& volume);
  void check_tombstone(ReplicaId id);
  void collect_deletion_proofs(Candidate& candidate);
  // Deletes the replica if the answers of the members of `record` satisfy `may_delete`.
  void delete_if_permitted(ReplicaId id, const proto::VolumeRecord& record, Revision revision,
                           const Rule& may_delete);
  void delete_candidate(ReplicaId id, Revision revision);

  HostContext& host_;
  DeleteCallback delete_replica_;
  std::map<ReplicaId, Candidate> candidates_;
  Backoff backoff_{kFirstCheckDelay, kMaxCheckDelay};
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
