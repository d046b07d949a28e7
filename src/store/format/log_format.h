// The log on disk. A batch is one header block, which holds a BatchHeader and log records,
// followed by the data blocks of its AppendEntry records in order. The data of an *external* record
// is elsewhere, in a recycled segment.
#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <variant>
#include <vector>

#include "store/contract/store.h"
#include "store/format/geometry.h"

namespace remora::store {

// The same in data file versions 1 and 2, so that a log of either is replayed.
inline constexpr uint32_t kBatchFormatVersion = 1;

struct BatchHeader {
  uint32_t checksum = 0;  // Of the remaining fields and the records.
  uint32_t format_version = kBatchFormatVersion;
  // Secret, and drawn at each start. Neither guest data nor a batch of an earlier run has it.
  uint64_t nonce = 0;
  uint64_t position = 0;          // Counts batches.
  uint64_t durable_position = 0;  // All batches below it were durable at submission.
  Address address;                // Of this block.
  SegmentIndex next_segment = 0;  // Where the log continues after this segment.
  uint16_t record_bytes = 0;
  uint16_t data_block_count = 0;
};
static_assert(sizeof(BatchHeader) == 48 && PackedStruct<BatchHeader>);

inline constexpr size_t kMaxRecordBytes = kBlockBytes - sizeof(BatchHeader);

// Holds a BatchHeader of which only the nonce and the durable position count; see LogAttester.
inline constexpr Address kAttestationAddress(2);

// Where the next batch goes.
struct LogCursor {
  uint64_t nonce = 0;
  uint64_t position = 0;
  SegmentIndex segment = 0;
  uint32_t offset_blocks = 0;
  SegmentIndex next_segment = 0;
};

struct CreateEntry {
  ReplicaInfo info;
  Epoch promised_epoch;
};
struct DeleteEntry {
  int64_t revision = 0;
};
struct PromiseEntry {
  Epoch epoch;
};
struct PromoteEntry {
  uint64_t reserved = 0;
};
struct CommitEntry {
  Epoch epoch;
  Sequence through;
};
struct EndEpochEntry {
  Epoch epoch;
  Sequence end;
};
struct TrimEntry {
  Sequence through;
};
struct AppendEntry {
  RecordHeader header;
};
// The data of a fill is written outside the log and synced later. The next two entries are replayed
// only if a FillSyncedEntry of their replica with at least their `fill_number` follows.
struct FillRunEntry {
  uint64_t fill_number = 0;
  BlockIndex first_block;
  uint64_t block_count = 0;
  Sequence version;
  Address address;  // Zero for a zero run.
};
struct FillCoverageEntry {
  uint64_t fill_number = 0;
  ChunkIndex begin_chunk;
  ChunkIndex end_chunk;
  Sequence begin_sequence;
  Sequence end_sequence;
};
struct FillSyncedEntry {
  uint64_t fill_number = 0;
};

struct GrowEntry {
  uint64_t chunk_count = 0;
};
// One part of a label. A label's parts are consecutive records, and it changes with the last one.
struct LabelEntry {
  uint32_t label_bytes = 0;
  uint32_t offset_bytes = 0;
  std::array<char, 32> part{};
};
// One part of a SnapshotSet. Its parts are consecutive records, and it is merged with the last one.
struct SnapshotSetEntry {
  static constexpr uint32_t kPartSize = 4;

  Sequence decided_through;
  uint32_t snapshot_count = 0;
  uint32_t first_index = 0;
  std::array<Sequence, kPartSize> part{};
};
struct RenameEntry {
  ReplicaId new_id;
  int64_t revision = 0;  // Of the previous id's deletion marker.
};

// The index of an alternative is its type on disk: only append to this list.
using LogEntry =
    std::variant<CreateEntry, DeleteEntry, PromiseEntry, Release, PromoteEntry, CommitEntry,
                 EndEpochEntry, TrimEntry, AppendEntry, FillRunEntry, FillCoverageEntry,
                 FillSyncedEntry, GrowEntry, LabelEntry, SnapshotSetEntry, RenameEntry>;

// One mutation of one replica. On disk: a prefix, the entry, the address of external data, and a
// checksum per data block.
struct LogRecord {
  ReplicaKey replica_key = 0;
  LogEntry entry;
  std::span<const uint32_t> checksums;
  Address address;  // Of an AppendEntry's data. Stored only if `is_external`.
  bool is_external = false;
};

size_t get_encoded_size(const LogRecord& record);
void encode_record(const LogRecord& record, std::byte* destination);
// Completes a header block whose records are already encoded.
void encode_batch_header(BatchHeader header, MutableBytes block);

// Returns the header if `block` is an intact header block with this nonce, written at `address`.
std::optional<BatchHeader> decode_batch_header(Bytes block, uint64_t nonce, Address address);

// A batch's records, whose checksums point into `checksums`.
struct DecodedBatch {
  BatchHeader header;
  std::vector<LogRecord> records;
  std::vector<uint32_t> checksums;
  bool has_intact_data = true;  // decode_batch() does not verify external data.
};

// `blocks` starts with the block from which `header` was decoded. Fails with kDataLoss.
absl::StatusOr<DecodedBatch> decode_batch(const BatchHeader& header, Bytes blocks);

// True if each block of `data` matches its checksum.
bool verify_blocks(std::span<const uint32_t> checksums, Bytes data);

}  // namespace remora::store
