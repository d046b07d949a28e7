#include "placement/commands/slice_comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "proto/conversions.h"

namespace remora::placement {
namespace {

const Slice::Extent& find_extent(const Slice& slice, BlockIndex block) {
  return *std::ranges::upper_bound(slice.extents, block, {}, &Slice::Extent::end_block);
}

// Returns what is wrong with `slice`, given what `other` stores at `block`.
std::optional<std::string> find_problem(const Slice& slice, const Slice& other, BlockIndex block) {
  const Slice::Extent& extent = find_extent(slice, block);
  const Slice::Extent& other_extent = find_extent(other, block);
  if (extent.version < other_extent.version && slice.coverage.contains(other_extent.version)) {
    return fmt::format("block {}: {} has version {} but claims to cover version {}, which {} has",
                       block, slice.host, extent.version, other_extent.version, other.host);
  }
  const bool is_same_content =
      extent.has_data == other_extent.has_data && extent.checksum == other_extent.checksum;
  if (extent.version == other_extent.version && !is_same_content && slice.host < other.host) {
    return fmt::format("block {}: {} and {} store different data for version {}", block, slice.host,
                       other.host, extent.version);
  }
  return std::nullopt;
}

}  // namespace

absl::StatusOr<Slice> decode_slice(std::string host, const proto::FillResponse& response,
                                   BlockIndex first_block, BlockIndex end_block) {
  const auto make_error = [&](const char* cause) {
    return absl::InternalError(
        fmt::format("malformed slice for blocks [{}, {}): {}", first_block, end_block, cause));
  };
  const BlockIndex slice_end(response.end_block());
  if (slice_end <= first_block || slice_end > end_block) return make_error("invalid end_block");
  auto coverage = decode_intervals<Sequence>(response.coverage());
  if (!coverage.ok()) return make_error("invalid coverage");

  Slice slice{std::move(host), *std::move(coverage), {}};
  BlockIndex position = first_block;
  auto checksum = response.checksums().begin();
  for (const proto::BlockRun& run : response.runs()) {
    const BlockIndex run_begin(run.first_block());
    if (run_begin < position || run_begin >= slice_end || run.block_count() == 0 ||
        run.block_count() > slice_end - run_begin) {
      return make_error("a run is empty, out of order or out of range");
    }
    if (position < run_begin) slice.extents.push_back({.end_block = run_begin});
    position = run_begin + run.block_count();
    if (run.is_zero()) {
      slice.extents.push_back({.end_block = position, .version = Sequence(run.version())});
      continue;
    }
    for (BlockIndex block = run_begin; block < position; ++block) {
      if (checksum == response.checksums().end()) return make_error("too few checksums");
      slice.extents.push_back({block + 1, Sequence(run.version()), true, *checksum++});
    }
  }
  if (checksum != response.checksums().end()) return make_error("too many checksums");
  if (position < slice_end) slice.extents.push_back({.end_block = slice_end});
  return slice;
}

Comparison compare_slices(std::span<const Slice* const> slices, BlockIndex first_block,
                          BlockIndex end_block) {
  Comparison comparison;
  for (BlockIndex block = first_block; block < end_block;) {
    BlockIndex next_block = end_block;
    bool has_data = false;
    for (const Slice* slice : slices) {
      const Slice::Extent& extent = find_extent(*slice, block);
      next_block = std::min(next_block, extent.end_block);
      has_data |= extent.has_data;
      for (const Slice* other : slices) {
        if (auto problem = find_problem(*slice, *other, block)) {
          comparison.problems.push_back(*std::move(problem));
        }
      }
    }
    if (has_data) ++comparison.data_block_count;
    block = next_block;
  }
  return comparison;
}

}  // namespace remora::placement
