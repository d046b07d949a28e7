#include "replication/owner/clone_reader.h"

#include "replication/protocol/block_runs.h"

namespace remora {

// The runs have no versions.
void CloneReader::read_own_blocks(ReadQuery query, SnapshotReader::Completion done) {
  query.marks_unwritten = 1;
  members_.read(
      query, lifetime_.guard([query, done = std::move(done)](IoError error, Bytes result) mutable {
        if (error != IoError::kNone) return done(error, {}, {});
        BlockListing listing{.end_block = query.first_block};
        const auto add_extent = [&](BlockExtent extent) {
          if (extent.is_hole != BlockExtent::kUnwritten)
            listing.runs.push_back(
                {listing.end_block, extent.block_count, Sequence(), extent.is_hole != 0});
          listing.end_block = listing.end_block + extent.block_count;
        };
        if (query.kind == ReadKind::kExtents) {
          while (const auto extent = consume_struct<BlockExtent>(result)) add_extent(*extent);
          return done(error, listing, {});
        }
        uint64_t unwritten_mask = 0;
        copy_bytes(result.last(sizeof unwritten_mask), view_mutable_struct(unwritten_mask).data());
        for (uint64_t index = 0; index < query.block_count; ++index)
          add_extent({1, (unwritten_mask >> index & 1) * BlockExtent::kUnwritten});
        done(error, listing, result.first(query.block_count * kBlockBytes));
      }));
}

void CloneReader::read(const ReadQuery& query, Completion done) {
  if (!parent_) return members_.read(query, std::move(done));
  const auto finish_read = [this, slot = reads_.insert({query, std::move(done)})](
                               IoError error, const BlockListing& listing, Bytes data) {
    Read read = reads_.remove(slot);
    if (error != IoError::kNone || read.query.kind == ReadKind::kData)
      return read.done(error, data);
    const std::vector<BlockExtent> extents = make_extents(read.query.first_block, listing);
    read.done(error, std::as_bytes(std::span(extents)));
  };
  read_own_blocks(query, [this, first_block = query.first_block, finish_read](
                             IoError error, const BlockListing& listing, Bytes data) {
    if (error != IoError::kNone) return finish_read(error, listing, data);
    parent_->add_inherited_blocks(first_block, listing, data, finish_read);
  });
}

void CloneReader::list_inherited_blocks(BlockSet::Interval blocks, ListingCompletion done) {
  const auto finish_listing = [this, slot = listings_.insert({blocks.begin, std::move(done)})](
                                  IoError error, const BlockListing& merged, Bytes /*data*/) {
    Listing listing = listings_.remove(slot);
    if (error != IoError::kNone) return listing.done({}, listing.first_block);
    BlockSet inherited_blocks;
    for (const BlockRun& run : merged.runs) {
      if (run.version != Sequence() && !run.is_zero)
        inherited_blocks.add(run.first_block, run.first_block + run.block_count);
    }
    listing.done(std::move(inherited_blocks), merged.end_block);
  };
  read_own_blocks(
      {blocks.begin, blocks.end - blocks.begin, ReadKind::kExtents},
      [this, blocks, finish_listing](IoError error, const BlockListing& listing, Bytes /*data*/) {
        if (error != IoError::kNone) return finish_listing(error, listing, {});
        parent_->add_inherited_blocks(blocks.begin, listing, {}, finish_listing);
      });
}

void CloneReader::remove_parent() {
  lifetime_.reset();
  parent_.reset();
  for (const auto slot : reads_.list_slots()) {
    Read read = reads_.remove(slot);
    members_.read(read.query, std::move(read.done));
  }
  for (const auto slot : listings_.list_slots()) {
    Listing listing = listings_.remove(slot);
    listing.done({}, listing.first_block);
  }
}

}  // namespace remora
