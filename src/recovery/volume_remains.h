// What has survived of one volume, and the record that follows from it.
#pragma once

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

  // `copy` is from etcd, a backup or a replica.
  void add_record(proto::VersionedRecord copy);
  // `replica` has no tombstone.
  void add_replica(Replica replica);

  const proto::VersionedRecord& get_newest_copy() const { return newest_; }
  // The highest one of any copy. A claim has only that of its generation's start.
  int64_t get_last_revision() const { return last_revision_; }
  const std::vector<Replica>& get_replicas() const { return replicas_; }
  // Omits the replicas that the newest record shows to be those of former members.
  int64_t count_unremoved_replicas() const;
  // False if version 0.1.0 has changed the volume without telling its replicas.
  bool is_record_sufficient() const;
  // Returns the newest record, with the settings of every copy.
  proto::VolumeRecord make_record() const;
  // Applies a detach, a claim and promotions that followed the newest record.
  void apply_later_changes(proto::VolumeRecord& record) const;

 private:
  proto::VersionedRecord newest_;
  int64_t last_revision_ = 0;
  uint64_t size_bytes_ = 0;
  std::string new_name_;  // From an earlier recovery, even an unfinished one.
  std::vector<Replica> replicas_;
};

}  // namespace remora::recovery
