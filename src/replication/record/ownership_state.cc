#include "replication/record/ownership_state.h"

namespace remora {

using enum OwnershipState;

OwnershipState get_ownership_state(const proto::VolumeRecord& record) {
  if (!record.has_attachment()) return kDetached;
  const bool is_takeover = record.opened_epoch() < record.epoch();
  if (record.attachment().is_internal()) return is_takeover ? kInternalTakeover : kInternalOwner;
  if (record.has_deputy()) return is_takeover ? kDeputyTakeover : kDeputyOwner;
  return is_takeover ? kGuestTakeover : kGuestOwner;
}

MigrationState get_migration_state(const proto::VolumeRecord& record) {
  if (!has_guest(record)) return MigrationState::kNone;
  if (record.has_successor() && !record.successor().is_abort()) return MigrationState::kPrepared;
  return record.has_predecessor() ? MigrationState::kMigrated : MigrationState::kNone;
}

bool has_guest(const proto::VolumeRecord& record) {
  switch (get_ownership_state(record)) {
    case kGuestTakeover:
    case kGuestOwner:
    case kDeputyTakeover:
    case kDeputyOwner:
      return true;
    case kDetached:
    case kInternalTakeover:
    case kInternalOwner:
      break;
  }
  return false;
}

bool has_running_takeover(const proto::VolumeRecord& record) {
  switch (get_ownership_state(record)) {
    case kGuestTakeover:
    case kDeputyTakeover:
    case kInternalTakeover:
      return true;
    case kDetached:
    case kGuestOwner:
    case kDeputyOwner:
    case kInternalOwner:
      break;
  }
  return false;
}

bool has_open_epoch(const proto::VolumeRecord& record) {
  return get_ownership_state(record) != kDetached && !has_running_takeover(record);
}

}  // namespace remora
