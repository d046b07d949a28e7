#include "store/page_log/page_directory.h"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/status_macros.h"

namespace remora::store {
namespace {

// Of group rows. The journal then has up to 68 changes per group, which a restart replays.
constexpr size_t kRowBytesPerChange = 64;
constexpr size_t kMinRowBytes = 4 * kKiB;
constexpr size_t kMaskBits = 64;

void encode_locations(std::span<const uint32_t> locations, proto::PageDirectoryGroup& row) {
  row.mutable_locations()->Reserve(static_cast<int>(locations.size()));
  for (; !locations.empty(); locations = locations.subspan(kMaskBits)) {
    uint64_t mask = 0;
    for (size_t bit = 0; bit < kMaskBits; ++bit) {
      if (locations[bit] == 0) continue;
      mask |= 1ULL << bit;
      row.mutable_locations()->AddAlreadyReserved(locations[bit]);
    }
    row.add_masks(mask);
  }
}

// Returns false if `row` is malformed.
bool decode_locations(const proto::PageDirectoryGroup& row, std::span<uint32_t> locations) {
  if (row.masks_size() * kMaskBits != locations.size()) return false;
  auto next = row.locations().begin();
  const auto end = row.locations().end();
  for (uint64_t mask : row.masks()) {
    if (std::popcount(mask) > end - next) return false;
    for (; mask != 0; mask &= mask - 1) locations[std::countr_zero(mask)] = *next++;
    locations = locations.subspan(kMaskBits);
  }
  return next == end;
}

}  // namespace

uint64_t get_directory_key(const PageId& id) {
  const uint32_t chunk =
      is_zero_page(id.index) ? id.index - kFirstZeroPage : id.index / kPagesPerChunk;
  const uint32_t slot = (chunk * (kPagesPerChunk + 1)) + std::countr_zero(get_page_bit(id.index));
  return (uint64_t{id.replica_key} << 32U) | slot;
}

PageDirectory::GroupKey PageDirectory::get_group_key(uint64_t key) {
  return {key >> 32U, static_cast<uint32_t>(key) / kGroupSize};
}

absl::Status PageDirectory::load_groups(MapReader& reader) {
  proto::PageDirectoryGroup row;
  return scan_table(reader, Table::kDirectoryGroup, std::nullopt, row, [&](const RowKey& key) {
    Group& group = find_or_add_group({key.owner, key.index});
    group.row_checkpoint_number = row.checkpoint_number();
    return std::in_range<GroupIndex>(key.index) && decode_locations(row, group.locations)
               ? absl::OkStatus()
               : make_malformed_row_error(key);
  });
}

// In the order of the rows, each change would miss the processor's cache twice.
absl::Status PageDirectory::load_journal(MapReader& reader) {
  proto::PageDirectoryJournal journal;
  REMORA_RETURN_IF_ERROR(
      scan_table(reader, Table::kDirectoryJournal, 0, journal, [&](const RowKey& row_key) {
        if (journal.key_differences_size() != journal.locations_size())
          return make_malformed_row_error(row_key);
        const auto row_index = static_cast<uint32_t>(journal_numbers_.size());
        journal_numbers_.push_back(row_key.index);
        uint64_t key = 0;
        for (int index = 0; index < journal.locations_size(); ++index) {
          key += journal.key_differences(index);
          loaded_journal_.push_back({key, row_index, journal.locations(index)});
        }
        return absl::OkStatus();
      }));
  std::ranges::sort(loaded_journal_, {}, [](const JournalEntry& entry) {
    return (__uint128_t{entry.key} << 64U) | entry.row_index;
  });
  return absl::OkStatus();
}

void PageDirectory::replay_journal() {
  GroupKey group_key;
  Group* group = nullptr;
  for (const auto& [key, row_index, location] : std::exchange(loaded_journal_, {})) {
    if (group == nullptr || group_key != get_group_key(key))
      group = &find_or_add_group(group_key = get_group_key(key));
    const uint64_t checkpoint_number = journal_numbers_[row_index];
    if (group->row_checkpoint_number >= checkpoint_number) continue;
    group->locations.at(get_group_offset(key)) = location;
    mark_dirty(group_key, *group, checkpoint_number);
    dirty_groups_.back().first = std::min(dirty_groups_.back().first, checkpoint_number);
  }
  std::ranges::sort(dirty_groups_);
}

void PageDirectory::visit_locations(
    absl::FunctionRef<void(std::span<const uint32_t>)> visit) const {
  for (const auto& [key, group] : groups_) visit(group->locations);
}

PageDirectory::Locations PageDirectory::find_locations(std::span<const PageId> ids) const {
  Locations locations;
  locations.reserve(ids.size());
  for (const PageId& id : ids) {
    const std::scoped_lock lock(mutex_);
    locations.push_back(get_location(get_directory_key(id)));
  }
  return locations;
}

PageLocation PageDirectory::get_location(uint64_t key) const {
  const auto group = groups_.find(get_group_key(key));
  if (group == groups_.end()) return {};
  return PageLocation(std::atomic_ref(group->second->locations.at(get_group_offset(key)))
                          .load(std::memory_order_acquire));
}

void PageDirectory::write_rows(std::span<const Change> changes, uint64_t checkpoint_number,
                               MapBatch& batch) {
  proto::PageDirectoryJournal journal;
  uint64_t previous_key = 0;
  for (const auto& [key, location] : changes) {
    mark_dirty(get_group_key(key), find_or_add_group(get_group_key(key)), checkpoint_number);
    journal.add_key_differences(key - std::exchange(previous_key, key));
    journal.add_locations(location.get_value());
  }
  const size_t max_bytes = kMinRowBytes + (kRowBytesPerChange * changes.size());
  for (size_t size_bytes = 0; size_bytes < max_bytes && !dirty_groups_.empty();
       dirty_groups_.pop_front()) {
    size_bytes += write_group_row(dirty_groups_.front().second, changes, checkpoint_number, batch);
  }
  for (; !journal_numbers_.empty() &&
         (dirty_groups_.empty() || journal_numbers_.front() < dirty_groups_.front().first);
       journal_numbers_.pop_front()) {
    delete_row(batch, {Table::kDirectoryJournal, 0, journal_numbers_.front()});
  }
  if (dirty_groups_.empty() || changes.empty()) return;
  put_row(batch, {Table::kDirectoryJournal, 0, checkpoint_number}, journal);
  journal_numbers_.push_back(checkpoint_number);
}

size_t PageDirectory::write_group_row(const GroupKey& key, std::span<const Change> changes,
                                      uint64_t checkpoint_number, MapBatch& batch) {
  Group& group = *groups_.at(key);
  group.is_dirty = false;
  std::array locations = group.locations;
  for (const Change& change : std::ranges::equal_range(
           changes, key, {}, [](const Change& change) { return get_group_key(change.key); })) {
    locations.at(get_group_offset(change.key)) = change.location.get_value();
  }
  proto::PageDirectoryGroup row;
  row.set_checkpoint_number(checkpoint_number);
  encode_locations(locations, row);
  const RowKey row_key{Table::kDirectoryGroup, key.first, key.second};
  if (row.locations().empty()) {
    delete_row(batch, row_key);
    emptied_groups_.push_back(key);
  } else {
    put_row(batch, row_key, row);
  }
  return batch.changes.back().key.size() + batch.changes.back().value.size();
}

void PageDirectory::publish_changes(std::span<const Change> changes) {
  for (const auto& [key, location] : changes) {
    std::atomic_ref(groups_.at(get_group_key(key))->locations.at(get_group_offset(key)))
        .store(location.get_value(), std::memory_order_release);
  }
  for (const GroupKey& key : std::exchange(emptied_groups_, {})) {
    const std::scoped_lock lock(mutex_);
    groups_.erase(key);
  }
}

PageDirectory::Group& PageDirectory::find_or_add_group(const GroupKey& key) {
  const auto position = groups_.lower_bound(key);
  if (position != groups_.end() && position->first == key) return *position->second;
  auto group = std::make_unique<Group>();
  const std::scoped_lock lock(mutex_);
  return *groups_.emplace_hint(position, key, std::move(group))->second;
}

void PageDirectory::mark_dirty(const GroupKey& key, Group& group, uint64_t checkpoint_number) {
  if (!std::exchange(group.is_dirty, true)) dirty_groups_.emplace_back(checkpoint_number, key);
}

}  // namespace remora::store
