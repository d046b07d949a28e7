// The work of whole fills, counted in slices and bytes.
#include "replication/member/fill_fixture.h"

namespace remora {
namespace {

using FillTest = FillFixture;

TEST_P(FillTest, EmptyVolumeNeedsFewSlicesDespiteReads) {
  for (int index = 0; index < 1000; ++index) miss_random_read();
  on_request = [this] { miss_random_read(); };
  run_fill();
  EXPECT_LT(requests.size(), 100);
}

TEST_P(FillTest, SparseDataTravelsInFullSlicesFromEverySource) {
  for (ChunkIndex chunk; chunk < end_chunk; chunk = chunk + (GetParam() / 256)) {
    write_to_sources(get_first_block(chunk) + (chunk.value() % kBlocksPerChunk));
  }
  run_fill();
  EXPECT_LE(requests.size(), 2 * 256 / kMaxTransferBlocks);
  EXPECT_NE(requests.at(0).source().replica_id(), requests.at(1).source().replica_id());
  EXPECT_EQ(fill->get_totals().chunk_count, 256);
}

TEST_P(FillTest, DenseChunkTravelsInFullSlices) {
  for (uint64_t offset = 0; offset < kBlocksPerChunk; offset += kMaxTransferBlocks) {
    write_to_sources(get_first_block(ChunkIndex(100)) + offset, kMaxTransferBlocks);
  }
  run_fill();
  // Up to three rounds of 32 passes find the size of a claim.
  EXPECT_LT(requests.size(), (kBlocksPerChunk / kMaxTransferBlocks) + 96);
  EXPECT_EQ(fill->get_totals().chunk_count, 1);
}

TEST_P(FillTest, CatchUpSkipsFragmentsInBulkWithBoundedRequests) {
  for (ChunkIndex chunk; chunk < ChunkIndex(256); ++chunk) write_to_sources(get_first_block(chunk));
  // The target claims every second chunk, so their blocks must not be sent.
  std::erase_if(written_blocks, [](BlockIndex block) { return get_chunk(block).value() % 2 == 0; });
  const uint64_t fragment_count = std::min<uint64_t>(GetParam(), 20'000);
  for (ChunkIndex chunk; chunk.value() < fragment_count; chunk = chunk + 2) {
    target->add_coverage(chunk, chunk + 1, {Sequence(1), kOrderedSequence + 1});
  }
  ASSERT_EQ(flush(*target), IoError::kNone);
  run_fill();
  EXPECT_LT(requests.size(), 40 + (fragment_count / 100));
  for (const proto::FillRequest& request : requests) EXPECT_LT(request.ByteSizeLong(), kKiB);
}

TEST_P(FillTest, CoverageKeepsFewSetsWhileSourcesAdvance) {
  for (ChunkIndex chunk; chunk < ChunkIndex(100); ++chunk) {
    write_to_sources(get_first_block(chunk), kMaxTransferBlocks);
  }
  size_t max_set_count = 0;
  on_request = [&] {
    for (Replica* source : sources) {
      source->add_coverage({}, end_chunk, {Sequence(1), kOrderedSequence + requests.size()});
    }
    max_set_count = std::max(max_set_count, target->get_coverage().get_set_count());
  };
  run_fill();
  EXPECT_LE(max_set_count, 8);
}

TEST_P(FillTest, FasterSourceServesMostSlices) {
  for (ChunkIndex chunk; chunk < ChunkIndex(200); ++chunk) {
    write_to_sources(get_first_block(chunk), (kMaxTransferBlocks / 2) + 1);
  }
  source_delays[1] = 100ms;
  run_fill();
  const uint64_t slow_count = std::ranges::count(
      requests, 2U, [](const auto& request) { return request.source().replica_id(); });
  EXPECT_LT(slow_count, requests.size() / 4);
}

TEST_P(FillTest, SlicesGrowWithTheRateUnlessTheSourceIgnoresTheirSize) {
  for (uint64_t block = 0; block < 16 * kBlocksPerChunk; block += kMaxSliceBlocks)
    write_to_sources(BlockIndex(block), kMaxSliceBlocks);
  uint32_t max_block_count = 0;
  on_request = [&] {
    max_block_count = std::max(max_block_count, requests.back().max_data_block_count());
    // As release 0.5.0 does.
    if (requests.back().source().replica_id() == 2) requests.back().clear_max_data_block_count();
  };
  run_fill();
  EXPECT_GT(max_block_count, kMaxTransferBlocks);
}

TEST_P(FillTest, SlicesOfAHungSourceMoveOnceTheOrderOmitsIt) {
  for (ChunkIndex chunk; chunk < ChunkIndex(8); ++chunk)
    write_to_sources(get_first_block(chunk), kMaxTransferBlocks);
  source_delays[1] = 1h;
  fill->set_order(order, proto::ROLE_FULL);
  scheduler.run_for(1s);
  ASSERT_LT(target->get_coverage().get_complete_through(), kOrderedSequence);
  order.mutable_sources()->RemoveLast();
  for (int heartbeat_count = 0; heartbeat_count < 4; ++heartbeat_count) {
    fill->set_order(order, proto::ROLE_FULL);
    scheduler.run_for(250ms);
  }
  EXPECT_EQ(target->get_coverage().get_complete_through(), kOrderedSequence);
}

TEST_P(FillTest, SlicesOfASilentSourceMoveAlthoughTheOrderListsIt) {
  for (ChunkIndex chunk; chunk < ChunkIndex(8); ++chunk)
    write_to_sources(get_first_block(chunk), kMaxTransferBlocks);
  source_delays[1] = 1h;
  for (int heartbeat_count = 0; heartbeat_count < 40; ++heartbeat_count) {
    fill->set_order(order, proto::ROLE_FULL);
    scheduler.run_for(1s);
  }
  EXPECT_EQ(target->get_coverage().get_complete_through(), kOrderedSequence);
}

TEST_P(FillTest, SlicesOfTheOnlyPreferredSourceMoveIfItIsSilent) {
  for (ChunkIndex chunk; chunk < ChunkIndex(8); ++chunk)
    write_to_sources(get_first_block(chunk), kMaxTransferBlocks);
  order.set_preferred_source_count(1);
  source_delays[0] = 1h;
  for (int heartbeat_count = 0; heartbeat_count < 10; ++heartbeat_count) {
    fill->set_order(order, proto::ROLE_FULL);
    scheduler.run_for(1s);
  }
  EXPECT_GT(fill->get_totals().byte_count, 0);
}

TEST_P(FillTest, CopyOfZeroedRangesCountsAsProgress) {
  const BlockRun run{BlockIndex(), kBlocksPerChunk, kOrderedSequence, true};
  for (Replica* source : sources) {
    ASSERT_EQ(run_operation([&](auto done) { source->write_blocks({&run, 1}, {}, {}, done); }),
              IoError::kNone);
  }
  run_fill();
  EXPECT_GT(fill->get_totals().zero_run_bytes, 0);
}

TEST_P(FillTest, SlowSourceDoesNotServeWholeChunks) {
  constexpr uint64_t kChunkCount = 4;
  for (uint64_t block = 0; block < kChunkCount * kBlocksPerChunk; block += kMaxTransferBlocks)
    write_to_sources(BlockIndex(block), kMaxTransferBlocks);
  source_delays[1] = 1s;
  run_fill();
  const uint64_t slow_count = std::ranges::count_if(requests, [](const auto& request) {
    return request.source().replica_id() == 2 && request.first_block() % kBlocksPerChunk != 0;
  });
  EXPECT_EQ(slow_count, 0);
}

TEST_P(FillTest, NoSliceIsCancelledWhileAllSourcesAreBusy) {
  for (ChunkIndex chunk; chunk < ChunkIndex(2); ++chunk)
    write_to_sources(get_first_block(chunk), kMaxTransferBlocks);
  source_delays = {40s, 40s};
  for (int heartbeat_count = 0; heartbeat_count < 45; ++heartbeat_count) {
    fill->set_order(order, proto::ROLE_FULL);
    scheduler.run_for(1s);
  }
  EXPECT_GT(fill->get_totals().byte_count, 0);
}

// A slice that expired in the source's queue would be repeated at its end, and never complete.
TEST_P(FillTest, CompletesAlthoughTheSourcesQueueOutlastsTheTimeout) {
  CopyRateController slow_controller{process, {16 * kKiB, 16 * kKiB}};
  CopyThrottle slow_throttle{process, slow_controller};
  fill_sources.clear();
  for (Replica* source : sources) fill_sources.emplace_back(*source, slow_throttle);
  for (uint64_t chunk = 0; chunk < 48; ++chunk)
    write_to_sources(get_first_block(ChunkIndex(chunk)), kMaxTransferBlocks);
  // The chunks are 384 s of the source's rate.
  for (int second = 0; second < 450; ++second) {
    fill->set_order(order, proto::ROLE_FULL);
    scheduler.run_for(1s);
  }
  EXPECT_GE(target->get_coverage().get_complete_through(), kOrderedSequence);
}

TEST_P(FillTest, MissedReadsGoFirstAndThenHotChunks) {
  for (const uint64_t chunk : {10, 20, 30, 40}) {
    write_to_sources(get_first_block(ChunkIndex(chunk)), kMaxTransferBlocks);
  }
  for (const uint64_t chunk : {uint64_t{40}, GetParam(), uint64_t{20}}) order.add_hot_chunks(chunk);
  fill->prioritize_chunk(ChunkIndex(30));
  EXPECT_TRUE(fill->needs_hot_chunks());
  run_fill();
  EXPECT_FALSE(fill->needs_hot_chunks());
  for (size_t index = 0; const uint64_t chunk : {30, 40, 20, 0}) {
    EXPECT_EQ(requests.at(index++).first_block(), chunk * kBlocksPerChunk);
  }
}

TEST_P(FillTest, CombinesSourcesThatAreDamagedInDifferentChunksOfASlice) {
  for (size_t index = 0; index < sources.size(); ++index) {
    const BlockRun run{get_first_block(ChunkIndex(index)), 1, kOrderedSequence};
    write_corrupt_block(*sources[index], run.first_block);
    write_run(*sources[1 - index], run);
    written_blocks.push_back(run.first_block);
  }
  order.set_preferred_source_count(1);
  run_fill();
  EXPECT_FALSE(sources[0]->get_damaged_blocks().empty());
}

TEST_P(FillTest, CombinesSourcesThatAreDamagedInAdjacentBlocks) {
  for (size_t index = 0; index < sources.size(); ++index) {
    write_corrupt_block(*sources[index], BlockIndex(index));
    write_run(*sources[1 - index], {BlockIndex(index), 1, kOrderedSequence});
  }
  fill->set_order(order, proto::ROLE_FULL);
  scheduler.run_for(5s);
  EXPECT_EQ(read_target_block(0), IoError::kNone);
  EXPECT_EQ(read_target_block(1), IoError::kNone);
  EXPECT_TRUE(target->get_damaged_blocks().empty());
}

TEST_P(FillTest, BlockWithoutAnIntactCopyStaysDamagedAndItsNeighboursAreCopied) {
  write_to_sources(BlockIndex(4));
  for (Replica* source : sources) write_corrupt_block(*source, BlockIndex(5));
  write_to_sources(BlockIndex(6));
  write_run(*target, {BlockIndex(5), 1, kOrderedSequence - 1});
  fill->set_order(order, proto::ROLE_FULL);
  ASSERT_TRUE(scheduler.run_until(
      [&] { return target->get_coverage().find_last_gap({}, kOrderedSequence) == Sequence(); },
      5s));
  EXPECT_EQ(target->get_damaged_blocks(), BlockSet(BlockIndex(5), BlockIndex(6)));
  EXPECT_EQ(read_target_block(4), IoError::kNone);
  EXPECT_EQ(read_target_block(5), IoError::kDamaged);
  EXPECT_EQ(read_target_block(6), IoError::kNone);

  write_run(*sources[1], {BlockIndex(5), 1, kOrderedSequence});
  scheduler.run_for(5s);
  fill->set_order(order, proto::ROLE_FULL);
  scheduler.run_for(5s);
  EXPECT_EQ(read_target_block(5), IoError::kNone);
}

TEST_P(FillTest, BlockWithoutAnIntactCopyIsNotRequestedAtEveryHeartbeat) {
  for (Replica* source : sources) write_corrupt_block(*source, BlockIndex(5));
  fill->set_order(order, proto::ROLE_FULL);
  scheduler.run_for(1s);
  requests.clear();
  fill->set_order(order, proto::ROLE_FULL);
  scheduler.run_for(1s);
  EXPECT_TRUE(requests.empty());
}

TEST_P(FillTest, SlicesOfADenseChunkListFewBlocks) {
  for (uint64_t block = 0; block < kBlocksPerChunk / 2; block += kMaxTransferBlocks)
    write_to_sources(BlockIndex(block), kMaxTransferBlocks);
  write_to_sources(BlockIndex(kBlocksPerChunk - 1));
  run_fill();
  uint64_t listed_block_count = 0;
  for (const proto::FillRequest& request : requests) {
    if (request.first_block() % kBlocksPerChunk != 0)
      listed_block_count += request.end_block() - request.first_block();
  }
  EXPECT_GT(listed_block_count, 0);
  EXPECT_LE(listed_block_count, 2 * kBlocksPerChunk);
}

INSTANTIATE_TEST_SUITE_P(ChunkCount, FillTest, testing::Values(256, 128'000, 1'280'000),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace remora
