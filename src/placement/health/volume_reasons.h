#pragma once

#include <string>

#include "placement/state/volume_catalog.h"
#include "proto/maintenance.pb.h"

namespace remora::placement {

// Bounds every list of volumes in a status, whatever the fleet's size.
inline constexpr int kMaxListedVolumes = 20;

// Appends an entry unless `list` is full.
inline void add_volume_reason(google::protobuf::RepeatedPtrField<proto::VolumeReason>& list,
                              const std::string& volume, const std::string& reason) {
  if (list.size() == kMaxListedVolumes) return;
  proto::VolumeReason& entry = *list.Add();
  entry.set_volume(volume);
  entry.set_reason(reason);
}

inline void add_blocking_volume(proto::HostReadiness& readiness, const std::string& volume,
                                const std::string& reason) {
  readiness.set_blocking_volume_count(readiness.blocking_volume_count() + 1);
  add_volume_reason(*readiness.mutable_blocking_volumes(), volume, reason);
}

// Returns why a guest of the volume keeps `host` busy, or an empty string.
inline std::string describe_guest_on_host(const VolumeCatalog& catalog,
                                          const proto::VolumeRecord& record,
                                          const std::string& host) {
  if (record.attachment().host() == host && !record.attachment().is_internal()) {
    return "it is still attached to this host; migrate or detach it";
  }
  if (catalog.get_destination(record) == host) {
    return "a migration to this host is prepared; abort it";
  }
  if (std::ranges::count(record.unfenced_hosts(), host) != 0) {
    return "a guest on this host may use it until another host has taken it over";
  }
  return "";
}

}  // namespace remora::placement
