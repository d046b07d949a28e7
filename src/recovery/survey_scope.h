// Which hosts and stores a recovery has seen, and what that proves about a record.
// docs/recovery.md has the argument.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "proto/recovery.pb.h"

namespace remora::recovery {

class SurveyScope {
 public:
  // Every inventory precedes the other two kinds of host.
  void add_inventory(const std::string& host, const proto::Inventory& inventory);
  // `host` is on a list of the cluster's hosts: that of etcd, a backup or a daemon.
  void add_registered_host(const std::string& host);
  // `host` is from etcd or a backup, so it may list stores that were replaced since.
  void add_host_record(const proto::HostRecord& host, int64_t revision);
  // An earlier recovery has found that `host` may have lost a store.
  void add_earlier_store_loss(const std::string& host) { hosts_with_earlier_losses_.insert(host); }
  // `host` was removed after etcd's snapshot or the backup listed it.
  void add_removed_host(const std::string& host) { removed_hosts_.insert(host); }
  void add_lost_host(const std::string& host) { unsurveyed_hosts_.insert(host); }
  // The cluster has had `count` hosts, whose names may be unknown.
  void raise_min_host_count(size_t count) { min_host_count_ = std::max(min_host_count_, count); }
  // Its `min_host_count` applies to the records that its recovery has not proven.
  void set_previous_generation(const proto::Generation& generation) {
    previous_generation_ = generation;
  }

  size_t get_host_count() const;
  // True if the unsurveyed hosts, named or not, suffice for all replicas of a volume.
  bool may_lack_volumes() const;
  bool has_surveyed_all_hosts() const;
  // Those that are absent, or that could not read a store.
  const std::set<std::string>& get_unsurveyed_hosts() const { return unsurveyed_hosts_; }
  bool may_have_lost_store(const std::string& host) const {
    return hosts_with_missing_stores_.contains(host) || hosts_with_earlier_losses_.contains(host);
  }
  bool has_store(const proto::Member& member) const {
    return store_ids_.contains(member.store_id());
  }
  bool has_deletion_marker(const proto::Member& member) const {
    return deleted_replica_ids_.contains(member.replica_id());
  }
  // True if the inventories show the newest record that `member` has stored, if any.
  bool is_surveyed(const proto::Member& member) const {
    return has_store(member) && !has_deletion_marker(member);
  }
  std::set<std::string> list_unsurveyed_members(const proto::VolumeRecord& record) const;
  bool has_surveyed_member_hosts(const proto::VolumeRecord& record) const {
    return std::ranges::all_of(record.members(), [this](const proto::Member& member) {
      return has_surveyed_host(member.host()) || removed_hosts_.contains(member.host());
    });
  }
  // True if a surveyed host has taken part in any change of members or owner after `record`.
  bool has_surveyed_writers(const proto::VolumeRecord& record) const;

  // Returns nothing if every acknowledged write is in an epoch and on members of `newest`, the
  // newest copy that was found.
  std::optional<proto::MissingProof> find_missing_data_proof(
      const proto::VersionedRecord& newest) const;
  // Returns nothing if each takeover from `record` has sealed a surveyed member.
  std::optional<proto::MissingProof> find_missing_attachment_proof(
      const proto::VolumeRecord& record) const;

 private:
  struct Replacement {
    int64_t revision = 0;
    int64_t host_revision = 0;  // Of the host's newest record in etcd or the backup.

    bool may_have_lost_record_after(int64_t record_revision) const;
  };

  bool has_surveyed_host(const std::string& host) const {
    return registered_hosts_.contains(host) && !unsurveyed_hosts_.contains(host);
  }
  size_t count_named_hosts() const;
  bool intersects_every_seal(const proto::VolumeRecord& record) const;

  size_t min_host_count_ = 0;
  proto::Generation previous_generation_;
  std::set<std::string> registered_hosts_;  // Includes those with an inventory.
  std::set<std::string> unsurveyed_hosts_;
  std::set<std::string> removed_hosts_;
  std::set<std::string> hosts_with_missing_stores_;
  std::set<std::string> hosts_with_earlier_losses_;
  std::map<std::string, Replacement> replacements_;  // The last one of a store, by host.
  std::set<uint64_t> store_ids_;
  std::set<uint64_t> deleted_replica_ids_;
};

}  // namespace remora::recovery
