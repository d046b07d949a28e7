#include "store/coverage.h"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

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
    EXPECT_EQ(run.end_chunk.value(), end_chunk);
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
  EXPECT_EQ(coverage.encode().additions_size(), 0);
  EXPECT_EQ(coverage.get_complete_through(), Sequence(10));
}

TEST(CoverageTest, DecodeRejectsRangeBeyondChunkCount) {
  Coverage coverage(10);
  coverage.add(ChunkIndex(7), ChunkIndex(9), {Sequence(1), Sequence(2)});
  EXPECT_EQ(Coverage::decode(coverage.encode(), 8).status().code(),
            absl::StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace remora
