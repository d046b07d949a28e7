// For tests: the contract of Replica, without any concern for efficiency.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "store/contract/store.h"

namespace remora::store {

struct ReplicaModel {
  static constexpr uint64_t kChunkCount = 3;
  static constexpr uint64_t kBlockCount = kChunkCount * kBlocksPerChunk;

  // Tests choose each record's kind by its sequence, so a version determines a block's contents.
  static bool is_zero_version(Sequence version) { return version.value() % 8 == 0; }

  bool operator==(const ReplicaModel&) const = default;

  // True if a snapshot contains `version` but not `next_version`.
  bool has_snapshot_between(Sequence version, Sequence next_version) const {
    const auto snapshot = snapshots.lower_bound(version);
    return snapshot != snapshots.end() && *snapshot < next_version;
  }

  // Returns the highest version of `block` up to `max_version`, or zero.
  Sequence get_version(BlockIndex block, Sequence max_version) const {
    if (versions.at(block.value()) <= max_version) return versions.at(block.value());
    const auto end = retained.upper_bound({block, max_version});
    return end != retained.begin() && std::prev(end)->block == block ? std::prev(end)->version
                                                                     : Sequence();
  }

  void write_run(BlockIndex first_block, uint64_t block_count, Sequence version) {
    const auto snapshot = snapshots.lower_bound(version);
    const Sequence interval_end = snapshot == snapshots.end() ? kEndOfStream : *snapshot;
    for (BlockIndex block = first_block; block < first_block + block_count; ++block) {
      const Sequence previous = get_version(block, interval_end);
      if (previous >= version) continue;
      if (previous != Sequence() && has_snapshot_between(previous, version)) {
        retained.insert({block, previous});
      } else {
        retained.erase({block, previous});
      }
      Sequence& current = versions.at(block.value());
      if (version < current) retained.insert({block, version});
      current = std::max(current, version);
    }
  }

  void add_snapshot(Sequence snapshot) {
    if (snapshot > decided_through) snapshots.insert(snapshot);
  }

  void merge_snapshots(const std::set<Sequence>& listed, Sequence listed_through) {
    for (const Sequence snapshot : listed) add_snapshot(snapshot);
    decided_through = std::max(decided_through, listed_through);
    const auto is_deleted = [&](Sequence snapshot) {
      return snapshot <= listed_through && !listed.contains(snapshot);
    };
    if (std::erase_if(snapshots, is_deleted) == 0) return;
    for (const auto& [block, version] : std::exchange(retained, {})) write_run(block, 1, version);
  }

  void append(const RecordHeader& header) {
    const bool is_new = tail.emplace(header.epoch, header.sequence).second;
    if (is_new && header.kind == RecordKind::kRelease) {
      release_epoch = std::max(release_epoch, header.epoch);
    }
  }

  // `records` has the header of every record that was ever appended.
  void commit(Epoch epoch, Sequence through,
              const std::map<std::pair<Epoch, Sequence>, RecordHeader>& records) {
    commit_point = std::max(commit_point, through);
    std::erase_if(tail, [&](const auto& key) {
      if (key.first != epoch || key.second > through) return false;
      add_snapshot(records.at(key).get_snapshot_stamp());
      write_run(records.at(key).first_block, records.at(key).block_count, key.second);
      for (SequenceSet& sequences : coverage) sequences.add(key.second, key.second + 1);
      return true;
    });
  }

  void trim(Sequence through) {
    std::erase_if(tail, [&](const auto& key) { return key.second <= through; });
    for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      coverage.at(chunk).remove(Sequence(), through + 1);
      const auto blocks = std::span(versions).subspan(chunk * kBlocksPerChunk, kBlocksPerChunk);
      if (std::ranges::max(blocks) > through) continue;
      std::ranges::fill(blocks, Sequence());
      std::erase_if(retained,
                    [&](const BlockVersion& old) { return get_chunk(old.block).value() == chunk; });
    }
  }

  std::map<Sequence, uint64_t> compute_snapshot_bytes() const {
    std::map<Sequence, uint64_t> sizes_bytes;
    for (const auto& [block, version] : retained) {
      if (!is_zero_version(version)) sizes_bytes[*snapshots.lower_bound(version)] += kBlockBytes;
    }
    return sizes_bytes;
  }

  uint64_t count_retained_blocks() const {
    return std::ranges::count(retained, false,
                              [](const BlockVersion& old) { return is_zero_version(old.version); });
  }

  uint64_t count_stored_blocks() const {
    return count_retained_blocks() + std::ranges::count_if(versions, [](Sequence version) {
             return !is_zero_version(version);
           });
  }

  ChunkBitmap get_data_chunks() const {
    ChunkBitmap chunks;
    for (BlockIndex block; block.value() < kBlockCount; ++block) {
      if (!is_zero_version(versions.at(block.value()))) chunks.add(get_chunk(block));
    }
    return chunks;
  }

  bool exists = false;
  bool is_promoted = false;
  Epoch promised_epoch;
  Epoch release_epoch;
  Sequence commit_point;
  std::set<std::pair<Epoch, Sequence>> tail;
  std::array<SequenceSet, kChunkCount> coverage;
  std::array<Sequence, kBlockCount> versions;  // The current ones.
  std::set<BlockVersion> retained;
  std::set<Sequence> snapshots;
  Sequence decided_through;
};

}  // namespace remora::store
