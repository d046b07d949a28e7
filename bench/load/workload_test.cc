#include "bench/load/workload.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

namespace remora::bench {
namespace {

constexpr Clock::time_point kStart;

std::vector<Arrival> take_arrivals(const WorkloadOptions& options, size_t max_count) {
  Workload workload = *Workload::create(options, kGiB, kStart);
  std::vector<Arrival> arrivals;
  while (arrivals.size() < max_count && !workload.is_finished()) {
    arrivals.push_back(workload.take_arrival(kStart + std::chrono::hours(1)));
  }
  return arrivals;
}

TEST(WorkloadTest, ChunkSweepVisitsTheFirstBlockOfEachChunkOnce) {
  const auto arrivals = take_arrivals(make_chunk_sweep_options(Operation::kWrite), 1'000);
  ASSERT_EQ(arrivals.size(), get_chunk_count(kGiB));
  for (size_t index = 0; index < arrivals.size(); ++index) {
    EXPECT_EQ(arrivals[index].range.offset_bytes, index * kChunkBytes);
    EXPECT_EQ(arrivals[index].range.length_bytes, kBlockBytes);
  }
}

TEST(WorkloadTest, ScatteredReadsReachEveryChunkWhileWritesStayInTheRange) {
  std::set<uint64_t> read_offsets;
  for (const Arrival& arrival :
       take_arrivals({.range = {0, kMiB}, .scattered_read_fraction = 1}, 200'000)) {
    if (arrival.operation == Operation::kRead) {
      read_offsets.insert(arrival.range.offset_bytes);
    } else {
      ASSERT_LT(arrival.range.offset_bytes, kMiB);
    }
  }
  EXPECT_EQ(read_offsets.size(), get_chunk_count(kGiB));
}

TEST(WorkloadTest, BurstsKeepTheMeanRateOfEachOperation) {
  const std::vector<Arrival> arrivals = take_arrivals({.write_rate = 400,
                                                       .read_rate = 300,
                                                       .discard_rate = 200,
                                                       .flush_rate = 100,
                                                       .burst_length = 8,
                                                       .unaligned_fraction = 0.1},
                                                      100'000);
  EXPECT_NEAR(Seconds(arrivals.back().intended_time - kStart).count(), 100, 6);
  EXPECT_NEAR(std::ranges::count(arrivals, Operation::kDiscard, &Arrival::operation), 20'000, 700);
  EXPECT_NEAR(std::ranges::count(arrivals, Operation::kFlush, &Arrival::operation), 10'000, 700);
  int short_gap_count = 0;
  int unaligned_count = 0;
  for (size_t index = 1; index < arrivals.size(); ++index) {
    if (arrivals[index].intended_time - arrivals[index - 1].intended_time < Seconds(3e-4))
      ++short_gap_count;
    if (arrivals[index].range.offset_bytes % kBlockBytes != 0) ++unaligned_count;
  }
  EXPECT_GT(short_gap_count, 85'000);
  EXPECT_NEAR(unaligned_count, 9'000, 700);
}

TEST(WorkloadTest, OpenLoopKeepsItsPoissonScheduleWhenArrivalsAreTakenLate) {
  const std::vector<Arrival> arrivals = take_arrivals({}, 210'000);
  EXPECT_NEAR(Seconds(arrivals.back().intended_time - kStart).count(), 10, 0.1);
  EXPECT_NEAR(std::ranges::count(arrivals, Operation::kRead, &Arrival::operation), 10'000, 400);
  int long_gap_count = 0;
  for (size_t index = 1; index < arrivals.size(); ++index) {
    const Seconds gap = arrivals[index].intended_time - arrivals[index - 1].intended_time;
    if (gap > Seconds(1.0 / 21'000)) ++long_gap_count;
  }
  EXPECT_NEAR(long_gap_count / 210'000.0, std::exp(-1), 0.01);
}

TEST(WorkloadTest, ClosedLoopWaitsAtItsDepth) {
  const Workload workload = *Workload::create({.depth = 4}, kGiB, kStart);
  EXPECT_EQ(workload.get_next_arrival_time(3), kStart);
  EXPECT_EQ(workload.get_next_arrival_time(4), Clock::time_point::max());
}

TEST(WorkloadTest, SeedDeterminesTheRequests) {
  const auto get_last_request = [](uint64_t seed) {
    const Arrival arrival = take_arrivals({.seed = seed}, 100).back();
    return std::pair(arrival.range.offset_bytes, arrival.intended_time);
  };
  EXPECT_EQ(get_last_request(1), get_last_request(1));
  EXPECT_NE(get_last_request(1), get_last_request(2));
}

TEST(WorkloadTest, RequestsCoverTheRangeAndStayInsideIt) {
  constexpr ByteRange kRange{kChunkBytes + kSectorBytes, 100 * kSectorBytes};
  for (const Distribution distribution :
       {Distribution::kZipf, Distribution::kUniform, Distribution::kSequential}) {
    std::set<uint64_t> first_sectors;
    for (const Arrival& arrival : take_arrivals({.block_sizes = {kSectorBytes, 3 * kSectorBytes},
                                                 .distribution = distribution,
                                                 .range = kRange},
                                                20'000)) {
      ASSERT_GE(arrival.range.get_first_sector(), kRange.get_first_sector());
      ASSERT_LE(arrival.range.get_end_sector(), kRange.get_end_sector());
      first_sectors.insert(arrival.range.get_first_sector());
    }
    EXPECT_EQ(first_sectors.size(), 100);
  }
}

TEST(WorkloadTest, SweepCoversTheRangeOnce) {
  const std::vector<Arrival> arrivals =
      take_arrivals(make_sweep_options(Operation::kWrite, {kMiB, kMiB + kSectorBytes}), 10);
  ASSERT_EQ(arrivals.size(), 2);
  EXPECT_EQ(arrivals[0].range.offset_bytes, kMiB);
  EXPECT_EQ(arrivals[1].range.offset_bytes, 2 * kMiB);
  EXPECT_EQ(arrivals[1].range.length_bytes, kSectorBytes);
}

TEST(WorkloadTest, OverwriteEndsAfterTheLengthOfTheRange) {
  uint64_t written_bytes = 0;
  for (const Arrival& arrival : take_arrivals(make_overwrite_options({0, kMiB + 512}), 1'000)) {
    EXPECT_EQ(arrival.operation, Operation::kWrite);
    written_bytes += arrival.range.length_bytes;
  }
  EXPECT_GE(written_bytes, kMiB + 512);
  EXPECT_LE(written_bytes, kMiB + (32 * kKiB));
}

TEST(WorkloadTest, ZipfExtentConcentratesHeatInScatteredExtents) {
  std::map<uint64_t, int> counts;
  for (const Arrival& arrival : take_arrivals({.zipf_extent_bytes = kChunkBytes}, 100'000)) {
    ++counts[arrival.range.offset_bytes / kChunkBytes];
  }
  ASSERT_EQ(counts.size(), kGiB / kChunkBytes);
  EXPECT_GT(counts[0], 50'000);
  counts.erase(0);
  EXPECT_GT(std::ranges::max_element(counts, {}, [](auto entry) { return entry.second; })->first,
            counts.size() / 2);
  EXPECT_FALSE(Workload::create({.zipf_extent_bytes = 3 * kMiB}, kGiB, kStart).ok());
  EXPECT_FALSE(Workload::create({.zipf_extent_bytes = 512}, kGiB, kStart).ok());
}

TEST(WorkloadTest, HotBlocksAreScatteredOverTheVolume) {
  std::map<uint64_t, int> request_counts;
  for (const Arrival& arrival : take_arrivals({}, 100'000)) {
    ++request_counts[arrival.range.offset_bytes];
  }
  std::erase_if(request_counts, [](const auto& entry) { return entry.second < 400; });
  std::set<uint64_t> hot_chunks;
  for (const auto& [offset, count] : request_counts) hot_chunks.insert(offset / kChunkBytes);
  EXPECT_GE(request_counts.size(), 10);
  EXPECT_EQ(hot_chunks.size(), request_counts.size());
}

TEST(WorkloadTest, RejectsInvalidOptions) {
  const std::vector<std::pair<WorkloadOptions, std::string>> cases = {
      {{.write_rate = 0, .read_rate = 0}, "both 0"},
      {{.block_sizes = {0}}, "block_size=0"},
      {{.block_sizes = {1000}}, "block_size=1000"},
      {{.block_sizes = {2 * kMiB}}, "block_size"},
      {{.range = {kGiB, 0}}, "exceed"},
      {{.range = {kMiB, kGiB}}, "exceed"},
      {{.range = {100, kMiB}}, "multiples"}};
  for (const auto& [options, message] : cases) {
    EXPECT_THAT(Workload::create(options, kGiB, kStart).status().ToString(),
                ::testing::HasSubstr(message));
  }
}

TEST(ZipfDistributionTest, MatchesTheExactProbabilities) {
  constexpr int kRankCount = 20;
  constexpr int kSampleCount = 400'000;
  for (const double exponent : {0.0, 0.99, 1.0, 1.5}) {
    std::mt19937_64 random(1);
    ZipfDistribution distribution(kRankCount, exponent);
    std::vector<double> counts(kRankCount);
    for (int index = 0; index < kSampleCount; ++index) ++counts.at(distribution.draw_rank(random));
    double total_weight = 0;
    for (int rank = 0; rank < kRankCount; ++rank) total_weight += std::pow(rank + 1, -exponent);
    for (int rank = 0; rank < kRankCount; ++rank) {
      const double expected = kSampleCount * std::pow(rank + 1, -exponent) / total_weight;
      EXPECT_NEAR(counts[rank], expected, 5 * std::sqrt(expected)) << exponent << " " << rank;
    }
  }
}

}  // namespace
}  // namespace remora::bench
