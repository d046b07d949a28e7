// Runs seeded random operations against a reference model, with crashes at arbitrary I/O.
#include <functional>
#include <list>

#include "store/test_page_rows.h"
#include "store/test_replica_model.h"
#include "store/test_store.h"

namespace remora::store {
namespace {

// One replica, and every state that a crash may leave.
struct History {
  struct Mutation {
    std::function<void(ReplicaModel&)> apply;
    bool is_fill = false;
  };

  void add_mutation(const std::function<void(ReplicaModel&)>& apply, bool is_fill = false) {
    apply(current);
    mutations.push_back({apply, is_fill});
  }

  // True if `state` results from a prefix of the mutations without a suffix of the fills.
  bool allows(const ReplicaModel& state) const {
    for (size_t fill_end = flushed_count; fill_end <= mutations.size(); ++fill_end) {
      if (fill_end < mutations.size() && !mutations[fill_end].is_fill) continue;
      ReplicaModel model = recovered;
      for (size_t count = 0; count <= mutations.size(); ++count) {
        if (count >= durable_count && model == state) return true;
        if (count < mutations.size() && (!mutations[count].is_fill || count < fill_end)) {
          mutations[count].apply(model);
        }
      }
    }
    return false;
  }

  ReplicaId id;
  ReplicaModel recovered;  // At the last start.
  ReplicaModel current;
  std::vector<Mutation> mutations;
  size_t durable_count = 0;
  size_t flushed_count = 0;
  std::map<std::pair<Epoch, Sequence>, RecordHeader> records;
  Epoch epoch{1};
  Sequence last_sequence;
  uint64_t trim_count = 0;
  std::set<Sequence> deleted_snapshots;
  Sequence decided_through;
  Sequence max_known_snapshot;
  bool has_late_snapshot = false;  // The replica has learned one below `max_known_snapshot`.
};

class ModelRun {
 public:
  // The smaller stores run out of space.
  // Each multiple of a non-zero `snapshot_period` is a snapshot.
  explicit ModelRun(uint64_t seed, uint64_t snapshot_period = 0)
      : test_(seed, 96 >> (seed % 3)),
        random_(test_.scheduler.get_random()),
        snapshot_period_(snapshot_period) {
    test_.options.is_thin = seed % 2 == 0;
    test_.options.discards_free_segments = true;
    test_.options.recycles_early = seed % 4 == 0;
    test_.options.checkpoint_interval_bytes = random_.draw_log_uniform(64 * kKiB, 2 * kMiB);
    test_.options.checkpoint_delay = random_.draw_log_uniform(5ms, 1s);
    test_.options.map_cache_bytes = random_.draw_element<uint64_t>({0, 8 * kKiB, kMiB});
    test_.options.scrub_period = random_.draw_element<Duration>({500ms, 1h});
    test_.map_state.max_latency = random_.draw_log_uniform(10us, 10ms);
    test_.disk.get_options().latency = {20us, 200us, 0.02, 10ms};
  }

  TestStore& get_test() { return test_; }
  uint64_t get_recycled_bytes() const { return recycled_bytes_; }  // Until the last crash.

  // Stops early at a crash.
  void run_operations(int operation_count) {
    for (int count = 0; count < operation_count && !test_.process.is_crashed(); ++count) {
      if (std::ranges::count_if(histories_, [](auto& history) { return history.current.exists; }) <
          2) {
        create_replica();
      }
      History* history = &random_.draw_element(histories_);
      while (!history->current.exists) history = &random_.draw_element(histories_);
      const std::set<Sequence> known_snapshots = history->current.snapshots;
      run_operation(*history, *test_.store->find_replica(history->id));
      for (const Sequence snapshot : history->current.snapshots) {
        if (known_snapshots.contains(snapshot)) continue;
        history->has_late_snapshot |= snapshot < history->max_known_snapshot;
        history->max_known_snapshot = std::max(history->max_known_snapshot, snapshot);
      }
      if (random_.draw_boolean(0.3)) test_.scheduler.run_for(random_.draw_log_uniform(1us, 5ms));
    }
  }

