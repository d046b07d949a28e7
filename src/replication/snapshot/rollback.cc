#include "replication/snapshot/rollback.h"

#include "metadata/snapshots.h"
#include "replication/protocol/wire.h"

namespace remora {
namespace {

constexpr size_t kMaxRequestCount = 128;
// Lower, because nothing paces the reads of a clone's ancestors.
constexpr size_t kMaxVerificationRequestCount = 16;

BlockIndex get_end_block(uint64_t size_bytes) {
  return BlockIndex(divide_rounding_up(size_bytes, kBlockBytes));
}

// Returns the range of bytes from the first to the last block in which the two differ.
std::pair<uint64_t, uint64_t> find_difference(Bytes data, Bytes other) {
  uint64_t begin = data.size();
  uint64_t end = data.size();
  for (uint64_t offset = 0; offset < data.size(); offset += kBlockBytes) {
    const uint64_t size_bytes = std::min(kBlockBytes, data.size() - offset);
    if (std::memcmp(&data[offset], &other[offset], size_bytes) == 0) continue;
    begin = std::min(begin, offset);
    end = offset + size_bytes;
  }
  return {begin, end};
}

}  // namespace

std::unique_ptr<MemberSnapshotReader> open_change_reader(const HostContext& host,
                                                         const proto::VolumeRecord& record,
                                                         proto::Snapshot snapshot) {
  snapshot.set_sequence(metadata::get_last_matching_sequence(record, snapshot));
  return open_member_reader(host, record, snapshot);
}

Rollback::Rollback(const HostContext& host, BlockDevice& device, const proto::VolumeRecord& record,
                   const proto::Snapshot& snapshot, Sequence commit_point, Pass first_pass)
    : host_(host),
      volume_id_(record.id()),
      device_(device),
      snapshot_id_(snapshot.id()),
      commit_point_(commit_point),
      snapshot_end_block_(get_end_block(snapshot.size_bytes())),
      end_block_(get_end_block(device.get_size_bytes())),
      changes_(open_change_reader(host, record, snapshot)),
      content_(open_content_reader(
          host, record, snapshot,
          first_pass == Pass::kVerify ? std::optional(proto::FILL_PURPOSE_REPAIR) : std::nullopt)),
      pass_(first_pass),
      wait_timer_(host.loop),
      loop_(host.loop) {}

void Rollback::await_progress(ResultCallback<proto::RollbackProgress> done) {
  waiter_ = std::move(done);
  wait_timer_.start(kRollbackProgressInterval, [this] { report_progress(); });
  advance();
}

void Rollback::report_progress() {
  if (!waiter_) return;
  if (!status_.ok()) return std::exchange(waiter_, {})(status_);
  proto::RollbackProgress progress;
  progress.set_is_finished(is_finished_);
  progress.set_scanned_bytes(next_block_.value() * kBlockBytes);
  progress.set_size_bytes(end_block_.value() * kBlockBytes);
  progress.set_rewritten_bytes(rewritten_bytes_);
  std::exchange(waiter_, {})(progress);
}

void Rollback::advance() {
  if (!status_.ok()) return report_progress();
  const size_t max_count = pass_ == Pass::kVerify ? kMaxVerificationRequestCount : kMaxRequestCount;
  while (!tasks_.empty() && request_count_ < max_count) {
    const Task task = tasks_.front();
    tasks_.pop_front();
    start_task(task);
  }
  if (!is_listing_ && next_block_ < end_block_ && tasks_.size() < kMaxRequestCount) list_changes();
  if (next_block_ < end_block_ || !tasks_.empty() || request_count_ != 0) return;
  if (pass_ == Pass::kDiscard) {
    pass_ = Pass::kWrite;
    next_block_ = BlockIndex();
    rewritten_bytes_ = 0;
    return list_changes();
  }
  is_finished_ = true;
  report_progress();
}

void Rollback::list_changes() {
  is_listing_ = true;
  changes_->list_later_blocks({next_block_, end_block_}, commit_point_,
                              [this](IoError error, const BlockListing& listing, Bytes) {
                                if (error != IoError::kNone) return fail(next_block_, error);
                                is_listing_ = false;
                                next_block_ = listing.end_block;
                                BlockSet changed;
                                for (const BlockRun& run : listing.runs)
                                  changed.add(run.first_block, run.first_block + run.block_count);
                                for (const BlockSet::Interval& blocks : changed.intervals())
                                  tasks_.push_back({blocks});
                                advance();
                              });
}

// A long range is listed first, because it may be a discard of blocks that had no data.
void Rollback::start_task(Task task) {
  const BlockIndex begin = task.blocks.begin;
  if (begin >= snapshot_end_block_) return write_range(task.blocks, {});
  BlockIndex end = std::min(task.blocks.end, snapshot_end_block_);
  const bool reads_data =
      pass_ != Pass::kDiscard && (task.has_data || end - begin <= kMaxTransferBlocks);
  if (reads_data)
    end = std::min({end, begin + kMaxTransferBlocks, get_first_block(get_chunk(begin) + 1)});
  if (end < task.blocks.end) tasks_.push_front({{end, task.blocks.end}, task.has_data});
  auto done = [=, this](IoError error, const BlockListing& listing, Bytes data) {
    --request_count_;
    if (error == IoError::kDamaged && reads_data && end - begin > 1) {
      // Each member may be damaged in another block.
      for (BlockIndex block = begin; block < end; ++block) tasks_.push_back({{block, block + 1}});
      return advance();
    }
    if (error != IoError::kNone) return fail(begin, error);
    write_blocks(begin, listing, data);
    if (listing.end_block < end) tasks_.push_back({{listing.end_block, end}});
    advance();
  };
  ++request_count_;
  reads_data ? content_->read_blocks({begin, end}, done)
             : content_->list_blocks({begin, end}, Sequence(), done);
}

void Rollback::write_blocks(BlockIndex first_block, const BlockListing& listing, Bytes data) {
  BlockSet data_blocks;
  for (const BlockRun& run : listing.runs) {
    if (!run.is_zero) data_blocks.add(run.first_block, run.first_block + run.block_count);
  }
  BlockSet holes(first_block, listing.end_block);
  holes.remove(data_blocks);
  for (const BlockSet::Interval& blocks : holes.intervals()) write_range(blocks, {});
  if (pass_ == Pass::kDiscard) return;
  for (const BlockSet::Interval& blocks : data_blocks.intervals()) {
    if (data.empty()) {
      tasks_.push_back({blocks, /*has_data=*/true});
    } else {
      write_range(blocks, data.subspan((blocks.begin - first_block) * kBlockBytes));
    }
  }
}

void Rollback::write_range(BlockSet::Interval blocks, Bytes data) {
  if (pass_ == Pass::kVerify) return;
  const uint64_t offset_bytes = blocks.begin.value() * kBlockBytes;
  const uint64_t size_bytes =
      std::min(blocks.end.value() * kBlockBytes, device_.get_size_bytes()) - offset_bytes;
  // The device may complete a write inside the call.
  auto done = lifetime_.guard([=, this](IoError error) {
    loop_.defer(lifetime_.guard([=, this] {
      if (error != IoError::kNone) return fail(blocks.begin, error);
      --request_count_;
      advance();
    }));
  });
  ++request_count_;
  if (data.empty()) {
    rewritten_bytes_ += size_bytes;
    return device_.write_zeroes(offset_bytes, size_bytes, std::move(done));
  }
  pace_write(offset_bytes, Buffer::copy_from(data.first(size_bytes)), std::move(done));
}

// A waiting write counts against kMaxRequestCount, so this paces the reads too.
void Rollback::pace_write(uint64_t offset_bytes, Buffer data, BlockDevice::Completion done) {
  const Rewrite rewrite{volume_id_, data.size(), /*is_urgent=*/true};
  host_.pace_rewrite(
      rewrite, lifetime_.guard([this, offset_bytes, data = std::move(data),
                                done = std::move(done)](Callback<void()> on_written) mutable {
        write_difference(
            offset_bytes, data,
            [on_written = std::move(on_written), done = std::move(done)](IoError error) mutable {
              if (error == IoError::kNone) on_written();
              done(error);
            });
      }));
}

void Rollback::write_difference(uint64_t offset_bytes, const Buffer& data,
                                BlockDevice::Completion done) {
  const Buffer current(data.size());
  device_.read(offset_bytes, current,
               lifetime_.guard([=, this, done = std::move(done)](IoError error) mutable {
                 // The write replaces damaged blocks.
                 const auto [begin, end] = error == IoError::kNone
                                               ? find_difference(data.bytes(), current.bytes())
                                               : std::pair<uint64_t, uint64_t>(0, data.size());
                 if (begin == end) return done(IoError::kNone);
                 rewritten_bytes_ += end - begin;
                 device_.write(offset_bytes + begin, data.slice(begin, end - begin),
                               std::move(done));
               }));
}

void Rollback::fail(BlockIndex block, IoError error) {
  const absl::Status cause = convert_to_status(error);
  std::string message =
      fmt::format("cannot roll back block {}: {}", block, std::string(cause.message()));
  if (error == IoError::kDamaged) {
    message += fmt::format(
        "; the snapshot has no intact copy of it, and the volume is {}. Roll back to another "
        "snapshot, restore a backup, or copy the rest with `volume salvage --snapshot`",
        pass_ == Pass::kVerify ? "unchanged" : "incomplete");
  }
  status_.Update({cause.code(), message});
  report_progress();
}

}  // namespace remora
