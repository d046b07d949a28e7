// The etcd key space. The prefixes are chosen so that etcd's access control can confine a host.
//
//   Key under /remora/v1/                Value           Writers
//   volumes/ID                           VolumeRecord    placement, any host
//   orders/HOST/tombstones/REPLICA_ID    Tombstone       placement, any host
//   orders/HOST/attachments/VOLUME_ID    Attachment      placement, any host
//   orders/placement/events/TIME-ID      Event           placement, any host
//   orders/placement/commands/SLOT       (empty)         placement, any host
//   orders/placement/clones/ID/ID/ID     (clones.h)      placement, any host
//   orders/HOST/address                  HostRecord      that host, while frozen
//   orders/HOST/omitted-volumes          (empty)         a recovery
//   orders/HOST/unread-cluster-id        (empty)         a recovery
//   orders/.generation                   Generation      placement, any host
//   orders/.cluster-id                   ClusterIdentity  placement, any host
//   orders/.raft-index                   (decimal)       placement, any host
//   hosts/HOST                           HostRecord      that host
//   watermarks/HOST                      HostWatermark   that host
//   unsurveyed-stores/STORE_ID           (empty)         a recovery
//   names/NAME                           VolumeName      placement
//   policies/HOST                        HostPolicy      placement
//   removed-hosts/HOST                   RemovedHost     placement
//   maintenance                          MaintenanceRecord  placement
//   copy-limits                          CopyLimits      placement
//   last-deletion                        (text)          placement, a recovery
//   deletions/SLOT                       VolumeDeletion  placement, a recovery
//   salvages/ID                          VolumeRecord (a part)  placement
//   cluster                              (its name)      set-up, in an external etcd
//   revocations/KEY_ID                   (empty)         set-up
//   recovery                             (empty)         a recovery, under its lease
//   election                             Leader          placement, under its lease
//   leader                               (empty Leader)  placement
//   succession                           (text)          placement
//
// Ids are 16 hexadecimal digits. Names satisfy metadata/names.h, so they contain no '/'.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"

namespace remora::metadata {

inline constexpr const char* kRootPrefix = "/remora/v1/";
inline constexpr const char* kVolumePrefix = "/remora/v1/volumes/";
inline constexpr const char* kOrderPrefix = "/remora/v1/orders/";
// No host can be named "placement".
inline constexpr const char* kEventPrefix = "/remora/v1/orders/placement/events/";
inline constexpr const char* kHostPrefix = "/remora/v1/hosts/";
inline constexpr const char* kWatermarkPrefix = "/remora/v1/watermarks/";
inline constexpr const char* kVolumeNamePrefix = "/remora/v1/names/";
// Under orders/, so that any host can freeze it with the permissions that it has.
inline constexpr const char* kGenerationKey = "/remora/v1/orders/.generation";
inline constexpr const char* kClusterIdKey = "/remora/v1/orders/.cluster-id";
// See etcd/restore_detector.h. A recovery deletes it.
inline constexpr const char* kRaftIndexKey = "/remora/v1/orders/.raft-index";
inline constexpr const char* kHostPolicyPrefix = "/remora/v1/policies/";
inline constexpr const char* kRemovedHostPrefix = "/remora/v1/removed-hosts/";
// Rewritten with each volume deletion, so that a creation which was sent earlier cannot follow it.
inline constexpr const char* kLastDeletionKey = "/remora/v1/last-deletion";
inline constexpr const char* kDeletionPrefix = "/remora/v1/deletions/";
inline constexpr const char* kSalvagePrefix = "/remora/v1/salvages/";
inline constexpr const char* kClusterNameKey = "/remora/v1/cluster";
inline constexpr const char* kRevocationPrefix = "/remora/v1/revocations/";
inline constexpr const char* kMaintenanceKey = "/remora/v1/maintenance";
inline constexpr const char* kCopyLimitsKey = "/remora/v1/copy-limits";
inline constexpr const char* kLeaderKey = "/remora/v1/election";
// Written together with kLeaderKey, but without a lease. Versions up to 0.5.0 campaign for this
// key, so they never find it vacant. Their hosts check a command's token against it.
inline constexpr const char* kTermKey = "/remora/v1/leader";
inline constexpr const char* kRecoveryLeaseKey = "/remora/v1/recovery";
// See placement/succession.h.
inline constexpr const char* kSuccessionKey = "/remora/v1/succession";

std::string get_volume_key(VolumeId volume);
std::string get_volume_name_key(std::string_view name);
// Volumes share a fixed number of these keys, so a later deletion may overwrite that of `volume`.
std::string get_deletion_key(VolumeId volume);
// Exists from the end of a salvage until the deletion of `volume`.
std::string get_salvage_key(VolumeId volume);
std::string get_host_key(std::string_view host);
std::string get_host_policy_key(std::string_view host);
std::string get_removed_host_key(std::string_view host);
std::string get_watermark_key(std::string_view host);
// Exists if a recovery has found the store listed, but could not read its cluster id.
std::string get_unsurveyed_store_key(StoreId store);
// Exists if a recovery without `host` has found no cluster id at all.
std::string get_unread_cluster_id_key(std::string_view host);
std::string get_address_key(std::string_view host);
// Exists if the last recovery may have omitted volumes that `host` serves.
std::string get_omitted_volumes_key(std::string_view host);
std::string get_tombstone_prefix(std::string_view host);
std::string get_tombstone_key(std::string_view host, ReplicaId replica);
std::string get_attachment_prefix(std::string_view host);
std::string get_attachment_key(std::string_view host, VolumeId volume);
// Keys sort by time.
std::string get_event_key(int64_t unix_time_us, uint64_t recorder_id);

bool is_address_key(std::string_view key);
bool is_tombstone_key(std::string_view key);
// Returns the HOST of a key under orders/HOST/, and otherwise nothing.
std::string_view get_order_host(std::string_view key);
// Returns what follows the last '/' of `key`.
std::string_view get_trailing_name(std::string_view key);
// Returns nothing unless the trailing name is 16 hexadecimal digits.
std::optional<uint64_t> parse_trailing_id(std::string_view key);

}  // namespace remora::metadata
