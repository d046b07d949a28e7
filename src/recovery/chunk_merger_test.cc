#include "recovery/chunk_merger.h"

#include <gmock/gmock.h>

#include <map>

#include "proto/conversions.h"
#include "replication/protocol/wire.h"

namespace remora::recovery {
namespace {

// Each block consists of one repeated character. These two stand for other states.
constexpr char kZeroed = '0';
constexpr char kDamaged = '!';

using Content = std::map<uint64_t, char>;  // By block.

struct FakeReplica {
  struct Write {
    uint64_t sequence;
    uint64_t block;
    char value;
  };

  void commit_writes(std::initializer_list<Write> writes) {
    for (const Write& write : writes) {
      blocks[write.block] = write;
      coverage.add_to_all_chunks(Sequence(write.sequence));
    }
  }

  Coverage coverage;
  std::map<uint64_t, Write> blocks;
  std::vector<Write> tail;
  Epoch tail_epoch{2};
  uint64_t opened_epoch = 0;
  Sequence commit_point{};
  absl::Status listing_error{};  // Of each slice with omit_data.
  bool cancels_slices = false;   // Every second one.
  bool is_unconfirmed = false;
  bool commits_before_tail_read = false;
  std::vector<Write> writes_after_inspection;  // Committed after the next inspection.
};

// The volume has members on hosts "a" to "d". Those without a replica are missing.
class SalvageTest : public testing::Test, public ReplicaReader {
 public:
  Result<proto::InspectReplicaResponse> inspect_replica(
      const std::string& host, const proto::InspectReplicaRequest& /*request*/) override {
    if (!replicas.contains(host)) return absl::UnavailableError(host + " is down");
    FakeReplica& replica = replicas.at(host);
    SequenceSet tail;
    for (const auto& write : replica.tail)
      tail.add(Sequence(write.sequence), Sequence(write.sequence + 1));
    ChunkBitmap chunks;
    for (const auto& [block, write] : replica.blocks) {
      chunks.add(get_chunk(BlockIndex(block)));
    }
    Reply<proto::InspectReplicaResponse> reply;
    *reply.message.mutable_report() =
        ReplicaReport{.highest_sequence = replica.coverage.get_highest_sequence(),
                      .commit_point = replica.commit_point,
                      .tails = {{replica.tail_epoch, tail}},
                      .is_unconfirmed = replica.is_unconfirmed}
            .encode();
    *reply.message.mutable_report()->mutable_coverage() = replica.coverage.encode();
    reply.message.set_data_chunks(chunks.encode());
    reply.message.set_opened_epoch(replica.opened_epoch);
    for (const auto& write : std::exchange(replica.writes_after_inspection, {}))
      replica.commit_writes({write});
    return reply;
  }

  Result<proto::FillResponse> read_slice(const std::string& host,
                                         const proto::FillRequest& request) override {
    ++slice_count;
    if (!replicas.contains(host))
      return set_outcome(absl::UnavailableError(host + " is down"), ErrorOutcome::kUnknown);
    const FakeReplica& replica = replicas.at(host);
    if (request.omit_data() && !replica.listing_error.ok()) return replica.listing_error;
    if (replica.cancels_slices && slice_count % 2 == 1)
      return set_outcome(absl::UnavailableError("cancelled"), ErrorOutcome::kUnknown);
    EXPECT_LE(request.chunk_count(), replica.coverage.get_chunk_count());
    EXPECT_LE(request.end_block(), replica.coverage.get_chunk_count() * kBlocksPerChunk);
    const auto known_versions = decode_intervals<Sequence>(request.known_versions()).value();
    const auto damaged_blocks = decode_intervals<BlockIndex>(request.damaged_blocks()).value();
    Reply<proto::FillResponse> reply;
    reply.message.set_end_block(request.end_block());
    reply.message.set_chunk_count(replica.coverage.get_chunk_count());
    for (const auto& [block, write] : replica.blocks) {
      if (block < request.first_block() || block >= request.end_block()) continue;
      if (known_versions.contains(Sequence(write.sequence)) &&
          !damaged_blocks.contains(BlockIndex(block)))
        continue;
      if (write.value == kDamaged) return absl::DataLossError("checksum mismatch");
      proto::BlockRun& run = *reply.message.add_runs();
      run.set_first_block(block);
      run.set_block_count(1);
      run.set_version(write.sequence);
      run.set_is_zero(write.value == kZeroed);
      if (!run.is_zero()) reply.data.append(kBlockBytes, write.value);
    }
    read_bytes += reply.data.size();
    return reply;
  }

