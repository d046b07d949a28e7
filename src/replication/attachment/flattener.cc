#include "replication/attachment/flattener.h"

namespace remora {
namespace {

constexpr Duration kMigrationTimeout = 30s;
constexpr Duration kPollInterval = 20ms;
constexpr int kMaxPendingCount = 4;

}  // namespace

Flattener::Flattener(EventLoop& loop, Owner& owner, WritePath& writes, Instant owner_start_time)
    : loop_(loop), owner_(owner), writes_(writes) {
  const bool follows_migration = owner.get_effective_record().has_predecessor();
  const Instant deadline = owner_start_time + (follows_migration ? kMigrationTimeout : 0s);
  timer_.start(Duration::zero(), [this, deadline] { wait_for_guest_write(deadline); });
}

void Flattener::wait_for_guest_write(Instant deadline) {
  const Sequence release(owner_.get_effective_record().predecessor().release_sequence());
  if (loop_.get_time() >= deadline || owner_.get_stream().get_last_sequence() > release)
    return list_blocks();
  timer_.start(kRetryDelay, [this, deadline] { wait_for_guest_write(deadline); });
}

// Only a listing shows that a block needs no copy, because a guest's write may never commit.
void Flattener::list_blocks() {
  const metadata::Ancestors& ancestors = metadata::get_ancestors(owner_.get_effective_record());
  const BlockIndex end_block(
      ancestors.empty() ? 0 : divide_rounding_up(ancestors[0].size_bytes(), kBlockBytes));
  if (next_block_ >= end_block) return record_end();
  // A damaged block fails every copy that includes it.
  max_block_count_ = std::exchange(has_failed_copy_, false) ? 1 : kMaxTransferBlocks;
  owner_.get_clone_reader().list_inherited_blocks(
      {next_block_, end_block},
      lifetime_.guard([this](BlockSet inherited_blocks, BlockIndex listing_end) {
        if (inherited_blocks.empty()) next_block_ = listing_end;
        listed_blocks_ = std::move(inherited_blocks);
        start_copies();
      }));
}

void Flattener::start_copies() {
  while (!listed_blocks_.empty() && pending_count_ < kMaxPendingCount) {
    const auto [begin, end] = listed_blocks_.intervals().front();
    const BlockIndex copy_end =
        std::min({end, begin + max_block_count_, get_first_block(get_chunk(begin) + 1)});
    listed_blocks_.remove(begin, copy_end);
    ++pending_count_;
    const BlockSet::Interval blocks{begin, copy_end};
    owner_.get_host().pace_rewrite(
        {VolumeId(owner_.get_record().id()), (copy_end - begin) * kBlockBytes},
        lifetime_.guard([this, blocks](Callback<void()> on_written) {
          copy_blocks(blocks, std::move(on_written));
        }));
  }
  if (pending_count_ == 0)
    timer_.start(has_failed_copy_ ? kRetryDelay : 0s, [this] { list_blocks(); });
}

void Flattener::copy_blocks(BlockSet::Interval blocks, Callback<void()> on_written) {
  writes_.copy_blocks(
      blocks, lifetime_.guard([this, on_written = std::move(on_written)](IoError error) mutable {
        if (error == IoError::kNone) on_written();
        --pending_count_;
        has_failed_copy_ |= error == IoError::kDamaged;
        timer_.start(Duration::zero(), [this] { start_copies(); });
      }));
}

// The parent stays protected until a recovery of the metadata would find `flattened_sequence`.
void Flattener::record_end() {
  const bool is_sequence_recorded = owner_.get_record().lineage().has_flattened_sequence();
  const auto has_stored_record = [this](const MemberLink& link) {
    return link.session.stored_revision >= owner_.get_record_revision();
  };
  const auto schedule_retry = [this](const absl::Status& /*status*/) {
    timer_.start(kPollInterval, [this] { record_end(); });
  };
  if (!owner_.get_record().lineage().is_flattening()) return;
  // A snapshot that a rollback of etcd has lost still needs the parent.
  if (!owner_.get_cutter().are_snapshots_proven()) return schedule_retry({});
  if (is_sequence_recorded && !owner_.get_links().has_quorum(has_stored_record))
    return schedule_retry({});
  owner_.change_settings(
      {},
      [is_sequence_recorded,
       sequence = owner_.get_stream().get_commit_point()](proto::VolumeRecord& record) {
        metadata::record_flatten_end(record, sequence.value());
        if (is_sequence_recorded) record.mutable_lineage()->clear_is_flattening();
        return absl::OkStatus();
      },
      lifetime_.guard(schedule_retry));
}

}  // namespace remora
