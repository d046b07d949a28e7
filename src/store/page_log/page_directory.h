#pragma once

#include <deque>
#include <vector>

#include "base/priority_mutex.h"
#include "store/format/map_rows.h"
#include "store/page_log/page_block.h"

namespace remora::store {

// Orders pages by replica and chunk. A chunk's zero page follows its other pages.
uint64_t get_directory_key(const PageId& id);

// The location of every page of the last checkpoint, in memory and in rows of the map database.
//
// A checkpoint writes its changes as one journal row, and rewrites the groups that have been dirty
// longest, with a fixed number of bytes per change. A journal row is deleted once the rows of all
// its groups are newer. So the cost of a change does not depend on the directory's size.
//
// Thread ownership: any thread may call find_locations(). The rest belongs to the update job.
class PageDirectory {
 public:
  struct Change {
    uint64_t key = 0;  // Of get_directory_key().
    PageLocation location;
  };
  using Locations = absl::InlinedVector<PageLocation, 4>;

  // The first two may run concurrently, and the third follows both.
  absl::Status load_groups(MapReader& reader);
  absl::Status load_journal(MapReader& reader);
  void replay_journal();
  // Calls `visit` with the values of all locations, in parts.
  void visit_locations(absl::FunctionRef<void(std::span<const uint32_t>)> visit) const;

  Locations find_locations(std::span<const PageId> ids) const;
  PageLocation get_location(uint64_t key) const;

  // A checkpoint calls both with the same `changes`, which ascend by key: the first to fill its
  // batch, and the second once that is durable.
  void write_rows(std::span<const Change> changes, uint64_t checkpoint_number, MapBatch& batch);
  void publish_changes(std::span<const Change> changes);

 private:
  static constexpr size_t kGroupSize = kChunksPerGroup * (kPagesPerChunk + 1);
  using GroupKey = std::pair<ReplicaKey, GroupIndex>;
  struct Group {
    uint64_t row_checkpoint_number = 0;  // Of the row that was loaded.
    bool is_dirty = false;
    std::array<uint32_t, kGroupSize> locations{};  // Other threads load them atomically.
  };

  struct JournalEntry {
    uint64_t key = 0;
    uint32_t row_index = 0;  // In `journal_numbers_`.
    uint32_t location = 0;
  };

  static GroupKey get_group_key(uint64_t key);
  static size_t get_group_offset(uint64_t key) { return static_cast<uint32_t>(key) % kGroupSize; }
  Group& find_or_add_group(const GroupKey& key);
  void mark_dirty(const GroupKey& key, Group& group, uint64_t checkpoint_number);
  // Writes the group as it is after `changes`. Returns the size of the row.
  size_t write_group_row(const GroupKey& key, std::span<const Change> changes,
                         uint64_t checkpoint_number, MapBatch& batch);

  mutable PriorityMutex mutex_;  // Held for one lookup, insertion or removal of a group.
  absl::btree_map<GroupKey, std::unique_ptr<Group>> groups_;
  // With the number of the oldest checkpoint whose change the group's row lacks, ascending.
  std::deque<std::pair<uint64_t, GroupKey>> dirty_groups_;
  std::deque<uint64_t> journal_numbers_;      // Of the existing rows, ascending.
  std::vector<JournalEntry> loaded_journal_;  // By key, and then by row.
  std::vector<GroupKey> emptied_groups_;      // Their rows are deleted by the running checkpoint.
};

}  // namespace remora::store