  void restart_and_check(sim::CrashKind kind, bool converts_pages_to_rows = false) {
    const StoreWatermark before = test_.store->get_watermark();
    recycled_bytes_ += test_.store->get_activity().recycled_bytes;
    test_.crash(kind);
    pending_count_ = 0;
    if (converts_pages_to_rows) convert_pages_to_rows(test_.map_state);
    if (random_.draw_boolean(0.3)) {
      test_.disk.crash_at_mutation(random_.draw_integer(1, 4), sim::CrashKind::kPowerLoss);
      ASSERT_TRUE(absl::IsAborted(test_.open()));
      test_.crash();
    }
    ASSERT_EQ(test_.open(), absl::OkStatus());
    ASSERT_EQ(test_.store->get_watermark().store_id, before.store_id);
    ASSERT_GE(test_.store->get_watermark().log_position, before.log_position);
    for (History& history : histories_) {
      const ReplicaModel state = read_state(history.id);
      ASSERT_TRUE(history.allows(state)) << "replica " << history.id.value();
      history.recovered = history.current = state;
      history.mutations.clear();
      history.durable_count = history.flushed_count = 0;
    }
    std::erase_if(histories_, [](const History& history) { return !history.current.exists; });
  }

  void check_idle_store() {
    ASSERT_TRUE(test_.scheduler.run_until([&] { return pending_count_ == 0; }));
    test_.scheduler.run_for(2s);
    uint64_t stored_blocks = 0;
    uint64_t retained_blocks = 0;
    for (const History& history : histories_) {
      ASSERT_TRUE(read_state(history.id) == history.current) << "replica " << history.id.value();
      if (const Replica* replica = test_.store->find_replica(history.id)) {
        EXPECT_EQ(replica->get_data_chunks(), history.current.get_data_chunks());
        EXPECT_EQ(replica->estimate_retained_bytes(),
                  history.current.count_retained_blocks() * kBlockBytes);
        check_snapshot_bytes(history, replica->estimate_snapshot_bytes());
      }
      retained_blocks += history.current.count_retained_blocks();
      stored_blocks += history.current.count_stored_blocks();
    }
    EXPECT_EQ(test_.store->get_health(), absl::OkStatus());
    EXPECT_EQ(test_.store->get_usage().live_bytes, stored_blocks * kBlockBytes);
    EXPECT_EQ(test_.store->get_usage().retained_bytes, retained_blocks * kBlockBytes);
  }

 private:
  void run_operation(History& history, Replica& replica) {
    if (snapshot_period_ != 0 && random_.draw_boolean(0.2))
      return run_snapshot_operation(history, replica);
    const uint64_t choice = random_.draw_index(200);
    if (choice < 70) {
      append(history, replica);
    } else if (choice < 120) {
      commit(history, replica, choice < 72);
    } else if (choice < 150) {
      read_blocks(history, replica);
    } else if (choice < 155) {
      read_tail(history, replica);
    } else if (choice < 175) {
      write_blocks(history, replica);
    } else if (choice < 182) {
      add_coverage(history, replica);
    } else if (choice < 192) {
      replica.flush(make_completion(history, true));
    } else {
      change_metadata(history, replica, choice - 192);
    }
  }

  void run_snapshot_operation(History& history, Replica& replica) {
    if (history.current.snapshots.empty()) return list_versions(history, replica);
    const Sequence snapshot = random_.draw_element(history.current.snapshots);
    const uint64_t choice = random_.draw_index(100);
    if (choice < history.current.snapshots.size()) {
      history.deleted_snapshots.insert(snapshot);
      history.decided_through = std::max(history.decided_through, snapshot);
      merge_snapshots(history, replica, get_listed_snapshots(history, history.decided_through),
                      history.decided_through);
    } else if (choice < 80) {
      read_snapshot_blocks(history, replica, snapshot);
    } else {
      list_versions(history, replica);
    }
  }

  Sequence get_stamp(Sequence sequence) const {
    if (snapshot_period_ == 0) return {};
    return Sequence((sequence.value() - 1) / snapshot_period_ * snapshot_period_);
  }

  // Returns the undeleted snapshots up to `through` or the last decided one.
  std::set<Sequence> get_listed_snapshots(const History& history, Sequence through) const {
    std::set<Sequence> listed;
    for (Sequence snapshot = get_stamp(std::max(through, history.decided_through) + 1);
         snapshot != Sequence(); snapshot = get_stamp(snapshot)) {
      if (!history.deleted_snapshots.contains(snapshot)) listed.insert(snapshot);
    }
    return listed;
  }

