#pragma once

#include <algorithm>

#include "store/replica/append_verifier.h"
#include "store/replica/block_lister.h"
#include "store/replica/block_reader.h"
#include "store/replica/mutation_log.h"

namespace remora::store {

// The Replica interface of one ReplicaState.
class LogReplica final : public Replica {
 public:
  LogReplica(ReplicaState& state, MutationLog& mutations, BlockReader& reader, BlockLister& lister,
             AppendVerifier& verifier)
      : state_(state),
        mutations_(mutations),
        reader_(reader),
        lister_(lister),
        verifier_(verifier) {}

  ReplicaState& get_state() { return state_; }

  const ReplicaInfo& get_info() const override { return state_.get_info(); }
  Epoch get_promised_epoch() const override { return state_.get_promised_epoch(); }
  Sequence get_commit_point() const override { return state_.get_commit_point(); }
  const Coverage& get_coverage() const override { return state_.get_coverage(); }
  std::vector<EpochTail> get_tails() const override { return state_.get_tails(); }
  Release get_release() const override { return state_.get_release(); }
  bool is_promoted() const override { return state_.is_promoted(); }
  const ChunkBitmap& get_data_chunks() const override { return state_.get_map().get_data_chunks(); }
  uint64_t estimate_live_bytes() const override {
    return state_.get_map().estimate_live_blocks() * kBlockBytes;
  }
  std::map<Sequence, uint64_t> estimate_snapshot_bytes() const override {
    return state_.estimate_snapshot_bytes();
  }
  uint64_t estimate_retained_bytes() const override {
    return state_.get_retained_block_count() * kBlockBytes;
  }
  bool exceeds_allowance(const StoreUsage& usage) override {
    return state_.exceeds_allowance(usage);
  }
  std::vector<BlockVersion> get_damaged_versions() const override {
    return state_.get_damage().get_versions();
  }
  const BlockSet& get_damaged_blocks() const override { return state_.get_damage().get_blocks(); }
  const SnapshotSet& get_snapshots() const override { return state_.get_snapshots(); }
  const std::string& get_label() const override { return state_.get_label(); }

  void set_label(std::string_view label) override { mutations_.set_label(state_, label); }
  void merge_snapshots(const SnapshotSet& snapshots) override {
    mutations_.merge_snapshots(state_, snapshots);
  }
  void grow(uint64_t chunk_count) override {
    chunk_count = std::min(chunk_count, get_chunk_count(kMaxVolumeBytes));
    if (chunk_count > get_info().chunk_count) mutations_.record(state_, GrowEntry{chunk_count});
  }
  void raise_promised_epoch(Epoch epoch) override {
    if (epoch > state_.get_promised_epoch()) mutations_.record(state_, PromiseEntry{epoch});
  }
  void merge_release(const Release& release) override {
    if (release.epoch > state_.get_release().epoch) mutations_.record(state_, release);
  }
  void mark_promoted() override {
    if (!state_.is_promoted()) mutations_.record(state_, PromoteEntry());
  }
  void commit(Epoch epoch, Sequence through) override {
    mutations_.commit(state_, {epoch, through});
  }
  void end_epoch(Epoch epoch, Sequence end) override {
    if (const EndEpochEntry entry{epoch, end}; state_.is_changed_by(entry)) {
      mutations_.record(state_, entry);
    }
  }
  void trim(Sequence through) override { mutations_.record(state_, TrimEntry{through}); }
  IoError append(const RecordView& record, Completion done) override {
    return verifier_.append(state_, record, std::move(done));
  }
  void flush(Completion done) override { mutations_.flush(state_, std::move(done)); }
  void write_blocks(std::span<const BlockRun> runs, std::span<const uint32_t> checksums,
                    const Buffer& data, Completion done) override {
    mutations_.write_blocks(state_, runs, checksums, data, std::move(done));
  }
  void write_damaged_block(BlockIndex block, Sequence version, Completion done) override {
    mutations_.write_damaged_block(state_, block, version, std::move(done));
  }
  void add_coverage(ChunkIndex begin_chunk, ChunkIndex end_chunk,
                    const SequenceSet& sequences) override {
    mutations_.add_coverage(state_, begin_chunk, end_chunk, sequences);
  }

  void read_tail(Epoch epoch, Sequence sequence,
                 Callback<void(IoError, const RecordView&)> done) override {
    reader_.read_tail(state_, epoch, sequence, std::move(done));
  }
  void read_blocks(std::span<const BlockIndex> blocks, Sequence min_version, ReadPriority priority,
                   Callback<void(IoError, const BlockData&)> done) override {
    reader_.read_blocks(state_, blocks, min_version, priority, std::move(done));
  }
  void list_blocks(const BlockSet& blocks, Sequence min_version,
                   Callback<void(IoError, BlockListing)> done) override {
    lister_.list_blocks(state_, blocks, min_version, std::move(done));
  }
  void read_snapshot_blocks(Sequence snapshot, std::span<const BlockIndex> blocks,
                            Sequence min_version, ReadPriority priority,
                            Callback<void(IoError, const BlockData&)> done) override {
    reader_.read_snapshot_blocks(state_, snapshot, blocks, min_version, priority, std::move(done));
  }
  void list_snapshot_blocks(Sequence snapshot, const BlockSet& blocks, Sequence min_version,
                            Callback<void(IoError, BlockListing)> done) override {
    lister_.list_snapshot_blocks(state_, snapshot, blocks, min_version, std::move(done));
  }
  void list_versions(const BlockSet& blocks, Sequence min_version,
                     Callback<void(IoError, BlockListing)> done) override {
    lister_.list_versions(state_, blocks, min_version, std::move(done));
  }
  void read_versions(std::span<const BlockVersion> versions, ReadPriority priority,
                     Callback<void(IoError, const BlockData&)> done) override {
    reader_.read_versions(state_, versions, priority, std::move(done));
  }

 private:
  ReplicaState& state_;
  MutationLog& mutations_;
  BlockReader& reader_;
  BlockLister& lister_;
  AppendVerifier& verifier_;
};

}  // namespace remora::store
