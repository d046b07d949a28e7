#include "node/store_set.h"

#include <gmock/gmock.h>

#include "metadata/keys.h"
#include "simulation/io/simulated_key_value_store.h"
#include "store/test_store.h"

namespace remora {
namespace {

using enum DefectiveStore::Kind;
using testing::ElementsAre;

class TestDirectory final : public DataDirectory {
 public:
  TestDirectory(sim::Process& process, std::string path)
      : path(std::move(path)), process_(process), disk_(process, 64 * kMinSegmentBytes) {}

  EventLoop& get_loop() const override { return process_; }
  const std::string& get_path() const override { return path; }
  void inspect(ResultCallback<State> done) override {
    process_.defer([this, done = std::move(done)]() mutable {
      if (!inspection_status.ok()) return done(inspection_status);
      done(State{.mount_point = "/", .is_empty = map_state_.rows.empty(), .label = label});
    });
  }
  void open_store(OpenMode mode, ResultCallback<Store*> done) override {
    store.reset();
    if (!open_status.ok()) return done(open_status);
    if (is_damaged && mode == OpenMode::kRecover) return done(absl::DataLossError("damaged"));
    if (mode == OpenMode::kFormat && is_format_blocked) return;
    if (mode == OpenMode::kFormat) map_state_.rows.clear();
    store = remora::open_store(
        process_, disk_, create_simulated_map_database(process_, map_state_),
        {.is_format_requested = mode == OpenMode::kFormat, .segment_bytes = kMinSegmentBytes},
        [this, done = std::move(done)](const absl::Status& status) mutable {
          ASSERT_EQ(status, absl::OkStatus());
          id = store->get_watermark().store_id;
          done(store.get());
        });
  }
  void write_label(DirectoryLabel new_label, StatusCallback done) override {
    label = new_label;
    done(absl::OkStatus());
  }

  bool is_file_system_full() const override {
    ++summary_count;
    return false;
  }

  // The host is down.
  void copy_store(TestDirectory& source) {
    disk_.get_image() = source.disk_.get_image();
    map_state_.rows = source.map_state_.rows;
    label = source.label;
  }

  std::string path;
  absl::Status open_status;
  DirectoryLabel label;
  absl::Status inspection_status;
  bool is_damaged = false;
  bool is_format_blocked = false;
  mutable int summary_count = 0;
  StoreId id;
  std::unique_ptr<Store> store;

 private:
  sim::Process& process_;
  sim::SimulatedDisk disk_;
  SimulatedMapState map_state_;
};

TEST(StoreHandleTest, TasksThatFinishTogetherShareOneSummary) {
  constexpr uint64_t kTaskCount = 100;
  sim::Scheduler scheduler(1);
  sim::Process process(scheduler, "host1");
  TestDirectory directory(process, "/data");
  StoreHandle handle(process, directory);
  bool is_open = false;
  handle.open_store(DataDirectory::OpenMode::kRecover,
                    [&](const absl::Status& status) { is_open = status.ok(); });
  ASSERT_TRUE(scheduler.run_until([&] { return is_open; }));
  directory.summary_count = 0;
  uint64_t done_count = 0;
  for (uint64_t id = 1; id <= kTaskCount; ++id) {
    handle.run_task(
        [id](Store& store, StatusCallback finish) {
          store.create_replica({ReplicaId(id), VolumeId(id), 1}, Epoch(1))
              .flush([finish = std::move(finish)](IoError) mutable { finish(absl::OkStatus()); });
        },
        [&, id](const absl::Status&) {
          EXPECT_GE(handle.get_summary().replicas.size(), id);
          ++done_count;
        });
  }
  ASSERT_TRUE(scheduler.run_until([&] { return done_count == kTaskCount; }));
  EXPECT_LT(directory.summary_count, kTaskCount / 4);
}

class StoreSetTest : public testing::Test {
 protected:
  void SetUp() override {
    restart_host({&first, &second});
    second_id = second.id;
  }
  void TearDown() override { crash_host(); }