  static void merge_snapshots(History& history, Replica& replica, const std::set<Sequence>& listed,
                              Sequence decided_through) {
    replica.merge_snapshots({{listed.begin(), listed.end()}, decided_through});
    history.add_mutation(
        [=](ReplicaModel& model) { model.merge_snapshots(listed, decided_through); });
  }

  void read_snapshot_blocks(History& history, Replica& replica, Sequence snapshot) {
    const std::vector<BlockIndex> blocks = draw_blocks();
    std::vector<Sequence> min_versions(blocks.size());
    std::ranges::transform(blocks, min_versions.begin(), [&](BlockIndex block) {
      return history.current.get_version(block, snapshot);
    });
    ++pending_count_;
    replica.read_snapshot_blocks(
        snapshot, blocks, Sequence(), ReadPriority::kGuest,
        [=, this, &history, trim_count = history.trim_count](IoError error, const BlockData& data) {
          --pending_count_;
          const bool may_be_outdated =
              trim_count != history.trim_count || !history.current.snapshots.contains(snapshot);
          if (error == IoError::kOutdated && may_be_outdated) return;
          check_read(history, blocks, min_versions, error, data);
          for (const Sequence version : data.versions) EXPECT_LE(version, snapshot);
        });
  }

  // Lists a range and reads some of its versions, as the source of a fill does.
  void list_versions(History& history, Replica& replica) {
    const BlockIndex first_block = draw_run(Sequence(1), 1).first_block;
    const BlockIndex end_block = first_block + random_.draw_log_uniform(1, 200);
    std::set<BlockVersion> expected(history.current.retained.lower_bound({first_block, Sequence()}),
                                    history.current.retained.lower_bound({end_block, Sequence()}));
    for (BlockIndex block = first_block; block < end_block; ++block) {
      const Sequence version = history.current.versions.at(block.value());
      if (version != Sequence()) expected.insert({block, version});
    }
    ++pending_count_;
    replica.list_versions(
        {first_block, end_block}, Sequence(1),
        [=, this, &history, &replica, trim_count = history.trim_count](IoError error,
                                                                       BlockListing&& listing) {
          --pending_count_;
          if (trim_count != history.trim_count) return;
          ASSERT_EQ(error, history.current.exists ? IoError::kNone : IoError::kDeleted);
          if (error != IoError::kNone) return;
          const std::set<BlockVersion> listed = expand_runs(listing.runs);
          for (const auto& [block, version] : expected) {
            if (block >= listing.end_block) break;
            const auto found = listed.lower_bound({block, version});
            ASSERT_TRUE(found != listed.end() && found->block == block);
            ASSERT_FALSE(history.current.has_snapshot_between(version, found->version));
          }
          if (!listed.empty()) read_versions(history, replica, {listed.begin(), listed.end()});
        });
  }

  void read_versions(History& history, Replica& replica, std::vector<BlockVersion> versions) {
    versions.resize(std::min(versions.size(), kMaxTransferBlocks));
    std::vector<BlockIndex> blocks;
    std::vector<Sequence> min_versions;
    for (const auto& [block, version] : versions) {
      blocks.push_back(block);
      min_versions.push_back(version);
    }
    ++pending_count_;
    replica.read_versions(
        versions, ReadPriority::kBackground,
        [=, this, &history, trim_count = history.trim_count](IoError error, const BlockData& data) {
          --pending_count_;
          if (error == IoError::kOutdated && trim_count != history.trim_count) return;
          check_read(history, blocks, min_versions, error, data);
          for (size_t index = 0; index < data.versions.size(); ++index) {
            EXPECT_FALSE(
                history.current.has_snapshot_between(min_versions[index], data.versions[index]));
          }
        });
  }

  // Returns a completion that makes the mutations so far durable.
  Replica::Completion make_completion(History& history, bool is_flush) {
    ++pending_count_;
    return [this, &history, is_flush, count = history.mutations.size(),
            existed = history.current.exists](IoError error) {
      --pending_count_;
      ASSERT_EQ(error, history.current.exists == existed ? IoError::kNone : IoError::kDeleted);
      if (error != IoError::kNone) return;
      history.durable_count = std::max(history.durable_count, count);
      if (is_flush) history.flushed_count = std::max(history.flushed_count, count);
    };
  }

