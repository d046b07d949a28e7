// The page log, its directory and the conversion of rows, against a map of the expected pages.
#include "store/format/version_runs.h"
#include "store/test_page_rows.h"

namespace remora::store {
namespace {

constexpr Geometry kGeometry{.segment_blocks = 64, .segment_count = 1024, .max_delta_work = 3072};
constexpr PageId kId{1, 0};
constexpr char kPageRowPrefix = static_cast<char>(Table::kPage);

using Pages = std::map<PageId, RunList>;

class PageStorageTest : public testing::Test {
 protected:
  RunList make_page(const PageId& id, uint64_t run_count = kBlocksPerPage) {
    RunList page;
    for (uint64_t offset = 0; offset < run_count; ++offset) {
      const Address address(is_zero_page(id.index) ? 0 : random.draw_integer(64, 65535));
      page.append_run(offset, offset + 1, {++last_version, address, 0});
    }
    return page;
  }

  // Some are deleted, and some zero pages are too large for the log.
  Pages draw_changes(uint64_t count, uint64_t group_count) {
    Pages changes;
    for (; count > 0; --count) {
      const ChunkIndex chunk = get_first_chunk(random.draw_index(group_count));
      const PageId id{static_cast<ReplicaKey>(random.draw_integer(1, 2)),
                      get_lowest_page(chunk, random.draw_element({1U, 2U, kZeroPageBit}))};
      changes[id] = make_page(
          id, random.draw_element<uint64_t>({0, 1, 20, is_zero_page(id.index) ? 500U : 64U}));
    }
    return changes;
  }

  absl::Status fill_batch(const Pages& changes, MapReader& reader, MapBatch& batch) {
    checkpoint.set_number(checkpoint.number() + 1);
    storage.begin_checkpoint(checkpoint.number());
    std::map<std::pair<ReplicaKey, ChunkIndex>, ChunkSummary> summaries;
    for (const auto& [id, page] : changes) {
      storage.write_page(batch, id, page);
      const ChunkIndex chunk = get_chunk(get_page_origin(id.index));
      ChunkSummary& summary =
          summaries.try_emplace({id.replica_key, chunk}, rows.get_summary(id.replica_key, chunk))
              .first->second;
      summary.max_version = Sequence(1);
      summary.set_page(id.index, page);
    }
    for (const auto& [key, summary] : summaries) rows.set_summary(key.first, key.second, summary);
    rows.write_rows(batch, checkpoint.number());
    REMORA_RETURN_IF_ERROR(storage.finish_checkpoint(reader, rows, batch, checkpoint));
    put_row(batch, {Table::kCheckpoint}, checkpoint);
    return absl::OkStatus();
  }

  StatusCallback make_completion() {
    status.reset();
    return [this](absl::Status result) { status = std::move(result); };
  }

  absl::Status wait_for_status() {
    EXPECT_TRUE(scheduler.run_until([&] { return status.has_value(); }));
    return status.value_or(absl::AbortedError("the job did not complete"));
  }

  void start_checkpoint(const Pages& changes) {
    database->update(std::bind_front(&PageStorageTest::fill_batch, this, changes),
                     make_completion());
  }

  void write_checkpoint(const Pages& changes) {
    start_checkpoint(changes);
    ASSERT_EQ(wait_for_status(), absl::OkStatus());
    for (const auto& [id, page] : changes) expected_pages[id] = page;
  }

  absl::Status run_job(MapDatabase::ReadJob job) {
    database->read(std::move(job), make_completion());
    return wait_for_status();
  }

  absl::Status restart() {
    database = create_simulated_map_database(process, state);
    return run_job([this](MapReader& reader) {
      REMORA_RETURN_IF_ERROR(read_row(reader, {Table::kCheckpoint}, checkpoint));
      rows = {};
      REMORA_RETURN_IF_ERROR(rows.load_rows(reader, checkpoint.number(), 0));
      auto log = std::make_unique<PageLog>();
      REMORA_RETURN_IF_ERROR(log->load_directory_groups(reader));
      REMORA_RETURN_IF_ERROR(log->load_directory_journal(reader));
      REMORA_RETURN_IF_ERROR(log->load_checkpoint(reader, checkpoint));
      storage = PageStorage(kGeometry);
      storage.restore_checkpoint(std::move(log), checkpoint);
      return absl::OkStatus();
    });
  }

