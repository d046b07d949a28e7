#include "store/replica/block_reader.h"

#include <algorithm>

#include "base/check.h"

namespace remora::store {
namespace {

// Reading this many unneeded blocks costs less than another request.
constexpr uint64_t kMaxGapBlocks = 4;
static_assert(kMaxSliceBlocks <= UINT8_MAX, "an index into a read is a uint8_t");

// Bit i is set if block i of `data` does not match `entries[i]`.
BlockMask find_damaged_blocks(std::span<const BlockEntry> entries, Bytes data) {
  BlockMask damaged_mask{};
  for (size_t index = 0; index < entries.size(); ++index) {
    if (entries[index].has_data() &&
        compute_checksum(data.subspan(index * kBlockBytes, kBlockBytes)) != entries[index].checksum)
      damaged_mask.set(index);
  }
  return damaged_mask;
}

// What the task of a bulk read accesses.
struct BulkRead {
  absl::InlinedVector<BlockEntry, kMaxTransferBlocks> entries;
  Buffer buffer;
  // The blocks that are read elsewhere, each with its index in `buffer`.
  std::vector<std::pair<Buffer, uint8_t>> staged_blocks{};
  BlockMask damaged_mask{};

  void verify_blocks() {
    for (const auto& [block, index] : staged_blocks)
      copy_bytes(block.bytes(), buffer.data() + (index * kBlockBytes));
    damaged_mask = find_damaged_blocks(entries, buffer.bytes());
  }
};

}  // namespace

void BlockReader::read_blocks(ReplicaState& state, std::span<const BlockIndex> blocks,
                              Sequence min_version, ReadPriority priority, ReadCallback done) {
  start_read(state, add_read(state, std::move(done)), blocks, min_version, priority);
}

void BlockReader::read_snapshot_blocks(ReplicaState& state, Sequence snapshot,
                                       std::span<const BlockIndex> blocks, Sequence min_version,
                                       ReadPriority priority, ReadCallback done) {
  const auto read = add_read(state, std::move(done));
  read->sequences.assign(blocks.size(), snapshot);
  read->snapshot = snapshot;
  start_read(state, read, blocks, min_version, priority);
}

void BlockReader::read_versions(ReplicaState& state, std::span<const BlockVersion> versions,
                                ReadPriority priority, ReadCallback done) {
  const auto read = add_read(state, std::move(done));
  absl::InlinedVector<BlockIndex, kMaxSliceBlocks> blocks;
  read->sequences.reserve(versions.size());
  for (const auto& [block, version] : versions) {
    blocks.push_back(block);
    read->sequences.push_back(version);
  }
  start_read(state, read, blocks, Sequence(), priority);
}

void BlockReader::start_read(ReplicaState& state, ReadIterator read,
                             std::span<const BlockIndex> blocks, Sequence min_version,
                             ReadPriority priority) {
  REMORA_CHECK_LE(blocks.size(), kMaxSliceBlocks);
  REMORA_CHECK(blocks.empty() || get_chunk(blocks.back()).value() < state.get_info().chunk_count);
  read->priority = priority;
  read->blocks.assign(blocks.begin(), blocks.end());
  look_up_entries(read, min_version, state.get_map().get_drop_count());
}

void BlockReader::look_up_entries(ReadIterator read, Sequence min_version, uint64_t drop_count) {
  replicas_.load_blocks(read->replica_key, read->blocks,
                        [=, this](IoError error, ReplicaState* state) {
                          if (error != IoError::kNone) {
                            fail_read(read, error);
                            return;
                          }
                          read->entries.resize(read->blocks.size());
                          state->get_map().look_up_blocks(read->blocks, read->entries);
                          if (read->sequences.empty())
                            return read_unless_outdated(read, *state, min_version, drop_count);
                          look_up_history(read, *state, min_version, drop_count);
                        });
}

void BlockReader::look_up_history(ReadIterator read, ReplicaState& state, Sequence min_version,
                                  uint64_t drop_count) {
  const auto is_in_interval = [&](const BlockEntry& entry, Sequence sequence) {
    return entry.version <= state.get_snapshots().get_interval_end(sequence);
  };
  if (std::ranges::equal(read->entries, read->sequences, is_in_interval)) {
    return read_unless_outdated(read, state, min_version, drop_count);
  }
  versions_.load_versions(
      read->replica_key, {.blocks = make_block_set(read->blocks), .snapshot = read->snapshot},
      [=, this](IoError error, ReplicaState* loaded, const FoundVersions& found) {
        if (error != IoError::kNone) return fail_read(read, error);
        for (size_t index = 0; index < read->blocks.size(); ++index) {
          const Sequence interval_end =
              loaded->get_snapshots().get_interval_end(read->sequences[index]);
          read->entries[index] = find_entry(found.runs, read->blocks[index], interval_end);
        }
        read_unless_outdated(read, *loaded, min_version, drop_count);
      });
}

void BlockReader::read_unless_outdated(ReadIterator read, ReplicaState& state, Sequence min_version,
                                       uint64_t drop_count) {
  // A trim during the load may have dropped the versions that the caller relies on.
  bool is_outdated = state.get_map().get_drop_count() != drop_count;
  for (const BlockEntry& entry : read->entries) is_outdated |= entry.version < min_version;
  if (read->snapshot) {
    is_outdated |= !state.get_snapshots().contains(*read->snapshot);
  } else {
    for (size_t index = 0; index < read->sequences.size(); ++index) {
      is_outdated |= read->entries[index].version < read->sequences[index];
    }
  }
  is_outdated ? fail_read(read, IoError::kOutdated) : read_entries(read);
}

void BlockReader::read_tail(ReplicaState& state, Epoch epoch, Sequence sequence,
                            Callback<void(IoError, const RecordView&)> done) {
  const TailRecord* record = state.find_tail_record(epoch, sequence);
  const auto read =
      add_read(state, [this, key = state.get_key(), promised_epoch = state.get_promised_epoch(),
                       header = record == nullptr ? RecordHeader() : record->header,
                       done = std::move(done)](IoError error, const BlockData& data) mutable {
        if (ReplicaState* current = replicas_.find_replica(key)) {
          current->set_verified_epoch(
              header, error == IoError::kNone ? std::optional(promised_epoch) : std::nullopt);
        }
        done(error, {header, data.checksums, data.data});
      });
  if (record == nullptr) {
    fail_read(read, IoError::kOutdated);
    return;
  }
  for (uint64_t offset = 0; offset < record->header.get_data_block_count(); ++offset) {
    read->entries.push_back(record->get_entry(offset));
  }
  read_entries(read);
}

BlockReader::ReadIterator BlockReader::add_read(const ReplicaState& state, ReadCallback done) {
  const auto read = reads_.emplace(reads_.end());
  read->replica_key = state.get_key();
  read->done = std::move(done);
  return read;
}

void BlockReader::read_entries(ReadIterator read) {
  const auto& entries = read->entries;
  auto& indexes = read->disk_indexes;
  read->buffer = Buffer(entries.size() * kBlockBytes);
  for (uint32_t index = 0; index < entries.size(); ++index) {
    const BlockEntry& entry = entries[index];
    std::byte* const destination = read->buffer.data() + (index * kBlockBytes);
    if (!entry.has_data()) {
      std::memset(destination, 0, kBlockBytes);
    } else if (const Bytes pending = log_.find_pending_block(entry.address); !pending.empty()) {
      std::memcpy(destination, pending.data(), kBlockBytes);
    } else {
      segments_.pin(geometry_.get_segment(entry.address));
      indexes.push_back(index);
    }
  }
  std::ranges::sort(indexes, {}, [&](uint8_t index) { return entries[index].address; });
  if (indexes.empty()) return device_.defer([this, read] { verify_entries(read); });
  read->priority == ReadPriority::kBackground ? read_in_bulk(read) : read_extents(read);
}

template <class Function>
void BlockReader::for_each_extent(const Read& read, Function visit) const {
  const auto& indexes = read.disk_indexes;
  for (size_t begin = 0, end = 1; begin < indexes.size(); ++end) {
    if (end < std::min(indexes.size(), begin + kMaxTransferBlocks)) {
      const Address last = read.entries[indexes[end - 1]].address;
      const Address next = read.entries[indexes[end]].address;
      // A gap in another segment may never have been written.
      if (next - last <= 1 || (next - last <= 1 + kMaxGapBlocks &&
                               geometry_.get_segment(last) == geometry_.get_segment(next)))
        continue;
    }
    visit(std::exchange(begin, end), end);
  }
}

BlockReader::Extent BlockReader::make_extent(const Read& read, uint8_t begin, uint8_t end) {
  const std::span indexes = std::span(read.disk_indexes).subspan(begin, end - begin);
  const Address address = read.entries[indexes.front()].address;
  const uint64_t block_count = read.entries[indexes.back()].address - address + 1;
  // A read may name one address twice, so the first and the last address prove nothing.
  const auto is_discontiguous = [&](uint8_t index, uint8_t next_index) {
    return next_index != index + 1 ||
           read.entries[next_index].address != read.entries[index].address + 1;
  };
  if (std::ranges::adjacent_find(indexes, is_discontiguous) == indexes.end()) {
    return {address, read.buffer.slice(indexes.front() * kBlockBytes, block_count * kBlockBytes)};
  }
  return {address, Buffer(block_count * kBlockBytes), /*is_staged=*/true};
}

void BlockReader::read_in_bulk(ReadIterator read) {
  const auto bulk = std::make_shared<BulkRead>(BulkRead{read->entries, read->buffer});
  std::vector<Disk::Extent> extents;
  extents.reserve(read->disk_indexes.size());
  for_each_extent(*read, [&](uint8_t begin, uint8_t end) {
    Extent extent = make_extent(*read, begin, end);
    for (; extent.is_staged && begin < end; ++begin) {
      const uint8_t index = read->disk_indexes[begin];
      const uint64_t offset = read->entries[index].address - extent.address;
      bulk->staged_blocks.emplace_back(extent.buffer.slice(offset * kBlockBytes, kBlockBytes),
                                       index);
    }
    extents.push_back({extent.address.value() * kBlockBytes, std::move(extent.buffer)});
  });
  device_.read_in_bulk(
      std::move(extents), [bulk] { bulk->verify_blocks(); },
      [this, read, bulk](IoError error) {
        if (error != IoError::kNone && !device_.is_failed()) return read_extents(read);
        for (const uint8_t index : read->disk_indexes)
          segments_.unpin(geometry_.get_segment(read->entries[index].address));
        error == IoError::kNone ? finish_verification(read, bulk->damaged_mask)
                                : finish_read(read, error, {});
      });
}

void BlockReader::read_extents(ReadIterator read) {
  for_each_extent(*read, [&](uint8_t begin, uint8_t end) { read_extent(read, begin, end); });
}

void BlockReader::read_extent(ReadIterator read, uint8_t begin, uint8_t end) {
  ++read->pending_extent_count;
  if (read->priority == ReadPriority::kGuest) device_.get_background_queue().record_guest_request();
  auto [address, buffer, is_staged] = make_extent(*read, begin, end);
  if (!is_staged) {
    return device_.read(address, std::move(buffer),
                        [=, this](IoError error) { finish_extent(read, begin, end, error, {}); });
  }
  const Buffer extent = std::move(buffer);
  device_.read(address, extent, [=, this](IoError error) {
    if (error == IoError::kNone) return finish_extent(read, begin, end, error, extent.bytes());
    // The unreadable sector may be in a gap.
    read_serially(read, begin, end);
  });
}

// The kernel would merge concurrent requests, and fail the intact blocks too.
void BlockReader::read_serially(ReadIterator read, uint8_t begin, uint8_t end) {
  auto [address, buffer, is_staged] = make_extent(*read, begin, begin + 1);
  device_.read(address, std::move(buffer), [=, this](IoError error) {
    if (begin + 1 < end) {
      ++read->pending_extent_count;
      read_serially(read, begin + 1, end);
    }
    finish_extent(read, begin, begin + 1, error, {});
  });
}

void BlockReader::finish_extent(ReadIterator read, uint8_t begin, uint8_t end, IoError error,
                                Bytes extent) {
  const Address first_address = read->entries[read->disk_indexes[begin]].address;
  for (const uint8_t index : std::span(read->disk_indexes).subspan(begin, end - begin)) {
    const BlockEntry& entry = read->entries[index];
    std::byte* const destination = read->buffer.data() + (index * kBlockBytes);
    if (error != IoError::kNone) {
      std::memset(destination, 0, kBlockBytes);
    } else if (!extent.empty()) {
      copy_bytes(extent.subspan((entry.address - first_address) * kBlockBytes, kBlockBytes),
                 destination);
    }
    segments_.unpin(geometry_.get_segment(entry.address));
  }
  if (--read->pending_extent_count == 0) verify_entries(read);
}

void BlockReader::verify_entries(ReadIterator read) {
  finish_verification(read, find_damaged_blocks(read->entries, read->buffer.bytes()));
}

void BlockReader::finish_verification(ReadIterator read, const BlockMask& damaged_mask) {
  if (damaged_mask.any()) return report_damage(read, damaged_mask);
  const size_t block_count = read->entries.size();
  absl::InlinedVector<Sequence, kMaxTransferBlocks> versions(block_count);
  absl::InlinedVector<uint32_t, kMaxTransferBlocks> checksums(block_count);
  BlockMask stored_mask;
  for (size_t index = 0; index < block_count; ++index) {
    const BlockEntry& entry = read->entries[index];
    versions.at(index) = entry.version;
    checksums.at(index) = entry.checksum;
    stored_mask[index] = entry.has_data();
  }
  finish_read(read, IoError::kNone, {read->buffer.bytes(), versions, checksums, stored_mask});
}

void BlockReader::report_damage(ReadIterator read, const BlockMask& damaged_mask) {
  replicas_.load_blocks(read->replica_key, read->blocks, [=, this](IoError, ReplicaState* state) {
    if (state != nullptr && !state->get_snapshots().empty() && !read->blocks.empty()) {
      return report_damaged_versions(read, damaged_mask);
    }
    for (size_t index = 0; state != nullptr && index < read->blocks.size(); ++index) {
      if (damaged_mask[index]) {
        state->mark_damaged(read->blocks[index], read->entries[index]);
      }
    }
    fail_read(read, IoError::kDamaged);
  });
}

void BlockReader::report_damaged_versions(ReadIterator read, const BlockMask& damaged_mask) {
  versions_.load_versions(
      read->replica_key, {.blocks = make_block_set(read->blocks)},
      [=, this](IoError, ReplicaState* state, const FoundVersions& found) {
        for (size_t index = 0; state != nullptr && index < read->blocks.size(); ++index) {
          if (!damaged_mask[index]) continue;
          const BlockIndex block = read->blocks[index];
          const BlockEntry& entry = read->entries[index];
          // A later version may have reused the address during the lookup.
          if (find_entry(found.runs, block, entry.version) == entry)
            state->mark_damaged(find_block_versions(found.runs, block), entry.address);
        }
        fail_read(read, IoError::kDamaged);
      });
}

void BlockReader::fail_read(ReadIterator read, IoError error) {
  device_.defer([this, read, error] { finish_read(read, error, {}); });
}

void BlockReader::finish_read(ReadIterator read, IoError error, BlockData data) {
  error = replicas_.check_replica(read->replica_key, error);
  ReadCallback done = std::move(read->done);
  const Buffer buffer = std::move(read->buffer);
  data.buffers = {&buffer, 1};
  reads_.erase(read);
  done(error, error == IoError::kNone ? data : BlockData());
}

}  // namespace remora::store
