#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/callback.h"
#include "base/types.h"
#include "proto/host_control.pb.h"

namespace remora::placement {

// The parts of one host's last report that HostView omits. Performs no I/O.
class ReportedState {
 public:
  using StoreReports = google::protobuf::RepeatedPtrField<proto::StoreReport>;
  // The flag is true if the host has begun to list the volume as suspect.
  using ChangeCallback = Callback<void(VolumeId, bool)>;

  // Calls `on_change` for each volume whose state has changed. `report` is complete or based
  // on get_version(), and loses its read counts. An empty one clears the state.
  void apply_report(proto::HostReport& report, ChangeCallback& on_change);

  const StoreReports& get_stores() const { return stores_; }
  // HostReport.version, or zero.
  uint64_t get_version() const { return version_; }
  const proto::OwnedVolumeReport* find_owned_volume(VolumeId volume) const;
  std::vector<VolumeId> list_owned_volumes() const;
  bool has_owned_volume() const { return !owned_volumes_.empty(); }
  const std::vector<proto::RetainedReplica>& get_retained_replicas() const {
    return retained_replicas_;
  }
  bool is_suspect(VolumeId volume) const { return suspect_volumes_.contains(volume); }
  const std::set<VolumeId>& get_blocked_volumes() const { return blocked_volumes_; }
  const std::string& get_etcd_failure() const { return etcd_failure_; }
  const std::string& get_core_wait() const { return core_wait_; }

 private:
  struct OwnedVolume {
    proto::OwnedVolumeReport report;
    std::string encoding;  // Of `report`. Comparing it touches far less memory.
  };

  void update_owned_volumes(proto::HostReport& report, ChangeCallback& on_change);

  StoreReports stores_;
  uint64_t version_ = 0;
  std::map<VolumeId, OwnedVolume> owned_volumes_;
  std::set<VolumeId> suspect_volumes_;
  std::set<VolumeId> blocked_volumes_;
  std::string etcd_failure_;
  std::string core_wait_;
  std::vector<proto::RetainedReplica> retained_replicas_;
};

}  // namespace remora::placement
