// The rows with retained versions: one for each page, and one for each chunk's zero page. A row may
// still have versions of deleted snapshots, which readers must ignore.
#pragma once

#include "store/format/map_rows.h"
#include "store/format/version_runs.h"

namespace remora::store {

// Returns the row of each of `ids`, ascending by key. It is empty if it does not exist. Fails as
// read_row() does.
absl::StatusOr<std::vector<VersionRuns>> read_history_rows(MapReader& reader,
                                                           const Geometry& geometry,
                                                           std::span<const PageId> ids);
// Replaces the row, or deletes it if `runs` is empty.
void write_history_row(MapBatch& batch, const PageId& id, const VersionRuns& runs);
// Adds `runs` to the row, where they replace those with equal keys.
void add_history_patch(MapBatch& batch, const PageId& id, const VersionRuns& runs);
// Applies `patches`, oldest first, to the message of a row. Returns false if one is malformed.
bool apply_history_patches(const RowKey& key, std::span<const std::string_view> patches,
                           proto::MapHistory& message);

}  // namespace remora::store
