#include "replication/snapshot/change_counter.h"

#include "replication/protocol/wire.h"
#include "replication/snapshot/ancestor_cache.h"
#include "replication/snapshot/layered_reader.h"
#include "replication/snapshot/rollback.h"

namespace remora {
namespace {

uint64_t count_bytes(const BlockSet& blocks) {
  uint64_t block_count = 0;
  for (const auto& [begin, end] : blocks.intervals()) block_count += end - begin;
  return block_count * kBlockBytes;
}

}  // namespace

ChangeCounter::ChangeCounter(const HostContext& host, const proto::VolumeRecord& record,
                             const proto::Snapshot* target, Sequence commit_point)
    : commit_point_(commit_point),
      last_snapshot_sequence_(record.snapshots().rbegin()->sequence()),
      end_block_(divide_rounding_up(record.size_bytes(), kBlockBytes)),
      changes_(target == nullptr ? open_member_reader(host, record, *record.snapshots().rbegin())
                                 : open_change_reader(host, record, *target)),
      wait_timer_(host.loop) {
  const auto add_layer = [this](std::unique_ptr<SnapshotReader> reader, uint64_t size_bytes) {
    layers_.push_back({std::move(reader), BlockIndex(divide_rounding_up(size_bytes, kBlockBytes))});
  };
  if (target != nullptr) {
    add_layer(open_member_reader(host, record, *target), target->size_bytes());
    for (const proto::Ancestor& ancestor : metadata::get_ancestors(record, *target))
      add_layer(make_cache_opener(host)(ancestor), ancestor.size_bytes());
  }
  list_changes(BlockIndex());
}

void ChangeCounter::await_counts(ResultCallback<proto::ChangeCounts> done) {
  waiter_ = std::move(done);
  if (counts_.is_finished() || !status_.ok()) return report_counts();
  wait_timer_.start(kRollbackProgressInterval, [this] { report_counts(); });
}

void ChangeCounter::list_changes(BlockIndex first_block) {
  if (first_block >= end_block_) {
    counts_.set_is_finished(true);
    return report_counts();
  }
  changes_->list_later_blocks(
      {first_block, end_block_}, commit_point_,
      [this](IoError error, const BlockListing& listing, Bytes) {
        if (error != IoError::kNone) return fail(error);
        changed_blocks_ = {};
        unshared_blocks_ = {};
        for (const BlockRun& run : listing.runs) {
          changed_blocks_.add(run.first_block, run.first_block + run.block_count);
          if (!run.is_zero && run.version > last_snapshot_sequence_)
            unshared_blocks_.add(run.first_block, run.first_block + run.block_count);
        }
        counts_.set_unshared_bytes(counts_.unshared_bytes() + count_bytes(unshared_blocks_));
        list_content(/*layer_index=*/0, listing.end_block);
      });
}

// A listing's range includes unchanged blocks, for which a clone must not wait for an ancestor. So
// each layer is listed by itself.
void ChangeCounter::list_content(size_t layer_index, BlockIndex next_block) {
  if (layer_index == layers_.size()) return list_changes(next_block);
  changed_blocks_.intersect({BlockIndex(), layers_[layer_index].end_block});
  if (changed_blocks_.empty()) {
    changed_blocks_ = std::exchange(inherited_blocks_, {});
    return list_content(layer_index + 1, next_block);
  }
  const BlockSet::Interval range{changed_blocks_.get_begin(), changed_blocks_.get_end()};
  layers_[layer_index].reader->list_blocks(
      range, Sequence(), [=, this](IoError error, const BlockListing& listing, Bytes) {
        if (error != IoError::kNone) return fail(error);
        BlockSet restored_blocks;
        for (const BlockRun& run : intersect_runs(listing.runs, changed_blocks_)) {
          if (!run.is_zero) restored_blocks.add(run.first_block, run.first_block + run.block_count);
        }
        counts_.set_restored_bytes(counts_.restored_bytes() + count_bytes(restored_blocks));
        restored_blocks.remove(unshared_blocks_);
        counts_.set_added_bytes(counts_.added_bytes() + count_bytes(restored_blocks));
        BlockSet unwritten_blocks = find_unwritten_blocks(range.begin, listing);
        unwritten_blocks.intersect(changed_blocks_);
        inherited_blocks_.add(unwritten_blocks);
        changed_blocks_.remove(range.begin, listing.end_block);
        list_content(layer_index, next_block);
      });
}

void ChangeCounter::fail(IoError error) {
  status_ = convert_to_status(error);
  report_counts();
}

void ChangeCounter::report_counts() {
  if (!waiter_) return;
  status_.ok() ? std::exchange(waiter_, {})(counts_) : std::exchange(waiter_, {})(status_);
}

}  // namespace remora