  absl::Status check_pages(MapReader& reader) const {
    const auto keys = std::views::keys(expected_pages);
    const std::vector<PageId> ids(keys.begin(), keys.end());
    return storage.read_pages(reader, ids, [&](size_t index, const RunList& page) {
      EXPECT_TRUE(page == expected_pages.at(ids[index])) << "page " << ids[index].index;
    });
  }

  absl::Status check_pages() {
    return run_job([this](MapReader& reader) { return check_pages(reader); });
  }

  // `interleave` runs after the read has looked up the locations, as another thread could.
  absl::Status check_pages_during(const std::function<void()>& interleave) {
    MapReader* reader = nullptr;
    REMORA_RETURN_IF_ERROR(run_job([&](MapReader& job_reader) {
      reader = &job_reader;
      return absl::OkStatus();
    }));
    state.before_lookup = [&interleave, is_first = true]() mutable {
      if (std::exchange(is_first, false)) interleave();
    };
    return check_pages(*reader);
  }

  uint32_t get_block(const PageId& id) const {
    return storage.get_log().get_directory().get_location(get_directory_key(id)).get_block();
  }
  uint64_t count_blocks() const { return count_rows(state, SimulatedMapState::kPageBlockPrefix); }
  std::string& get_first_block_row() {
    return state.rows.lower_bound(std::string(1, SimulatedMapState::kPageBlockPrefix))->second;
  }

