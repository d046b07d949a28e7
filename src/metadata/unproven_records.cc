#include "metadata/unproven_records.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

namespace remora::metadata {

bool is_data_proven(const proto::VolumeRecord& record) {
  return !record.has_missing_proof() || record.missing_proof().is_data_current();
}

absl::Status check_record_is_proven(const proto::VolumeRecord& record) {
  if (!record.has_missing_proof()) return absl::OkStatus();
  const bool has_data = is_data_proven(record);
  return absl::FailedPreconditionError(fmt::format(
      "the recovered record of volume '{0}' is unproven: stores on {1} may hold {2}. Bring them "
      "back and repeat `remora metadata recover`; if they cannot return or were rolled back, add "
      "`--accept-unproven "
      "{0}`{3}, or use `remora volume {4}`",
      record.name(), absl::StrJoin(record.missing_proof().awaited_hosts(), ", "),
      has_data ? "a takeover that fenced its attachment" : "later writes",
      has_data ? "" : " (no effect if members on three hosts are missing)",
      has_data ? "attach --force" : "salvage"));
}

absl::Status check_record_is_claimable(const proto::VolumeRecord& record, bool is_forced) {
  return is_forced && is_data_proven(record) ? absl::OkStatus() : check_record_is_proven(record);
}

}  // namespace remora::metadata
