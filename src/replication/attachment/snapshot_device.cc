#include "replication/attachment/snapshot_device.h"

#include "replication/protocol/block_runs.h"

namespace remora {

void SnapshotDevice::Source::read(const ReadQuery& query, BlockReader::Completion done) {
  auto finish = [query, done = std::move(done)](IoError error, const BlockListing& listing,
                                                Bytes data) mutable {
    if (error != IoError::kNone)
      return done(error == IoError::kDeleted ? IoError::kNotOwner : error, {});
    if (query.kind == ReadKind::kData) return done(error, data);
    const std::vector<BlockExtent> extents = make_extents(query.first_block, listing);
    done(error, std::as_bytes(std::span(extents)));
  };
  const BlockSet::Interval blocks{query.first_block, query.first_block + query.block_count};
  if (query.kind == ReadKind::kData) return reader_->read_blocks(blocks, std::move(finish));
  reader_->list_blocks(blocks, Sequence(), std::move(finish));
}

void SnapshotDevice::set_reader(std::unique_ptr<SnapshotReader> reader) {
  reads_.set_reader(nullptr);
  source_.reset();
  if (reader) reads_.set_reader(&source_.emplace(std::move(reader)));
  schedule_failure();
}

void SnapshotDevice::schedule_failure() {
  if (has_reader()) return;
  loop_.defer(lifetime_.guard([this] {
    if (!has_reader()) reads_.fail_requests();
  }));
}

void SnapshotDevice::refuse_write(Completion done) {
  loop_.defer(lifetime_.guard([done = std::move(done)]() mutable { done(IoError::kNotOwner); }));
}

}  // namespace remora
