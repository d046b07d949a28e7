#include "etcd/etcd_store.h"

#include <gmock/gmock.h>

#include <map>

#include "etcd/etcd_client.h"
#include "etcd/etcd_watch.h"
#include "etcd/history_compactor.h"
#include "etcd/restore_detector.h"
#include "etcd/test_cluster.h"
#include "etcd_api/rpc.grpc.pb.h"
#include "metadata/keys.h"
#include "metadata/transaction_size.h"

namespace remora {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::Pair;

// The contents of a prefix, as a watch reports them.
struct WatchedPrefix {
  WatchedPrefix(KeyValueStore& store, const std::string& prefix)
      : watch(store.watch(prefix, [this](const WatchUpdate& update) { apply_update(update); })) {}

  void apply_update(const WatchUpdate& update) {
    if (update.is_snapshot) {
      ++snapshot_count;
      values.clear();
    } else {
      changes.insert(changes.end(), update.changes.begin(), update.changes.end());
    }
    for (const KeyValue& change : update.changes) {
      values[change.key] = change.value;
      if (change.revision == 0) values.erase(change.key);
    }
  }

  std::map<std::string, std::string> values;
  std::vector<KeyValue> changes;
  int snapshot_count = 0;
  std::unique_ptr<KeyValueStore::Watch> watch;
};

// Its clock advances and its timers run only in advance_time().
class ManualClockLoop final : public EventLoop {
 public:
  void advance_time(Duration duration) {
    now_ += duration;
    while (Callback<void()> callback = timers_.pop_expired(now_)) callback();
  }

  Instant get_time() override { return now_; }
  WallTime get_wall_time() override { return {}; }
  uint64_t draw_random() override { return 0; }
  void defer(Callback<void()> callback) override { start_timer(now_, std::move(callback)); }
  void post(Callback<void()> callback) override { start_timer(now_, std::move(callback)); }
  TimerId start_timer(Instant deadline, Callback<void()> callback) override {
    return timers_.add_timer(deadline, std::move(callback));
  }
  void cancel_timer(TimerId id) override { timers_.cancel_timer(id); }

 private:
  Instant now_;
  TimerQueue timers_;
};

class EtcdStoreTest : public testing::Test {
 protected:
  explicit EtcdStoreTest(size_t member_count = 1, std::vector<std::string> etcd_options = {})
      : cluster(member_count, std::move(etcd_options)) {}
  void SetUp() override { ASSERT_TRUE(client.wait_until_available()); }

  bool wait_for_key(const WatchedPrefix& prefix, const std::string& key) {
    return run_until(*reactor, [&] { return prefix.values.contains(key); });
  }

  bool compact_history(Revision revision) {
    etcdserverpb::CompactionRequest request;
    request.set_revision(revision);
    request.set_physical(true);
    EtcdClient compactor(*reactor, cluster.get_endpoints(), files);
    bool is_compacted = false;
    compactor.call(&etcdserverpb::KV::Stub::PrepareAsyncCompact, request,
                   [&](const auto& response) { is_compacted = response.ok(); });
    return run_until(*reactor, [&] { return is_compacted; });
  }

