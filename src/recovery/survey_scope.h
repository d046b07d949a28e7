// Which hosts and stores a recovery has seen, and what that proves about a record.
// docs/recovery.md has the argument.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "proto/recovery.pb.h"

namespace remora::recovery {

class SurveyScope {
 public:
  void add_inventory(const std::string& host, const proto::Inventory& inventory);
  void add_absent_host(const std::string& host) { unsurveyed_hosts_.insert(host); }
  // Makes it unsurveyed, even if its host has answered.
  void ignore_member(const proto::Member& member) {
    ignored_replica_ids_.insert(member.replica_id());
  }

  // Those that are absent, or that could not read a store.
  const std::set<std::string>& get_unsurveyed_hosts() const { return unsurveyed_hosts_; }
  // True if the unsurveyed hosts suffice for all replicas of a volume.
  bool may_lack_volumes() const;
  // True if `host` has reported all of its current stores.
  bool has_surveyed_host(const std::string& host) const {
    return answering_hosts_.contains(host) && !unsurveyed_hosts_.contains(host);
  }
  bool has_store(const proto::Member& member) const {
    return store_ids_.contains(member.store_id());
  }
  bool has_deletion_marker(const proto::Member& member) const {
    return deleted_replica_ids_.contains(member.replica_id());
  }
  // True if the inventories show the newest record that `member` has stored, if any.
  bool is_surveyed(const proto::Member& member) const {
    return has_store(member) && !has_deletion_marker(member) &&
           !ignored_replica_ids_.contains(member.replica_id());
  }
  std::set<std::string> list_unsurveyed_members(const proto::VolumeRecord& record) const;

  // Returns nothing if every acknowledged write is in an epoch and on members of `newest`, the
  // newest copy that was found.
  std::optional<proto::MissingProof> find_missing_data_proof(
      const proto::VersionedRecord& newest) const;
  // Returns nothing if each takeover from `record` has sealed a surveyed member.
  std::optional<proto::MissingProof> find_missing_attachment_proof(
      const proto::VolumeRecord& record) const;

 private:
  bool intersects_every_seal(const proto::VolumeRecord& record) const;

  std::set<std::string> answering_hosts_;
  std::set<std::string> unsurveyed_hosts_;
  std::set<uint64_t> store_ids_;
  std::set<uint64_t> deleted_replica_ids_;
  std::set<uint64_t> ignored_replica_ids_;
};

}  // namespace remora::recovery
