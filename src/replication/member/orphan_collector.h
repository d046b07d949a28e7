#pragma once

#include <map>

#include "metadata/volume_records.h"
#include "proto/peer.pb.h"
#include "replication/protocol/host_context.h"

namespace remora {

// Finds replicas that no volume lists and for which no tombstone exists, as in a store that was
// readmitted or that a recovery of the metadata has not seen.
//
// etcd alone is no proof, because it may be outdated. Other hosts must confirm that the listed
// members hold everything that the replica does, or that they have deleted their own replicas.
class OrphanCollector {
 public:
  // A replica as its store opened.
  struct Candidate {
    ReplicaInfo info;
    proto::VersionedRecord stored_record;
    Sequence highest_sequence;
    int unrecorded_count = 0;  // Of the checks that found no record of the volume.
  };
  // `revision` is one at which the replica was unlisted, or the last one that it knows.
  using DeleteCallback = Callback<void(ReplicaId, Revision revision)>;

  OrphanCollector(HostContext& host, DeleteCallback delete_replica)
      : host_(host), delete_replica_(std::move(delete_replica)), timer_(host.loop) {}

  // Checks the replica until it turns out to be listed, or is deleted.
  void add_candidate(Candidate candidate);
  void remove_candidate(ReplicaId id) { candidates_.erase(id); }

 private:
  using Proof = Callback<bool(const absl::StatusOr<proto::InspectReplicaResponse>&)>;

  void check_candidates();
  void handle_record(Candidate& candidate, const absl::StatusOr<metadata::VersionedVolume>& volume);
  // Deletes the replica once `host_count` hosts of the other members of `record` supply `proof`.
  void collect_proofs(ReplicaId id, const proto::VolumeRecord& record, Revision revision,
                      size_t host_count, Proof proof);

  HostContext& host_;
  DeleteCallback delete_replica_;
  std::map<ReplicaId, Candidate> candidates_;
  Duration check_delay_{};
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
