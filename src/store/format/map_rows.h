// The rows of the map database. A key is a table's letter and two big-endian numbers. A value is a
// checksum that also covers the key, the format version, and a message of proto/store.proto.
#pragma once

#include <absl/status/statusor.h>

#include <vector>

#include "proto/store.pb.h"
#include "store/format/chunk_group.h"
#include "store/format/map_database.h"

namespace remora::store {

// Rows of versions 1 to 3 are read too.
inline constexpr uint32_t kMapFormatVersion = 4;

enum class Table : char {
  kCheckpoint = 'C',         // One StoreCheckpoint.
  kDeletionMarker = 'D',     // By replica id.
  kSegmentSummary = 'E',     // By segment.
  kChunkGroup = 'G',         // By replica key and group.
  kHistory = 'H',            // By replica key and page.
  kJournal = 'J',            // By slot.
  kSegmentGroup = 'L',       // By group.
  kDirectoryJournal = 'M',   // By checkpoint number.
  kDirectoryGroup = 'N',     // By replica key and group.
  kPage = 'P',               // By replica key and page. Only those outside the page log.
  kReplica = 'R',            // By replica key.
  kOldSegmentSummary = 'S',  // By segment and checkpoint number. Before format version 3.
  kReplicaUsage = 'T',       // One row.
  kSegmentUsage = 'U',       // By segment. Only in format version 1.
};

struct RowKey {
  Table table = Table::kCheckpoint;
  uint32_t owner = 0;
  uint64_t index = 0;
};

inline bool has_old_summaries(const proto::StoreCheckpoint& checkpoint) {
  return checkpoint.initial_map_version() < 3;
}
inline RowKey get_page_key(const PageId& id) { return {Table::kPage, id.replica_key, id.index}; }

std::string encode_key(const RowKey& key);
void put_row(MapBatch& batch, const RowKey& key, const google::protobuf::MessageLite& message);
void add_patch(MapBatch& batch, const RowKey& key, std::string patch);
void delete_row(MapBatch& batch, const RowKey& key);

// Everything below fails with kDataLoss for a malformed row, and with kFailedPrecondition for an
// intact row of an unknown format version.

absl::Status decode_value(const RowKey& key, std::string_view value,
                          google::protobuf::MessageLite& message);
// A row that does not exist reads as an empty message.
absl::Status read_row(MapReader& reader, const RowKey& key, google::protobuf::MessageLite& message);
// Parses each row of `table`, or only those of `owner`, into `message` and calls `visit`.
absl::Status scan_table(MapReader& reader, Table table, std::optional<uint32_t> owner,
                        google::protobuf::MessageLite& message,
                        absl::FunctionRef<absl::Status(const RowKey&)> visit);
absl::Status make_malformed_row_error(const RowKey& key);

// `page` is empty. `message` is scratch space, whose reuse saves allocations.
absl::Status decode_page(const RowKey& key, std::string_view value, proto::MapPage& message,
                         RunList& page);
void encode_page(const RunList& page, bool is_zero_page, proto::MapPage& message);
// Returns one patch with the effect of all, or nothing if one is malformed.
std::optional<std::string> combine_patches(std::string_view key,
                                           std::span<const std::string_view> patches);
// Returns the value of a page, a history row or a segment summary after `patches`. If one of the
// inputs is malformed, so is the result: the error belongs to the row's reader, not to a
// compaction.
std::string patch_row(std::string_view key, std::optional<std::string_view> value,
                      std::span<const std::string_view> patches);

bool has_summary_count(const proto::ChunkGroup& message, int count);
ChunkSummary decode_summary(const proto::ChunkGroup& message, int index);
void add_summary(proto::ChunkGroup& message, const ChunkSummary& summary);
absl::StatusOr<ChunkGroup> decode_group(const RowKey& key, const proto::ChunkGroup& message);
// Deletes the row of an empty group, and returns whether the row exists.
bool write_group(MapBatch& batch, const RowKey& key, const ChunkGroup& group);

}  // namespace remora::store