  BlockRun draw_run(Sequence version, uint64_t max_data_blocks) {
    BlockRun run{.version = version, .is_zero = ReplicaModel::is_zero_version(version)};
    const uint64_t chunk = random_.draw_index(ReplicaModel::kChunkCount);
    const bool is_whole_chunk = run.is_zero && random_.draw_boolean(0.05);
    run.first_block =
        BlockIndex((chunk * kBlocksPerChunk) + (is_whole_chunk ? 0 : random_.draw_index(300)));
    run.block_count = is_whole_chunk
                          ? kBlocksPerChunk + random_.draw_index(100)
                          : random_.draw_log_uniform(1, run.is_zero ? 512 : max_data_blocks);
    run.block_count =
        std::min(run.block_count, ReplicaModel::kBlockCount - run.first_block.value());
    return run;
  }

  Sequence draw_recent_sequence(const History& history, uint64_t max_distance) {
    const uint64_t last = history.last_sequence.value();
    return Sequence(last + 1 - random_.draw_index(std::min(max_distance, last) + 1));
  }

  void create_replica() {
    History& history = histories_.emplace_back();
    history.id = ++last_id_;
    test_.store->create_replica({history.id, VolumeId(7), ReplicaModel::kChunkCount}, Epoch(1));
    history.add_mutation([](ReplicaModel& model) {
      model.exists = true;
      model.promised_epoch = Epoch(1);
    });
  }

  void append(History& history, Replica& replica) {
    const Sequence sequence =
        random_.draw_boolean(0.1) ? draw_recent_sequence(history, 10) : ++history.last_sequence;
    const BlockRun run = draw_run(sequence, kMaxTransferBlocks);
    RecordHeader header{history.epoch,
                        sequence,
                        run.first_block,
                        static_cast<uint32_t>(run.block_count),
                        run.is_zero ? RecordKind::kZero : RecordKind::kData,
                        AttachmentId()};
    // The replica misses half of the snapshots' last records.
    if (get_stamp(sequence + 1) == sequence && random_.draw_boolean(0.5)) return;
    header.set_snapshot_stamp(get_stamp(sequence));
    if (random_.draw_boolean(0.01)) {
      header = {.epoch = history.epoch, .sequence = sequence, .kind = RecordKind::kRelease};
    }
    header = history.records.emplace(std::pair(history.epoch, sequence), header).first->second;
    const auto done = std::make_shared<Replica::Completion>();
    const IoError error = append_record(replica, header, [done](IoError error) { (*done)(error); });
    if (error == IoError::kNoSpace) return;
    ASSERT_EQ(error, IoError::kNone);
    history.add_mutation([header](ReplicaModel& model) { model.append(header); });
    *done = make_completion(history, false);
  }

  void commit(History& history, Replica& replica, bool ends_epoch) {
    const Epoch epoch = history.epoch - (random_.draw_boolean(0.1) ? 1 : 0);
    const Sequence through = draw_recent_sequence(history, 4);
    if (ends_epoch) {
      replica.end_epoch(epoch, through);
    } else {
      replica.commit(epoch, through);
    }
    history.add_mutation([=, &history](ReplicaModel& model) {
      model.commit(epoch, through, history.records);
      if (ends_epoch)
        std::erase_if(model.tail, [&](const auto& key) { return key.first == epoch; });
    });
  }

  void write_blocks(History& history, Replica& replica) {
    std::vector<BlockRun> runs(random_.draw_integer(1, 4));
    TestBlocks blocks;
    for (BlockRun& run : runs) {
      run = draw_run(draw_recent_sequence(history, 100), kMaxTransferBlocks / runs.size());
      if (snapshot_period_ != 0)
        merge_snapshots(history, replica, get_listed_snapshots(history, run.version),
                        history.decided_through);
      if (!run.is_zero)
        blocks.add_blocks(history.id, run.first_block, run.block_count, run.version);
    }
    const auto apply = [runs](ReplicaModel& model) {
      for (const BlockRun& run : runs)
        model.write_run(run.first_block, run.block_count, run.version);
    };
    const bool has_data = !blocks.data.empty();
    if (!has_data) history.add_mutation(apply, true);
    ++pending_count_;
    replica.write_blocks(
        runs, blocks.checksums, Buffer::copy_from(blocks.data), [=, this, &history](IoError error) {
          --pending_count_;
          if (error == IoError::kNoSpace && has_data) return;
          ASSERT_EQ(error, history.current.exists ? IoError::kNone : IoError::kDeleted);
          if (error == IoError::kNone && has_data) history.add_mutation(apply, true);
        });
  }

