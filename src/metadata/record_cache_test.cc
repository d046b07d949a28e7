#include "metadata/record_cache.h"

#include <gmock/gmock.h>

#include "proto/records.pb.h"
#include "simulation/io/simulated_key_value_store.h"

namespace remora::metadata {
namespace {

class RecordCacheTest : public ::testing::Test {
 protected:
  RecordCacheTest() { scheduler.run_until_idle(); }

  void put_host(uint64_t boot_count) {
    proto::HostRecord host;
    host.set_boot_count(boot_count);
    ASSERT_TRUE(etcd.execute({.puts = {{"p/a", encode_value(host)}}}).ok());
  }

  sim::Scheduler scheduler{1};
  sim::KeyValueService etcd{scheduler};
  sim::Process process{scheduler, "process"};
  sim::SimulatedKeyValueStore store{etcd, process, {.watch_lag = {1s, 1s}}};
  std::vector<uint64_t> boot_counts;  // One for each change; zero for a deletion.
  RecordCache<proto::HostRecord> cache{
      store, "p/",
      [this](const std::string& /*key*/, const auto* /*previous*/, const auto* current) {
        boot_counts.push_back(current != nullptr ? current->record.boot_count() : 0);
      },
      [] {}};
};

TEST_F(RecordCacheTest, LaggingWatchDoesNotUndoARead) {
  put_host(1);
  put_host(2);
  cache.read("p/a", [](const auto& entry) { EXPECT_EQ(entry->record.boot_count(), 2); });
  scheduler.run_until_idle();
  EXPECT_THAT(boot_counts, ::testing::ElementsAre(2));
}

TEST_F(RecordCacheTest, DelayedReadDoesNotUndoADeletion) {
  put_host(1);
  scheduler.run_until_idle();
  store.get_options().latency = {100ms, 100ms};
  cache.read("p/a", [](const auto& entry) { EXPECT_TRUE(entry.ok()); });
  scheduler.run_for(150ms);
  store.get_options() = {};  // The watch overtakes the reply.
  ASSERT_TRUE(etcd.execute({.deletes = {"p/a"}}).ok());
  scheduler.run_until_idle();
  EXPECT_EQ(cache.find("p/a"), nullptr);
  put_host(2);
  scheduler.run_until_idle();
  EXPECT_THAT(boot_counts, ::testing::ElementsAre(1, 0, 2));
}

TEST_F(RecordCacheTest, SnapshotRemovesDeletedKeys) {
  put_host(1);
  scheduler.run_until_idle();
  store.get_options().compaction_probability = 1;
  ASSERT_TRUE(etcd.execute({.deletes = {"p/a"}}).ok());
  scheduler.run_until_idle();
  EXPECT_THAT(boot_counts, ::testing::ElementsAre(1, 0));
}

TEST_F(RecordCacheTest, MalformedValueIsAbsent) {
  put_host(1);
  ASSERT_TRUE(etcd.execute({.puts = {{"p/a", "malformed value"}}}).ok());
  scheduler.run_until_idle();
  EXPECT_EQ(cache.find("p/a"), nullptr);
}

}  // namespace
}  // namespace remora::metadata
