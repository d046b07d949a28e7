#include "replication/protocol/wire.h"

#include <algorithm>

namespace remora {
namespace {

absl::Status check_range(BlockIndex first_block, uint64_t block_count, uint64_t max_block_count,
                         uint64_t chunk_count) {
  const uint64_t volume_block_count = chunk_count * kBlocksPerChunk;
  if (block_count == 0 || block_count > max_block_count) {
    return absl::InvalidArgumentError(
        fmt::format("block_count={} is outside 1..{}", block_count, max_block_count));
  }
  if (block_count > volume_block_count || first_block.value() > volume_block_count - block_count) {
    return absl::InvalidArgumentError(
        fmt::format("first_block={} with block_count={} exceeds the volume's {} blocks",
                    first_block, block_count, volume_block_count));
  }
  return absl::OkStatus();
}

absl::Status check_data_range(BlockIndex first_block, uint64_t block_count, uint64_t chunk_count) {
  const uint64_t blocks_to_chunk_end = kBlocksPerChunk - first_block.value() % kBlocksPerChunk;
  return check_range(first_block, block_count, std::min(kMaxTransferBlocks, blocks_to_chunk_end),
                     chunk_count);
}

absl::Status check_record_header(const RecordHeader& header, uint64_t chunk_count) {
  if (header.epoch == Epoch() || header.sequence == Sequence() || header.sequence > kMaxSequence) {
    return absl::InvalidArgumentError(
        fmt::format("record has epoch={} and sequence={}", header.epoch, header.sequence));
  }
  if (header.get_snapshot_stamp() >= header.sequence) {
    return absl::InvalidArgumentError(fmt::format("record has sequence={} and snapshot_stamp={}",
                                                  header.sequence, header.get_snapshot_stamp()));
  }
  switch (header.kind) {
    case RecordKind::kData:
      return check_data_range(header.first_block, header.block_count, chunk_count);
    case RecordKind::kZero:
      return check_range(header.first_block, header.block_count, kMaxZeroBlocks, chunk_count);
    case RecordKind::kRelease:
      if (header.first_block == BlockIndex() && header.block_count == 0) return absl::OkStatus();
      return absl::InvalidArgumentError("release record has a block range");
  }
  return absl::InvalidArgumentError(
      fmt::format("record kind={} is unknown", static_cast<uint32_t>(header.kind)));
}

}  // namespace

ReplicaAddress decode_address(const proto::ReplicaAddress& message) {
  return {VolumeId(message.volume_id()), ReplicaId(message.replica_id()),
          StoreId(message.store_id())};
}

absl::StatusOr<RequestHeader> consume_request_header(Bytes& body) {
  const auto header = consume_struct<RequestHeader>(body);
  if (header && header->commit_point <= kMaxSequence) return *header;
  return absl::InvalidArgumentError("request header is truncated or malformed");
}

RecordDescriptor RecordDescriptor::copy_from(const RecordView& record) {
  RecordDescriptor descriptor{record.header};
  std::ranges::copy(record.checksums, descriptor.checksums.begin());
  return descriptor;
}

absl::StatusOr<RecordDescriptor> RecordDescriptor::decode(Bytes encoded, Bytes data,
                                                          uint64_t chunk_count) {
  absl::StatusOr<RecordDescriptor> descriptor = consume(encoded, data, chunk_count);
  if (!descriptor.ok() || (encoded.empty() && data.empty())) return descriptor;
  return absl::InvalidArgumentError(fmt::format(
      "record is followed by {} checksum bytes and {} data bytes", encoded.size(), data.size()));
}

absl::StatusOr<RecordDescriptor> RecordDescriptor::consume(Bytes& encoded, Bytes& data,
                                                           uint64_t chunk_count) {
  const auto header = consume_struct<RecordHeader>(encoded);
  if (!header) return absl::InvalidArgumentError("record header is truncated");
  if (absl::Status status = check_record_header(*header, chunk_count); !status.ok()) return status;
  const uint64_t block_count = header->get_data_block_count();
  if (encoded.size() < block_count * sizeof(uint32_t) || data.size() < block_count * kBlockBytes) {
    return absl::InvalidArgumentError(
        fmt::format("record has {} checksum bytes and {} data bytes for {} data blocks",
                    encoded.size(), data.size(), block_count));
  }
  RecordDescriptor descriptor{*header};
  std::ranges::copy(encoded.first(block_count * sizeof(uint32_t)),
                    std::as_writable_bytes(std::span(descriptor.checksums)).begin());
  encoded = encoded.subspan(block_count * sizeof(uint32_t));
  data = data.subspan(block_count * kBlockBytes);
  return descriptor;
}

Bytes RecordDescriptor::encode() const {
  return view_struct(*this).first(sizeof header + header.get_data_block_count() * sizeof(uint32_t));
}

RecordView RecordDescriptor::make_view(Bytes data) const {
  return {header, std::span(checksums).first(header.get_data_block_count()), data};
}

absl::StatusOr<ReadQuery> ReadQuery::decode(Bytes encoded, uint64_t chunk_count) {
  const auto query = consume_struct<ReadQuery>(encoded);
  if (!query || !encoded.empty()) return absl::InvalidArgumentError("read query has a wrong size");
  absl::Status status;
  if (query->kind == ReadKind::kData) {
    status = check_data_range(query->first_block, query->block_count, chunk_count);
  } else if (query->kind == ReadKind::kExtents) {
    status = check_range(query->first_block, query->block_count, UINT64_MAX, chunk_count);
  } else {
    status = absl::InvalidArgumentError(
        fmt::format("read kind={} is unknown", static_cast<uint64_t>(query->kind)));
  }
  if (!status.ok()) return status;
  return *query;
}

bool ReadQuery::is_valid_result(Bytes result) const {
  if (kind == ReadKind::kData)
    return result.size() ==
           block_count * kBlockBytes + (marks_unwritten != 0 ? sizeof(uint64_t) : 0);
  uint64_t remaining_count = block_count;
  while (const auto extent = consume_struct<BlockExtent>(result)) {
    if (extent->block_count == 0 || extent->block_count > remaining_count) return false;
    remaining_count -= extent->block_count;
  }
  return result.empty() && remaining_count < block_count;
}

absl::Status convert_to_status(IoError error) {
  switch (error) {
    case IoError::kNone:
      return absl::OkStatus();
    case IoError::kNoSpace:
      return absl::ResourceExhaustedError("the store has no free space");
    case IoError::kDamaged:
      return absl::DataLossError("a stored block does not match its checksum");
    case IoError::kOutdated:
      return absl::OutOfRangeError(
          "the replica lacks the requested version, or has just dropped it");
    case IoError::kDeleted:
      return absl::NotFoundError("the replica was deleted");
    case IoError::kDeviceFailed:
      return absl::UnavailableError("the store's device has failed");
    case IoError::kQueueFull:
      return absl::UnavailableError("the store's queue is full");
    case IoError::kNotOwner:
      break;
  }
  return absl::UnavailableError("the attachment has ended");
}

}  // namespace remora
