#include "simulation/checkers/tracked_store.h"

#include "replication/record/stored_record.h"

namespace remora::sim {

class TrackedStore::TrackedReplica final : public Replica {
 public:
  TrackedReplica(TrackedStore& store, Replica& replica)
      : store_(store),
        replica_(replica),
        id_(replica.get_info().id),
        volume_(store.monitor_.get_volume(replica.get_info().volume_id)) {}

  const ReplicaInfo& get_info() const override { return replica_.get_info(); }
  Epoch get_promised_epoch() const override { return replica_.get_promised_epoch(); }
  Sequence get_commit_point() const override { return replica_.get_commit_point(); }
  const Coverage& get_coverage() const override { return replica_.get_coverage(); }
  std::vector<EpochTail> get_tails() const override { return replica_.get_tails(); }
  Release get_release() const override { return replica_.get_release(); }
  bool is_promoted() const override { return replica_.is_promoted(); }
  const ChunkBitmap& get_data_chunks() const override { return replica_.get_data_chunks(); }
  uint64_t estimate_live_bytes() const override { return replica_.estimate_live_bytes(); }
  const BlockSet& get_damaged_blocks() const override { return replica_.get_damaged_blocks(); }
  uint64_t estimate_retained_bytes() const override { return replica_.estimate_retained_bytes(); }
  std::map<Sequence, uint64_t> estimate_snapshot_bytes() const override {
    return replica_.estimate_snapshot_bytes();
  }
  bool exceeds_allowance(const StoreUsage& usage) override {
    return replica_.exceeds_allowance(usage);
  }
  std::vector<BlockVersion> get_damaged_versions() const override {
    return replica_.get_damaged_versions();
  }
  const SnapshotSet& get_snapshots() const override { return replica_.get_snapshots(); }
  void merge_snapshots(const SnapshotSet& snapshots) override {
    replica_.merge_snapshots(snapshots);
    volume_.snapshots.observe_snapshot_set(replica_.get_snapshots());
  }
  const std::string& get_label() const override { return replica_.get_label(); }
  void set_label(std::string_view label) override {
    replica_.set_label(label);
    const proto::VersionedRecord stored = load_record(replica_);
    volume_.durability.observe_stored_record(store_.process_.get_name(),
                                             get_last_writable_epoch(stored.record()));
    volume_.witnesses.observe_stored_record(id_, stored.revision());
    volume_.ownership.observe_direct_successor(stored.direct_successor());
  }
  void grow(uint64_t chunk_count) override { replica_.grow(chunk_count); }
  void raise_promised_epoch(Epoch epoch) override { replica_.raise_promised_epoch(epoch); }
  void merge_release(const Release& release) override { replica_.merge_release(release); }
  void mark_promoted() override { replica_.mark_promoted(); }

  void commit(Epoch epoch, Sequence through) override {
    volume_.durability.observe_commit_point(through);
    replica_.commit(epoch, through);
  }
  void end_epoch(Epoch epoch, Sequence end) override {
    spdlog::trace("replica={:016x} ends epoch={} at sequence={}", id_, epoch, end);
    volume_.durability.drop_tail(replica_, epoch, end);
    replica_.end_epoch(epoch, end);
  }
  void trim(Sequence through) override {
    spdlog::trace("replica={:016x} trims through sequence={}", id_, through);
    volume_.durability.drop_through(id_, through);
    replica_.trim(through);
  }

  IoError append(const RecordView& record, Completion done) override {
    const RecordHeader& header = record.header;
    spdlog::trace(
        "replica={:016x} appends epoch={} sequence={} kind={} first_block={} block_count={}", id_,
        header.epoch, header.sequence, static_cast<int>(header.kind), header.first_block,
        header.block_count);
    volume_.durability.observe_record(record);
    volume_.snapshots.observe_record(header);
    if (header.kind == RecordKind::kRelease) store_.monitor_.observe_release(volume_, header);
    if (store_.is_full_ && header.kind == RecordKind::kData) return IoError::kNoSpace;
    return replica_.append(
        record,
        add_when_durable({.records = {{header.epoch, {header.sequence, header.sequence + 1}}}},
                         std::move(done)));
  }
  void flush(Completion done) override {
    replica_.flush(
        add_when_durable(DurabilityChecker::capture_holdings(replica_), std::move(done)));
  }

