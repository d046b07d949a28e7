// What the placement service does for a command that changes a volume's owner. Performs no I/O.
#pragma once

#include <absl/status/statusor.h>

#include "placement/state/host_view.h"
#include "proto/admin.pb.h"
#include "replication/record/ownership_state.h"

namespace remora::placement {

// An attach is not listed: it goes to its host in every state.
enum class OwnershipCommand : uint8_t { kDetach, kForcedDetach, kPrepare, kMigrate, kAbort };

enum class OwnershipAction : uint8_t {
  kNone,  // The command has succeeded.
  kRelease,
  kReleaseOrFence,
  kPrepareDestination,
  kSwitchOver,
  kCancelPreparation,
  kReturnToSource,
};

// True if the record names no guest, and no displaced guest can still use the volume.
bool is_detached_from_guests(const proto::VolumeRecord& record);
// Fails with kFailedPrecondition if `command` does not apply to the state of `record`.
absl::StatusOr<OwnershipAction> choose_action(OwnershipCommand command,
                                              const proto::VolumeRecord& record);
// Also applies the conditions of `request`. `destination` is as for may_be_used_on().
absl::StatusOr<OwnershipAction> choose_detach_action(const proto::DetachVolumeRequest& request,
                                                     const proto::VolumeRecord& record,
                                                     const std::string& destination = "");
// Continues an abort after the owner has refused to cancel the preparation in `observed`.
absl::StatusOr<OwnershipAction> choose_resumed_abort_action(const proto::VolumeRecord& observed,
                                                            const proto::VolumeRecord& current);

// True if `attachment_id` is zero, or names the record's attachment or its successor.
bool matches_attachment_id(const proto::VolumeRecord& record, uint64_t attachment_id);
// True if the guest's attachment or its successor is on `host`.
bool has_guest_on(const proto::VolumeRecord& record, const std::string& host);

// True if a guest on `host` may use the volume now, or without a further command. A destination
// serves before it is recorded, and a displaced guest until it is fenced. `destination` is that of
// the catalog, which includes an unrecorded direct handover.
bool may_be_used_on(const proto::VolumeRecord& record, const std::string& destination,
                    const std::string& host);

absl::Status make_unfenced_error(const proto::VolumeRecord& record, const std::string& host);
absl::Status make_unrecorded_switchover_error(const proto::VolumeRecord& record);

// Fails with kNotFound unless `expected_id` is zero or the id in `record`.
absl::Status check_volume_id(const proto::VolumeRecord& record, uint64_t expected_id);
absl::Status check_attach(const proto::AttachVolumeRequest& request, const HostView& host,
                          const proto::VolumeRecord& record);
absl::Status check_switchover(const proto::MigrateVolumeRequest& request,
                              const proto::VolumeRecord& record);
// Fails if `host` may not receive the guest of `record`.
absl::Status check_maintenance(const HostView& host, const proto::VolumeRecord& record,
                               bool is_abort);

}  // namespace remora::placement
