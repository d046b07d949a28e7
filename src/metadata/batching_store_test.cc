#include "metadata/batching_store.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <deque>

#include "metadata/generation_guard.h"
#include "metadata/keys.h"
#include "simulation/io/simulated_key_value_store.h"

namespace remora::metadata {
namespace {

class BatchingStoreTest : public testing::Test {
 protected:
  BatchingStoreTest() {
    scheduler.run_for(1s);
    initial_request_count = client.get_request_count();
  }

  Revision put_value(const std::string& key, const std::string& value) {
    return etcd.execute({.puts = {{key, value}}})->revision;
  }
  // The results of these two are set while the scheduler runs.
  const absl::StatusOr<KeyValue>& start_read(const std::string& key) {
    auto& result = read_results.emplace_back();
    store->read(key, [&result](auto value) { result = std::move(value); });
    return result;
  }
  const absl::StatusOr<TransactionResult>& start_swap(const std::string& key, Revision revision,
                                                      const std::string& value = "swapped") {
    auto& result = swap_results.emplace_back();
    store->execute({.conditions = {{key, revision}}, .puts = {{key, value}}},
                   [&result](auto value) { result = std::move(value); });
    return result;
  }
  uint64_t count_requests() const { return client.get_request_count() - initial_request_count; }

  sim::Scheduler scheduler{1};
  sim::KeyValueService etcd{scheduler};
  sim::Process process{scheduler, "host"};
  sim::SimulatedKeyValueStore client{etcd, process};
  GenerationGuard guard{process, client, "host0", [] {}};
  std::unique_ptr<BatchingStore> store = std::make_unique<BatchingStore>(process, guard);
  uint64_t initial_request_count = 0;
  std::deque<absl::StatusOr<KeyValue>> read_results;
  std::deque<absl::StatusOr<TransactionResult>> swap_results;
};

TEST_F(BatchingStoreTest, CombinesReadsIntoOneRequestAndSwapsIntoAnother) {
  const Revision revision = put_value("a", "1");
  const auto& existing = start_read("a");
  const auto& missing = start_read("b");
  const auto& first_swap = start_swap("c", 0);
  const auto& second_swap = start_swap("d", 0);
  scheduler.run_for(1s);
  EXPECT_EQ(count_requests(), 2);
  EXPECT_EQ(existing->value, "1");
  EXPECT_EQ(existing->revision, revision);
  EXPECT_EQ(missing->revision, 0);
  EXPECT_TRUE(first_swap->is_applied && second_swap->is_applied);
  EXPECT_EQ(etcd.read("c").revision, first_swap->revision);
  EXPECT_EQ(etcd.read("d").revision, second_swap->revision);
}

TEST_F(BatchingStoreTest, FailsOnlyTheSwapWhoseConditionDoesNotHold) {
  put_value("b", "current");
  const auto& before = start_swap("a", 0);
  const auto& conflicting = start_swap("b", 0);
  const auto& after = start_swap("c", 0);
  scheduler.run_for(1s);
  EXPECT_TRUE(before->is_applied && after->is_applied);
  EXPECT_FALSE(conflicting->is_applied);
  ASSERT_EQ(conflicting->current.size(), 1);
  EXPECT_EQ(conflicting->current[0].value, "current");
  EXPECT_EQ(etcd.read("b").value, "current");
}

TEST_F(BatchingStoreTest, AppliesOneOfTwoSwapsOfTheSameRevision) {
  const auto& first = start_swap("a", 0, "first");
  const auto& second = start_swap("a", 0, "second");
  scheduler.run_for(1s);
  EXPECT_NE(first->is_applied, second->is_applied);
  EXPECT_EQ(etcd.read("a").value, first->is_applied ? "first" : "second");
}

// Both would be applied if they were combined, although each invalidates the other's condition.
TEST_F(BatchingStoreTest, SeparatesATransactionFromOneThatWritesItsCondition) {
  int applied_count = 0;
  const auto count_applied = [&](const auto& result) { applied_count += result->is_applied; };
  store->execute({.conditions = {{"a", 0}}, .puts = {{"b", ""}}}, count_applied);
  store->execute({.conditions = {{"b", 0}}, .puts = {{"a", ""}}}, count_applied);
  scheduler.run_for(1s);
  EXPECT_EQ(applied_count, 1);
}

TEST_F(BatchingStoreTest, SplitsABatchAtTheOperationLimit) {
  for (int index = 0; index < 200; ++index) {
    start_read(fmt::format("read{}", index));
    start_swap(fmt::format("key{}", index), 0);
  }
  scheduler.run_for(1s);
  EXPECT_EQ(count_requests(), 4);
  for (const auto& result : read_results) EXPECT_TRUE(result.ok());
  for (const auto& result : swap_results) EXPECT_TRUE(result.ok() && result->is_applied);
}

// As after the restart of a host whose volumes have 128 snapshots each.
TEST_F(BatchingStoreTest, SplitsABatchAtTheByteLimit) {
  for (uint64_t id = 1; id <= 256; ++id)
    start_swap(get_volume_key(VolumeId(id)), 0, std::string(15 * kKiB, 'r'));
  scheduler.run_for(1s);
  EXPECT_LE(count_requests(), 8);
  for (const auto& result : swap_results) ASSERT_TRUE(result.ok() && result->is_applied);
}

TEST_F(BatchingStoreTest, FailsOnlyTheSwapThatExceedsTheRequestSize) {
  const auto& before = start_swap("a", 0);
  const auto& oversized = start_swap("b", 0, std::string(2 * kMiB, 'r'));
  const auto& after = start_swap("c", 0, std::string(kMiB, 'r'));
  scheduler.run_for(1s);
  EXPECT_TRUE(before.ok() && after.ok());
  EXPECT_FALSE(oversized.ok());
}

TEST_F(BatchingStoreTest, DoesNotWaitForTheTimeoutOfALostBatch) {
  client.get_options().lost_request_probability = 1;
  const auto& first_lost = start_swap("a", 0);
  const auto& second_lost = start_swap("b", 0);
  scheduler.run_for(1ms);
  client.get_options().lost_request_probability = 0;
  const auto& later = start_swap("c", 0);
  scheduler.run_for(2 * BatchingStore::kMaxBatchDelay);
  EXPECT_TRUE(later.ok());
  scheduler.run_for(3s);
  EXPECT_TRUE(absl::IsDeadlineExceeded(first_lost.status()));
  EXPECT_TRUE(absl::IsDeadlineExceeded(second_lost.status()));
}

TEST_F(BatchingStoreTest, BoundsTheRequestsToASlowEtcd) {
  client.get_options().latency = {500ms, 500ms};
  for (int index = 0; index < 1000; ++index) {
    start_read(fmt::format("key{}", index));
    scheduler.run_for(10ms);
  }
  scheduler.run_for(2s);
  EXPECT_LE(count_requests(), 12 * BatchingStore::kMaxBatchesInFlight);
  for (const auto& result : read_results) EXPECT_TRUE(result.ok());
}

TEST_F(BatchingStoreTest, NeverSendsACallThatExpiredInTheQueue) {
  etcd.set_available(false);
  // They write the same key, so each needs a batch of its own.
  for (int index = 0; index < 100; ++index) start_swap("a", 0);
  scheduler.run_for(10s);
  EXPECT_LE(count_requests(), 2 * BatchingStore::kMaxBatchesInFlight);
  for (const auto& result : swap_results) EXPECT_TRUE(absl::IsDeadlineExceeded(result.status()));
}

TEST_F(BatchingStoreTest, BacksOffWhileRequestsFail) {
  for (int index = 0; index < 1000; ++index) {
    store->execute({.puts = {{std::to_string(index), "", /*lease=*/1}}},
                   [](const auto& result) { EXPECT_FALSE(result.ok()); });
    scheduler.run_for(10ms);
  }
  EXPECT_LE(count_requests(), 25);
}

TEST_F(BatchingStoreTest, SwapOfAVolumeRecordOvertakesOtherWrites) {
  client.get_options().latency = {100ms, 100ms};
  for (int index = 0; index < 100; ++index) start_swap("a", 0);
  const auto& swap = start_swap(get_volume_key(VolumeId(1)), 0);
  scheduler.run_for(250ms);
  EXPECT_TRUE(swap.ok());
}

TEST_F(BatchingStoreTest, CombinesTheRevisionChecksOfAGuardAboveIt) {
  BatchingStore batching_store(process, client);
  GenerationGuard outer_guard(process, batching_store, "host0", [] {});
  const Revision revision = put_value("shared", "");
  scheduler.run_for(1s);
  initial_request_count = client.get_request_count();
  int passed_count = 0;
  for (int index = 0; index < 200; ++index) {
    outer_guard.require_revision(
        {std::to_string(index), "shared"}, revision, "the test",
        [&](const absl::Status& status) { passed_count += status.ok() ? 1 : 0; });
  }
  scheduler.run_for(1s);
  EXPECT_EQ(passed_count, 200);
  EXPECT_EQ(count_requests(), 2);
}

TEST_F(BatchingStoreTest, DropsTheRemainingCallbacksWhenOneDestroysIt) {
  store->read("a", [&](const auto&) { store.reset(); });
  const auto& dropped = start_read("b");
  scheduler.run_for(1s);
  EXPECT_EQ(store, nullptr);
  EXPECT_FALSE(dropped.ok());
}

}  // namespace
}  // namespace remora::metadata