  void add_coverage(History& history, Replica& replica) {
    const ChunkIndex chunk(random_.draw_index(ReplicaModel::kChunkCount));
    SequenceSet sequences(draw_recent_sequence(history, 100), history.last_sequence);
    sequences.add(history.last_sequence + 2, history.last_sequence + 3);
    replica.add_coverage(chunk, chunk + 1, sequences);
    history.add_mutation(
        [=](ReplicaModel& model) { model.coverage.at(chunk.value()).add(sequences); }, true);
  }

  void change_metadata(History& history, Replica& replica, uint64_t choice) {
    if (choice < 2) {
      replica.raise_promised_epoch(++history.epoch);
      history.add_mutation([epoch = history.epoch](auto& model) { model.promised_epoch = epoch; });
    } else if (choice < 3) {
      replica.merge_release({history.epoch, Sequence(1), AttachmentId(2)});
      history.add_mutation([epoch = history.epoch](auto& model) { model.release_epoch = epoch; });
    } else if (choice < 7 && !history.current.is_promoted) {
      const Sequence through = draw_recent_sequence(history, 5);
      replica.trim(through);
      ++history.trim_count;
      history.add_mutation([through](ReplicaModel& model) { model.trim(through); });
    } else if (random_.draw_boolean(0.9)) {
      replica.mark_promoted();
      history.add_mutation([](ReplicaModel& model) { model.is_promoted = true; });
    } else if (choice == 7) {
      history.add_mutation([](ReplicaModel& model) { model = {}; });
      test_.store->delete_replica(history.id, 1, make_completion(history, true));
    }
  }

  std::vector<BlockIndex> draw_blocks() {
    std::vector<BlockIndex> blocks{draw_run(Sequence(1), 1).first_block};
    for (uint64_t count = random_.draw_log_uniform(1, kMaxTransferBlocks); count > 1; --count) {
      blocks.push_back(blocks.back() + random_.draw_log_uniform(1, 7));
    }
    return blocks;
  }

  static void check_read(const History& history, std::span<const BlockIndex> blocks,
                         std::span<const Sequence> min_versions, IoError error,
                         const BlockData& data) {
    ASSERT_EQ(error, history.current.exists ? IoError::kNone : IoError::kDeleted);
    for (size_t index = 0; index < data.versions.size(); ++index) {
      EXPECT_GE(data.versions[index], min_versions[index]);
      EXPECT_NE(data.stored_mask[index], ReplicaModel::is_zero_version(data.versions[index]));
    }
    if (error == IoError::kNone) expect_valid_contents(history.id, blocks, data);
  }

  void read_blocks(History& history, Replica& replica) {
    const std::vector<BlockIndex> blocks = draw_blocks();
    std::vector<Sequence> min_versions;
    min_versions.reserve(blocks.size());
    for (const BlockIndex block : blocks)
      min_versions.push_back(history.current.versions.at(block.value()));
    ++pending_count_;
    replica.read_blocks(
        blocks, std::ranges::min(min_versions), ReadPriority::kBackground,
        [=, this, &history, trim_count = history.trim_count](IoError error, const BlockData& data) {
          --pending_count_;
          if (error == IoError::kOutdated && trim_count != history.trim_count) return;
          check_read(history, blocks, min_versions, error, data);
        });
  }

  void read_tail(History& history, Replica& replica) {
    if (history.current.tail.empty()) return;
    const RecordHeader header = history.records.at(random_.draw_element(history.current.tail));
    ++pending_count_;
    replica.read_tail(
        header.epoch, header.sequence,
        [=, this, &history](IoError error, const RecordView& record) {
          --pending_count_;
          ASSERT_EQ(error, history.current.exists ? IoError::kNone : IoError::kDeleted);
          if (error != IoError::kNone) return;
          TestBlocks expected;
          expected.add_blocks(history.id, header.first_block, header.get_data_block_count(),
                              header.sequence);
          EXPECT_TRUE(std::ranges::equal(view_struct(record.header), view_struct(header)));
          EXPECT_TRUE(std::ranges::equal(record.checksums, expected.checksums));
          EXPECT_TRUE(std::ranges::equal(record.data, expected.data));
        });
  }

