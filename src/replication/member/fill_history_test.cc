// Fills of the versions that snapshots retain.
#include "replication/member/fill_fixture.h"

namespace remora {
namespace {

class FillHistoryTest : public FillFixture {
 protected:
  // Every `stride`-th sequence below `last_sequence` becomes a snapshot of both sources.
  void add_snapshots(Sequence last_sequence, uint64_t stride) {
    for (Sequence sequence(stride); sequence < last_sequence; sequence = sequence + stride)
      snapshots.add_snapshot(sequence);
    for (Replica* source : sources) {
      source->merge_snapshots(snapshots);
      source->add_coverage({}, end_chunk, {Sequence(1), last_sequence + 1});
    }
    order.set_through_sequence(last_sequence.value());
  }

  void fill_target() {
    fill->set_order(order, proto::ROLE_FULL);
    wait_until_complete();
  }

  // Returns the block's version and checksum.
  std::pair<Sequence, uint32_t> read_at(Replica& replica, Sequence snapshot, BlockIndex block,
                                        IoError expected_error = IoError::kNone) {
    std::pair<Sequence, uint32_t> result;
    EXPECT_EQ(run_operation([&](auto done) {
                replica.read_snapshot_blocks(
                    snapshot, std::array{block}, Sequence(), ReadPriority::kGuest,
                    [&result, done](IoError error, const BlockData& data) mutable {
                      if (error == IoError::kNone) result = {data.versions[0], data.checksums[0]};
                      done(error);
                    });
              }),
              expected_error);
    return result;
  }

  SnapshotSet snapshots;
};

TEST_P(FillHistoryTest, CopiesOverlappingWritesAndDiscardsAcrossAChunkBoundary) {
  constexpr uint64_t kBlockCount = 12;
  constexpr Sequence kLastSequence(400);
  const BlockIndex first_block = get_first_block(ChunkIndex(1)) - (kBlockCount / 2);
  add_snapshots(kLastSequence, 3);
  auto& random = scheduler.get_random();
  for (Sequence version(1); version <= kLastSequence; ++version) {
    const uint64_t offset = random.draw_index(kBlockCount);
    const BlockRun run{first_block + offset, 1 + random.draw_index(kBlockCount - offset), version,
                       random.draw_index(3) == 0};
    for (Replica* source : sources) {
      if (!run.is_zero) {
        write_run(*source, run);
        continue;
      }
      ASSERT_EQ(run_operation([&](auto done) { source->write_blocks({&run, 1}, {}, {}, done); }),
                IoError::kNone);
    }
  }
  fill_target();
  EXPECT_EQ(target->get_snapshots(), snapshots);
  EXPECT_TRUE(std::ranges::any_of(requests, &proto::FillRequest::first_version));
  for (const Sequence snapshot : snapshots.get_sequences()) {
    for (BlockIndex block = first_block; block < first_block + kBlockCount; ++block)
      ASSERT_EQ(read_at(*target, snapshot, block), read_at(*sources[0], snapshot, block));
  }
}

TEST_P(FillHistoryTest, RetainedVersionWithoutAnIntactCopyDamagesOnlyItsSnapshot) {
  const BlockIndex block(5);
  add_snapshots(kOrderedSequence + 2, 1);
  for (Replica* source : sources) {
    write_run(*source, {block, 1, kOrderedSequence - 1});
    write_corrupt_block(*source, block);
    write_run(*source, {block, 1, kOrderedSequence + 1});
  }
  fill_target();
  EXPECT_EQ(read_at(*target, kOrderedSequence - 1, block).first, kOrderedSequence - 1);
  read_at(*target, kOrderedSequence, block, IoError::kDamaged);
  EXPECT_EQ(read_at(*target, kOrderedSequence + 1, block).first, kOrderedSequence + 1);
}

INSTANTIATE_TEST_SUITE_P(ChunkCount, FillHistoryTest, testing::Values(256),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace remora
