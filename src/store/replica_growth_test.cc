#include "store/test_store_fixture.h"

namespace remora::store {
namespace {

constexpr ReplicaId kSmallReplicaId{2};

class ReplicaGrowthTest : public StoreFixture {
 protected:
  Replica& get_small_replica() { return *store->find_replica(kSmallReplicaId); }
};

TEST_F(ReplicaGrowthTest, NewChunksCoverOnlyWhatEveryChunkCovers) {
  Replica& replica = store->create_replica({kSmallReplicaId, VolumeId(2), 2}, kEpoch);
  replica.add_coverage(ChunkIndex(0), ChunkIndex(2), {Sequence(1), Sequence(4)});
  replica.add_coverage(ChunkIndex(1), ChunkIndex(2), {Sequence(4), Sequence(9)});
  replica.grow(5);
  replica.grow(3);
  ASSERT_EQ(fill(replica, {get_first_block(ChunkIndex(4)), 1, Sequence(7), false}), IoError::kNone);
  ASSERT_EQ(flush(replica), IoError::kNone);

  // The first restart replays the log, and the second loads a checkpoint.
  for (int restart_count = 0; restart_count < 3; ++restart_count, restart()) {
    const Coverage& coverage = get_small_replica().get_coverage();
    EXPECT_EQ(get_small_replica().get_info().chunk_count, 5);
    EXPECT_EQ(coverage.find_last_gap(ChunkIndex(1), Sequence(8)), Sequence());
    EXPECT_EQ(coverage.get_run(ChunkIndex(2)).end_chunk, ChunkIndex(5));
    EXPECT_EQ(coverage.get_run(ChunkIndex(2)).sequences, SequenceSet(Sequence(1), Sequence(4)));
    EXPECT_TRUE(get_small_replica().get_data_chunks().contains(ChunkIndex(4)));
  }
}

using ReplicaLabelTest = StoreFixture;

TEST_F(ReplicaLabelTest, LabelOfAnySizeSurvivesReplayAndCheckpoint) {
  EXPECT_EQ(get_replica().get_label(), "");
  for (const size_t size_bytes : {1, 32, 33, 20000, 64}) {
    std::string label(size_bytes, '\0');
    for (size_t index = 0; index < size_bytes; ++index) label[index] = static_cast<char>(index * 7);
    get_replica().set_label(label);
    ASSERT_EQ(flush(get_replica()), IoError::kNone);
    for (int restart_count = 0; restart_count < 3; ++restart_count, restart()) {
      EXPECT_EQ(get_replica().get_label(), label);
    }
  }
}

TEST_F(ReplicaLabelTest, CrashKeepsTheOldLabelOrTheNewOne) {
  const std::string old_label(100, 'a');
  const std::string new_label(20000, 'b');  // Spans several batches.
  for (Duration delay = 1us; delay < 100ms; delay *= 2) {
    get_replica().set_label(old_label);
    ASSERT_EQ(flush(get_replica()), IoError::kNone);
    get_replica().set_label(new_label);
    scheduler.run_for(delay);
    restart();
    EXPECT_TRUE(get_replica().get_label() == old_label || get_replica().get_label() == new_label);
  }
}

}  // namespace
}  // namespace remora::store
