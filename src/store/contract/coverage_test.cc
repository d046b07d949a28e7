#include "store/contract/coverage.h"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

#include "proto/conversions.h"

namespace remora {
namespace {

constexpr uint64_t kChunkCount = 6;
constexpr uint64_t kSequenceLimit = 16;
using Model = std::array<std::bitset<kSequenceLimit>, kChunkCount>;

uint64_t find_last_gap(const Model& model, uint64_t chunk, uint64_t through) {
  while (through > 0 && model[chunk][through]) --through;
  return through;
}

void expect_equal_runs(const Coverage& coverage, const Model& model) {
  for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
    const Coverage::Run run = coverage.get_run(ChunkIndex(chunk));
    uint64_t end_chunk = chunk;
    while (end_chunk < kChunkCount && model[end_chunk] == model[chunk]) ++end_chunk;
    EXPECT_GT(run.end_chunk.value(), chunk);
    EXPECT_LE(run.end_chunk.value(), end_chunk);
    if (end_chunk - chunk == kChunkCount) EXPECT_EQ(run.end_chunk.value(), end_chunk);
    for (uint64_t sequence = 1; sequence < kSequenceLimit; ++sequence) {
      EXPECT_EQ(run.sequences.contains(Sequence(sequence)), model[chunk][sequence]);
    }
  }
}

void expect_equal_queries(const Coverage& coverage, const Model& model) {
  uint64_t complete_through = 0;
  uint64_t highest = 0;
  for (uint64_t through = 0; through < kSequenceLimit; ++through) {
    const ChunkSet incomplete = coverage.find_incomplete_chunks(Sequence(through));
    for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      const uint64_t gap = find_last_gap(model, chunk, through);
      EXPECT_EQ(coverage.find_last_gap(ChunkIndex(chunk), Sequence(through)).value(), gap);
      EXPECT_EQ(incomplete.contains(ChunkIndex(chunk)), gap != 0);
      if (model[chunk][through]) highest = through;
    }
    if (incomplete.empty()) complete_through = through;
  }
  EXPECT_EQ(coverage.get_complete_through().value(), complete_through);
  EXPECT_EQ(coverage.get_highest_sequence().value(), highest);
}

void apply_random_operation(std::mt19937_64& random, Coverage& coverage, Model& model) {
  const uint64_t sequence = 1 + (random() % (kSequenceLimit - 1));
  const uint64_t choice = random() % 10;
  if (choice == 0) {
    coverage.remove_through(Sequence(sequence));
    for (auto& bits : model) bits = bits >> (sequence + 1) << (sequence + 1);
  } else if (choice < 3) {
    coverage.add_to_all_chunks(Sequence(sequence));
    for (auto& bits : model) bits.set(sequence);
  } else {
    const uint64_t begin = random() % kChunkCount;
    const uint64_t end = begin + 1 + (random() % (kChunkCount - begin));
    const uint64_t first = 1 + (random() % sequence);
    coverage.add(ChunkIndex(begin), ChunkIndex(end), {Sequence(first), Sequence(sequence + 1)});
    for (uint64_t chunk = begin; chunk < end; ++chunk) {
      for (uint64_t added = first; added <= sequence; ++added) model[chunk].set(added);
    }
  }
}

TEST(CoverageTest, MatchesReferenceModelAndSurvivesEncoding) {
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::mt19937_64 random(seed);
    Coverage coverage(kChunkCount);
    Model model;
    for (int step = 0; step < 30; ++step) {
      apply_random_operation(random, coverage, model);
      expect_equal_runs(coverage, model);
      expect_equal_queries(coverage, model);
      const absl::StatusOr<Coverage> decoded = Coverage::decode(coverage.encode(), kChunkCount);
      ASSERT_TRUE(decoded.ok()) << decoded.status();
      expect_equal_runs(*decoded, model);
    }
  }
}

TEST(CoverageTest, CompletedFillLeavesNoAdditions) {
  Coverage coverage(100);
  coverage.add_to_all_chunks(Sequence(10));
  for (uint64_t step = 0; step < 100; ++step) {
    const ChunkIndex chunk(step * 37 % 100);
    coverage.add(chunk, chunk + 1, {Sequence(1), Sequence(11)});
  }
  EXPECT_EQ(coverage.encode().ByteSizeLong(), 6);
  EXPECT_EQ(coverage.get_complete_through(), Sequence(10));
}

TEST(CoverageTest, FragmentedFillNeedsOneBitPerChunkThatWritesDoNotTouch) {
  constexpr uint64_t kLargeChunkCount = 1'280'000;
  Coverage coverage(kLargeChunkCount);
  for (ChunkIndex chunk; chunk.value() < kLargeChunkCount; chunk = chunk + 2) {
    coverage.add(chunk, chunk + 1, {Sequence(1), Sequence(1000)});
  }
  const proto::Coverage before = coverage.encode();
  EXPECT_LT(before.ByteSizeLong(), (kLargeChunkCount / 8) + 100);
  for (Sequence sequence(500); sequence < Sequence(2000); ++sequence) {
    coverage.add_to_all_chunks(sequence);
  }
  proto::Coverage after = coverage.encode();
  *after.mutable_all_chunks() = before.all_chunks();
  EXPECT_TRUE(after.SerializeAsString() == before.SerializeAsString());
}

TEST(CoverageTest, DecodesAndCompletesReleasedEncodingWithDistinctSets) {
  constexpr uint64_t kLargeChunkCount = 128'000;
  const auto get_sequences = [](uint64_t chunk) {
    return SequenceSet(Sequence(1), Sequence(chunk % 2 == 0 ? chunk + 2 : 0));
  };
  proto::Coverage message;
  for (uint64_t chunk = 0; chunk < kLargeChunkCount; chunk += 2) {
    proto::Coverage::Addition& addition = *message.add_additions();
    addition.set_begin_chunk(chunk);
    addition.set_end_chunk(chunk + 1);
    *addition.mutable_sequences() = encode_intervals(get_sequences(chunk));
  }
  message = Coverage::decode(message, kLargeChunkCount).value().encode();
  Coverage coverage = Coverage::decode(message, kLargeChunkCount).value();
  for (ChunkIndex chunk; chunk.value() < kLargeChunkCount; ++chunk) {
    ASSERT_EQ(coverage.get_run(chunk).sequences, get_sequences(chunk.value()));
    coverage.add(chunk, chunk + 1, {Sequence(1), Sequence(kLargeChunkCount + 1)});
  }
  EXPECT_EQ(coverage.get_complete_through(), Sequence(kLargeChunkCount));
  EXPECT_EQ(coverage.get_set_count(), 0);
}

TEST(CoverageTest, DecodeRejectsInvalidSetIndexAndAddition) {
  Coverage coverage(10);
  coverage.add(ChunkIndex(7), ChunkIndex(9), {Sequence(1), Sequence(2)});
  proto::Coverage message = coverage.encode();
  message.mutable_sets()->RemoveLast();
  EXPECT_FALSE(Coverage::decode(message, 10).ok());
  message.Clear();
  message.add_additions()->set_end_chunk(11);
  EXPECT_FALSE(Coverage::decode(message, 10).ok());
}

TEST(CoverageTest, DecodeRejectsRangeBeyondChunkCount) {
  Coverage coverage(10);
  coverage.add(ChunkIndex(7), ChunkIndex(9), {Sequence(1), Sequence(2)});
  EXPECT_EQ(Coverage::decode(coverage.encode(), 8).status().code(),
            absl::StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace remora
