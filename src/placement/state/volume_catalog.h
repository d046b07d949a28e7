#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <map>
#include <set>
#include <string>

#include "metadata/dependents.h"
#include "metadata/record_cache.h"
#include "metadata/volume_records.h"
#include "placement/state/clone_index.h"
#include "placement/state/host_table.h"

namespace remora::placement {

using metadata::VersionedVolume;

// A watched cache of all volume records, indexed by name and by host. It keeps the hosts' member
// counts in the HostTable current.
class VolumeCatalog {
 public:
  using VolumeIndex = absl::btree_map<VolumeId, const proto::VolumeRecord*>;

  // `on_change` runs after a record was created, changed or deleted, or its volume has gained or
  // lost a dependent.
  VolumeCatalog(KeyValueStore& store, HostTable& hosts, Callback<void(VolumeId)> on_change,
                Callback<void()> on_cache_update);

  bool is_loaded() const { return records_.is_loaded(); }
  Revision get_watched_revision() const { return records_.get_watched_revision(); }

  // These seven use only the cache. Results are valid until control returns to the event loop.
  const VersionedVolume* find_volume(VolumeId volume) const;
  const VersionedVolume* find_volume(const std::string& name) const;
  const std::map<std::string, VolumeId>& get_volumes_by_name() const { return volume_by_name_; }
  // Returns the volumes that have a member, or one of their attachments on `host`.
  const VolumeIndex& get_volumes_on(const std::string& host) const;
  // Returns the volumes whose predecessor is on `host`.
  const VolumeIndex& get_volumes_migrated_from(const std::string& host) {
    return volumes_by_source_[host];
  }
  // Returns the volumes with a snapshot that is attached to `host`.
  const VolumeIndex& get_volumes_with_snapshot_on(const std::string& host) {
    return volumes_by_snapshot_host_[host];
  }
  // Returns the hosts that hold a copy of another volume of the same VM.
  std::set<std::string> list_sibling_hosts(const proto::VolumeRecord& record) const;
  const CloneSet* find_clones(VolumeId ancestor) const { return clones_.find_clones(ancestor); }

  // Returns the sum of metadata::compute_reserved_bytes(), which can exceed 64 bits.
  double get_reserved_bytes() const {
    return static_cast<double>(reserved_sector_count_) * kSectorBytes;
  }
  // Returns the number of cached volumes that require the snapshot as their parent.
  int count_clones(uint64_t snapshot_id) const;
  // Of all cached volumes.
  const metadata::DependentIndex& get_dependents() const { return dependents_; }
  int get_snapshot_count() const { return snapshot_count_; }
  int get_clone_count() const { return clone_count_; }

  // Linearizable reads that also update the cache. They fail with kNotFound for a deleted volume.
  void read_volume(VolumeId volume, ResultCallback<VersionedVolume> done);
  void read_volume(const std::string& name, ResultCallback<VersionedVolume> done);
  // Records a volume that the caller has just written.
  void merge_volume(const VersionedVolume& volume);

  // Notes that `host` has taken the volume from the owner of `source_epoch`, and has yet to record
  // that.
  void add_direct_handover(VolumeId volume, uint64_t source_epoch, const std::string& host);
  // Returns the host of such a handover, or else of the prepared successor, or an empty string.
  const std::string& get_destination(const proto::VolumeRecord& record) const;
  // Returns the hosts that have a member of the volume, or may have an attachment.
  std::set<std::string> collect_hosts(const proto::VolumeRecord& record) const;

 private:
  struct DirectDestination {
    std::string host;
    uint64_t source_epoch = 0;
  };

  void read_through_name_key(const std::string& name, ResultCallback<VersionedVolume> done);
  void notify_ancestors(const VersionedVolume* previous, const VersionedVolume* current);
  void add_to_indexes(const VersionedVolume& volume);
  void remove_from_indexes(const proto::VolumeRecord& record);

  KeyValueStore& store_;
  HostTable& hosts_;
  Callback<void(VolumeId)> on_change_;
  std::map<std::string, VolumeId> volume_by_name_;
  // These five are never iterated.
  absl::flat_hash_map<VolumeId, const VersionedVolume*> volume_by_id_;
  absl::node_hash_map<std::string, VolumeIndex> volumes_by_host_;
  absl::node_hash_map<std::string, VolumeIndex> volumes_by_source_;
  absl::node_hash_map<std::string, VolumeIndex> volumes_by_snapshot_host_;
  absl::flat_hash_map<std::string, VolumeIndex> volumes_by_vm_;  // By the attachment's UUID.
  std::map<VolumeId, DirectDestination> direct_destinations_;    // Until a later epoch is recorded.
  std::map<uint64_t, int> clone_counts_;                         // By snapshot id.
  metadata::DependentIndex dependents_;
  uint64_t reserved_sector_count_ = 0;
  int snapshot_count_ = 0;
  int clone_count_ = 0;
  CloneIndex clones_;
  Lifetime lifetime_;
  metadata::RecordCache<proto::VolumeRecord> records_;
};

}  // namespace remora::placement
