// The durable state of the replicas on one device. Thread ownership: one event loop.
//
// A mutation is visible to every later call as soon as its method returns, and becomes durable
// later. A crash keeps, for each replica, a prefix of its mutations in call order, which includes
// all that precede a completed append() or flush(). Two exceptions: write_blocks() and
// add_coverage() may be lost until a later flush() completes, without holding back other
// mutations; and add_coverage() never survives without the write_blocks() that completed before it.
//
// Callers validate what they receive from peers: a range outside the replica is a failed check, and
// so is a record whose stamp is not below its sequence.
//
// Snapshots (snapshot_set.h). A replica keeps each block's highest version in each interval. The
// highest of all is *current*, and the others are *retained*. The result does not depend on the
// order of records and fills, provided that callers meet these obligations:
//
// 1. Before a replica receives a version, it knows the last snapshot below it, or its deletion. So
//    every record has a stamp (record.h), which neither a deletion nor a new owner lowers. A
//    fill's source calls get_snapshots() after it has listed and read, and its target passes that
//    set to merge_snapshots() before write_blocks(), write_damaged_block() and add_coverage().
//    Otherwise the snapshot may silently lose versions.
// 2. A set lists every undeleted snapshot up to its `decided_through`, which is a committed
//    sequence. That includes a snapshot whose creation may still succeed.
// 3. A chunk covers a sequence only if each block that it wrote has a version from that sequence to
//    the end of its interval. So a fill uses list_versions() and read_versions(), and adds coverage
//    after the chunk's last version. list_blocks() and read_blocks() omit retained versions.
// 4. The store does not know whether a snapshot is complete here. A block is valid at `snapshot` if
//    its version is at least Coverage::find_last_gap(chunk, snapshot).
#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/callback.h"
#include "base/chunk_bitmap.h"
#include "io/io_error.h"
#include "store/contract/coverage.h"
#include "store/contract/record.h"
#include "store/contract/snapshot_set.h"

namespace remora {

// The most blocks of one read or write_blocks(). A write of this size opens at most two segments.
inline constexpr uint64_t kMaxSliceBlocks = 4 * kMaxTransferBlocks;
using BlockMask = std::bitset<kMaxSliceBlocks>;

// Consecutive blocks that one record wrote.
struct BlockRun {
  BlockIndex first_block;
  uint64_t block_count = 0;
  Sequence version;
  bool is_zero = false;
};

struct BlockVersion {
  BlockIndex block;
  Sequence version;

  auto operator<=>(const BlockVersion&) const = default;
};

struct BlockListing {
  std::vector<BlockRun> runs;  // By first block and version. Disjoint, except in list_versions().
  BlockIndex end_block;        // Of the listed prefix; above the first block.
};

// Views are valid during the callback only.
struct BlockData {
  Bytes data;  // All requested blocks in order. Zeroed and unwritten blocks are zeros.
  std::span<const Sequence> versions;   // One per block; zero if it was never written.
  std::span<const uint32_t> checksums;  // One per block; zero if it has no stored data.
  BlockMask stored_mask{};              // Bit i is set if block i has stored data.
  std::span<const Buffer> buffers{};    // One with `data`. The receiver may keep a reference.
};

struct Release {
  Epoch epoch;  // Zero if the replica has seen no release.
  Sequence sequence;
  AttachmentId successor_id;
};

struct EpochTail {
  Epoch epoch;
  SequenceSet sequences;
};

// Background reads yield the device and the store's thread to guests' requests.
enum class ReadPriority : uint8_t { kGuest, kBackground };

struct ReplicaInfo {
  ReplicaId id;
  VolumeId volume_id;
  uint64_t chunk_count = 0;  // Only grows.
};

struct StoreUsage;

// Every completion runs, with kDeleted or kDeviceFailed if need be, unless the store is closed or
// destroyed.
class Replica {
 public:
  using Completion = Callback<void(IoError)>;

  virtual ~Replica() = default;

