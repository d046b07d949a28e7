#include "backup/snapshot_stream.h"

#include <array>

#include "base/status_macros.h"
#include "metadata/names.h"
#include "metadata/volume_settings.h"

namespace remora::backup {
namespace {

constexpr std::string_view kMagic = "RMRASNAP";
constexpr uint64_t kVersion = 1;
constexpr uint64_t kMaxPayloadBytes = kMiB;
constexpr size_t kOutputBatchBytes = 128 * kKiB;

enum FrameKind : uint8_t { kHeaderFrame = 1, kDataFrame, kZeroFrame, kEndFrame };

// The snapshot's name follows.
struct HeaderPayload {
  uint64_t size_bytes;
  uint64_t content_id;
  uint64_t base_content_id;
};

}  // namespace

struct StreamReader::FrameHeader {
  uint32_t kind = 0;
  uint32_t payload_bytes = 0;
  uint64_t first_block = 0;
  uint64_t block_count = 0;
};

absl::Status StreamWriter::write_frame(uint32_t kind, BlockIndex first_block, uint64_t block_count,
                                       Bytes payload) {
  const StreamReader::FrameHeader header{kind, static_cast<uint32_t>(payload.size()),
                                         first_block.value(), block_count};
  checksum_ = compute_checksum(payload, compute_checksum(view_struct(header), checksum_));
  for (const Bytes bytes : {view_struct(header), payload, view_struct(checksum_)})
    append_bytes(bytes, buffer_);
  if (kind != kEndFrame && buffer_.size() < kOutputBatchBytes) return absl::OkStatus();
  REMORA_RETURN_IF_ERROR(write_bytes_(view_text(buffer_)));
  buffer_.clear();
  return absl::OkStatus();
}

absl::Status StreamWriter::write_header(const StreamHeader& header) {
  buffer_ = kMagic;
  append_bytes(view_struct(kVersion), buffer_);
  std::string payload;
  append_bytes(
      view_struct(HeaderPayload{header.size_bytes, header.content_id, header.base_content_id}),
      payload);
  return write_frame(kHeaderFrame, {}, header.data_block_count,
                     view_text(payload + header.snapshot_name));
}

absl::Status StreamWriter::write_blocks(BlockIndex first_block, Bytes data) {
  for (uint64_t offset_bytes = 0; offset_bytes < data.size(); offset_bytes += kMaxPayloadBytes) {
    const Bytes part =
        data.subspan(offset_bytes, std::min(kMaxPayloadBytes, data.size() - offset_bytes));
    REMORA_RETURN_IF_ERROR(write_frame(kDataFrame, first_block + offset_bytes / kBlockBytes,
                                       part.size() / kBlockBytes, part));
  }
  return absl::OkStatus();
}

absl::Status StreamWriter::zero_blocks(BlockIndex first_block, uint64_t block_count) {
  return write_frame(kZeroFrame, first_block, block_count, {});
}

absl::Status StreamWriter::finish_image(const ExportPoint& /*point*/) {
  return write_frame(kEndFrame, {}, 0, {});
}

absl::Status StreamReader::make_corruption_error(std::string_view cause) const {
  return absl::DataLossError(
      fmt::format("the stream is corrupt before offset_bytes={}: {}", offset_bytes_, cause));
}

absl::Status StreamReader::read_exactly(MutableBytes bytes) {
  REMORA_ASSIGN_OR_RETURN(const size_t size_bytes, read_bytes_(bytes));
  offset_bytes_ += size_bytes;
  if (size_bytes == bytes.size()) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("the stream is truncated at offset_bytes={}", offset_bytes_));
}

absl::StatusOr<StreamReader::FrameHeader> StreamReader::read_frame() {
  FrameHeader header;
  REMORA_RETURN_IF_ERROR(read_exactly(view_mutable_struct(header)));
  if (header.payload_bytes > kMaxPayloadBytes)
    return make_corruption_error(
        fmt::format("payload_bytes={} exceeds {}", header.payload_bytes, kMaxPayloadBytes));
  payload_.resize(header.payload_bytes);
  REMORA_RETURN_IF_ERROR(read_exactly(std::as_writable_bytes(std::span(payload_))));
  uint32_t stored_checksum = 0;
  REMORA_RETURN_IF_ERROR(read_exactly(view_mutable_struct(stored_checksum)));
  checksum_ =
      compute_checksum(view_text(payload_), compute_checksum(view_struct(header), checksum_));
  if (checksum_ != stored_checksum)
    return make_corruption_error("a frame does not match its checksum");
  return header;
}

absl::StatusOr<StreamHeader> StreamReader::read_header() {
  std::array<std::byte, kMagic.size()> magic{};
  REMORA_RETURN_IF_ERROR(read_exactly(magic));
  if (!std::ranges::equal(magic, view_text(kMagic)))
    return absl::InvalidArgumentError("the input is not a stream of `snapshot send`");
  uint64_t version = 0;
  REMORA_RETURN_IF_ERROR(read_exactly(view_mutable_struct(version)));
  if (version != kVersion)
    return absl::InvalidArgumentError(
        fmt::format("the stream has version={}, expected {}", version, kVersion));
  REMORA_ASSIGN_OR_RETURN(const FrameHeader frame, read_frame());
  Bytes payload = view_text(payload_);
  const auto fields = consume_struct<HeaderPayload>(payload);
  if (frame.kind != kHeaderFrame || !fields || fields->content_id == 0)
    return make_corruption_error("its first frame is not a valid header");
  StreamHeader header{payload_.substr(sizeof(HeaderPayload)), fields->size_bytes,
                      fields->content_id, fields->base_content_id, frame.block_count};
  REMORA_RETURN_IF_ERROR(metadata::validate_volume_size(header.size_bytes));
  REMORA_RETURN_IF_ERROR(metadata::validate_snapshot_name(header.snapshot_name));
  volume_block_count_ = divide_rounding_up(header.size_bytes, kBlockBytes);
  if (header.data_block_count > volume_block_count_) {
    return make_corruption_error(fmt::format("data_block_count={} exceeds the volume's {} blocks",
                                             header.data_block_count, volume_block_count_));
  }
  return header;
}

absl::Status StreamReader::copy_blocks(ImageWriter& image) {
  for (uint64_t next_block = 0;;) {
    REMORA_ASSIGN_OR_RETURN(const FrameHeader frame, read_frame());
    if (frame.kind == kEndFrame) break;
    const bool is_data = frame.kind == kDataFrame;
    if ((!is_data && frame.kind != kZeroFrame) || frame.first_block < next_block ||
        frame.first_block >= volume_block_count_ || frame.block_count == 0 ||
        frame.block_count > volume_block_count_ - frame.first_block ||
        frame.payload_bytes != (is_data ? frame.block_count * kBlockBytes : 0)) {
      return make_corruption_error(
          fmt::format("invalid frame with kind={}, first_block={} and block_count={}", frame.kind,
                      frame.first_block, frame.block_count));
    }
    const BlockIndex first_block(frame.first_block);
    REMORA_RETURN_IF_ERROR(is_data ? image.write_blocks(first_block, view_text(payload_))
                                   : image.zero_blocks(first_block, frame.block_count));
    next_block = frame.first_block + frame.block_count;
  }
  std::byte extra{};
  REMORA_ASSIGN_OR_RETURN(const size_t extra_bytes, read_bytes_({&extra, 1}));
  return extra_bytes == 0 ? absl::OkStatus() : make_corruption_error("data follows its last frame");
}

}  // namespace remora::backup
