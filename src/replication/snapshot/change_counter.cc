#include "replication/snapshot/change_counter.h"

#include "replication/protocol/wire.h"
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
      target_end_block_(target == nullptr ? 0
                                          : divide_rounding_up(target->size_bytes(), kBlockBytes)),
      changes_(target == nullptr ? open_member_reader(host, record, *record.snapshots().rbegin())
                                 : open_change_reader(host, record, *target)),
      own_content_(target == nullptr ? nullptr : open_member_reader(host, record, *target)),
      content_(target == nullptr ? nullptr : open_content_reader(host, record, *target)),
      wait_timer_(host.loop) {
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
        unshared_blocks_ = {};
        for (const BlockRun& run : listing.runs) {
          changed_blocks_.add(run.first_block, run.first_block + run.block_count);
          if (!run.is_zero && run.version > last_snapshot_sequence_)
            unshared_blocks_.add(run.first_block, run.first_block + run.block_count);
        }
        counts_.set_unshared_bytes(counts_.unshared_bytes() + count_bytes(unshared_blocks_));
        changed_blocks_.remove(target_end_block_, end_block_);
        list_content(listing.end_block);
      });
}

void ChangeCounter::list_content(BlockIndex next_block) {
  if (changed_blocks_.empty()) return list_changes(next_block);
  const BlockSet::Interval range{changed_blocks_.intervals().front().begin,
                                 changed_blocks_.intervals().back().end};
  // The range includes unchanged blocks, for which a clone must not wait for its parent.
  const bool is_own = range.begin >= own_end_block_;
  (is_own ? *own_content_ : *content_)
      .list_blocks(range, Sequence(), [=, this](IoError error, const BlockListing& listing, Bytes) {
        if (error != IoError::kNone) return fail(error);
        BlockSet unchanged_blocks(range.begin, range.end);
        unchanged_blocks.remove(changed_blocks_);
        BlockSet restored_blocks;
        for (const BlockRun& run : listing.runs) {
          if (!run.is_zero) restored_blocks.add(run.first_block, run.first_block + run.block_count);
        }
        restored_blocks.remove(unchanged_blocks);
        counts_.set_restored_bytes(counts_.restored_bytes() + count_bytes(restored_blocks));
        restored_blocks.remove(unshared_blocks_);
        counts_.set_added_bytes(counts_.added_bytes() + count_bytes(restored_blocks));
        BlockSet counted_blocks(range.begin, listing.end_block);
        if (is_own) {
          counted_blocks.remove(find_unwritten_blocks(range.begin, listing));
          own_end_block_ = listing.end_block;
        }
        changed_blocks_.remove(counted_blocks);
        list_content(next_block);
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