  ReplicaModel read_state(ReplicaId id) {
    Replica* replica = test_.store->find_replica(id);
    if (replica == nullptr) return {};
    ReplicaModel state{.exists = true,
                       .is_promoted = replica->is_promoted(),
                       .promised_epoch = replica->get_promised_epoch(),
                       .release_epoch = replica->get_release().epoch,
                       .commit_point = replica->get_commit_point()};
    for (const auto& [epoch, sequences] : replica->get_tails()) {
      for (const auto& [begin, end] : sequences.intervals()) {
        for (Sequence sequence = begin; sequence < end; ++sequence)
          state.tail.emplace(epoch, sequence);
      }
    }
    for (uint64_t chunk = 0; chunk < ReplicaModel::kChunkCount; ++chunk) {
      state.coverage.at(chunk) = replica->get_coverage().get_run(ChunkIndex(chunk)).sequences;
    }
    for (const BlockRun& run : test_.list(*replica)) {
      EXPECT_EQ(run.is_zero, ReplicaModel::is_zero_version(run.version));
      state.write_run(run.first_block, run.block_count, run.version);
      if (!run.is_zero) check_contents(*replica, run);
    }
    if (snapshot_period_ != 0) read_history(*replica, state);
    ChunkBitmap missing_chunks = state.get_data_chunks();
    missing_chunks.remove(replica->get_data_chunks());
    EXPECT_TRUE(missing_chunks.empty());
    EXPECT_TRUE(replica->get_damaged_blocks().empty());
    return state;
  }

  static void check_snapshot_bytes(const History& history, std::map<Sequence, uint64_t> estimates) {
    std::map<Sequence, uint64_t> expected = history.current.compute_snapshot_bytes();
    if (!history.has_late_snapshot) EXPECT_EQ(estimates, expected);
    uint64_t estimated_sum = 0;
    uint64_t expected_sum = 0;
    for (const Sequence snapshot : history.current.snapshots) {
      estimated_sum += estimates[snapshot];
      expected_sum += expected[snapshot];
      EXPECT_LE(estimated_sum, expected_sum) << "through snapshot " << snapshot.value();
    }
  }

  // Adds the snapshots and retained versions to `state`, which has the current ones.
  void read_history(Replica& replica, ReplicaModel& state) {
    const auto snapshots = replica.get_snapshots().get_sequences();
    state.snapshots = {snapshots.begin(), snapshots.end()};
    state.decided_through = replica.get_snapshots().get_decided_through();
    const std::vector<BlockRun> runs = test_.list_versions(replica);
    state.retained = expand_runs(runs);
    for (BlockIndex block; block.value() < ReplicaModel::kBlockCount; ++block) {
      const Sequence current = state.versions.at(block.value());
      ASSERT_EQ(state.retained.erase({block, current}), current == Sequence() ? 0 : 1);
    }
    for (const BlockRun& run : runs) {
      ASSERT_EQ(run.is_zero, ReplicaModel::is_zero_version(run.version));
      const auto snapshot = state.snapshots.lower_bound(run.version);
      if (snapshot != state.snapshots.end()) check_contents(replica, run, *snapshot);
    }
    if (!snapshots.empty()) check_difference(replica, state);
  }

  void check_difference(Replica& replica, const ReplicaModel& state) {
    const Sequence snapshot = random_.draw_element(state.snapshots);
    const Sequence base = random_.draw_element(state.snapshots);
    const Sequence min_version = base < snapshot ? base + 1 : Sequence(1);
    std::set<BlockVersion> expected;
    for (BlockIndex block; block.value() < ReplicaModel::kBlockCount; ++block) {
      const Sequence version = state.get_version(block, snapshot);
      if (version >= min_version) expected.insert({block, version});
    }
    EXPECT_TRUE(expand_runs(test_.list_snapshot(replica, snapshot, min_version)) == expected);
  }

  void check_contents(Replica& replica, const BlockRun& run,
                      std::optional<Sequence> snapshot = {}) {
    std::vector<BlockIndex> blocks(std::min(run.block_count, kMaxTransferBlocks));
    std::iota(blocks.begin(), blocks.end(), run.first_block);
    std::vector<Sequence> versions;
    const auto read_snapshot = [&](auto done) {
      replica.read_snapshot_blocks(*snapshot, blocks, Sequence(), ReadPriority::kGuest, done);
    };
    EXPECT_EQ(snapshot ? test_.run_read(replica, blocks, versions, read_snapshot)
                       : test_.read(replica, blocks, versions),
              IoError::kNone);
    EXPECT_EQ(versions, std::vector(blocks.size(), run.version));
  }

