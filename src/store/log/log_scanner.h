#pragma once

#include <map>

#include "store/device/device.h"
#include "store/format/log_format.h"

namespace remora::store {

// The batches that follow a checkpoint, up to the first torn one.
struct RecoveredLog {
  std::vector<DecodedBatch> batches;
  LogCursor end;
};

// Reads the log from a checkpoint's cursor. It examines every block of a segment that is not known
// to be data, so it finds the batches behind a damaged one. They and the attestation show whether
// that one was durable.
class LogScanner {
 public:
  // `done` receives kDataLoss if a batch is missing below a recorded durable position.
  LogScanner(Device& device, const Geometry& geometry, const LogCursor& start,
             ResultCallback<RecoveredLog> done);

 private:
  void read_first_segment();
  void read_segment(SegmentIndex segment, uint64_t offset_blocks, SegmentIndex next_segment);
  // Sets `next_segment` if it finds a batch.
  absl::Status scan_blocks(Address address, Bytes blocks, SegmentIndex& next_segment);
  // Reads the external data of the batches that may be torn.
  void verify_external_data();
  void finish_verification(const absl::Status& status);
  absl::StatusOr<RecoveredLog> select_batches();

  Device& device_;
  Geometry geometry_;
  LogCursor start_;
  ResultCallback<RecoveredLog> done_;
  uint64_t durable_position_ = start_.position;  // The highest that is recorded.
  uint64_t pending_verification_count_ = 1;      // One is verify_external_data() itself.
  absl::Status verification_status_;
  std::map<uint64_t, DecodedBatch> batches_;  // By position.
};

}  // namespace remora::store
