// Waits until a volume's hosts have stored a change that etcd has, so that a recovery of the
// metadata keeps it. See docs/recovery.md.
#pragma once

#include "placement/control/context.h"

namespace remora::placement {

enum class ChangeKind : uint8_t {
  kSettings,
  kSnapshots,  // Needs three witness hosts, as a write does.
  // No change yet. Proves that the record has every confirmed change to its snapshots. A change to
  // a record that lacks one, after a rollback of etcd, would delete the snapshots that it omits.
  kSnapshotsBase,
  kDeletion,
  kForcedDeletion,  // Waits only for the hosts that answer.
};

// `volume` has the new settings, or is the last record before the deletion. Fails with kUnknown if
// too few hosts confirm the change, which stays in effect. A deletion is also stored on hosts
// without a member, until three hosts have it.
void confirm_change(Context context, const Lifetime& lifetime, VersionedVolume volume,
                    ChangeKind kind, StatusCallback done);

// Fails with kFailedPrecondition if a member has a change to the snapshots, or an epoch, that
// `volume` lacks, after a rollback of etcd. Unless `is_forced`, it also fails if three members do
// not answer, since they may have such a change. Unlike kSnapshotsBase it creates no replica.
void check_for_lost_snapshots(Context context, const VersionedVolume& volume, bool is_forced,
                              StatusCallback done);

}  // namespace remora::placement