  TestStore test_;
  sim::Random& random_;
  uint64_t snapshot_period_;
  std::list<History> histories_;
  ReplicaId last_id_;
  int pending_count_ = 0;
  uint64_t recycled_bytes_ = 0;
};

// --gtest_random_seed=N selects other seeds.
uint64_t get_first_seed() { return static_cast<uint64_t>(GTEST_FLAG_GET(random_seed)) * 1000; }

// The parameter is the snapshot period.
class LogStoreModelTest : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(SnapshotPeriods, LogStoreModelTest, testing::Values(0, 7, 41),
                         testing::PrintToStringParamName());

TEST_P(LogStoreModelTest, MatchesModelAcrossRepeatedCrashes) {
  uint64_t thin_recycled_bytes = 0;
  uint64_t preallocated_recycled_bytes = 0;
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    ModelRun run(seed, GetParam());
    TestStore& test = run.get_test();
    ASSERT_EQ(test.open(), absl::OkStatus());
    for (int round = 0; round < 8 && !HasFailure(); ++round) {
      const auto kind = test.scheduler.get_random().draw_element(
          {sim::CrashKind::kPowerLoss, sim::CrashKind::kProcess});
      test.disk.crash_at_mutation(test.scheduler.get_random().draw_log_uniform(1, 1000), kind);
      run.run_operations(1000);
      run.restart_and_check(kind);
    }
    run.run_operations(1000);
    run.check_idle_store();
    (test.options.is_thin ? thin_recycled_bytes : preallocated_recycled_bytes) +=
        run.get_recycled_bytes();
  }
  EXPECT_GT(thin_recycled_bytes, 0);
  EXPECT_GT(preallocated_recycled_bytes, 0);
}

TEST_P(LogStoreModelTest, MatchesModelWhilePagesAreConverted) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    ModelRun run(seed, GetParam());
    TestStore& test = run.get_test();
    test.options.is_thin = seed % 2 == 0;
    ASSERT_EQ(test.open(), absl::OkStatus());
    run.run_operations(1500);
    for (int round = 0; round < 12 && !HasFailure(); ++round) {
      constexpr auto kKind = sim::CrashKind::kPowerLoss;
      test.disk.crash_at_mutation(test.scheduler.get_random().draw_log_uniform(1, 200), kKind);
      run.run_operations(1000);
      run.restart_and_check(kKind, /*converts_pages_to_rows=*/round % 4 == 0);
    }
    run.run_operations(500);
    run.check_idle_store();
  }
}

TEST_P(LogStoreModelTest, SurvivesPowerLossAtEveryWriteAndSync) {
  bool has_crashed = true;
  for (uint64_t crash_point = 1; has_crashed && !HasFailure(); ++crash_point) {
    SCOPED_TRACE(testing::Message() << "crash_point=" << crash_point);
    ModelRun run(get_first_seed(), GetParam());
    TestStore& test = run.get_test();
    test.options.checkpoint_interval_bytes = 256 * kKiB;
    test.map_state.max_latency = 500us;
    test.disk.crash_at_mutation(crash_point, sim::CrashKind::kPowerLoss);
    if (!test.open().ok()) {
      test.crash();
      ASSERT_EQ(test.open(), absl::OkStatus());
      continue;
    }
    run.run_operations(400);
    has_crashed = test.process.is_crashed();
    run.restart_and_check(sim::CrashKind::kPowerLoss);
  }
}

TEST_P(LogStoreModelTest, IsDeterministic) {
  std::array<uint64_t, 2> trace_hashes{};
  for (uint64_t& trace_hash : trace_hashes) {
    ModelRun run(get_first_seed(), GetParam());
    ASSERT_EQ(run.get_test().open(), absl::OkStatus());
    run.run_operations(2000);
    run.check_idle_store();
    trace_hash = run.get_test().scheduler.get_trace_hash();
  }
  EXPECT_EQ(trace_hashes[0], trace_hashes[1]);
}

}  // namespace
}  // namespace remora::store