  sim::Scheduler scheduler{1};
  sim::Random& random = scheduler.get_random();
  sim::Process process{scheduler, "host"};
  SimulatedMapState state;
  std::unique_ptr<MapDatabase> database = create_simulated_map_database(process, state);
  proto::StoreCheckpoint checkpoint;
  ResidentRows rows;
  PageStorage storage{kGeometry};
  Pages expected_pages;
  Sequence last_version;
  std::optional<absl::Status> status;
};

TEST_F(PageStorageTest, KeepsPagesAcrossCrashesAndConversions) {
  uint64_t max_journal_count = 0;
  for (int round = 0; round < 600 && !HasFailure(); ++round) {
    SCOPED_TRACE(testing::Message() << "round=" << round);
    const Pages changes = draw_changes(random.draw_log_uniform(1, 300), /*group_count=*/150);
    const uint64_t number = checkpoint.number();
    if (round % 100 == 50) {
      convert_pages_to_rows(state);
      ASSERT_EQ(restart(), absl::OkStatus());
    } else if (random.draw_boolean(0.7)) {
      write_checkpoint(changes);
    } else {
      start_checkpoint(changes);
      scheduler.run_for(random.draw_log_uniform(100us, 2ms));
      ASSERT_EQ(restart(), absl::OkStatus());
      for (const auto& [id, page] : checkpoint.number() == number ? Pages() : changes)
        expected_pages[id] = page;
    }
    ASSERT_EQ(check_pages(), absl::OkStatus());
    max_journal_count =
        std::max(max_journal_count, count_rows(state, static_cast<char>(Table::kDirectoryJournal)));
  }
  EXPECT_GE(max_journal_count, 2);
  EXPECT_TRUE(checkpoint.page_conversion().is_complete());
}

TEST_F(PageStorageTest, ConversionDeletesAllRowsDespiteRestarts) {
  Pages pages;
  for (PageIndex index = 0; index < 200; ++index) pages[{1, index * 100}] = make_page(kId);
  write_checkpoint(pages);
  convert_pages_to_rows(state);
  ASSERT_EQ(count_rows(state, kPageRowPrefix), pages.size());
  for (int count = 0; count < 30; ++count) {
    if (count % 3 == 0) ASSERT_EQ(restart(), absl::OkStatus());
    write_checkpoint({});
    ASSERT_EQ(check_pages(), absl::OkStatus());
  }
  EXPECT_EQ(count_rows(state, kPageRowPrefix), 0);
}

TEST_F(PageStorageTest, ReadFindsAPageThatIsConvertedDuringIt) {
  write_checkpoint({{kId, make_page(kId)}});
  convert_pages_to_rows(state);
  ASSERT_EQ(restart(), absl::OkStatus());
  const auto convert_page = [&] {
    while (count_rows(state, kPageRowPrefix) > 0) write_checkpoint({});
  };
  EXPECT_EQ(check_pages_during(convert_page), absl::OkStatus());
}

TEST_F(PageStorageTest, ReadIgnoresAnUncommittedPageInAReusedBlock) {
  write_checkpoint({{kId, make_page(kId)}});
  ASSERT_EQ(get_block(kId), 0);
  const auto reuse_block = [&] {
    const std::string old_block = get_first_block_row();
    for (int count = 0; count < 7; ++count) write_checkpoint({{kId, make_page(kId)}});
    state.holds_commit = true;
    start_checkpoint({{kId, make_page(kId)}});
    scheduler.run_for(1s);
    ASSERT_NE(get_first_block_row(), old_block);
  };
  EXPECT_EQ(check_pages_during(reuse_block), absl::OkStatus());
}

TEST_F(PageStorageTest, SpaceAndCostPerChangeDoNotGrowWithThePageCount) {
  constexpr uint64_t kPageBytes = 500;
  constexpr uint64_t kChangeCount = 100;
  for (const PageIndex page_count : {1000, 10'000}) {
    Pages pages;
    for (PageIndex index = 0; index < page_count; ++index) pages[{1, index}] = make_page(kId);
    write_checkpoint(pages);
    const uint64_t round_count = 4 * page_count / kChangeCount;
    state.written_bytes = 0;
    for (uint64_t round = 0; round < round_count; ++round) {
      Pages changes;
      while (changes.size() < kChangeCount)
        changes[{1, static_cast<PageIndex>(random.draw_index(page_count))}] = make_page(kId);
      write_checkpoint(changes);
    }
    EXPECT_LT(state.written_bytes / round_count / kChangeCount, kPageBytes * 3 / 2);
    EXPECT_LT(count_blocks() * kBlockBytes, 7 * kPageBytes * page_count / 2);
    ASSERT_EQ(check_pages(), absl::OkStatus());
    for (auto& [id, page] : pages) page = {};
    write_checkpoint(pages);
    EXPECT_EQ(count_blocks(), 0);
  }
}

TEST_F(PageStorageTest, DamagedBlockFailsOnlyItsOwnPagesAlsoAfterCleaning) {
  write_checkpoint({{kId, make_page(kId)}});
  ++get_first_block_row().back();
  for (PageIndex index = 1; index < 50; ++index) write_checkpoint({{{1, index}, make_page(kId)}});
  ASSERT_NE(get_block({1, 1}), 1);
  EXPECT_TRUE(absl::IsDataLoss(check_pages()));
  expected_pages.erase(kId);
  EXPECT_EQ(check_pages(), absl::OkStatus());
}

TEST_F(PageStorageTest, LostWriteDoesNotRevealAnOlderPage) {
  write_checkpoint({{kId, make_page(kId)}});
  const std::string old_block = get_first_block_row();
  for (int count = 0; count < 8; ++count) write_checkpoint({{kId, make_page(kId)}});
  ASSERT_EQ(get_block(kId), 0);
  ASSERT_EQ(restart(), absl::OkStatus());
  get_first_block_row() = old_block;
  EXPECT_TRUE(absl::IsDataLoss(check_pages()));
  for (PageIndex index = 1; index < 50; ++index) write_checkpoint({{{1, index}, make_page(kId)}});
  ASSERT_NE(get_block({1, 1}), 1);
  EXPECT_EQ(get_block(kId), 0);
  EXPECT_TRUE(absl::IsDataLoss(check_pages()));
}

TEST_F(PageStorageTest, OlderOrEmptyPageFileIsDataLoss) {
  const auto is_block = [](const auto& row) {
    return row.first.starts_with(SimulatedMapState::kPageBlockPrefix);
  };
  for (int count = 0; count < 8; ++count) write_checkpoint({{kId, make_page(kId)}});
  const auto old_rows = state.rows;
  write_checkpoint({{kId, make_page(kId)}});
  std::erase_if(state.rows, is_block);
  EXPECT_TRUE(absl::IsDataLoss(restart()));
  std::ranges::copy_if(old_rows, std::inserter(state.rows, state.rows.end()), is_block);
  EXPECT_TRUE(absl::IsDataLoss(restart()));
}

}  // namespace
}  // namespace remora::store
