// The map database on table files that the test has written or damaged.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/table.h>
#include <sys/stat.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>

#include "base/check.h"
#include "os/file_descriptor.h"
#include "os/temporary_directory.h"
#include "reactor/test_support.h"
#include "store/rocksdb/rocksdb_options.h"
#include "store/rocksdb_store.h"

namespace remora::store {
namespace {

using RowMap = std::map<std::string, std::string>;

class RocksDbTablesTest : public testing::Test {
 protected:
  // Leaves one sorted run of several files, as a large map has.
  void write_tables() {
    const std::unique_ptr<rocksdb::DB> database = open_rocksdb();
    for (int index = 0; index < 400; ++index) {
      const auto& [key, value] =
          *rows.emplace(fmt::format("G{:04}", index), fmt::format("{:100}", index)).first;
      ASSERT_TRUE(database->Put({}, key, value).ok());
    }
    ASSERT_TRUE(database->CompactRange({}, nullptr, nullptr).ok());
    database->GetLiveFilesMetaData(&tables);
    ASSERT_GE(tables.size(), 3);
  }

  std::unique_ptr<rocksdb::DB> open_rocksdb(
      rocksdb::Options options = make_rocksdb_options(kGiB)) const {
    options.target_file_size_base = 12 * kKiB;
    rocksdb::DB* database = nullptr;
    REMORA_CHECK(rocksdb::DB::Open(options, path, &database).ok());
    return std::unique_ptr<rocksdb::DB>(database);
  }

  std::unique_ptr<MapDatabase> open_map() {
    const auto post = [this](Callback<void()> callback) { reactor->post(std::move(callback)); };
    return open_rocksdb_map_database(path, kGiB, post).value();
  }

  StatusCallback make_completion() {
    return [this](absl::Status result) {
      status = std::move(result);
      reactor->stop();
    };
  }

  absl::StatusOr<RowMap> scan_all_rows(MapDatabase& database) {
    RowMap found;
    database.read(
        [&](MapReader& reader) {
          return reader.scan_rows("G", [&](std::string_view key, std::string_view value) {
            found.emplace(key, value);
            return absl::OkStatus();
          });
        },
        make_completion());
    reactor->run();
    if (!status.ok()) return status;
    return found;
  }

  void invert_byte(const rocksdb::LiveFileMetaData& table, std::streamoff offset_bytes) const {
    std::fstream file(path + table.name);
    const auto inverted = static_cast<char>(~file.seekg(offset_bytes).get());
    ASSERT_TRUE(file.seekp(offset_bytes).put(inverted).flush());
  }

