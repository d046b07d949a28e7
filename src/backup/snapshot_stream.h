// The stream of `snapshot send` and `snapshot receive`. docs/snapshot-streams.md specifies it.
#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "backup/image_writer.h"
#include "base/callback.h"

namespace remora::backup {

struct StreamHeader {
  std::string snapshot_name;
  uint64_t size_bytes = 0;
  uint64_t content_id = 0;
  uint64_t base_content_id = 0;   // Zero in a full stream.
  uint64_t data_block_count = 0;  // Of all data frames. Zero also if unknown.

  bool operator==(const StreamHeader&) const = default;
};

// Unlike other ImageWriters, it needs disjoint blocks in ascending order, after write_header().
class StreamWriter final : public ImageWriter {
 public:
  using Sink = Callback<absl::Status(Bytes)>;

  explicit StreamWriter(Sink write_bytes) : write_bytes_(std::move(write_bytes)) {}

  absl::Status write_header(const StreamHeader& header);
  absl::Status write_blocks(BlockIndex first_block, Bytes data) override;
  absl::Status zero_blocks(BlockIndex first_block, uint64_t block_count) override;
  absl::Status finish_image(const ExportPoint& point) override;

 private:
  absl::Status write_frame(uint32_t kind, BlockIndex first_block, uint64_t block_count,
                           Bytes payload);

  Sink write_bytes_;
  std::string buffer_;
  uint32_t checksum_ = 0;
};

// Fails with kDataLoss if the stream is truncated or corrupt, and with kInvalidArgument if it is
// not one of a known version. It passes on only frames that it has verified.
class StreamReader {
 public:
  // Fills the buffer. Returns a smaller byte count only at the end of the input.
  using Source = Callback<absl::StatusOr<size_t>(MutableBytes)>;

  explicit StreamReader(Source read_bytes) : read_bytes_(std::move(read_bytes)) {}

  absl::StatusOr<StreamHeader> read_header();
  // Reads the rest of the input. Does not call finish_image().
  absl::Status copy_blocks(ImageWriter& image);

 private:
  struct FrameHeader;

  absl::Status read_exactly(MutableBytes bytes);
  // Leaves the frame's payload in `payload_`.
  absl::StatusOr<FrameHeader> read_frame();
  absl::Status make_corruption_error(std::string_view cause) const;

  friend StreamWriter;

  Source read_bytes_;
  std::string payload_;
  uint64_t offset_bytes_ = 0;
  uint64_t volume_block_count_ = 0;
  uint32_t checksum_ = 0;
};

}  // namespace remora::backup