  void crash_host() {
    process.crash();
    stores.reset();
    guard.reset();
    for (TestDirectory* directory : {&first, &second, &replacement}) directory->store.reset();
  }
  void restart_host(const std::vector<DataDirectory*>& directories) {
    crash_host();
    process.restart();
    guard.emplace(process, key_values, "host", [] {});
    stores.emplace(process, *guard, "host", directories, [] {});
    stores->start(/*has_guests=*/false,
                  [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
    scheduler.run_for(2s);
  }
  void recover_metadata_without_host(uint64_t generation_number) {
    crash_host();
    proto::Generation generation;
    generation.set_number(generation_number);
    ASSERT_TRUE(
        etcd.execute({.puts = {{metadata::kGenerationKey, metadata::encode_value(generation)}},
                      .deletes = {metadata::get_watermark_key("host")}})
            .ok());
  }
  std::vector<DefectiveStore::Kind> list_defects() {
    scheduler.run_for(2s);
    std::vector<DefectiveStore::Kind> kinds;
    for (const DefectiveStore& store : stores->list_defective_stores()) kinds.push_back(store.kind);
    return kinds;
  }
  bool is_lost(StoreId id) const { return !stores->get_stores().contains(id); }
  absl::Status discard_store(const DefectiveStore& store) {
    absl::Status result = absl::UnknownError("the call did not finish");
    stores->discard_store(store, [&](const absl::Status& status) { result = status; });
    scheduler.run_for(2s);
    return result;
  }

  sim::Scheduler scheduler{1};
  sim::Process process{scheduler, "host"};
  sim::KeyValueService etcd{scheduler};
  sim::SimulatedKeyValueStore key_values{etcd, process};
  TestDirectory first{process, "/first"};
  TestDirectory second{process, "/second"};
  TestDirectory replacement{process, "/second"};
  StoreId second_id;
  std::optional<metadata::GenerationGuard> guard;
  std::optional<StoreSet> stores;
};

TEST_F(StoreSetTest, OmittedDirectoryIsMissingAndRejoins) {
  for (int boot = 0; boot < 2; ++boot) {
    restart_host({&first});
    EXPECT_THAT(list_defects(), ElementsAre(kMissing));
  }
  restart_host({&first, &second});
  EXPECT_EQ(stores->get_stores().at(second_id)->get_path(), second.path);
}

TEST_F(StoreSetTest, OmittedDirectoryMayHoldTheStoreOfAnotherPath) {
  std::swap(first.path, second.path);
  restart_host({&first});
  EXPECT_FALSE(is_lost(second_id));
}

TEST_F(StoreSetTest, RenamedDirectoryDoesNotDelayALaterLoss) {
  first.path = "/renamed";
  restart_host({&first, &second});
  restart_host({&first, &replacement});
  EXPECT_TRUE(is_lost(second_id));
}

TEST_F(StoreSetTest, LostStoreServesOnlyOnceItIsReadmitted) {
  restart_host({&first, &replacement});
  for (int boot = 0; boot < 2; ++boot) {
    restart_host({&first, &second});
    EXPECT_THAT(list_defects(), ElementsAre(kLost, kMissing));
    EXPECT_TRUE(is_lost(second_id));
  }
  stores->readmit_store(stores->list_defective_stores().at(0));
  EXPECT_THAT(list_defects(), ElementsAre());
  EXPECT_EQ(stores->get_stores().at(second_id)->get_path(), second.path);
}

TEST_F(StoreSetTest, StoreThatIsDiscardedWhileUnmountedStaysLost) {
  second.inspection_status = absl::NotFoundError("not mounted");
  restart_host({&first, &second});
  ASSERT_TRUE(discard_store(stores->list_defective_stores().at(0)).ok());
  second.inspection_status = absl::OkStatus();
  EXPECT_THAT(list_defects(), ElementsAre(kLost));
  restart_host({&first, &second});
  EXPECT_THAT(list_defects(), ElementsAre(kLost));
  EXPECT_TRUE(is_lost(second_id));
}

TEST_F(StoreSetTest, DecisionFromBeforeAReadmissionErasesNothing) {
  restart_host({&first, &replacement});
  restart_host({&first, &second});
  const DefectiveStore lost_store = stores->list_defective_stores().at(0);
  stores->readmit_store(lost_store);
  EXPECT_TRUE(absl::IsAborted(discard_store(lost_store)));
  EXPECT_EQ(second.id, second_id);
}

TEST_F(StoreSetTest, DecisionFromBeforeAnOutageOfEtcdErasesNothing) {
  restart_host({&first, &replacement});
  restart_host({&first, &second});
  key_values.set_reachable(false);
  absl::Status result;
  stores->discard_store(stores->list_defective_stores().at(0),
                        [&](const absl::Status& status) { result = status; });
  scheduler.run_for(1min);
  key_values.set_reachable(true);
  scheduler.run_for(5s);
  EXPECT_TRUE(absl::IsAborted(result));
  EXPECT_THAT(list_defects(), ElementsAre(kLost, kMissing));
}

TEST_F(StoreSetTest, FormatOfADamagedStoreDoesNotBlockARecovery) {
  second.is_damaged = true;
  restart_host({&first, &second});
  ASSERT_THAT(list_defects(), ElementsAre(kDamaged, kMissing));
  key_values.set_reachable(false);
  EXPECT_EQ(discard_store(stores->list_defective_stores().at(0)), absl::OkStatus());
  EXPECT_EQ(stores->list_unchecked_stores().status(), absl::OkStatus());
}

TEST_F(StoreSetTest, DamagedStoreIsLostWhenItsFormatBegins) {
  second.is_damaged = second.is_format_blocked = true;
  restart_host({&first, &second});
  EXPECT_FALSE(is_lost(second_id));
  ASSERT_EQ(discard_store(stores->list_defective_stores().at(0)), absl::OkStatus());
  EXPECT_TRUE(is_lost(second_id));
  EXPECT_EQ(stores->make_reports().back().failure(), "the store is being formatted");
}

TEST_F(StoreSetTest, FormatLosesNoStoreThatAnAbsentMountMayHold) {
  first.inspection_status = absl::NotFoundError("not mounted");
  second.is_damaged = second.is_format_blocked = true;
  restart_host({&first, &second});
  ASSERT_EQ(discard_store(stores->list_defective_stores().at(0)), absl::OkStatus());
  EXPECT_THAT(list_defects(), ElementsAre(kMissing, kMissing));
}

// A recovery would find two clusters.
TEST_F(StoreSetTest, NoClusterIdIsCreatedInAnEmptiedEtcd) {
  stores->renew_label(second_id, [](const absl::Status&) {});
  etcd.restore_backup({});
  scheduler.run_for(2s);
  EXPECT_EQ(etcd.read(metadata::kClusterIdKey).revision, 0);
}

TEST_F(StoreSetTest, RefusedCopyIsLaterFoundRolledBack) {
  crash_host();
  replacement.path = "/copy";
  replacement.copy_store(second);
  restart_host({&first, &second, &replacement});
  const bool is_original_open = stores->get_stores().at(second_id)->get_path() == second.path;
  restart_host({&first, is_original_open ? &replacement : &second});
  EXPECT_THAT(list_defects(), ElementsAre(kRolledBack, kMissing));
}

TEST_F(StoreSetTest, LaterInstanceOfAStoreServesWithOrWithoutAWatermark) {
  crash_host();
  replacement.path = "/copy";
  replacement.copy_store(second);
  restart_host({&first, &second});
  for (uint64_t generation = 0; generation < 8; ++generation) {
    if (generation > 0) recover_metadata_without_host(generation);
    restart_host({&replacement, &first, &second});
    EXPECT_THAT(list_defects(), ElementsAre());
    EXPECT_EQ(stores->get_stores().at(second_id)->get_path(), second.path);
  }
}

TEST_F(StoreSetTest, FirstWatermarkListsAStoreThatDoesNotOpen) {
  uint64_t generation = 0;
  for (const auto& failure :
       {absl::ResourceExhaustedError("full"), absl::UnavailableError("EIO")}) {
    recover_metadata_without_host(++generation);
    second.open_status = failure;
    restart_host({&first, &second});
    EXPECT_FALSE(is_lost(first.id));
    EXPECT_THAT(list_defects(), ElementsAre(kMissing));
    second.open_status = absl::OkStatus();
    restart_host({&first, &second});
    EXPECT_THAT(list_defects(), ElementsAre());
    EXPECT_FALSE(is_lost(second_id));
  }
}

TEST_F(StoreSetTest, FirstWatermarkAfterARecoveryWaitsForAnAbsentMount) {
  recover_metadata_without_host(1);
  second.inspection_status = absl::NotFoundError("not mounted");
  restart_host({&first, &second});
  scheduler.run_for(1min);
  EXPECT_EQ(etcd.read(metadata::get_watermark_key("host")).revision, 0);
  second.inspection_status = absl::OkStatus();
  EXPECT_THAT(list_defects(), ElementsAre());
  EXPECT_FALSE(is_lost(second_id));
}

TEST_F(StoreSetTest, FirstWatermarkAfterARecoveryWaitsForAnUnreadableDirectory) {
  uint64_t generation = 0;
  for (const auto& failure :
       {absl::PermissionDeniedError("EACCES"), absl::UnavailableError("EIO")}) {
    recover_metadata_without_host(++generation);
    second.inspection_status = failure;
    restart_host({&first, &second});
    scheduler.run_for(1min);
    EXPECT_EQ(etcd.read(metadata::get_watermark_key("host")).revision, 0);
    second.inspection_status = absl::OkStatus();
    restart_host({&first, &second});
    EXPECT_THAT(list_defects(), ElementsAre());
    EXPECT_FALSE(is_lost(second_id));
  }
}

// A label of 0.4.0 has no store id, so a watermark would omit the store and declare it lost.
TEST_F(StoreSetTest, FirstWatermarkWaitsForAnUnidentifiedStoreOnAFullFileSystem) {
  recover_metadata_without_host(1);
  second.label = {.watermark_revision = second.label.watermark_revision};
  second.open_status = absl::ResourceExhaustedError("full");
  restart_host({&first, &second});
  scheduler.run_for(1min);
  EXPECT_EQ(etcd.read(metadata::get_watermark_key("host")).revision, 0);
  second.open_status = absl::OkStatus();
  EXPECT_THAT(list_defects(), ElementsAre());
  EXPECT_FALSE(is_lost(second_id));
}

TEST_F(StoreSetTest, MountAfterTheCloseOpensNoStore) {
  second.inspection_status = absl::NotFoundError("not mounted");
  restart_host({&first, &second});
  stores->close_stores([] {});
  second.inspection_status = absl::OkStatus();
  scheduler.run_for(5s);
  EXPECT_EQ(second.store, nullptr);
  EXPECT_FALSE(is_lost(second_id));
}

}  // namespace
}  // namespace remora
