#include "store/format/version_runs.h"

#include <algorithm>
#include <numeric>

namespace remora::store {

void append_page_runs(VersionRuns& runs, PageIndex index, const RunList& page) {
  const BlockIndex origin = get_page_origin(index);
  for (const RunList::Run& run : page.get_runs()) {
    runs.push_back({origin + run.begin, origin + run.end, run.entry});
  }
}

void append_zero_extent(VersionRuns& runs, ChunkIndex chunk, Sequence zero_version) {
  if (zero_version == Sequence()) return;
  runs.push_back({get_first_block(chunk), get_first_block(chunk + 1), {.version = zero_version}});
}

void append_delta_zeros(VersionRuns& runs, ChunkIndex chunk, const MapDelta& delta) {
  if (const ChunkChange* change = delta.find_change(chunk)) {
    append_page_runs(runs, get_zero_page(chunk), change->zero_runs);
  }
  for (const auto& [key, end] : find_retained(delta.retained_zeros, chunk)) {
    runs.push_back({key.first, end, {.version = key.second}});
  }
}

VersionRuns sort_runs(const VersionRuns& runs) {
  std::vector<size_t> indexes(runs.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {},
                    [&](size_t index) { return std::pair(runs[index].get_key(), index); });
  VersionRuns sorted;
  for (const size_t index : indexes) {
    if (!sorted.empty() && sorted.back().get_key() == runs[index].get_key()) sorted.pop_back();
    sorted.push_back(runs[index]);
  }
  return sorted;
}

VersionRuns resolve_runs(const VersionRuns& runs, const SnapshotSet& snapshots) {
  std::vector<BlockIndex> bounds;
  for (const VersionRun& run : runs) bounds.insert(bounds.end(), {run.begin, run.end});
  std::ranges::sort(bounds);
  bounds.erase(std::ranges::unique(bounds).begin(), bounds.end());
  VersionRuns parts;
  for (const VersionRun& run : runs) {
    for (auto bound = std::ranges::lower_bound(bounds, run.begin); *bound < run.end; ++bound) {
      parts.push_back({*bound, *std::next(bound), run.entry});
    }
  }
  VersionRuns resolved;
  for (const VersionRun& part : sort_runs(parts)) {
    if (!resolved.empty() && resolved.back().begin == part.begin &&
        !snapshots.retains_version(resolved.back().entry.version, part.entry.version)) {
      resolved.pop_back();
    }
    resolved.push_back(part);
  }
  return resolved;
}

VersionRuns coalesce_runs(VersionRuns runs) {
  std::ranges::sort(runs, {},
                    [](const VersionRun& run) { return std::pair(run.entry.version, run.begin); });
  VersionRuns joined;
  for (const VersionRun& run : runs) {
    if (!joined.empty() && joined.back().end == run.begin && joined.back().entry == run.entry) {
      joined.back().end = run.end;
    } else {
      joined.push_back(run);
    }
  }
  std::ranges::sort(joined, {}, &VersionRun::get_key);
  return joined;
}

std::span<const VersionRun> find_block_versions(const VersionRuns& runs, BlockIndex block) {
  return {std::ranges::upper_bound(runs, block, {}, &VersionRun::end),
          std::ranges::upper_bound(runs, block, {}, &VersionRun::begin)};
}

BlockEntry find_entry(const VersionRuns& runs, BlockIndex block, Sequence max_version) {
  BlockEntry entry;
  for (const VersionRun& run : find_block_versions(runs, block)) {
    if (run.entry.version <= max_version) entry = run.entry;
  }
  return entry;
}

}  // namespace remora::store