  virtual const ReplicaInfo& get_info() const = 0;
  virtual Epoch get_promised_epoch() const = 0;
  // The highest sequence passed to commit() or end_epoch(). May regress in a crash, to no less
  // than its value at the last durable append() or flush().
  virtual Sequence get_commit_point() const = 0;
  virtual const Coverage& get_coverage() const = 0;
  virtual std::vector<EpochTail> get_tails() const = 0;  // Non-empty ones, by ascending epoch.
  virtual Release get_release() const = 0;
  virtual bool is_promoted() const = 0;
  // The chunks that have a current version with data. May include zeroed ones until the next
  // checkpoint.
  virtual const ChunkBitmap& get_data_chunks() const = 0;
  // Of the current and retained versions with data. May count overwritten and zeroed ones until the
  // next checkpoint, and those of deleted snapshots until they are freed.
  virtual uint64_t estimate_live_bytes() const = 0;
  // The part of that which is not current, as of the last checkpoint.
  virtual uint64_t estimate_retained_bytes() const = 0;
  // Divides that by the oldest snapshot that contains each version. Omits snapshots without any.
  // If the replica learns a snapshot after a later one, that one may keep counting its versions.
  virtual std::map<Sequence, uint64_t> estimate_snapshot_bytes() const = 0;
  // Whether a promoted replica should take no further data. Overwrites need no space after the next
  // checkpoint, so a nearly full store stops only the replicas that have grown since it became so,
  // also across restarts. Together, the allowances take a third of the store's margin; appends in
  // flight take the rest. Call it with the store's usage whenever the replica may have grown.
  virtual bool exceeds_allowance(const StoreUsage& usage) = 0;
  // The current and retained versions that failed verification in a read, in cleaning or in a
  // scrub, in ascending order. A mark ends when its version is repaired or no longer kept.
  virtual std::vector<BlockVersion> get_damaged_versions() const = 0;
  // The blocks of those versions.
  virtual const BlockSet& get_damaged_blocks() const = 0;
  virtual const SnapshotSet& get_snapshots() const = 0;

  // Empty until set_label().
  virtual const std::string& get_label() const = 0;

  // Replaces the label with a non-empty one, which is opaque. Needs no free space.
  virtual void set_label(std::string_view label) = 0;
  // Applies SnapshotSet::merge_set(), atomically. Needs no free space, and writes nothing if the
  // set does not change. The versions that only deleted snapshots contain disappear at once. Their
  // space is freed in the background, which continues after a restart.
  virtual void merge_snapshots(const SnapshotSet& snapshots) = 0;
  // These five ignore values that are not newer, and need no free space.
  // New chunks are unwritten, and cover the sequences that every chunk covers. Stops at the
  // largest volume size.
  virtual void grow(uint64_t chunk_count) = 0;
  virtual void raise_promised_epoch(Epoch epoch) = 0;
  virtual void merge_release(const Release& release) = 0;  // The higher epoch wins.
  virtual void mark_promoted() = 0;
  // Applies the tail records of `epoch` up to `through`: a block takes the record's version if
  // that is higher, and every chunk's coverage gains the sequence. Runs for every write, and starts
  // no disk write by itself. A record first adds its stamp to the snapshots, unless it is deleted.
  virtual void commit(Epoch epoch, Sequence through) = 0;
  // commit(epoch, end), then drops the remaining tail records of `epoch`.
  virtual void end_epoch(Epoch epoch, Sequence end) = 0;
  // Removes coverage and tail records up to `through`. May drop any block with such a version, and
  // frees the chunks that have no newer block, in the background. A later mutation with such a
  // version, or mark_promoted(), ends that for them. Never called after mark_promoted().
  virtual void trim(Sequence through) = 0;

  // Copies `record` to the tail, and merges a release. If the tail has that epoch and sequence, the
  // store verifies its copy instead, and rewrites a corrupt one or passes the error to `done`.
  // A write or read of that copy in the same boot and promised epoch counts as its verification.
  // `done` runs when it is durable. If the result is an error, nothing changed and `done` never
  // runs. Records without data may use the space reserve. Allocates nothing in steady state.
  // A replica whose changes outrun the checkpoints is slowed down by delaying `done`, here and in
  // write_blocks(). The appends of one replica complete in order.
  virtual IoError append(const RecordView& record, Completion done) = 0;
  // `done` runs when every earlier mutation is durable; without I/O if they already are.
  virtual void flush(Completion done) = 0;

