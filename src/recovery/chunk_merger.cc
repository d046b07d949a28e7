#include "recovery/chunk_merger.h"

#include <algorithm>

#include "base/status_macros.h"
#include "proto/conversions.h"

namespace remora::recovery {

absl::Status ChunkMerger::copy_chunk(ChunkIndex chunk, RangeWriter write_range) {
  first_block_ = get_first_block(chunk);
  blocks_.fill({});
  std::vector<Source> sources;
  Source united;
  for (const SalvageSurvey::Survivor& survivor : survey_.survivors) {
    Source& source = sources.emplace_back(survivor.coverage.get_run(chunk).sequences);
    if (chunk >= survivor.end_chunk) continue;
    // The request has no chunk_count, to which the replica would grow.
    proto::FillRequest request;
    *request.mutable_source() = survivor.address;
    request.set_first_block(first_block_.value());
    request.set_end_block(get_first_block(chunk + 1).value());
    *request.mutable_known_versions() = encode_intervals(united.coverage);
    *request.mutable_damaged_blocks() = encode_intervals(united.damaged_blocks);
    request.set_purpose(proto::FILL_PURPOSE_REPAIR);
    REMORA_RETURN_IF_ERROR(merge_range(survivor.member.host(), request, source.damaged_blocks));
    united.coverage.add(source.coverage);
    united.damaged_blocks.add(source.damaged_blocks);
  }
  for (const auto& [header, data] : survey_.tail_records) {
    merge_run(header.first_block, header.block_count, header.sequence, data);
  }
  for (const auto& [begin, end] : united.damaged_blocks.intervals()) {
    for (BlockIndex block = begin; block < end; ++block) {
      if (!is_superseded(block, sources)) unreadable_blocks_.add(block, block + 1);
    }
  }
  return write_blocks(write_range);
}

absl::Status ChunkMerger::merge_range(const std::string& host, proto::FillRequest request,
                                      BlockSet& damaged_blocks) {
  while (request.first_block() < request.end_block()) {
    const auto reply = read_surveyed_slice(reader_, survey_, host, request);
    if (reply.ok()) {
      REMORA_RETURN_IF_ERROR(merge_slice(reply->message, reply->data));
      request.set_first_block(reply->message.end_block());
      continue;
    }
    if (!absl::IsDataLoss(reply.status())) return reply.status();
    const uint64_t block_count = request.end_block() - request.first_block();
    if (block_count == 1) {
      damaged_blocks.add(BlockIndex(request.first_block()), BlockIndex(request.end_block()));
      break;
    }
    // One damaged block fails its whole slice, so bisect the range.
    proto::FillRequest first_half = request;
    first_half.set_end_block(request.first_block() + block_count / 2);
    REMORA_RETURN_IF_ERROR(merge_range(host, first_half, damaged_blocks));
    request.set_first_block(first_half.end_block());
  }
  return absl::OkStatus();
}

absl::Status ChunkMerger::merge_slice(const proto::FillResponse& slice, std::string_view data) {
  for (const proto::BlockRun& run : slice.runs()) {
    if (!run.is_zero() && run.block_count() > data.size() / kBlockBytes) {
      return absl::InternalError(
          fmt::format("a slice lacks the data of block {}", run.first_block()));
    }
    const size_t size_bytes = run.is_zero() ? 0 : run.block_count() * kBlockBytes;
    merge_run(BlockIndex(run.first_block()), run.block_count(), Sequence(run.version()),
              data.substr(0, size_bytes));
    data.remove_prefix(size_bytes);
  }
  return absl::OkStatus();
}

void ChunkMerger::merge_run(BlockIndex first_block, uint64_t block_count, Sequence version,
                            std::string_view data) {
  const BlockIndex end_block = std::min(first_block + block_count, first_block_ + kBlocksPerChunk);
  for (BlockIndex block = std::max(first_block, first_block_); block < end_block; ++block) {
    const size_t index = block - first_block_;
    if (version <= blocks_[index].version) continue;
    blocks_[index] = {version, !data.empty()};
    if (data.empty()) continue;
    data.copy(&data_[index * kBlockBytes], kBlockBytes, (block - first_block) * kBlockBytes);
  }
}

// A damaged block's version is unknown, so the intact copies must prove that theirs is the last.
bool ChunkMerger::is_superseded(BlockIndex damaged_block,
                                const std::vector<Source>& sources) const {
  SequenceSet sequences = survey_.tail_sequences;
  for (const Source& source : sources) {
    if (!source.damaged_blocks.contains(damaged_block)) sequences.add(source.coverage);
  }
  return sequences.contains(blocks_[damaged_block - first_block_].version + 1, survey_.end + 1);
}

BlockSet ChunkMerger::get_unwritten_blocks() const {
  BlockSet blocks;
  for (size_t index = 0; index < blocks_.size(); ++index) {
    if (blocks_[index].version == Sequence())
      blocks.add(first_block_ + index, first_block_ + index + 1);
  }
  return blocks;
}

absl::Status ChunkMerger::write_blocks(RangeWriter write_range) const {
  const uint64_t chunk_offset_bytes = first_block_.value() * kBlockBytes;
  const auto data = std::string_view(data_).substr(0, survey_.size_bytes - chunk_offset_bytes);
  for (size_t begin = 0; begin * kBlockBytes < data.size();) {
    size_t end = begin;
    while (end < blocks_.size() && blocks_[end].has_data) ++end;
    if (end > begin) {
      REMORA_RETURN_IF_ERROR(
          write_range(chunk_offset_bytes + begin * kBlockBytes,
                      data.substr(begin * kBlockBytes, (end - begin) * kBlockBytes)));
    }
    begin = end + 1;
  }
  return absl::OkStatus();
}

}  // namespace remora::recovery
