#include "store/rocksdb_store.h"

#include <malloc.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "disk/test_disk.h"
#include "os/temporary_directory.h"
#include "reactor/test_support.h"
#include "store/test_store.h"

namespace remora::store {
namespace {

namespace fs = std::filesystem;

constexpr ReplicaId kReplicaId(1);
constexpr uint64_t kBlockCount = 4 * kBlocksPerChunk;

// The production reactor, data file and map database.
class RocksDbStoreTest : public testing::Test {
 protected:
  RocksDbStoreTest() {
    spdlog::set_level(spdlog::level::off);
    open();
  }

  void open(bool is_format_requested = false) {
    store.reset();
    disk.reset();
    disk = open_disk(*reactor, directory / "data", 256 * kMiB).value();
    const auto post = [this](Callback<void()> callback) { reactor->post(std::move(callback)); };
    auto database =
        open_rocksdb_map_database(directory / "map", disk->get_size_bytes(), post).value();
    const auto create_disk = [this](int descriptor, const std::string& path, uint64_t size_bytes) {
      return RingDisk::create(*reactor, FileDescriptor(descriptor), path, size_bytes);
    };
    ASSERT_EQ(database->open_page_disk(create_disk), absl::OkStatus());
    store = open_store(*reactor, *disk, std::move(database),
                       {.host_name = "host1",
                        .is_format_requested = is_format_requested,
                        .checkpoint_delay = 200ms},
                       [this](const absl::Status& status) {
                         EXPECT_EQ(status, absl::OkStatus());
                         reactor->stop();
                       });
    reactor->run();
  }

  Replica::Completion expect_success() {
    return [this](IoError error) {
      EXPECT_EQ(error, IoError::kNone);
      reactor->stop();
    };
  }

  // Block b gets version b / kMaxTransferBlocks + 1.
  void write_replica() {
    Replica& replica = store->create_replica({kReplicaId, VolumeId(1), 1024}, Epoch(1));
    for (Sequence sequence(1); sequence.value() <= kBlockCount / kMaxTransferBlocks; ++sequence) {
      const RecordHeader header{
          .epoch = Epoch(1),
          .sequence = sequence,
          .first_block = BlockIndex((sequence.value() - 1) * kMaxTransferBlocks),
          .block_count = kMaxTransferBlocks};
      ASSERT_EQ(append_record(replica, header, expect_success()), IoError::kNone);
      reactor->run();
      replica.commit(Epoch(1), sequence);
    }
    replica.flush(expect_success());
    reactor->run();
  }

  uint64_t get_allocated_bytes() const {
    struct stat status{};
    EXPECT_EQ(stat((directory / "data").c_str(), &status), 0);
    return status.st_blocks * kSectorBytes;
  }