  // Reads a tail record and verifies it. Fails with kOutdated if the tail does not have it.
  virtual void read_tail(Epoch epoch, Sequence sequence,
                         Callback<void(IoError, const RecordView&)> done) = 0;
  // Reads and verifies up to kMaxSliceBlocks blocks, in ascending order, each at least as new as
  // at the call. That includes committed blocks that are not yet durable here. Fails with
  // kOutdated, before reading data, if a version is below `min_version`.
  virtual void read_blocks(std::span<const BlockIndex> blocks, Sequence min_version,
                           ReadPriority priority,
                           Callback<void(IoError, const BlockData&)> done) = 0;
  // Lists the blocks of a prefix of the non-empty `blocks` whose version is at least `min_version`
  // (above zero), each at least as new as at the call. The prefix ends at a bound of `blocks` or at
  // a chunk boundary. The store bounds the work, and skips chunks without such a version in memory,
  // so that a thin or barely changed volume is listed in few calls.
  virtual void list_blocks(const BlockSet& blocks, Sequence min_version,
                           Callback<void(IoError, BlockListing)> done) = 0;

  // These two are read_blocks() and list_blocks() for each block's highest version up to
  // `snapshot`. They also fail with kOutdated if get_snapshots() lacks `snapshot` when the blocks
  // are looked up.
  virtual void read_snapshot_blocks(Sequence snapshot, std::span<const BlockIndex> blocks,
                                    Sequence min_version, ReadPriority priority,
                                    Callback<void(IoError, const BlockData&)> done) = 0;
  // With `min_version` one above an earlier snapshot, lists the difference between the two, and
  // reads only the map of chunks that were written after the earlier one. The prefix may end at any
  // block.
  virtual void list_snapshot_blocks(Sequence snapshot, const BlockSet& blocks, Sequence min_version,
                                    Callback<void(IoError, BlockListing)> done) = 0;
  // list_blocks() with retained versions too. A version that existed at the call is listed, or a
  // higher one of its interval. The prefix may end at any block.
  virtual void list_versions(const BlockSet& blocks, Sequence min_version,
                             Callback<void(IoError, BlockListing)> done) = 0;
  // For each of up to kMaxSliceBlocks `versions`, in ascending order, reads the block's highest
  // version in the same interval. A block may occur repeatedly. Fails with kOutdated if that
  // version is below the requested one, as after a trim.
  virtual void read_versions(std::span<const BlockVersion> versions, ReadPriority priority,
                             Callback<void(IoError, const BlockData&)> done) = 0;

  // Merges committed blocks from a fill: in each interval a higher version wins, and an equal
  // version replaces a damaged one. Runs may overlap, in any order. `checksums` and `data` hold the
  // at most kMaxSliceBlocks blocks of the non-zero runs. The store keeps a reference to `data`,
  // which must not change. The blocks are visible when `done` runs. If one does not match its
  // checksum, none is merged, and the result is kDamaged.
  virtual void write_blocks(std::span<const BlockRun> runs, std::span<const uint32_t> checksums,
                            const Buffer& data, Completion done) = 0;
  // Records that `block` has `version` but that its data is unavailable, as a damaged block. A
  // stored version of its interval that is at least as high stays. Like any damage mark, this one
  // is durable only after a checkpoint; a read of the block fails in any case.
  virtual void write_damaged_block(BlockIndex block, Sequence version, Completion done) = 0;
  virtual void add_coverage(ChunkIndex begin_chunk, ChunkIndex end_chunk,
                            const SequenceSet& sequences) = 0;
};

// What is durable on the device. The log position never decreases within one store id.
struct StoreWatermark {
  StoreId store_id;
  uint64_t boot_count = 0;
  uint64_t log_position = 0;
};

struct StoreUsage {
  uint64_t capacity_bytes = 0;
  uint64_t live_bytes = 0;       // May count overwritten blocks until the next checkpoint.
  uint64_t available_bytes = 0;  // The live data that may be added before it is nearly full.
  // The data file or the map cannot grow (ENOSPC). Nothing is available until space is freed.
  bool is_file_system_full = false;
  // The map's file system is short of space, and `available_bytes` excludes what the map may
  // borrow.
  bool is_limited_by_map = false;
  // A replica that has been complete mostly lacks overwrites, and its catch-up frees the spares'
  // space. So its fills continue in a nearly full store, until this is false.
  bool has_space_for_catch_up = false;
  // The uncommitted data that each replica's owner may have. The store still accepts that much for
  // every replica once it is nearly full, because a refused record blocks all later ones.
  uint64_t append_window_bytes = UINT64_MAX;
  uint64_t retained_bytes = 0;  // Part of `live_bytes`; see Replica::estimate_retained_bytes().

