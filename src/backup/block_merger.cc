#include "backup/block_merger.h"

#include "backup/zero_runs.h"
#include "base/status_macros.h"
#include "proto/conversions.h"
#include "replication/protocol/wire.h"

namespace remora::backup {
namespace {

constexpr uint64_t kMaxBlockCount = kMaxVolumeBytes / kBlockBytes;

Sequence get_covered_through(const proto::FillResponse& slice) {
  const auto coverage = decode_intervals<Sequence>(slice.coverage());
  return coverage.ok() ? coverage->find_first_missing(Sequence(1)) - 1 : Sequence();
}

absl::Status verify_blocks(std::span<const uint32_t> checksums, Bytes data) {
  for (const uint32_t checksum : checksums) {
    if (compute_checksum(data.first(kBlockBytes)) != checksum) {
      return absl::DataLossError("a received block does not match its checksum");
    }
    data = data.subspan(kBlockBytes);
  }
  return absl::OkStatus();
}

absl::Status verify_slice(const proto::FillResponse& slice, Bytes data) {
  uint64_t end_block = 0;
  uint64_t data_block_count = 0;
  for (const proto::BlockRun& run : slice.runs()) {
    if (run.first_block() < end_block || run.first_block() > kMaxBlockCount ||
        run.block_count() > kMaxBlockCount - run.first_block()) {
      return absl::InternalError(
          fmt::format("a slice has an invalid run at first_block={}", run.first_block()));
    }
    end_block = run.first_block() + run.block_count();
    if (!run.is_zero()) data_block_count += run.block_count();
  }
  const std::span<const uint32_t> checksums(slice.checksums().data(), slice.checksums_size());
  if (data.size() != data_block_count * kBlockBytes || checksums.size() != data_block_count) {
    return absl::InternalError(fmt::format("a slice has {} bytes and {} checksums for {} blocks",
                                           data.size(), checksums.size(), data_block_count));
  }
  return verify_blocks(checksums, data);
}

}  // namespace

void BlockMerger::start_pass(Sequence position) {
  position_ = position;
  recent_records_ = {};
}

absl::Status BlockMerger::apply_records(Bytes records, Bytes data) {
  while (!records.empty()) {
    const Bytes remaining_data = data;
    REMORA_ASSIGN_OR_RETURN(
        const auto descriptor,
        RecordDescriptor::consume(records, data, get_chunk_count(kMaxVolumeBytes)));
    const RecordView record =
        descriptor.make_view(remaining_data.first(remaining_data.size() - data.size()));
    const RecordHeader& header = record.header;
    if (header.sequence != position_ + 1) {
      return absl::InternalError(
          fmt::format("the tap sent sequence={} after sequence={}", header.sequence, position_));
    }
    if (header.kind == RecordKind::kData) {
      REMORA_RETURN_IF_ERROR(verify_blocks(record.checksums, record.data));
      REMORA_RETURN_IF_ERROR(write_sparse_blocks(header.first_block, record.data));
      record_write({header.first_block, header.sequence, record.checksums[0]});
    } else if (header.kind == RecordKind::kZero) {
      REMORA_RETURN_IF_ERROR(image_.zero_blocks(header.first_block, header.block_count));
    }
    ++position_;
    if (recent_records_.size() == kMaxRecentRecordCount) recent_records_.pop_front();
    recent_records_.push_back({header.first_block, header.first_block + header.block_count});
  }
  return absl::OkStatus();
}

bool BlockMerger::can_apply_slice(const proto::FillResponse& slice) const {
  return get_covered_through(slice) >= position_ - recent_records_.size();
}

void BlockMerger::record_versions(const proto::FillResponse& slice) {
  for (const proto::BlockRun& run : slice.runs())
    highest_slice_version_ = std::max(highest_slice_version_, Sequence(run.version()));
}

absl::Status BlockMerger::apply_slice(const proto::FillResponse& slice, Bytes data) {
  REMORA_RETURN_IF_ERROR(verify_slice(slice, data));
  if (slice.runs().empty()) return absl::OkStatus();
  record_versions(slice);
  BlockSet data_blocks;
  BlockSet zero_blocks;
  int checksum_index = 0;
  for (const proto::BlockRun& run : slice.runs()) {
    const BlockIndex block(run.first_block());
    const Sequence version(run.version());
    (run.is_zero() ? zero_blocks : data_blocks).add(block, block + run.block_count());
    if (run.is_zero() || run.block_count() == 0) continue;
    record_write({block, version, slice.checksums(checksum_index)});
    checksum_index += static_cast<int>(run.block_count());
  }
  const BlockSet superseded_blocks = find_blocks_written_after(
      get_covered_through(slice),
      {BlockIndex(slice.runs(0).first_block()), BlockIndex(slice.end_block())});
  zero_blocks.remove(superseded_blocks);
  for (const auto& [begin, end] : zero_blocks.intervals()) {
    REMORA_RETURN_IF_ERROR(image_.zero_blocks(begin, end - begin));
  }
  for (const BlockSet::Interval& extent : data_blocks.intervals()) {
    BlockSet current_blocks(extent.begin, extent.end);
    current_blocks.remove(superseded_blocks);
    for (const auto& [begin, end] : current_blocks.intervals()) {
      REMORA_RETURN_IF_ERROR(write_sparse_blocks(
          begin, data.subspan((begin - extent.begin) * kBlockBytes, (end - begin) * kBlockBytes)));
    }
    data = data.subspan((extent.end - extent.begin) * kBlockBytes);
  }
  return absl::OkStatus();
}

BlockSet BlockMerger::find_blocks_written_after(Sequence sequence, BlockSet::Interval range) const {
  BlockSet blocks;
  for (; sequence < position_; ++sequence) {
    const auto& [begin, end] = recent_records_[recent_records_.size() - (position_ - sequence)];
    if (begin < range.end && end > range.begin) blocks.add(begin, end);
  }
  return blocks;
}

void BlockMerger::record_write(const ExportPoint::NewestWrite& write) {
  if (write.version > newest_write_.version) newest_write_ = write;
}

absl::Status BlockMerger::write_sparse_blocks(BlockIndex first_block, Bytes data) {
  return split_zero_runs(first_block, data, [this](BlockIndex block, Bytes run, bool is_zero) {
    return is_zero ? image_.zero_blocks(block, run.size() / kBlockBytes)
                   : image_.write_blocks(block, run);
  });
}

}  // namespace remora::backup
