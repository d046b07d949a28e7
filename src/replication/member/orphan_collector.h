#pragma once

#include <map>

#include "metadata/volume_records.h"
#include "proto/peer.pb.h"
#include "replication/protocol/host_context.h"
#include "store/contract/store.h"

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

  OrphanCollector(HostContext& host, Store& store, DeleteCallback delete_replica)
      : host_(host), store_(store), delete_replica_(std::move(delete_replica)), timer_(host.loop) {}

  // Checks the replica until it turns out to be listed, or is deleted.
  void add_candidate(const Replica& replica);
  // The same for a replica with Tombstone.last_record, starting at once. `done` receives the result
  // of a deletion.
  void add_removed_replica(const Replica& replica, const proto::VolumeRecord& last_record,
                           Revision revision, StatusCallback done);
  void remove_candidate(ReplicaId id) { candidates_.erase(id); }
  // A heartbeat may be older than a removal.
  void handle_heartbeat(ReplicaId id);
  Retention get_retention(ReplicaId id) const;

 private:
  struct Candidate {
    ReplicaInfo info;
    proto::VersionedRecord stored_record;
    Sequence commit_point;
    Sequence required_sequence;  // Three other hosts must be complete through it.
    int unrecorded_count = 0;    // Of the checks that found no record of the volume.
    bool has_lost_writes = false;
    uint64_t member_bytes = 0;  // Of the largest member that has answered.
    Revision tombstone_revision = 0;
    Instant report_time = Instant::max();  // An ordinary removal has finished by then.
    StatusCallback on_deletion = [](const absl::Status&) {};
  };
  using Proof = Callback<bool(const absl::StatusOr<proto::InspectReplicaResponse>&)>;

  void check_candidates();
  void check_candidate(const Candidate& candidate);
  void handle_record(Candidate& candidate, const absl::StatusOr<metadata::VersionedVolume>& volume);
  bool has_space_for_another_copy(const Candidate& candidate) const;
  bool is_blocking_repair(const Candidate& candidate, const proto::VolumeRecord& record) const;
  void check_tombstone(ReplicaId id);
  void collect_deletion_proofs(Candidate& candidate);
  // Deletes the replica once members on `host_count` hosts are complete through `through`.
  void collect_copy_proofs(ReplicaId id, const metadata::VersionedVolume& volume, size_t host_count,
                           Sequence through);
  // Deletes the replica once `host_count` hosts of the other members of `record` supply `proof`.
  void collect_proofs(ReplicaId id, const proto::VolumeRecord& record, Revision revision,
                      size_t host_count, Proof proof);
  void delete_candidate(ReplicaId id, Revision revision);

  HostContext& host_;
  Store& store_;
  DeleteCallback delete_replica_;
  std::map<ReplicaId, Candidate> candidates_;
  Duration check_delay_{};
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
