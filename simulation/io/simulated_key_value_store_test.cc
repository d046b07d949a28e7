#include "simulation/io/simulated_key_value_store.h"

#include <gmock/gmock.h>

namespace remora::sim {
namespace {

class SimulatedKeyValueStoreTest : public ::testing::Test {
 protected:
  absl::StatusOr<TransactionResult> execute_transaction(Transaction transaction) {
    std::optional<absl::StatusOr<TransactionResult>> result;
    client.execute(std::move(transaction), [&](auto reply) { result = std::move(reply); });
    EXPECT_TRUE(scheduler.run_until([&] { return result.has_value(); }));
    return result.value_or(absl::UnknownError("no reply"));
  }

  Scheduler scheduler{1};
  KeyValueService service{scheduler};
  Process process{scheduler, "host"};
  SimulatedKeyValueStore client{service, process};
};

TEST_F(SimulatedKeyValueStoreTest, FailedConditionReturnsTheCurrentValue) {
  EXPECT_TRUE(execute_transaction({.conditions = {{"a", 0}}, .puts = {{"a", "1"}}})->is_applied);
  const auto result = execute_transaction({.conditions = {{"a", 0}}, .puts = {{"a", "2"}}});
  EXPECT_FALSE(result->is_applied);
  EXPECT_EQ(result->current.at(0).value, "1");
}

TEST_F(SimulatedKeyValueStoreTest, LateTransactionIsAppliedAfterItsTimeout) {
  client.get_options().late_request_probability = 1;
  EXPECT_TRUE(absl::IsDeadlineExceeded(execute_transaction({.puts = {{"a", "1"}}}).status()));
  EXPECT_EQ(service.read("a").revision, 0);
  scheduler.run_until_idle();
  EXPECT_EQ(service.read("a").value, "1");
}

TEST_F(SimulatedKeyValueStoreTest, WatchConvergesDespiteLagAndCompaction) {
  client.get_options().watch_lag = {1ms, 20ms};
  client.get_options().compaction_probability = 0.2;
  std::map<std::string, std::string> observed;
  const auto watch = client.watch("p/", [&](const WatchUpdate& update) {
    if (update.is_snapshot) observed.clear();
    for (const KeyValue& change : update.changes) {
      observed[change.key] = change.value;
      if (change.revision == 0) observed.erase(change.key);
    }
  });
  for (int i = 0; i < 200; ++i) {
    ASSERT_TRUE(execute_transaction({.puts = {{"p/" + std::to_string(i), "v"}, {"other", "v"}},
                                     .deletes = {"p/" + std::to_string(i - 2)}})
                    .ok());
  }
  scheduler.run_until_idle();
  EXPECT_EQ(observed, (std::map<std::string, std::string>{{"p/198", "v"}, {"p/199", "v"}}));
}

TEST_F(SimulatedKeyValueStoreTest, LeaseSurvivesAnOutageAndThenExpires) {
  const LeaseId lease = service.grant_lease(1s);
  ASSERT_TRUE(execute_transaction({.puts = {{"a", "1", lease}}}).ok());
  service.set_available(false);
  EXPECT_FALSE(execute_transaction({.deletes = {"a"}}).ok());
  service.set_available(true);
  scheduler.run_for(900ms);
  EXPECT_EQ(service.read("a").value, "1");
  scheduler.run_for(200ms);
  EXPECT_EQ(service.read("a").revision, 0);
  EXPECT_TRUE(absl::IsNotFound(service.renew_lease(lease)));
}

}  // namespace
}  // namespace remora::sim