  void read_tail(Epoch epoch, Sequence sequence,
                 Callback<void(IoError, const RecordView&)> done) override {
    replica_.read_tail(epoch, sequence, std::move(done));
  }
  void read_blocks(std::span<const BlockIndex> blocks, Sequence min_version, ReadPriority priority,
                   Callback<void(IoError, const BlockData&)> done) override {
    replica_.read_blocks(blocks, min_version, priority, std::move(done));
  }
  void list_blocks(const BlockSet& blocks, Sequence min_version,
                   Callback<void(IoError, BlockListing)> done) override {
    replica_.list_blocks(blocks, min_version, std::move(done));
  }
  void read_snapshot_blocks(Sequence snapshot, std::span<const BlockIndex> blocks,
                            Sequence min_version, ReadPriority priority,
                            Callback<void(IoError, const BlockData&)> done) override {
    replica_.read_snapshot_blocks(snapshot, blocks, min_version, priority, std::move(done));
  }
  void list_snapshot_blocks(Sequence snapshot, const BlockSet& blocks, Sequence min_version,
                            Callback<void(IoError, BlockListing)> done) override {
    replica_.list_snapshot_blocks(snapshot, blocks, min_version, std::move(done));
  }
  void list_versions(const BlockSet& blocks, Sequence min_version,
                     Callback<void(IoError, BlockListing)> done) override {
    replica_.list_versions(blocks, min_version, std::move(done));
  }
  void read_versions(std::span<const BlockVersion> versions, ReadPriority priority,
                     Callback<void(IoError, const BlockData&)> done) override {
    replica_.read_versions(versions, priority, std::move(done));
  }
  void write_blocks(std::span<const BlockRun> runs, std::span<const uint32_t> checksums,
                    const Buffer& data, Completion done) override {
    if (store_.is_full_ && !checksums.empty()) {
      return store_.process_.defer([done = std::move(done)]() mutable { done(IoError::kNoSpace); });
    }
    replica_.write_blocks(runs, checksums, data, std::move(done));
  }
  void write_damaged_block(BlockIndex block, Sequence version, Completion done) override {
    replica_.write_damaged_block(block, version, std::move(done));
  }
  void add_coverage(ChunkIndex begin_chunk, ChunkIndex end_chunk,
                    const SequenceSet& sequences) override {
    spdlog::trace("replica={:016x} adds coverage to chunks [{}, {}), through sequence={}", id_,
                  begin_chunk, end_chunk, sequences.find_first_missing(Sequence(1)) - 1);
    replica_.add_coverage(begin_chunk, end_chunk, sequences);
  }

 private:
  Completion add_when_durable(DurabilityChecker::Holdings holdings, Completion done) {
    return [&checker = volume_.durability, id = id_,
            drop_count = volume_.durability.get_drop_count(id_), holdings = std::move(holdings),
            done = std::move(done)](IoError error) mutable {
      if (error == IoError::kNone) checker.add_holdings(id, drop_count, std::move(holdings));
      done(error);
    };
  }

  TrackedStore& store_;
  Replica& replica_;
  ReplicaId id_;
  MonitoredVolume& volume_;
};

TrackedStore::TrackedStore(Process& process, Store& store, VolumeMonitor& monitor,
                           const bool& is_full)
    : process_(process), store_(store), monitor_(monitor), is_full_(is_full) {
  for (Replica* replica : store.get_replicas()) track_replica(*replica);
}

TrackedStore::~TrackedStore() = default;

StoreUsage TrackedStore::get_usage() const {
  StoreUsage usage = store_.get_usage();
  if (is_full_) {
    usage.live_bytes = usage.capacity_bytes;
    usage.available_bytes = usage.append_window_bytes = 0;
    usage.has_space_for_catch_up = false;
  }
  return usage;
}

std::vector<Replica*> TrackedStore::get_replicas() {
  std::vector<Replica*> replicas;
  replicas.reserve(replicas_.size());
  for (const auto& [id, replica] : replicas_) replicas.push_back(replica.get());
  return replicas;
}

Replica* TrackedStore::find_replica(ReplicaId id) {
  const auto entry = replicas_.find(id);
  return entry == replicas_.end() ? nullptr : entry->second.get();
}

Replica& TrackedStore::create_replica(const ReplicaInfo& info, Epoch promised_epoch) {
  spdlog::trace("replica={:016x} is created with promised_epoch={}", info.id, promised_epoch);
  return track_replica(store_.create_replica(info, promised_epoch));
}

void TrackedStore::untrack_replica(ReplicaId id) {
  if (const auto node = replicas_.extract(id)) {
    spdlog::trace("replica={:016x} is deleted", id);
    monitor_.get_volume(node.mapped()->get_info().volume_id)
        .durability.drop_through(id, Sequence(std::numeric_limits<uint64_t>::max()));
  }
}

void TrackedStore::delete_replica(ReplicaId id, int64_t revision, Replica::Completion done) {
  untrack_replica(id);
  store_.delete_replica(id, revision, std::move(done));
}

Replica& TrackedStore::rename_replica(ReplicaId id, ReplicaId new_id, int64_t revision) {
  untrack_replica(id);
  spdlog::trace("replica={:016x} takes over the data of replica={:016x}", new_id, id);
  return track_replica(store_.rename_replica(id, new_id, revision));
}

Replica& TrackedStore::track_replica(Replica& replica) {
  return *(replicas_[replica.get_info().id] = std::make_unique<TrackedReplica>(*this, replica));
}

}  // namespace remora::sim
