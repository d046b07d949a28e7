// A snapshot's dependents are the volumes that need it as an ancestor. Its record has their digest,
// the XOR of their random ids, which has the same size for any number of them, and is zero for
// none. Members store the record, so they know of dependents that etcd has lost. Performs no I/O.
#pragma once

#include <map>
#include <set>

#include "proto/records.pb.h"
#include "proto/recovery.pb.h"

namespace remora::metadata {

// The dependents among a set of volumes.
class DependentIndex {
 public:
  void add_volume(const proto::VolumeRecord& record);
  // `record` has been added.
  void remove_volume(const proto::VolumeRecord& record);

  uint64_t get_digest(uint64_t snapshot_id) const;
  // Returns the lowest id above `previous_id` of a dependent, or zero.
  uint64_t find_next_dependent(uint64_t snapshot_id, uint64_t previous_id) const;

  // True if update_digests() would not change `record`.
  bool has_current_digests(const proto::VolumeRecord& record) const;
  // Sets each snapshot's digest to that of the indexed and the missing dependents.
  void update_digests(proto::VolumeRecord& record) const;

 private:
  struct Dependents {
    std::set<uint64_t> volume_ids;
    uint64_t digest = 0;
  };

  uint64_t compute_total_digest(const proto::Snapshot& snapshot) const;

  std::map<uint64_t, Dependents> dependents_;  // By snapshot id.
};

// True if a snapshot of `record` has a digest.
bool has_dependents(const proto::VolumeRecord& record);

// For the tombstones of the deletion of `record`, none of whose snapshots a volume needs.
proto::Tombstone::DependentsCheck make_dependents_check(const proto::VolumeRecord& record);
// These return the `checked_snapshots_version` of a deletion at `revision`.
uint64_t get_checked_version(const proto::Tombstone::DependentsCheck& check, int64_t revision);
uint64_t get_checked_version(const proto::VolumeRecord& record, int64_t revision);
// True if `deletion` is known to have followed each of the dependents in the `stored` record.
bool has_checked_dependents(const proto::VolumeRecord& stored,
                            const proto::VolumeDeletion& deletion);
// True if `tombstone` would delete a replica whose `stored` record has dependents that the writer
// of `tombstone` may not have known.
bool has_unchecked_dependents(const proto::VolumeRecord& stored, const proto::Tombstone& tombstone);

}  // namespace remora::metadata
