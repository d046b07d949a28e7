// For tests: returns a map to the state in which versions before 4 kept it.
#pragma once

#include <gtest/gtest.h>

#include "base/status_macros.h"
#include "simulation/io/simulated_disk.h"
#include "store/page_log/page_storage.h"
#include "store/simulated_map_database.h"

namespace remora::store {

inline uint64_t count_rows(const SimulatedMapState& state, char prefix) {
  return std::ranges::count(state.rows, prefix, [](const auto& row) { return row.first.front(); });
}

inline absl::Status write_pages_as_rows(MapReader& reader, MapBatch& batch) {
  proto::StoreCheckpoint checkpoint;
  REMORA_RETURN_IF_ERROR(read_row(reader, {Table::kCheckpoint}, checkpoint));
  ResidentRows rows;
  REMORA_RETURN_IF_ERROR(rows.load_rows(reader, checkpoint.number(), UINT32_MAX));
  auto log = std::make_unique<PageLog>();
  REMORA_RETURN_IF_ERROR(log->load_directory_groups(reader));
  REMORA_RETURN_IF_ERROR(log->load_directory_journal(reader));
  REMORA_RETURN_IF_ERROR(log->load_checkpoint(reader, checkpoint));
  PageStorage storage({.segment_blocks = 1, .segment_count = UINT32_MAX});
  storage.restore_checkpoint(std::move(log), checkpoint);
  for (const auto& [key, group] : rows.get_groups()) {
    const std::vector<PageId> ids = list_pages(key.first, key.second, group);
    REMORA_RETURN_IF_ERROR(storage.read_pages(reader, ids, [&](size_t index, const RunList& page) {
      proto::MapPage message;
      encode_page(page, is_zero_page(ids[index].index), message);
      put_row(batch, get_page_key(ids[index]), message);
    }));
  }
  checkpoint.clear_page_log();
  checkpoint.clear_page_conversion();
  put_row(batch, {Table::kCheckpoint}, checkpoint);
  return absl::OkStatus();
}

// No store has `state` open.
inline void convert_pages_to_rows(SimulatedMapState& state) {
  sim::Scheduler scheduler(1);
  sim::Process process(scheduler, "converter");
  const auto database = create_simulated_map_database(process, state);
  std::optional<absl::Status> status;
  database->update(&write_pages_as_rows, [&](absl::Status result) { status = std::move(result); });
  ASSERT_TRUE(scheduler.run_until([&] { return status.has_value(); }));
  ASSERT_EQ(status, absl::OkStatus());
  std::erase_if(state.rows, [](const auto& row) {
    const char prefix = row.first.front();
    return prefix == SimulatedMapState::kPageBlockPrefix ||
           Table{prefix} == Table::kDirectoryGroup || Table{prefix} == Table::kDirectoryJournal;
  });
}

}  // namespace remora::store