  Result<proto::ReadTailResponse> read_tail(const std::string& host,
                                            const proto::ReadTailRequest& request) override {
    if (FakeReplica& replica = replicas.at(host); replica.commits_before_tail_read) {
      for (const auto& write : std::exchange(replica.tail, {})) replica.commit_writes({write});
      return convert_to_status(IoError::kOutdated);
    }
    const auto write = *std::ranges::find(replicas.at(host).tail, request.sequence(),
                                          &FakeReplica::Write::sequence);
    if (write.value == kDamaged) return absl::DataLossError("checksum mismatch");
    const RecordDescriptor descriptor{
        .header = {.epoch = Epoch(request.epoch()),
                   .sequence = Sequence(write.sequence),
                   .first_block = BlockIndex(write.block),
                   .block_count = 1,
                   .kind = write.value == kZeroed ? RecordKind::kZero : RecordKind::kData}};
    Reply<proto::ReadTailResponse> reply;
    append_bytes(descriptor.encode(), *reply.message.mutable_record());
    if (write.value != kZeroed) reply.data.assign(kBlockBytes, write.value);
    return reply;
  }

 protected:
  SalvageTest() {
    record.set_size_bytes(500 * kGiB);
    record.set_opened_epoch(2);
    for (const char* host : {"a", "b", "c", "d"}) record.add_members()->set_host(host);
  }

  FakeReplica& add_replica(const std::string& host, uint64_t chunk_count = 128'000) {
    return replicas.emplace(host, FakeReplica{.coverage = Coverage(chunk_count)}).first->second;
  }

  Content salvage_content() {
    survey = survey_members(*this, record).value();
    Content content;
    const auto write_range = [&](uint64_t offset_bytes, std::string_view data) {
      for (size_t index = 0; index < data.size(); index += kBlockBytes) {
        content[(offset_bytes + index) / kBlockBytes] = data[index];
      }
      return absl::OkStatus();
    };
    ChunkMerger merger(*this, survey);
    for (auto chunk = survey.data_chunks.find_first(); chunk;
         chunk = survey.data_chunks.find_first(*chunk + 1)) {
      EXPECT_EQ(merger.copy_chunk(*chunk, write_range), absl::OkStatus());
    }
    unreadable_blocks = merger.get_unreadable_blocks();
    return content;
  }