  TemporaryDirectory directory;
  std::string path = directory.get_path("map");
  std::unique_ptr<Reactor> reactor = Reactor::create().value();
  RowMap rows;
  std::vector<rocksdb::LiveFileMetaData> tables;
  absl::Status status;
};

TEST_F(RocksDbTablesTest, ScanReportsCorruptionInAnyBlockOfASortedRun) {
  write_tables();
  for (const rocksdb::LiveFileMetaData& table : tables) {
    for (const std::streamoff offset_bytes : {uint64_t{10}, table.size / 2}) {
      invert_byte(table, offset_bytes);
      const absl::StatusOr<RowMap> found = scan_all_rows(*open_map());
      EXPECT_TRUE(absl::IsDataLoss(found.status()))
          << table.name << " offset_bytes=" << offset_bytes
          << " row_count=" << found.value_or(RowMap()).size();
      invert_byte(table, offset_bytes);
    }
  }
  EXPECT_EQ(scan_all_rows(*open_map()).value(), rows);
}

TEST_F(RocksDbTablesTest, UpdateMeasuresTheHeadroom) {
  write_tables();
  const std::unique_ptr<MapDatabase> database = open_map();
  database->update([](MapReader&, MapBatch&) { return absl::OkStatus(); }, make_completion());
  reactor->run();
  ASSERT_EQ(status, absl::OkStatus());
  EXPECT_GT(database->get_headroom_bytes(), 0);
  EXPECT_LT(database->get_headroom_bytes(), std::filesystem::space(path).capacity);
}

TEST_F(RocksDbTablesTest, RowsThatAnEarlierReleaseClearedStayDeleted) {
  write_tables();
  std::unique_ptr<rocksdb::DB> database = open_rocksdb();
  ASSERT_TRUE(database->DeleteRange({}, database->DefaultColumnFamily(), "", "\xff").ok());
  ASSERT_TRUE(database->Put({}, "G1", "new").ok());
  ASSERT_TRUE(database->Flush({}).ok());
  database.reset();
  EXPECT_EQ(scan_all_rows(*open_map()).value(), (RowMap{{"G1", "new"}}));
  tables.clear();
  open_rocksdb()->GetLiveFilesMetaData(&tables);
  ASSERT_EQ(tables.size(), 1);
  EXPECT_EQ(tables[0].smallestkey, "G1");
}

// Version 0.1.0 used leveled compaction, which splits a range tombstone and drops each part alone.
TEST_F(RocksDbTablesTest, ClearedRowsStayDeletedIfOnlyALaterPartOfTheTombstoneRemains) {
  write_tables();
  rocksdb::Options options = make_rocksdb_options(kGiB);
  options.compaction_style = rocksdb::kCompactionStyleLevel;
  options.disable_auto_compactions = true;
  std::unique_ptr<rocksdb::DB> database = open_rocksdb(options);
  ASSERT_TRUE(database->DeleteRange({}, database->DefaultColumnFamily(), "", "\xff").ok());
  std::erase_if(rows, [](const auto& row) { return row.first.ends_with('7'); });
  for (const auto& [key, value] : rows) ASSERT_TRUE(database->Put({}, key, value).ok());
  ASSERT_TRUE(database->Flush({}).ok());

  rocksdb::CompactionOptions compaction;
  compaction.compression = options.compression;
  compaction.output_file_size_limit = 12 * kKiB;
  rocksdb::ColumnFamilyMetaData metadata;
  database->GetColumnFamilyMetaData(&metadata);
  const std::string& flushed_table = metadata.levels.at(0).files.at(0).name;
  ASSERT_TRUE(database->CompactFiles(compaction, {flushed_table}, options.num_levels - 2).ok());
  const rocksdb::Slice first_key = rows.begin()->first;
  ASSERT_TRUE(database->CompactRange({}, nullptr, &first_key).ok());
  database.reset();

  const RowMap found = scan_all_rows(*open_map()).value();
  ASSERT_EQ(found.size(), rows.size());
  EXPECT_EQ(found, rows);
}

TEST_F(RocksDbTablesTest, BlockedFlushDoesNotStopAnotherDatabase) {
  const auto put_row = [](MapReader&, MapBatch& batch) {
    batch.changes.push_back({MapBatch::Kind::kPut, "G1", "value"});
    return absl::OkStatus();
  };
  const std::unique_ptr<MapDatabase> blocked = open_map();
  // The flush blocks when it opens its table, which links to a leased file.
  const std::string leased_path = directory.get_path("leased");
  const FileDescriptor leased(open(leased_path.c_str(), O_CREAT | O_RDONLY | O_CLOEXEC, S_IRWXU));
  ASSERT_EQ(fcntl(leased.get(), F_SETSIG, SIGURG), 0);  // Unlike SIGIO, it is ignored.
  ASSERT_EQ(fcntl(leased.get(), F_SETLEASE, F_RDLCK), 0);
  for (int number = 1; number < 30; ++number) {
    std::filesystem::create_symlink(leased_path, fmt::format("{}/{:06}.sst", path, number));
  }
  bool is_blocked = true;
  blocked->update(put_row, [&](const absl::Status&) { is_blocked = false; });

  path = directory.get_path("other");
  const std::unique_ptr<MapDatabase> other = open_map();
  int update_count = 0;
  for (int round = 0; round < 3 && !HasFailure(); ++round) {
    other->update(put_row, [&](const absl::Status&) { ++update_count; });
    EXPECT_TRUE(run_until(*reactor, [&] { return update_count > round; }));
  }
  EXPECT_TRUE(is_blocked);
  EXPECT_EQ(fcntl(leased.get(), F_SETLEASE, F_UNLCK), 0);
}

TEST_F(RocksDbTablesTest, ClearingRemovesDamagedTables) {
  write_tables();
  invert_byte(tables[1], 10);
  const std::unique_ptr<MapDatabase> database = open_map();
  database->update(
      [](MapReader&, MapBatch& batch) {
        batch.clears_database = true;
        return absl::OkStatus();
      },
      make_completion());
  reactor->run();
  ASSERT_EQ(status, absl::OkStatus());
  EXPECT_EQ(scan_all_rows(*database).value(), RowMap());
  EXPECT_FALSE(std::filesystem::exists(path + tables[1].name));
}

TEST(RocksDbOptionsTest, SmallMapCacheLowersOnlyTheMinimumOfTheBlockCache) {
  const auto get_cache_bytes = [](const rocksdb::Options& options) {
    return options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>()
        ->block_cache->GetCapacity();
  };
  EXPECT_EQ(get_cache_bytes(make_rocksdb_options(4 * kGiB)), 32 * kMiB);
  EXPECT_EQ(get_cache_bytes(make_rocksdb_options(4 * kGiB, 64 * kKiB)), 128 * kKiB);
  EXPECT_EQ(get_cache_bytes(make_rocksdb_options(1024 * kGiB, 64 * kKiB)), 32 * kMiB);
}

}  // namespace
}  // namespace remora::store