  std::unique_ptr<Reactor> reactor = Reactor::create().value();
  TemporaryDirectory temporary_directory;
  fs::path directory = temporary_directory.get_path();
  std::unique_ptr<Disk> disk;
  std::unique_ptr<Store> store;
};

TEST_F(RocksDbStoreTest, ClosesDuringACheckpointAndReleasesTheDatabase) {
  write_replica();
  const uint64_t live_bytes = store->get_usage().live_bytes;
  store->write_checkpoint([](const absl::Status&) {});
  store->close([this] { reactor->stop(); });
  reactor->run();
  // RocksDB locks its directory.
  EXPECT_TRUE(open_rocksdb_map_database(directory / "map", disk->get_size_bytes(), {}).ok());
  open();
  EXPECT_EQ(store->get_usage().live_bytes, live_bytes);
}

TEST_F(RocksDbStoreTest, AppliesPatchesOfHistoryRows) {
  constexpr uint64_t kVersionCount = 6;
  store->create_replica({kReplicaId, VolumeId(1), 1}, Epoch(1));
  for (uint64_t index = 0; index < kVersionCount; ++index) {
    Replica& replica = *store->find_replica(kReplicaId);
    RecordHeader header{.epoch = Epoch(1), .sequence = Sequence((2 * index) + 1), .block_count = 2};
    header.set_snapshot_stamp(header.sequence - 1);
    ASSERT_EQ(append_record(replica, header, expect_success()), IoError::kNone);
    reactor->run();
    replica.commit(Epoch(1), header.sequence);
    store->write_checkpoint([this](const absl::Status&) { reactor->stop(); });
    reactor->run();
    if (index % 2 == 1) open();
  }
  const std::array blocks{BlockIndex(1)};
  for (uint64_t index = 1; index < kVersionCount; ++index) {
    const Sequence snapshot(2 * index);
    store->find_replica(kReplicaId)
        ->read_snapshot_blocks(snapshot, blocks, Sequence(), ReadPriority::kGuest,
                               [&](IoError error, const BlockData& data) {
                                 reactor->stop();
                                 ASSERT_EQ(error, IoError::kNone);
                                 EXPECT_EQ(data.versions[0], snapshot - 1);
                                 expect_valid_contents(kReplicaId, blocks, data);
                               });
    reactor->run();
  }
}

// The parameter is a substring of the names of the files to delete.
class DeletedMapFileTest : public RocksDbStoreTest,
                           public testing::WithParamInterface<std::string> {
 protected:
  void delete_map_files() {
    for (const fs::directory_entry& entry : fs::directory_iterator(directory / "map")) {
      if (entry.path().filename().string().find(GetParam()) == std::string::npos) continue;
      fs::remove(entry.path());
    }
  }
};

TEST_P(DeletedMapFileTest, NextAppendFails) {
  Replica& replica = store->create_replica({kReplicaId, VolumeId(1), 1}, Epoch(1));
  delete_map_files();
  const RecordHeader header{.epoch = Epoch(1), .sequence = Sequence(1), .block_count = 1};
  const auto expect_failure = [this](IoError error) {
    EXPECT_EQ(error, IoError::kDeviceFailed);
    reactor->stop();
  };
  ASSERT_EQ(append_record(replica, header, expect_failure), IoError::kNone);
  reactor->run();
}

TEST_P(DeletedMapFileTest, ReopenedIdleStoreIsCorrupt) {
  open();
  std::this_thread::sleep_for(20ms);  // The result of the next check is then cached.
  ASSERT_EQ(store->get_health(), absl::OkStatus());
  delete_map_files();
  EXPECT_TRUE(absl::IsDataLoss(store->get_health()));
}

INSTANTIATE_TEST_SUITE_P(FileName, DeletedMapFileTest,
                         testing::Values("CURRENT", "MANIFEST", ".sst", "pages"));

TEST_F(RocksDbStoreTest, DeletionOfObsoleteTablesOrOfTheReserveIsNoFailure) {
  fs::path table_path;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory / "map")) {
    if (entry.path().extension() == ".sst") table_path = entry.path();
  }
  ASSERT_FALSE(table_path.empty());
  while (fs::exists(table_path) && store->get_health().ok()) {
    store->write_checkpoint([this](const absl::Status&) { reactor->stop(); });
    reactor->run();
  }
  ASSERT_TRUE(fs::remove(directory / "map/reserve"));
  EXPECT_EQ(store->get_health(), absl::OkStatus());
}

TEST_F(RocksDbStoreTest, ClosedDatabaseHasFreedItsBlockCache) {
  const auto post = [this](Callback<void()> callback) { reactor->post(std::move(callback)); };
  const auto stop = [this](const auto&... /*status*/) { reactor->stop(); };
  const auto database = open_rocksdb_map_database(directory / "cached", kGiB, post).value();
  const size_t initial_bytes = mallinfo2().uordblks;
  std::vector<std::string> keys(1000);
  database->update(
      [&](MapReader&, MapBatch& batch) {
        for (std::string& key : keys) {
          key = std::to_string(batch.changes.size());
          batch.changes.push_back({MapBatch::Kind::kPut, key, std::string(16 * kKiB, 'x')});
        }
        return absl::OkStatus();
      },
      stop);
  reactor->run();
  database->read([&](MapReader& reader) { return reader.find_rows(keys).status(); }, stop);
  reactor->run();
  database->close(stop);
  reactor->run();
  EXPECT_LT(mallinfo2().uordblks, initial_bytes + (4 * kMiB));
}

TEST_F(RocksDbStoreTest, KeepsDataAcrossRestarts) {
  write_replica();
  const StoreId store_id = store->get_watermark().store_id;
  open();
  open();
  ASSERT_EQ(store->get_watermark().store_id, store_id);
  EXPECT_EQ(store->get_usage().live_bytes, kBlockCount * kBlockBytes);
  for (uint64_t block = 0; block < kBlockCount; block += 7) {
    const std::array blocks{BlockIndex(block)};
    store->find_replica(kReplicaId)
        ->read_blocks(blocks, Sequence(1), ReadPriority::kGuest,
                      [&](IoError error, const BlockData& data) {
                        reactor->stop();
                        ASSERT_EQ(error, IoError::kNone);
                        EXPECT_EQ(data.versions[0].value(), (block / kMaxTransferBlocks) + 1);
                        expect_valid_contents(kReplicaId, blocks, data);
                      });
    reactor->run();
  }
}