  std::unique_ptr<Reactor> reactor = *Reactor::create();
  TestCluster cluster;
  TlsFiles files = cluster.get_authority().issue({.name = "client"});
  BlockingStore client{*reactor, cluster.get_endpoints(), files};
};

// Call ids are consecutive, so they count the calls that a detector sends.
EtcdClient::CallId allocate_call_id(EtcdClient& etcd) {
  return etcd.call_streaming(
      &etcdserverpb::Lease::Stub::PrepareAsyncLeaseKeepAlive, etcdserverpb::LeaseKeepAliveRequest(),
      EtcdClient::kCallTimeout, [](const auto& /*response*/) {},
      [](const absl::Status& /*status*/) {});
}

TEST_F(EtcdStoreTest, ChecksALateReplyForARestoreInOneRoundTrip) {
  ASSERT_TRUE(client.put(metadata::kRaftIndexKey, "1").ok());
  EtcdClient etcd(*reactor, cluster.get_endpoints(), files);
  ManualClockLoop loop;
  RestoreDetector detector(loop, etcd);
  detector.prepare_reply_check();
  loop.advance_time(600ms);
  std::optional<absl::StatusOr<bool>> is_restored;
  detector.check_reply([&](const absl::StatusOr<bool>& result) { is_restored = result; });
  const EtcdClient::CallId call_id = allocate_call_id(etcd);
  ASSERT_TRUE(run_until(*reactor, [&] { return is_restored.has_value(); }));
  EXPECT_EQ(is_restored, absl::StatusOr<bool>(false));
  EXPECT_EQ(allocate_call_id(etcd), call_id + 1);
}

TEST_F(EtcdStoreTest, SendsOneRestoreCheckAtATimeWhileEtcdIsSlow) {
  ASSERT_TRUE(client.put(metadata::kRaftIndexKey, "1").ok());
  EtcdClient etcd(*reactor, cluster.get_endpoints(), files);
  ManualClockLoop loop;
  RestoreDetector detector(loop, etcd);
  int pending_count = 0;
  const auto receive_reply = [&] {
    ++pending_count;
    detector.check_reply([&](const absl::StatusOr<bool>& /*is_restored*/) { --pending_count; });
    loop.advance_time(300ms);
  };
  receive_reply();
  ASSERT_TRUE(run_until(*reactor, [&] { return pending_count == 0; }));

  const EtcdClient::CallId call_id = allocate_call_id(etcd);
  detector.prepare_reply_check();
  EXPECT_EQ(allocate_call_id(etcd), call_id + 1);
  for (int index = 0; index < 10; ++index) receive_reply();
  EXPECT_EQ(allocate_call_id(etcd), call_id + 4);  // A check is two calls.
  EXPECT_TRUE(run_until(*reactor, [&] { return pending_count == 0; }));
}

TEST_F(EtcdStoreTest, WriteRepeatsARestoreCheckThatOutlastsItsTimeout) {
  ASSERT_TRUE(client.put(metadata::kRaftIndexKey, "1").ok());
  EtcdClient etcd(*reactor, cluster.get_endpoints(), files);
  ManualClockLoop loop;
  RestoreDetector detector(loop, etcd);
  std::optional<absl::Status> result;
  detector.check_write([&](const absl::Status& status) { result = status; });
  loop.advance_time(EtcdClient::kConnectTimeout + CallTimeout::kMinTimeout + 1ms);
  const EtcdClient::CallId call_id = allocate_call_id(etcd);
  ASSERT_TRUE(run_until(*reactor, [&] { return result.has_value(); }));
  EXPECT_EQ(result, absl::OkStatus());
  EXPECT_GE(allocate_call_id(etcd), call_id + 3);
}

TEST_F(EtcdStoreTest, AppliesTransactionOnlyIfAllConditionsHold) {
  EXPECT_THAT(client.read("a").value(), FieldsAre("a", "", 0));
  const TransactionResult creation =
      client.execute({.conditions = {{"a", 0}}, .puts = {{"a", "1"}, {"b", "2"}}}).value();
  ASSERT_TRUE(creation.is_applied);
  EXPECT_THAT(client.read("a").value(), FieldsAre("a", "1", creation.revision));

  const TransactionResult conflict =
      client.execute({.conditions = {{"absent", 0}, {"a", 0}}, .deletes = {"b"}}).value();
  EXPECT_FALSE(conflict.is_applied);
  EXPECT_THAT(conflict.current,
              ElementsAre(FieldsAre("absent", "", 0), FieldsAre("a", "1", creation.revision)));
  EXPECT_EQ(client.read("b").value().value, "2");

  EXPECT_TRUE(client.execute({.conditions = {{"a", creation.revision}}, .deletes = {"b"}})
                  .value()
                  .is_applied);
  EXPECT_EQ(client.read("b").value().revision, 0);
}

TEST_F(EtcdStoreTest, ReadsAPrefixInPages) {
  for (const char* key : {"o", "p/1", "p/2", "p/3", "q"}) {
    ASSERT_TRUE(client.execute({.puts = {{.key = key}}}).ok());
  }
  const auto store = connect_etcd(*reactor, cluster.get_endpoints(), files);
  const auto read_keys = [&](const std::string& first_key) {
    std::vector<std::string> keys;
    store->read_page("p/", first_key, 2, [&](const auto& page) {
      for (const KeyValue& entry : page.value()) keys.push_back(entry.key);
    });
    EXPECT_TRUE(run_until(*reactor, [&] { return !keys.empty(); }));
    return keys;
  };
  EXPECT_THAT(read_keys("p/"), ElementsAre("p/1", "p/2"));
  EXPECT_THAT(read_keys("p/3"), ElementsAre("p/3"));
}

TEST_F(EtcdStoreTest, DeletesKeysOfExpiredLease) {
  const LeaseId lease = client.grant_lease(2s).value();
  ASSERT_TRUE(client.execute({.puts = {{"leader", "a", lease}}}).ok());
  EXPECT_EQ(client.renew_lease(lease), absl::OkStatus());
  ASSERT_TRUE(run_until(*reactor, [&] { return client.read("leader").value().revision == 0; }));
  EXPECT_TRUE(absl::IsNotFound(client.renew_lease(lease)));
}

TEST_F(EtcdStoreTest, WatchDeliversPaginatedSnapshotAndThenChanges) {
  constexpr size_t kKeyCount = 2 * EtcdWatch::kPageKeyCount + 100;
  for (size_t index = 0; index < kKeyCount;) {
    Transaction transaction;
    while (transaction.puts.size() < 100)
      transaction.puts.push_back({.key = fmt::format("p/{}", index++)});
    ASSERT_TRUE(client.execute(transaction).ok());
  }
  const WatchedPrefix prefix(client.get_store(), "p/");
  ASSERT_TRUE(wait_for_key(prefix, "p/0"));
  EXPECT_EQ(prefix.values.size(), kKeyCount);

  ASSERT_TRUE(client.execute({.puts = {{"p0", "outside the prefix"}}, .deletes = {"p/7"}}).ok());
  const Revision revision = client.execute({.puts = {{"p/new", "1"}}}).value().revision;
  ASSERT_TRUE(wait_for_key(prefix, "p/new"));
  EXPECT_THAT(prefix.changes,
              ElementsAre(FieldsAre("p/7", "", 0), FieldsAre("p/new", "1", revision)));
  EXPECT_EQ(prefix.snapshot_count, 1);
}

TEST(EtcdWatchTest, BoundsAPageInKeysAndInBytes) {
  const auto compute_count = [](int key_count, size_t value_bytes) {
    etcdserverpb::RangeResponse page;
    while (page.kvs_size() < key_count) page.add_kvs()->set_value(std::string(value_bytes, 'r'));
    return EtcdWatch::compute_next_key_count(page);
  };
  EXPECT_EQ(compute_count(1000, 400), 2000);
  EXPECT_EQ(compute_count(16000, 400), 16000);
  EXPECT_EQ(compute_count(1000, 16000), 524);
  EXPECT_EQ(compute_count(1, 2 * EtcdWatch::kTargetPageBytes), 1);
}

TEST_F(EtcdStoreTest, AcceptsATransactionOfTheEstimatedMaximumSize) {
  Transaction transaction;
  for (int index = 0; index < 128; ++index) {
    transaction.conditions.push_back({fmt::format("p/{}", index), 0});
    transaction.puts.push_back({.key = transaction.conditions.back().key});
  }
  std::string& value = transaction.puts.back().value;
  value.resize(metadata::kMaxRequestBytes - metadata::estimate_transaction_bytes(transaction));
  EXPECT_EQ(client.execute(transaction).status(), absl::OkStatus());
  value.resize(metadata::kMaxRequestBytes);
  EXPECT_THAT(client.execute(transaction).status().ToString(), HasSubstr("too large"));
}

TEST_F(EtcdStoreTest, WatchResumesAfterRestartWithoutRepeatingChanges) {
  const WatchedPrefix prefix(client.get_store(), "p/");
  ASSERT_TRUE(run_until(*reactor, [&] { return prefix.snapshot_count == 1; }));
  ASSERT_TRUE(client.put("p/before").ok());
  ASSERT_TRUE(wait_for_key(prefix, "p/before"));

  cluster.kill_member(0);
  const absl::Status failure = client.read("a").status();
  EXPECT_TRUE(absl::IsUnavailable(failure)) << failure;
  EXPECT_THAT(failure.message(), HasSubstr(cluster.get_endpoints()[0]));
  cluster.start_member(0);
  ASSERT_TRUE(client.wait_until_available());

  ASSERT_TRUE(client.put("p/after").ok());
  ASSERT_TRUE(wait_for_key(prefix, "p/after"));
  EXPECT_EQ(prefix.changes.size(), 2);
  EXPECT_EQ(prefix.snapshot_count, 1);
}

TEST_F(EtcdStoreTest, WatchTakesNewSnapshotIfNextDeletionWasCompacted) {
  ASSERT_TRUE(client.execute({.puts = {{"p/kept", "1"}, {"p/deleted", "2"}}}).ok());
  // The watch has a reactor of its own, which does not run during the deletion and compaction.
  const std::unique_ptr<Reactor> watch_reactor = *Reactor::create();
  BlockingStore watch_client(*watch_reactor, cluster.get_endpoints(), files);
  const WatchedPrefix prefix(watch_client.get_store(), "p/");
  ASSERT_TRUE(run_until(*watch_reactor, [&] { return prefix.snapshot_count == 1; }));
  run_for(*watch_reactor, 100ms);
  cluster.kill_member(0);
  cluster.start_member(0);
  ASSERT_TRUE(client.wait_until_available());

  ASSERT_TRUE(compact_history(client.execute({.deletes = {"p/deleted"}}).value().revision));

  ASSERT_TRUE(run_until(*watch_reactor, [&] { return prefix.values.size() == 1; }));
  EXPECT_THAT(prefix.values, ElementsAre(Pair("p/kept", "1")));
}

TEST_F(EtcdStoreTest, CompactsTheHistoryAfterAnIntervalOfBytesAndTheRetention) {
  EtcdClient etcd(*reactor, cluster.get_endpoints(), files);
  const auto read_revision = [&](Revision revision) {
    etcdserverpb::RangeRequest request;
    request.set_key("p/key");
    request.set_revision(revision);
    std::optional<absl::Status> status;
    etcd.call(&etcdserverpb::KV::Stub::PrepareAsyncRange, request,
              [&](const auto& response) { status = response.status(); });
    REMORA_CHECK(run_until(*reactor, [&] { return status.has_value(); }));
    return *status;
  };
  ManualClockLoop loop;
  HistoryCompactor compactor(loop, etcd);
  // etcd receives a short value instead of the one that is counted.
  const auto write_half_interval = [&] {
    const Revision revision = client.execute({.puts = {{"p/key", "1"}}}).value().revision;
    const std::string value(HistoryCompactor::kIntervalBytes / 2, 'v');
    compactor.count_changes({.changes = {{"p/key", value, revision}}});
    return revision;
  };
  const Revision first_revision = write_half_interval();
  loop.advance_time(1h);
  const Revision second_revision = write_half_interval();
  write_half_interval();
  loop.advance_time(HistoryCompactor::kRetention - 1s);
  EXPECT_EQ(read_revision(first_revision), absl::OkStatus());

  loop.advance_time(1s);
  EXPECT_TRUE(
      run_until(*reactor, [&] { return absl::IsOutOfRange(read_revision(first_revision)); }));
  EXPECT_EQ(read_revision(second_revision), absl::OkStatus());
}

struct BurstCase {
  int key_count;
  int message_count;
};

class EtcdBurstTest : public EtcdStoreTest, public testing::WithParamInterface<BurstCase> {};

INSTANTIATE_TEST_SUITE_P(KeyCounts, EtcdBurstTest,
                         testing::Values(BurstCase{0, 64}, BurstCase{600, 8}));

TEST_P(EtcdBurstTest, CoalescingWatchDeliversEveryChangeOfABurstInFewUpdates) {
  const int message_count = GetParam().message_count;
  Transaction transaction;
  for (int index = 0; index < GetParam().key_count; ++index) {
    transaction.puts.push_back({fmt::format("p/{}", index), "initial"});
    if (transaction.puts.size() < 100) continue;
    ASSERT_TRUE(client.execute(std::exchange(transaction, {})).ok());
  }
  constexpr int kChangeCount = 3 * EtcdWatch::kBurstMessageCount;
  ManualClockLoop loop;
  int update_count = 0;
  std::vector<std::string> values;
  const EtcdWatch watch(
      loop, std::make_shared<EtcdClient>(*reactor, cluster.get_endpoints(), files), "p/",
      [&](const WatchUpdate& update) {
        ++update_count;
        if (update.is_snapshot) return;
        for (const KeyValue& change : update.changes) values.push_back(change.value);
      },
      /*coalesces_updates=*/true);
  ASSERT_TRUE(run_until(*reactor, [&] { return update_count == 1; }));
  std::vector<std::string> expected_values;
  for (int index = 0; index < kChangeCount; ++index) {
    ASSERT_TRUE(client.put("p/key", expected_values.emplace_back(std::to_string(index))).ok());
    if (index >= message_count) continue;
    ASSERT_TRUE(run_until(*reactor, [&] { return values == expected_values; }));
  }
  EXPECT_EQ(values.size(), message_count);

  loop.advance_time(EtcdWatch::kBurstPause);
  ASSERT_TRUE(run_until(*reactor, [&] { return values == expected_values; }));
  EXPECT_EQ(update_count, message_count + 2);
}

class EtcdProgressTest : public EtcdStoreTest {
 protected:
  EtcdProgressTest() : EtcdStoreTest(1, {"--experimental-watch-progress-notify-interval=100ms"}) {}
};

TEST_F(EtcdProgressTest, QuietWatchResumesAfterACompactionWithoutASnapshot) {
  std::vector<WatchUpdate> updates;
  const EtcdWatch watch(*reactor,
                        std::make_shared<EtcdClient>(*reactor, cluster.get_endpoints(), files),
                        "p/", [&](const WatchUpdate& update) { updates.push_back(update); });
  ASSERT_TRUE(run_until(*reactor, [&] { return updates.size() == 1; }));
  ASSERT_TRUE(client.put("other").ok());
  const Revision revision = client.execute({.puts = {{"other", "1"}}}).value().revision;
  ASSERT_TRUE(run_until(*reactor, [&] { return watch.get_delivered_revision() == revision; }));
  ASSERT_TRUE(compact_history(revision));
  cluster.kill_member(0);
  cluster.start_member(0);
  ASSERT_TRUE(client.wait_until_available());

  ASSERT_TRUE(client.put("p/new").ok());
  ASSERT_TRUE(run_until(*reactor, [&] { return updates.size() == 2; }));
  EXPECT_FALSE(updates.back().is_snapshot);
}

TEST_F(EtcdStoreTest, WatchChecksForCompactionAfterItsProcessWasSuspended) {
  ManualClockLoop loop;
  std::vector<bool> snapshot_flags;
  const EtcdWatch watch(
      loop, std::make_shared<EtcdClient>(*reactor, cluster.get_endpoints(), files), "p/",
      [&](const WatchUpdate& update) { snapshot_flags.push_back(update.is_snapshot); });
  const auto wait_for_updates = [&](size_t count) {
    return run_until(*reactor, [&] {
      loop.advance_time(1s);
      return snapshot_flags.size() == count;
    });
  };
  ASSERT_TRUE(wait_for_updates(1));
  ASSERT_TRUE(client.put("p/a").ok());
  ASSERT_TRUE(wait_for_updates(2));
  ASSERT_TRUE(compact_history(client.execute({.puts = {{"other", "1"}}}).value().revision));

  loop.advance_time(5min);
  ASSERT_TRUE(wait_for_updates(3));
  EXPECT_THAT(snapshot_flags, ElementsAre(true, false, true));
}

TEST_F(EtcdStoreTest, WatchTakesNewSnapshotIfRevisionMovesBackward) {
  for (int count = 0; count < 5; ++count) ASSERT_TRUE(client.put("p/old").ok());
  const WatchedPrefix prefix(client.get_store(), "p/");
  ASSERT_TRUE(wait_for_key(prefix, "p/old"));
  cluster.kill_member(0);
  std::filesystem::remove_all(cluster.get_data_directory(0));
  cluster.start_member(0);
  ASSERT_TRUE(run_until(*reactor, [&] { return prefix.snapshot_count == 2; }));
  EXPECT_TRUE(prefix.values.empty());
}

TEST_F(EtcdStoreTest, ShortLivedWatchesDoNotDisturbOtherCalls) {
  for (int index = 0; index < 300; ++index) {
    auto watch = client.get_store().watch("p/", [&](const WatchUpdate&) { reactor->stop(); });
    reactor->run();
    if (index % 2 == 1) run_for(*reactor, index * 1us);
    watch.reset();
    ASSERT_EQ(client.read("a").status(), absl::OkStatus());
  }
}

TEST_F(EtcdStoreTest, CallTimesOutWhileEtcdIsPaused) {
  cluster.signal_member(0, SIGSTOP);
  const absl::Status status = client.put("a");
  EXPECT_TRUE(absl::IsDeadlineExceeded(status)) << status;
  cluster.signal_member(0, SIGCONT);
  EXPECT_TRUE(client.wait_until_available());
}

TEST_F(EtcdStoreTest, DestructionDropsPendingCallbacks) {
  for (const Duration delay : {0ms, 2ms, 50ms}) {
    std::unique_ptr<KeyValueStore> store = connect_etcd(*reactor, cluster.get_endpoints(), files);
    const auto expect_store_exists = [&](const auto&) { EXPECT_NE(store, nullptr); };
    auto watch = store->watch("p/", expect_store_exists);
    store->read("a", expect_store_exists);
    run_for(*reactor, delay);
    store->renew_lease(1, expect_store_exists);
    store->execute({.puts = {{.key = "p/a"}}}, expect_store_exists);
    store.reset();
    run_for(*reactor, delay);
  }
}

TEST_F(EtcdStoreTest, CallbackMayDestroyStore) {
  std::unique_ptr<KeyValueStore> store = connect_etcd(*reactor, cluster.get_endpoints(), files);
  int callback_count = 0;
  for (int index = 0; index < 10; ++index) {
    store->read("a", [&](const auto&) {
      ++callback_count;
      store.reset();
    });
  }
  ASSERT_TRUE(run_until(*reactor, [&] { return store == nullptr; }));
  run_for(*reactor, 20ms);
  EXPECT_EQ(callback_count, 1);
}

TEST_F(EtcdStoreTest, ReportsUnusableCertificates) {
  const TestAuthority other_authority;
  BlockingStore foreign(*reactor, cluster.get_endpoints(), other_authority.issue({.name = "a"}));
  EXPECT_TRUE(absl::IsUnavailable(foreign.read("a").status()));

  files.key_path += ".missing";
  BlockingStore keyless(*reactor, cluster.get_endpoints(), files);
  EXPECT_THAT(keyless.read("a").status().message(), HasSubstr(files.key_path));
  EXPECT_TRUE(absl::IsUnavailable(keyless.read("a").status()));
}

// An IPv4-mapped address needs no IPv6 interface.
TEST_F(EtcdStoreTest, VerifiesTheCertificateOfAnIpInAnySpelling) {
  std::string endpoint = "[0::FFFF:" + cluster.get_endpoints().at(0);
  endpoint.insert(endpoint.rfind(':'), "]");
  BlockingStore other_store(*reactor, {endpoint}, files);
  EXPECT_TRUE(other_store.wait_until_available());
}

TEST_F(EtcdStoreTest, ExceededQuotaMakesTransactionsUnavailable) {
  const TestCluster full_cluster(1, {"--quota-backend-bytes=1"});
  BlockingStore full_store(*reactor, full_cluster.get_endpoints(),
                           full_cluster.get_authority().issue({.name = "client"}));
  ASSERT_TRUE(full_store.wait_until_available());
  const absl::Status failure = full_store.put("a");
  EXPECT_TRUE(absl::IsUnavailable(failure)) << failure;
  EXPECT_THAT(failure.message(), HasSubstr("database space exceeded"));
}

class EtcdFailoverTest : public EtcdStoreTest, public testing::WithParamInterface<int> {
 protected:
  EtcdFailoverTest() : EtcdStoreTest(3) {}
};

// The client and the watch use one of the members, so one of the rounds requires a failover.
TEST_P(EtcdFailoverTest, CallsAndWatchesSurviveLossOfAnyMember) {
  const WatchedPrefix prefix(client.get_store(), "p/");
  for (size_t index = 0; index < 3; ++index) {
    cluster.signal_member(index, GetParam());
    const std::string key = fmt::format("p/{}", index);
    ASSERT_TRUE(run_until(*reactor, [&] { return client.put(key).ok(); }));
    ASSERT_TRUE(wait_for_key(prefix, key));
    cluster.kill_member(index);
    cluster.start_member(index);
  }
  EXPECT_EQ(prefix.values.size(), 3);
}

INSTANTIATE_TEST_SUITE_P(KilledOrPaused, EtcdFailoverTest, testing::Values(SIGKILL, SIGSTOP));

}  // namespace
}  // namespace remora
