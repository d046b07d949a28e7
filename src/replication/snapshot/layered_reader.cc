#include "replication/snapshot/layered_reader.h"

#include <algorithm>

namespace remora {
namespace {

class LayeredReader final : public SnapshotReader {
 public:
  LayeredReader(std::unique_ptr<SnapshotReader> reader, ParentLayer parent)
      : reader_(std::move(reader)), parent_(std::move(parent)) {}

  void read_blocks(BlockSet::Interval blocks, Completion done) override {
    reader_->read_blocks(blocks, continue_in_parent(blocks.begin, std::move(done)));
  }
  void list_blocks(BlockSet::Interval blocks, Sequence since, Completion done) override {
    if (since == Sequence()) done = continue_in_parent(blocks.begin, std::move(done));
    reader_->list_blocks(blocks, since, std::move(done));
  }

 private:
  Completion continue_in_parent(BlockIndex first_block, Completion done) {
    return [this, first_block, done = std::move(done)](IoError error, const BlockListing& listing,
                                                       Bytes data) mutable {
      if (error != IoError::kNone) return done(error, listing, data);
      parent_.add_inherited_blocks(first_block, listing, data, std::move(done));
    };
  }

  std::unique_ptr<SnapshotReader> reader_;
  ParentLayer parent_;
};

}  // namespace

std::vector<BlockRun> intersect_runs(std::span<const BlockRun> runs, const BlockSet& blocks) {
  std::vector<BlockRun> parts;
  for (auto intervals = blocks.intervals(); !runs.empty() && !intervals.empty();) {
    const BlockRun& run = runs.front();
    const BlockIndex begin = std::max(run.first_block, intervals.front().begin);
    const BlockIndex end = std::min(run.first_block + run.block_count, intervals.front().end);
    if (begin < end) parts.push_back({begin, end - begin, run.version, run.is_zero});
    if (end == intervals.front().end) {
      intervals = intervals.subspan(1);
    } else {
      runs = runs.subspan(1);
    }
  }
  return parts;
}

BlockSet find_unwritten_blocks(BlockIndex first_block, const BlockListing& listing) {
  BlockSet blocks(first_block, listing.end_block);
  for (const BlockRun& run : listing.runs)
    blocks.remove(run.first_block, run.first_block + run.block_count);
  return blocks;
}

proto::Snapshot make_snapshot(const proto::Ancestor& ancestor) {
  proto::Snapshot snapshot;
  snapshot.set_id(ancestor.snapshot_id());
  snapshot.set_sequence(ancestor.sequence());
  return snapshot;
}

ParentLayer::ParentLayer(const metadata::Ancestors& ancestors, const AncestorOpener& open_ancestor)
    : end_block_(divide_rounding_up(ancestors[0].size_bytes(), kBlockBytes)),
      reader_(add_ancestors(open_ancestor(ancestors[0]), {ancestors.begin() + 1, ancestors.end()},
                            open_ancestor)) {}

void ParentLayer::add_inherited_blocks(BlockIndex first_block, const BlockListing& listing,
                                       Bytes data, SnapshotReader::Completion done) {
  BlockSet unwritten = find_unwritten_blocks(first_block, listing);
  unwritten.intersect(BlockSet({}, end_block_));
  if (unwritten.empty()) return done(IoError::kNone, listing, data);
  const BlockSet::Interval range{unwritten.get_begin(), unwritten.get_end()};
  auto merge_layers = [first_block, range, unwritten = std::move(unwritten), merged = listing,
                       buffer = data.empty() ? Buffer() : Buffer::copy_from(data),
                       done = std::move(done)](IoError error, const BlockListing& parent_listing,
                                               Bytes parent_data) mutable {
    if (error != IoError::kNone) return done(error, {}, {});
    if (parent_listing.end_block < range.end) {
      merged = {intersect_runs(merged.runs, BlockSet(first_block, parent_listing.end_block)),
                parent_listing.end_block};
    }
    for (const BlockRun& run : intersect_runs(parent_listing.runs, unwritten)) {
      merged.runs.push_back(run);
      if (parent_data.empty()) continue;
      copy_bytes(parent_data.subspan((run.first_block - range.begin) * kBlockBytes,
                                     run.block_count * kBlockBytes),
                 buffer.data() + ((run.first_block - first_block) * kBlockBytes));
    }
    std::ranges::sort(merged.runs, {}, &BlockRun::first_block);
    done(IoError::kNone, merged, buffer.bytes());
  };
  if (data.empty()) return reader_->list_blocks(range, Sequence(), std::move(merge_layers));
  reader_->read_blocks(range, std::move(merge_layers));
}

std::unique_ptr<SnapshotReader> add_ancestors(std::unique_ptr<SnapshotReader> reader,
                                              const metadata::Ancestors& ancestors,
                                              const AncestorOpener& open_ancestor) {
  if (ancestors.empty()) return reader;
  return std::make_unique<LayeredReader>(std::move(reader), ParentLayer(ancestors, open_ancestor));
}

}  // namespace remora