  proto::VolumeRecord record;
  std::map<std::string, FakeReplica> replicas;
  SalvageSurvey survey;
  BlockSet unreadable_blocks;
  int slice_count = 0;
  uint64_t read_bytes = 0;
};

TEST_F(SalvageTest, MergesAnOutdatedCopyWithASpareAndItsTail) {
  add_replica("a").commit_writes({{1, 0, 'a'}, {2, 1, 'b'}, {3, 2, 'c'}, {4, 3, 'd'}});
  add_replica("d").commit_writes({{5, 0, 'e'}, {6, 1, kZeroed}});
  replicas.at("d").tail = {{7, 5000, 'f'}, {8, 2, kZeroed}, {10, 3, 'x'}};
  EXPECT_EQ(salvage_content(), (Content{{0, 'e'}, {3, 'd'}, {5000, 'f'}}));
  EXPECT_EQ(survey.end, Sequence(8));
  EXPECT_TRUE(survey.outdated_chunks.empty());
}

TEST_F(SalvageTest, NeedsTheAncestorsUnlessTheSurvivorsHaveTheFlatten) {
  record.mutable_lineage()->add_ancestors()->set_name("image@v1");
  record.mutable_lineage()->set_flattened_sequence(2);
  add_replica("a").commit_writes({{1, 0, 'a'}});
  EXPECT_EQ(survey_members(*this, record)->ancestors.size(), 1);
  record.set_committed_sequence(2);  // As after the survivor's exclusion.
  EXPECT_EQ(survey_members(*this, record)->ancestors.size(), 1);
  replicas.at("a").commit_writes({{2, 1, 'b'}});
  EXPECT_EQ(survey_members(*this, record)->ancestors.size(), 0);
}

TEST_F(SalvageTest, LostWritesNeedTheAncestorsAlthoughALaterEpochHasFlattenedTheClone) {
  proto::VolumeSources sources;
  *sources.mutable_record() = record;
  proto::Lineage& lineage = *sources.mutable_record()->mutable_lineage();
  lineage.add_ancestors()->set_name("image@v1");
  lineage.set_flattened_sequence(2);
  proto::RetainedReplica& retained = *sources.add_retained_replicas();
  retained.mutable_member()->set_host("a");
  retained.set_truncated_epoch(1);
  add_replica("a").commit_writes({{1, 0, 'a'}, {2, 1, 'b'}});
  EXPECT_EQ(survey_lost_writes(*this, sources)->ancestors.size(), 1);
}

TEST_F(SalvageTest, SnapshotIgnoresLaterTailsAndTheChunksThatAResizeHasAdded) {
  proto::VolumeSources sources;
  *sources.mutable_record() = record;
  proto::Snapshot& snapshot = *sources.mutable_record()->add_snapshots();
  snapshot.set_name("s");
  snapshot.set_sequence(1);
  snapshot.set_size_bytes(kChunkBytes);
  FakeReplica& replica = add_replica("a");
  replica.commit_writes({{1, 0, 'a'}, {2, kBlocksPerChunk, 'b'}});
  replica.tail = {{3, 1, 'c'}};
  replica.commits_before_tail_read = true;
  survey = survey_snapshot(*this, sources, "s").value();
  EXPECT_EQ(survey.size_bytes, kChunkBytes);
  EXPECT_EQ(replica.tail.size(), 1);
  EXPECT_EQ(check_survey_is_current(*this, survey), absl::OkStatus());
}

TEST_F(SalvageTest, SnapshotNeedsNoSpareBesideTwoCompleteCopies) {
  proto::VolumeSources sources;
  *sources.mutable_record() = record;
  for (proto::Member& member : *sources.mutable_record()->mutable_members())
    member.set_role(member.host() == "d" ? proto::ROLE_SPARE : proto::ROLE_FULL);
  proto::Snapshot& snapshot = *sources.mutable_record()->add_snapshots();
  snapshot.set_name("s");
  snapshot.set_sequence(1);
  snapshot.set_size_bytes(kChunkBytes);
  for (const char* host : {"a", "d"}) add_replica(host).commit_writes({{1, 0, 'a'}});
  const SalvageSurvey survey_with_spare = survey_snapshot(*this, sources, "s").value();
  add_replica("b").commit_writes({{1, 0, 'a'}});
  survey = survey_snapshot(*this, sources, "s").value();
  replicas.at("d").coverage.remove_through(Sequence(1));
  EXPECT_TRUE(absl::IsAborted(check_survey_is_current(*this, survey_with_spare)));
  EXPECT_EQ(check_survey_is_current(*this, survey), absl::OkStatus());
}

TEST_F(SalvageTest, OmitsAMemberWithLostWritesThatItsHostHasNotReported) {
  proto::EpochEnd& end = *record.add_ends();
  end.set_epoch(1);
  end.set_sequence(1);
  add_replica("a").commit_writes({{1, 0, 'a'}, {2, 1, 'x'}});
  add_replica("b").commit_writes({{1, 0, 'a'}, {2, 2, 'b'}});
  add_replica("c").commit_writes({{1, 0, 'a'}, {2, 2, 'b'}});
  add_replica("d").commit_writes({{1, 0, 'a'}, {2, 2, 'b'}});
  for (auto& [host, replica] : replicas) replica.commit_point = Sequence(2);
  replicas.at("a").opened_epoch = 1;
  replicas.at("a").tail_epoch = Epoch(1);
  replicas.at("b").opened_epoch = 2;
  // "c" has an append of epoch 2, but not its record. "d" reports no epoch.
  replicas.at("c").opened_epoch = 1;
  replicas.at("c").tail = {{3, 3, 'c'}};
  EXPECT_EQ(salvage_content(), (Content{{0, 'a'}, {2, 'b'}, {3, 'c'}}));
  EXPECT_EQ(survey.survivors.size(), 3);
}

TEST_F(SalvageTest, RepeatsASliceThatATrimHasCancelled) {
  add_replica("d").commit_writes({{1, 0, 'a'}});
  replicas.at("d").cancels_slices = true;
  ASSERT_EQ(survey_members(*this, record).status(), absl::OkStatus());
  EXPECT_EQ(salvage_content(), (Content{{0, 'a'}}));
}

TEST_F(SalvageTest, RepeatsNoSliceOfASilentMember) {
  add_replica("a").commit_writes({{1, 0, 'a'}});
  salvage_content();
  replicas.clear();
  slice_count = 0;
  EXPECT_TRUE(absl::IsUnavailable(read_surveyed_slice(*this, survey, "a", {}).status()));
  EXPECT_EQ(slice_count, 1);
}

class AncestorSalvageTest : public SalvageTest {
 protected:
  AncestorSalvageTest() {
    proto::Snapshot& snapshot = *record.add_snapshots();
    snapshot.set_name("s");
    snapshot.set_sequence(1);
    snapshot.set_size_bytes(kChunkBytes);
  }