  // Appends with data will soon be refused. Owners stop sequencing them, and copies stop.
  bool is_nearly_full() const { return available_bytes == 0; }
  // A new replica leaves a margin, so that it never stops the writes of the store's other volumes.
  bool has_space_for_copies() const { return available_bytes > capacity_bytes / 32; }
};

// For metrics. The counts start when the store opens.
struct StoreActivity {
  uint64_t read_bytes = 0;  // Of the data file, as is the next.
  uint64_t written_bytes = 0;
  uint64_t read_error_count = 0;
  uint64_t filled_bytes = 0;   // Accepted by write_blocks().
  uint64_t cleaned_bytes = 0;  // Of whole segments.
  uint64_t map_written_bytes = 0;
  uint64_t appended_bytes = 0;   // Accepted by append().
  uint64_t recycled_bytes = 0;   // Appended data that has overwritten garbage.
  uint64_t discarded_bytes = 0;  // Of free segments.
  uint64_t throttled_write_count = 0;
  double cleaning_pressure = 0;  // From 0 while cleaning is idle to 1 at its full speed.
  bool is_unresponsive = false;  // The data file has stopped completing requests.
};

// The marker that delete_replica() leaves.
struct DeletedReplica {
  ReplicaId id;
  VolumeId volume_id;
  int64_t revision = 0;  // Zero if the deletion was replayed from a log that has no revisions.

  bool operator==(const DeletedReplica&) const = default;
};

// Each format gives a store a new id.
class Store {
 public:
  virtual ~Store() = default;

  virtual StoreWatermark get_watermark() const = 0;
  virtual StoreUsage get_usage() const = 0;
  virtual StoreActivity get_activity() const = 0;
  // Not OK after a failed write or sync, and kDataLoss once the map has turned out to be corrupt,
  // which it may when the store opens. From then on every operation fails with kDeviceFailed.
  virtual absl::Status get_health() const = 0;
  // Makes one synced write that changes no state. `done` does not run while the device hangs.
  virtual void probe_device(StatusCallback done) = 0;
  virtual void set_boot_count(uint64_t boot_count, StatusCallback done) = 0;
  // The two steps of a clean shutdown, both optional. After the first, the next start need not
  // replay earlier mutations.
  virtual void write_checkpoint(StatusCallback done) = 0;
  // When `done` runs, the next start cannot mistake damage to what was durable at the call for a
  // torn write, and the store's memory has been returned to the kernel. From the call on, the store
  // may only be destroyed.
  virtual void close(Callback<void()> done) = 0;

  virtual std::vector<Replica*> get_replicas() = 0;  // By ascending id.
  virtual Replica* find_replica(ReplicaId id) = 0;
  // The creation is the replica's first mutation. Reserves no space.
  virtual Replica& create_replica(const ReplicaInfo& info, Epoch promised_epoch) = 0;
  // Invalidates the replica's pointer at once. `done` runs when the deletion is durable, also if
  // the replica did not exist. Works on a full store. If it existed, a marker with `revision`
  // becomes durable with the deletion, and is kept for the life of the store.
  virtual void delete_replica(ReplicaId id, int64_t revision, Replica::Completion done) = 0;
  // Gives the existing replica `id` the unused `new_id`, and clears is_promoted(). The same
  // mutation leaves a marker for `id`, as delete_replica() does. Invalidates the replica's pointer.
  virtual Replica& rename_replica(ReplicaId id, ReplicaId new_id, int64_t revision) = 0;
  virtual std::vector<DeletedReplica> get_deleted_replicas() const = 0;  // By ascending id.
};

}  // namespace remora
