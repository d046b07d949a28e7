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

  void write_run(BlockIndex first_block, uint64_t block_count, Sequence version) {
    for (Sequence& block : std::span(versions).subspan(first_block.value(), block_count)) {
      block = std::max(block, version);
    }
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
      if (std::ranges::max(blocks) <= through) std::ranges::fill(blocks, Sequence());
    }
  }

  uint64_t count_stored_blocks() const {
    return std::ranges::count_if(versions,
                                 [](Sequence version) { return !is_zero_version(version); });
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
  std::array<Sequence, kBlockCount> versions;
};

}  // namespace remora::store
