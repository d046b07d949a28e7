#include "store/format/segment_summary.h"

#include "base/status_macros.h"

namespace remora::store {
namespace {

// Returns false if `summary` is malformed.
bool decode_added_blocks(const proto::SegmentSummary& summary, const Geometry& geometry,
                         SegmentIndex segment, std::vector<BlockReference>& references) {
  const int extent_count = summary.replica_keys_size();
  if (extent_count != summary.first_blocks_size() || extent_count != summary.addresses_size() ||
      extent_count != summary.block_counts_size()) {
    return false;
  }
  auto checksum = summary.checksums().begin();
  for (int extent = 0; extent < extent_count; ++extent) {
    const Address address =
        geometry.get_address(segment, summary.addresses(extent) % geometry.segment_blocks);
    if (!geometry.is_data_extent(address, summary.block_counts(extent))) return false;
    for (uint64_t offset = 0; offset < summary.block_counts(extent); ++offset) {
      references.push_back({.replica_key = summary.replica_keys(extent),
                            .block = BlockIndex(summary.first_blocks(extent) + offset),
                            .address = address + offset});
      if (checksum != summary.checksums().end()) references.back().checksum = *checksum++;
    }
  }
  return true;
}

// Returns false if `summary` is malformed.
bool remove_freed_blocks(const proto::SegmentSummary& summary, const Geometry& geometry,
                         std::vector<BlockReference>& references) {
  std::vector<bool> is_freed(geometry.segment_blocks);
  for (const uint64_t extent : summary.freed_extents()) {
    const uint64_t first = extent % geometry.segment_blocks;
    const uint64_t last = first + (extent / geometry.segment_blocks);
    if (last >= geometry.segment_blocks) return false;
    for (uint64_t offset = first; offset <= last; ++offset) is_freed[offset] = true;
  }
  std::erase_if(references, [&](const BlockReference& reference) -> bool {
    return is_freed[geometry.get_offset(reference.address)];
  });
  return true;
}

void encode_added_block(proto::SegmentSummary& summary, uint64_t offset,
                        const BlockReference& reference) {
  summary.add_checksums(reference.checksum.value_or(0));
  if (const int last = summary.replica_keys_size() - 1; last >= 0) {
    const uint32_t block_count = summary.block_counts(last);
    if (summary.replica_keys(last) == reference.replica_key &&
        summary.first_blocks(last) + block_count == reference.block.value() &&
        summary.addresses(last) + block_count == offset) {
      summary.set_block_counts(last, block_count + 1);
      return;
    }
  }
  summary.add_replica_keys(reference.replica_key);
  summary.add_first_blocks(reference.block.value());
  summary.add_addresses(offset);
  summary.add_block_counts(1);
}

void encode_freed_block(proto::SegmentSummary& summary, uint64_t offset, uint64_t segment_blocks) {
  auto& extents = *summary.mutable_freed_extents();
  if (!extents.empty()) {
    uint64_t& last = *extents.rbegin();
    if ((last % segment_blocks) + (last / segment_blocks) + 1 == offset) {
      last += segment_blocks;
      return;
    }
  }
  extents.Add(offset);
}

absl::Status delete_old_summaries(SegmentIndex segment, MapReader& reader, MapBatch& batch) {
  proto::SegmentSummary summary;
  return scan_table(reader, Table::kOldSegmentSummary, segment, summary, [&](const RowKey& key) {
    delete_row(batch, key);
    return absl::OkStatus();
  });
}

}  // namespace

absl::StatusOr<std::vector<BlockReference>> read_segment_summary(MapReader& reader,
                                                                 const Geometry& geometry,
                                                                 SegmentIndex segment,
                                                                 bool includes_old_formats) {
  std::vector<BlockReference> references;
  proto::SegmentSummary summary;
  const auto add_references = [&](const RowKey& key) {
    return decode_added_blocks(summary, geometry, segment, references)
               ? absl::OkStatus()
               : make_malformed_row_error(key);
  };
  if (includes_old_formats) {
    REMORA_RETURN_IF_ERROR(
        scan_table(reader, Table::kOldSegmentSummary, segment, summary, add_references));
  }
  const RowKey key{Table::kSegmentSummary, 0, segment};
  REMORA_RETURN_IF_ERROR(read_row(reader, key, summary));
  REMORA_RETURN_IF_ERROR(add_references(key));
  if (!remove_freed_blocks(summary, geometry, references)) return make_malformed_row_error(key);
  return references;
}

absl::StatusOr<LiveBlockCounts> SegmentChanges::write_rows(ResidentRows& rows,
                                                           bool includes_old_formats,
                                                           MapReader& reader, MapBatch& batch) {
  std::ranges::sort(added_, {}, &BlockReference::address);
  std::ranges::sort(freed_);
  const Address sentinel(geometry_.get_block_count());
  added_.push_back({.address = sentinel});
  freed_.push_back(sentinel);
  auto added = added_.begin();
  auto freed = freed_.begin();
  LiveBlockCounts counts;
  proto::SegmentSummary summary;
  while (std::min(added->address, *freed) != sentinel) {
    const SegmentIndex segment = geometry_.get_segment(std::min(added->address, *freed));
    const Address end = geometry_.get_address(segment + 1);
    const std::vector<uint32_t>& old_counts = rows.get_segment_blocks();
    int64_t live_blocks = segment < old_counts.size() ? old_counts[segment] : 0;
    summary.Clear();
    // A recycled block must not inherit the freed extent of its predecessor at that offset.
    const bool is_rewritten = live_blocks > 0 && added->address < end && !includes_old_formats;
    if (is_rewritten) {
      REMORA_ASSIGN_OR_RETURN(const std::vector<BlockReference> references,
                              read_segment_summary(reader, geometry_, segment, false));
      for (const BlockReference& reference : references)
        encode_added_block(summary, geometry_.get_offset(reference.address), reference);
    }
    for (; added->address < end; ++added, ++live_blocks) {
      encode_added_block(summary, geometry_.get_offset(added->address), *added);
    }
    for (; *freed < end; ++freed, --live_blocks) {
      encode_freed_block(summary, geometry_.get_offset(*freed), geometry_.segment_blocks);
    }
    if (live_blocks < 0 || std::cmp_greater(live_blocks, geometry_.segment_blocks)) {
      return absl::DataLossError(
          fmt::format("segment {} would have {} live blocks", segment, live_blocks));
    }
    counts.emplace_back(segment, live_blocks);
    rows.set_segment_blocks(segment, live_blocks);
    const RowKey key{Table::kSegmentSummary, 0, segment};
    if (live_blocks > 0) {
      is_rewritten ? put_row(batch, key, summary)
                   : add_patch(batch, key, summary.SerializeAsString());
      continue;
    }
    delete_row(batch, key);
    if (includes_old_formats) REMORA_RETURN_IF_ERROR(delete_old_summaries(segment, reader, batch));
  }
  return counts;
}

}  // namespace remora::store