  // The record lists the next of `hosts` as its only member in each read. The last one stays.
  absl::StatusOr<SalvageSurvey> survey_moving_ancestor(std::string_view hosts) {
    const auto load_sources = [&] {
      proto::VolumeSources sources;
      *sources.mutable_record() = record;
      sources.mutable_record()->clear_members();
      proto::Member& member = *sources.mutable_record()->add_members();
      member.set_host(std::string(hosts.substr(0, 1)));
      member.set_replica_id(static_cast<uint64_t>(hosts.front()));
      if (hosts.size() > 1) hosts.remove_prefix(1);
      return sources;
    };
    return survey_ancestor(*this, load_sources, {});
  }
};

TEST_F(AncestorSalvageTest, FollowsACopyThatMovesDuringTheSurvey) {
  for (const char* host : {"a", "b"}) add_replica(host).commit_writes({{1, 0, 'a'}});
  replicas.at("a").listing_error = absl::NotFoundError("a has no replica");
  add_replica("c");
  // The previous member is deleted after its inspection, is incomplete, or is absent.
  for (const char* hosts : {"ab", "aab", "cb", "db"}) {
    const auto result = survey_moving_ancestor(hosts);
    ASSERT_EQ(result.status(), absl::OkStatus()) << hosts;
    EXPECT_TRUE(result->outdated_chunks.empty()) << hosts;
  }
}

TEST_F(AncestorSalvageTest, IsLostOnlyIfDeletedOrWithoutAReadableMember) {
  const auto is_lost = [&](std::string_view hosts) {
    return has_reason(survey_moving_ancestor(hosts).status(), kSourceLost);
  };
  add_replica("a").commit_writes({{1, 0, 'a'}});
  for (const auto& error : {absl::NotFoundError(""), absl::FailedPreconditionError("")}) {
    replicas.at("a").listing_error = error;
    EXPECT_FALSE(survey_moving_ancestor("a").ok());
    EXPECT_FALSE(is_lost("a"));
  }
  EXPECT_FALSE(is_lost("bcbc"));
  EXPECT_TRUE(is_lost("b"));
  record.clear_snapshots();
  EXPECT_TRUE(is_lost("a"));
  const auto deleted = survey_ancestor(*this, [] { return absl::NotFoundError(""); }, {});
  EXPECT_TRUE(has_reason(deleted.status(), kSourceLost));
}

TEST_F(SalvageTest, SurveysAgainIfAReportedTailIsCommitted) {
  FakeReplica& replica = add_replica("a");
  replica.tail = {{1, 0, 'a'}, {2, 1, 'b'}};
  replica.commits_before_tail_read = true;
  EXPECT_EQ(salvage_content(), (Content{{0, 'a'}, {1, 'b'}}));
  EXPECT_TRUE(survey.outdated_chunks.empty());
}

TEST_F(SalvageTest, WriteBetweenTwoInspectionsOutdatesNoChunk) {
  FakeReplica& replica = add_replica("a");
  replica.commit_writes({{1, 0, 'a'}});
  replica.writes_after_inspection = {{2, kBlocksPerChunk, 'b'}, {3, 1, 'c'}};
  add_replica("d").commit_writes({{3, 1, 'c'}});
  EXPECT_EQ(salvage_content(), (Content{{0, 'a'}, {1, 'c'}, {kBlocksPerChunk, 'b'}}));
  EXPECT_TRUE(survey.outdated_chunks.empty());
  EXPECT_EQ(check_survey_is_current(*this, survey), absl::OkStatus());
}

TEST_F(SalvageTest, UsesTheTailOfAClosedEpochOnlyUpToItsEnd) {
  proto::EpochEnd& end = *record.add_ends();
  end.set_epoch(1);
  end.set_sequence(1);
  add_replica("a").tail = {{1, 0, 'a'}, {2, 1, 'x'}};
  replicas.at("a").tail_epoch = Epoch(1);
  add_replica("d").commit_writes({{2, 2, 'b'}});
  EXPECT_EQ(salvage_content(), (Content{{0, 'a'}, {2, 'b'}}));
  EXPECT_TRUE(survey.outdated_chunks.empty());
}

// Sequence 2 is the release, which the survivor does not report.
TEST_F(SalvageTest, AppliesTheTailOfAnUnrecordedSuccessor) {
  FakeReplica& replica = add_replica("a");
  replica.commit_writes({{1, 0, 'a'}});
  replica.coverage.add_to_all_chunks(Sequence(2));
  replica.tail = {{3, 0, 'b'}};
  replica.tail_epoch = Epoch(3);
  EXPECT_EQ(salvage_content(), (Content{{0, 'b'}}));
  EXPECT_TRUE(survey.outdated_chunks.empty());
}

TEST_F(SalvageTest, LaterWritesArePossibleIfThreeHostsAreMissingOrUnconfirmed) {
  EXPECT_THAT(survey_members(*this, record).status().ToString(), testing::HasSubstr("d is down"));
  add_replica("a");
  EXPECT_TRUE(survey_members(*this, record)->may_lack_later_writes);
  add_replica("b");
  EXPECT_FALSE(survey_members(*this, record)->may_lack_later_writes);
  replicas.at("b").is_unconfirmed = true;
  EXPECT_TRUE(survey_members(*this, record)->may_lack_later_writes);
}

TEST_F(SalvageTest, ChunksThatLackASequenceAreOutdated) {
  FakeReplica& replica = add_replica("a");
  replica.tail = {{1, 0, kDamaged}};
  replica.commit_writes({{2, 1, 'b'}});
  replica.coverage.add(ChunkIndex(0), ChunkIndex(3), {Sequence(1), Sequence(2)});
  EXPECT_EQ(salvage_content(), (Content{{1, 'b'}}));
  EXPECT_EQ(survey.outdated_chunks, ChunkSet(ChunkIndex(3), ChunkIndex(128'000)));
}

TEST_F(SalvageTest, OnlyABlockWithoutAnIntactCurrentCopyIsUnreadable) {
  add_replica("a").commit_writes({{1, 1, 'b'}, {2, 1, kDamaged}, {3, 2, 'd'}, {4, 0, kDamaged}});
  add_replica("b").commit_writes({{1, 1, 'b'}, {4, 0, 'a'}});
  EXPECT_EQ(salvage_content(), (Content{{0, 'a'}, {1, 'b'}, {2, 'd'}}));
  EXPECT_EQ(unreadable_blocks, BlockSet(BlockIndex(1), BlockIndex(2)));
}

TEST_F(SalvageTest, DoesNotGrowAReplicaThatMissedAResize) {
  add_replica("a", 1).commit_writes({{1, 0, 'a'}});
  add_replica("d").commit_writes({{2, 5000, 'b'}});
  EXPECT_EQ(salvage_content(), (Content{{0, 'a'}, {5000, 'b'}}));
  EXPECT_TRUE(survey.outdated_chunks.empty());
}

TEST_F(SalvageTest, ReadsOnlyWrittenChunksAndEachBlockOnce) {
  for (const char* host : {"a", "b"})
    add_replica(host).commit_writes({{1, 0, 'a'}, {2, 131'000'000, 'b'}});
  EXPECT_EQ(salvage_content(), (Content{{0, 'a'}, {131'000'000, 'b'}}));
  EXPECT_EQ(slice_count, 6);
  EXPECT_EQ(read_bytes, 2 * kBlockBytes);
}

TEST_F(SalvageTest, FailsIfASurvivorIsWrittenTrimmedOrLostMeanwhile) {
  add_replica("a").commit_writes({{1, 0, 'a'}});
  salvage_content();
  EXPECT_EQ(check_survey_is_current(*this, survey), absl::OkStatus());
  replicas.at("a").commit_writes({{2, 0, 'b'}});
  EXPECT_TRUE(absl::IsAborted(check_survey_is_current(*this, survey)));
  replicas.at("a").coverage.remove_through(Sequence(2));
  EXPECT_TRUE(absl::IsAborted(check_survey_is_current(*this, survey)));
  replicas.clear();
  const auto discard_range = [](uint64_t, std::string_view) { return absl::OkStatus(); };
  EXPECT_TRUE(
      absl::IsUnavailable(ChunkMerger(*this, survey).copy_chunk(ChunkIndex(), discard_range)));
}

}  // namespace
}  // namespace remora::recovery
