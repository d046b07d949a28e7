#include "store/segment_summary.h"

#include "base/status_macros.h"

namespace remora::store {

absl::StatusOr<std::vector<BlockReference>> read_segment_summary(MapReader& reader,
                                                                 const Geometry& geometry,
                                                                 SegmentIndex segment) {
  std::vector<BlockReference> references;
  proto::SegmentSummary summary;
  const auto add_references = [&](const RowKey& key) {
    const int extent_count = summary.replica_keys_size();
    if (extent_count != summary.first_blocks_size() || extent_count != summary.addresses_size() ||
        extent_count != summary.block_counts_size()) {
      return make_malformed_row_error(key);
    }
    for (int extent = 0; extent < extent_count; ++extent) {
      const Address address =
          geometry.get_address(segment, summary.addresses(extent) % geometry.segment_blocks);
      if (!geometry.is_data_extent(address, summary.block_counts(extent))) {
        return make_malformed_row_error(key);
      }
      for (uint64_t offset = 0; offset < summary.block_counts(extent); ++offset) {
        references.push_back({summary.replica_keys(extent),
                              BlockIndex(summary.first_blocks(extent) + offset), address + offset});
      }
    }
    return absl::OkStatus();
  };
  REMORA_RETURN_IF_ERROR(
      scan_table(reader, Table::kSegmentSummary, segment, summary, add_references));
  return references;
}

void add_to_summary(proto::SegmentSummary& summary, const Geometry& geometry,
                    const BlockReference& reference) {
  const uint64_t offset = reference.address.value() % geometry.segment_blocks;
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

}  // namespace remora::store