// More checkpoints than sorted runs, so that compactions combine and apply the patches.
TEST_F(RocksDbStoreTest, KeepsPatchedPagesAcrossCompactions) {
  write_replica();
  Replica& replica = *store->find_replica(kReplicaId);
  std::map<BlockIndex, Sequence> versions;
  for (uint64_t round = 0; round < 60; ++round) {
    for (uint64_t index = 0; index < 10; ++index) {
      const RecordHeader header{
          .epoch = Epoch(1),
          .sequence = replica.get_commit_point() + 1,
          .first_block = BlockIndex(((round % 25 * 7) + (index * 131)) % kBlockCount),
          .block_count = 1,
          .kind = (round + index) % 4 == 0 ? RecordKind::kZero : RecordKind::kData};
      ASSERT_EQ(append_record(replica, header, expect_success()), IoError::kNone);
      reactor->run();
      replica.commit(Epoch(1), versions[header.first_block] = header.sequence);
    }
    store->write_checkpoint([this](const absl::Status&) { reactor->stop(); });
    reactor->run();
  }
  open();
  uint64_t live_bytes = 0;
  for (BlockIndex block; block.value() < kBlockCount; ++block) {
    const std::array blocks{block};
    store->find_replica(kReplicaId)
        ->read_blocks(blocks, Sequence(1), ReadPriority::kGuest,
                      [&](IoError error, const BlockData& data) {
                        reactor->stop();
                        ASSERT_EQ(error, IoError::kNone);
                        const Sequence initial((block.value() / kMaxTransferBlocks) + 1);
                        EXPECT_EQ(data.versions[0], versions.emplace(block, initial).first->second);
                        expect_valid_contents(kReplicaId, blocks, data);
                        live_bytes += data.stored_mask.count() * kBlockBytes;
                      });
    reactor->run();
  }
  EXPECT_EQ(store->get_usage().live_bytes, live_bytes);
  EXPECT_EQ(store->find_replica(kReplicaId)->estimate_live_bytes(), live_bytes);
}

TEST_F(RocksDbStoreTest, DeletionReturnsSpaceToFileSystem) {
  constexpr uint64_t kPoolBytes = 16 * kMiB;
  write_replica();
  ASSERT_TRUE(
      run_until(*reactor, [&] { return get_allocated_bytes() > kPoolBytes + (16 * kMiB); }));
  store->delete_replica(kReplicaId, 1, expect_success());
  reactor->run();
  EXPECT_TRUE(run_until(*reactor, [&] { return get_allocated_bytes() < kPoolBytes + (2 * kMiB); }));
  EXPECT_EQ(store->get_usage().live_bytes, 0);
}

TEST_F(RocksDbStoreTest, LossOfMapFilesIsDamageUntilTheMapIsDestroyed) {
  for (const std::string_view pattern : {"CURRENT", "MANIFEST", ".sst"}) {
    for (const bool truncates : {false, true}) {
      SCOPED_TRACE(testing::Message() << pattern << " truncates=" << truncates);
      store->create_replica({kReplicaId, VolumeId(1), 1}, Epoch(1)).flush(expect_success());
      reactor->run();
      const StoreId store_id = store->get_watermark().store_id;
      store.reset();
      for (const fs::path& path : fs::directory_iterator(directory / "map")) {
        if (path.filename().string().find(pattern) == std::string::npos) continue;
        fs::remove(path);
        if (truncates) std::ofstream(path) << "garbage";
      }
      for (int attempt = 0; attempt < 2; ++attempt) {
        EXPECT_EQ(open_rocksdb_map_database(directory / "map", kGiB, {}).status().code(),
                  absl::StatusCode::kDataLoss);
      }
      ASSERT_EQ(destroy_rocksdb_map_database(directory / "map"), absl::OkStatus());
      open(/*is_format_requested=*/true);
      ASSERT_NE(store->get_watermark().store_id, store_id);
      ASSERT_TRUE(store->get_replicas().empty());
    }
  }
}

}  // namespace
}  // namespace remora::store
