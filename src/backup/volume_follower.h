#pragma once

#include "backup/base_comparison.h"
#include "backup/block_merger.h"
#include "backup/slice_reader.h"

namespace remora::backup {

struct ExportTarget {
  std::string volume_name;
  ExportPoint base;  // What `image` holds at the start. For a full export, only the volume id.
  ImageWriter* image = nullptr;
  const ImageReader* base_image = nullptr;    // Not used by a full export.
  uint64_t base_owner_process_id = 0;         // From the base's ExportResult.
  const ImageReader* parent_image = nullptr;  // Of a clone. A full export's `image` starts with it.
};

struct ExportResult {
  ExportPoint point;
  // The random id of the daemon that opened `point.epoch`, or zero if it is unknown. A rollback of
  // the cluster repeats epochs and sequences, but not with the same daemon.
  uint64_t owner_process_id = 0;
  uint64_t copied_bytes = 0;    // From the members.
  uint64_t streamed_bytes = 0;  // From the owners' taps.
  int pass_count = 0;
};

absl::Status make_importing_error(const std::string& volume_name);

// Brings one image up to date with its volume, and keeps it so. A pass opens the owner's tap, and
// copies the blocks that changed between the image's position and the tap's start. If the tap
// fails, the pass finishes without it, and another one follows. A detached volume needs no tap.
class VolumeFollower final : private SliceReader::Listener {
 public:
  // Starts the first pass.
  VolumeFollower(ExportContext& context, ExportTarget target);

  // The image is the volume's state at one sequence, get_host_time_ns() was read after every
  // volume's pass had started, and no stop has been requested.
  bool can_stop() const;
  // Applies only the records that committed before `time_ns`, which is above get_host_time_ns().
  // If that fails, a new pass starts.
  void stop_before(int64_t time_ns);
  void cancel_stop();
  bool is_stopping() const { return state_ == State::kStopping; }
  bool is_stopped() const { return state_ == State::kStopped; }
  // Requires is_stopped().
  absl::StatusOr<ExportResult> finish_image();

  // Empty unless the tap of a guest's attachment is open.
  const std::string& get_guest_host() const { return guest_host_; }
  // That host's clock at its last response.
  int64_t get_host_time_ns() const { return host_time_ns_; }
  uint64_t get_size_bytes() const { return result_.point.size_bytes; }
  // Of the first pass.
  uint64_t get_scanned_bytes() const;

 private:
  enum class State : uint8_t { kOpening, kCheckingBase, kCopying, kFollowing, kStopping, kStopped };

  bool handle_slice(BlockIndex first_block, const proto::FillResponse& slice, Bytes data) override;
  void handle_missing_sources() override;

  void read_record(ResultCallback<proto::VolumeRecord> done);
  void open_stream();
  void open_tap(const proto::VolumeRecord& record);
  void start_pass(const proto::VolumeRecord& record, Sequence position);
  // Whether `record` contradicts the previous pass.
  bool is_rolled_back(const proto::VolumeRecord& record) const;
  BlockSet::Interval get_block_range() const;
  void compare_base(Callback<void()> done);
  void finish_pass();
  void poll_tap();
  void confirm_stop();
  void handle_records(const proto::ReadTapResponse& response, Bytes data);
  void call_tap(Callback<void(const proto::ReadTapResponse&, Bytes)> on_success);
  void handle_stream_failure(const absl::Status& status);
  void reject_base(const std::string& cause);

  ExportContext& context_;
  const ExportTarget target_;
  BlockMerger merger_;
  SliceReader slices_;
  std::unique_ptr<BaseComparison> comparison_;
  State state_ = State::kOpening;
  ExportResult result_;
  Instant next_record_read_time_;
  Epoch pass_epoch_;
  uint64_t pass_owner_process_id_ = 0;

  std::shared_ptr<rpc::Channel> tap_channel_;  // Null without a tap.
  proto::ReadTapRequest tap_request_;
  std::string guest_host_;
  bool has_internal_owner_ = false;  // In the last record.
  int64_t host_time_ns_ = 0;
  Instant host_time_request_time_;
  bool has_stream_failed_ = false;  // In this pass.
  int overflow_count_ = 0;
  Timer stream_timer_;
  Lifetime stream_lifetime_;
  Lifetime lifetime_;
};

}  // namespace remora::backup
