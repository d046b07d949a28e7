// What has survived of one volume, and the record that follows from it.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "proto/recovery.pb.h"

namespace remora::recovery {

// Appends the volume's id to its name, which a newer volume has taken.
void rename_volume(proto::VolumeRecord& record);

class Remains {
 public:
  struct Replica {
    const std::string* host;
    const proto::Inventory::Replica* state;
  };

  // `copy` is from etcd or a backup.
  void add_record(proto::VersionedRecord copy);
  // The last record that was added is from etcd, whose generation is `generation`.
  void add_generation(const proto::Generation& generation);
  // `replica` has no tombstone.
  void add_replica(Replica replica);

  const proto::VersionedRecord& get_newest_copy() const { return newest_; }
  uint64_t get_last_generation() const { return last_generation_; }
  const std::vector<Replica>& get_replicas() const { return replicas_; }
  // True if `deletion` has followed every copy. Revisions alone cannot show that, because a
  // recovery may repeat a generation's number.
  bool precedes_deletion(const proto::VolumeDeletion& deletion) const;
  // False if version 0.1.0 has changed the volume without telling its replicas.
  bool is_record_sufficient() const;
  // Returns the newest record, with the settings of every copy.
  proto::VolumeRecord make_record() const;
  // Applies a detach, a claim and promotions that followed the newest record.
  void apply_later_changes(proto::VolumeRecord& record) const;

 private:
  proto::VersionedRecord newest_;
  int64_t last_revision_ = 0;
  uint64_t last_generation_ = 0;       // Also of unproven records.
  std::set<uint64_t> generation_ids_;  // Of the copies after generation 0. Zero is an unknown one.
  uint64_t size_bytes_ = 0;
  std::string new_name_;  // From an earlier recovery, even an unfinished one.
  std::vector<Replica> replicas_;
};

}  // namespace remora::recovery
