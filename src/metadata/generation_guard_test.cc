#include "metadata/generation_guard.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "metadata/keys.h"
#include "simulation/io/simulated_key_value_store.h"

namespace remora::metadata {
namespace {

class GenerationGuardTest : public testing::Test {
 protected:
  Revision put(const std::string& key, const std::string& value = "") {
    return etcd.execute({.puts = {{key, value}}})->revision;
  }
  void open_generation(uint64_t number, uint64_t id = 0) {
    proto::Generation generation;
    generation.set_number(number);
    generation.set_id(id);
    put(kGenerationKey, encode_value(generation));
  }
  bool is_frozen() const { return decode_generation(etcd.read(kGenerationKey)).record.is_frozen(); }

  template <class Result, class Function>
  Result wait_for_result(Function start) {
    Result result;
    start([&](Result value) { result = std::move(value); });
    scheduler.run_for(3s);
    return result;
  }
  absl::StatusOr<KeyValue> read(const std::string& key) {
    return wait_for_result<absl::StatusOr<KeyValue>>([&](auto done) { guard.read(key, done); });
  }
  absl::StatusOr<TransactionResult> swap(const std::string& key, Revision revision) {
    return wait_for_result<absl::StatusOr<TransactionResult>>([&](auto done) {
      guard.execute({.conditions = {{key, revision}}, .puts = {{key, "swapped"}}}, done);
    });
  }
  absl::Status require_revision(Revision revision) {
    return wait_for_result<absl::Status>(
        [&](auto done) { guard.require_revision({"a", "b"}, revision, "the test", done); });
  }

  sim::Scheduler scheduler{1};
  sim::KeyValueService etcd{scheduler};
  sim::Process process{scheduler, "host"};
  sim::SimulatedKeyValueStore store{etcd, process};
  GenerationGuard guard{process, store, "host0", [] {}};
};

TEST_F(GenerationGuardTest, ChangesNothingInGenerationZero) {
  const Revision revision = put("a", "1");
  EXPECT_EQ(read("a")->revision, revision);
  EXPECT_EQ(read("b")->revision, 0);
  EXPECT_EQ(swap("a", revision)->revision, revision + 1);
  EXPECT_EQ(swap("a", revision)->current.at(0).value, "swapped");
  EXPECT_EQ(etcd.read(kGenerationKey).revision, 0);
}

TEST_F(GenerationGuardTest, FreezesAGenerationWithTheKnownNumberAndAnotherId) {
  open_generation(1, /*id=*/101);
  ASSERT_TRUE(read("a").ok());
  open_generation(1, /*id=*/102);
  EXPECT_THAT(read("a").status().ToString(), testing::HasSubstr("has repeated generation 1"));
  EXPECT_TRUE(is_frozen());
  open_generation(2, /*id=*/201);
  EXPECT_TRUE(read("a").ok());
}

TEST_F(GenerationGuardTest, FreezesARestoredEtcdWhoseRevisionShowsNothing) {
  put("a");
  etcd.set_restored(true);
  EXPECT_THAT(read("a").status().ToString(), testing::HasSubstr("restored from a snapshot"));
  EXPECT_TRUE(is_frozen());
}

TEST_F(GenerationGuardTest, RefusesARolledBackEtcdBeforeTheFreezeIsWritten) {
  const Revision revision = put("a", "old");
  const sim::KeyValueService::Backup backup = etcd.take_backup();
  put("a", "new");
  ASSERT_TRUE(read("a").ok());
  etcd.restore_backup(backup);
  store.delay_next_put(kGenerationKey, 1h);
  guard.read("a", [&](const auto& entry) {
    EXPECT_FALSE(entry.ok());
    put("b");  // Another writer advances the revision, which hides the rollback.
  });
  scheduler.run_for(500ms);
  ASSERT_FALSE(is_frozen());
  EXPECT_FALSE(swap("a", revision).ok());
  EXPECT_EQ(etcd.read("a").value, "old");
}

TEST_F(GenerationGuardTest, HidesAnEmptyEtcdFromWatchesUntilTheNextGeneration) {
  put("a");
  std::vector<WatchUpdate> updates;
  const auto watch =
      guard.watch("a", [&](const WatchUpdate& update) { updates.push_back(update); });
  const Revision old_revision = read("a")->revision;
  etcd.restore_backup({});
  EXPECT_THAT(read("a").status().ToString(), testing::HasSubstr("host0 found that"));
  EXPECT_TRUE(is_frozen());
  EXPECT_FALSE(swap("a", 0).ok());
  EXPECT_EQ(etcd.read("a").revision, 0);
  EXPECT_EQ(updates.size(), 1);

  put("a");
  open_generation(1);
  scheduler.run_for(3s);
  ASSERT_EQ(updates.size(), 2);
  EXPECT_TRUE(updates[1].is_snapshot);
  EXPECT_GT(updates[1].changes.at(0).revision, old_revision);
  EXPECT_TRUE(swap("a", updates[1].changes.at(0).revision)->is_applied);
}

TEST_F(GenerationGuardTest, RepeatsAStaleReadThroughRaftInsteadOfFreezing) {
  put("a", "old");
  sim::KeyValueService stale_member(scheduler);
  stale_member.restore_backup(etcd.take_backup());
  const Revision revision = put("a", "new");
  ASSERT_TRUE(read("a").ok());
  store.set_stale_source(&stale_member);
  EXPECT_EQ(read("a").value_or(KeyValue()).value, "new");
  EXPECT_TRUE(require_revision(revision).ok());
  EXPECT_FALSE(is_frozen());
  EXPECT_EQ(etcd.get_revision(), revision);
}

TEST_F(GenerationGuardTest, FreezesForAReportedLossOnlyIfTheValueIsCurrent) {
  const Revision stale_revision = put("a");
  for (const Revision revision : {stale_revision, put("a")}) {
    guard.report_loss("a", revision, "the test");
    scheduler.run_for(1s);
    EXPECT_EQ(is_frozen(), revision != stale_revision);
  }
}

TEST_F(GenerationGuardTest, NeverAppliesASwapOfAnEarlierGeneration) {
  const Revision revision = put("a");
  open_generation(1);
  EXPECT_FALSE(swap("a", revision)->is_applied);
  EXPECT_FALSE(is_frozen());
}

TEST_F(GenerationGuardTest, NoticesAnOlderKeyAlthoughTheRevisionWasRaised) {
  put("a");
  sim::KeyValueService::Backup backup = etcd.take_backup();
  const Revision revision = put("a");
  backup.revision += 1000;
  etcd.restore_backup(backup);
  EXPECT_TRUE(read("a").ok());
  EXPECT_FALSE(swap("a", revision).ok());
  EXPECT_TRUE(is_frozen());
}

TEST_F(GenerationGuardTest, RequiresTheRevisionOfTheFirstKeyThatExists) {
  EXPECT_TRUE(require_revision(put("b")).ok());
  const Revision revision = put("a");
  put("b");
  EXPECT_TRUE(require_revision(revision).ok());
  EXPECT_FALSE(require_revision(revision + 1).ok());
  EXPECT_TRUE(is_frozen());
}

}  // namespace
}  // namespace remora::metadata
