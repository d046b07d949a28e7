#include "bench/load/volume_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <thread>
#include <utility>

namespace remora::bench {
namespace {

// The lock is held for about a microsecond, and waking a thread that slept takes forty.
class SpinLockGuard {
 public:
  explicit SpinLockGuard(std::atomic<bool>& is_locked) : is_locked_(is_locked) {
    while (is_locked_.exchange(true, std::memory_order_acquire)) std::this_thread::yield();
  }
  ~SpinLockGuard() { is_locked_.store(false, std::memory_order_release); }
  SpinLockGuard(const SpinLockGuard&) = delete;
  SpinLockGuard& operator=(const SpinLockGuard&) = delete;

 private:
  std::atomic<bool>& is_locked_;
};

WriteNumber get_write_number(Tick start, uint64_t flags = 0) {
  return WriteNumber(start.value() | flags);
}

template <class Span>
Span get_sector_data(Span data, ByteRange range, uint64_t sector_index) {
  return data.subspan((sector_index - range.get_first_sector()) * kSectorBytes, kSectorBytes);
}

absl::Status make_read_error(uint64_t sector_index, std::string_view content,
                             const RegisterHistory& history, Tick start) {
  return absl::DataLossError(fmt::format(
      "wrong read at offset={}: {}; expected write_number in [{}], where 0 is zeros",
      sector_index * kSectorBytes, content, fmt::join(history.get_allowed_values(start), ", ")));
}

void append_sector(std::vector<VolumeSnapshot::Extent>& extents, uint64_t sector_index,
                   const std::vector<WriteNumber>& write_numbers) {
  if (!extents.empty()) {
    VolumeSnapshot::Extent& last = extents.back();
    if (last.first_sector + last.sector_count == sector_index &&
        last.write_numbers == write_numbers) {
      ++last.sector_count;
      return;
    }
  }
  extents.push_back({sector_index, 1, write_numbers});
}

}  // namespace

VolumeSnapshot make_empty_snapshot(uint64_t size_bytes) {
  std::random_device device;
  return {.size_bytes = size_bytes,
          .volume_tag = std::uniform_int_distribution<uint64_t>(1)(device)};
}

// A history exists only while it is needed.
template <class Update>
void VolumeModel::update_sector(uint64_t sector_index, uint64_t& entry, Update& update) {
  if ((entry & kIndexFlag) == 0) {
    const WriteNumber value(std::exchange(entry, histories_.allocate_entry()));
    histories_[entry].reset(std::array{value});
  }
  RegisterHistory& history = histories_[entry];
  update(sector_index, history);
  if (const std::optional<WriteNumber> value = history.get_certain_value()) {
    histories_.release_entry(std::exchange(entry, value->value()));
  }
}

VolumeModel::SectorTable& VolumeModel::split_block(uint64_t& entry) {
  if (is_table_entry(entry)) return sector_tables_[entry];
  const uint64_t common_entry = std::exchange(entry, sector_tables_.allocate_entry() | kTableFlags);
  SectorTable& sectors = sector_tables_[entry];
  sectors.fill(common_entry);
  if ((common_entry & kIndexFlag) == 0) return sectors;
  for (uint64_t& sector : std::span(sectors).subspan(1)) {
    sector = histories_.allocate_entry();
    histories_[sector] = histories_[common_entry];
  }
  return sectors;
}

// Calls update(sector_index, history) for each sector. A block's sectors share one history, and one
// call, for as long as every request has covered all of them, and every read has found them equal.
template <class Update>
void VolumeModel::update_sectors(ByteRange range, Update update, bool is_uniform) {
  for (uint64_t index = range.get_first_sector(); index < range.get_end_sector();) {
    const auto block = block_entries_.try_emplace(index / kBlockSectorCount, 0).first;
    uint64_t& entry = block->second;
    const uint64_t end = std::min(range.get_end_sector(), (block->first + 1) * kBlockSectorCount);
    if (is_uniform && end - index == kBlockSectorCount && !is_table_entry(entry)) {
      update_sector(std::exchange(index, end), entry, update);
    } else {
      SectorTable& sectors = split_block(entry);
      for (; index < end; ++index) update_sector(index, sectors[index % kBlockSectorCount], update);
      if (std::ranges::count(sectors, sectors[0]) != std::ssize(sectors)) continue;
      sector_tables_.release_entry(std::exchange(entry, sectors[0]));
    }
    if (entry == 0) block_entries_.erase(block);
  }
}

VolumeModel::VolumeModel(const VolumeSnapshot& snapshot)
    : size_bytes_(snapshot.size_bytes), volume_tag_(snapshot.volume_tag), now_(snapshot.last_tick) {
  for (const VolumeSnapshot::Extent& extent : snapshot.extents) {
    update_sectors(
        {extent.first_sector * kSectorBytes, extent.sector_count * kSectorBytes},
        [&](uint64_t, RegisterHistory& history) { history.reset(extent.write_numbers); });
  }
}

Tick VolumeModel::begin_mutation(ByteRange range, uint64_t flags) {
  const SpinLockGuard lock(is_locked_);
  ++now_;
  update_sectors(range, [&](uint64_t, RegisterHistory& history) {
    history.begin_write(get_write_number(now_, flags), now_);
  });
  return now_;
}

void VolumeModel::end_mutation(ByteRange range, WriteNumber value, WriteOutcome outcome) {
  const SpinLockGuard lock(is_locked_);
  ++now_;
  update_sectors(
      range, [&](uint64_t, RegisterHistory& history) { history.end_write(value, outcome, now_); });
}

Tick VolumeModel::begin_write(ByteRange range, MutableBytes data) {
  const Tick start = begin_mutation(range, 0);
  for (uint64_t index = range.get_first_sector(); index < range.get_end_sector(); ++index) {
    generate_sector({volume_tag_, index, get_write_number(start)},
                    get_sector_data(data, range, index));
  }
  return start;
}

void VolumeModel::end_write(ByteRange range, Tick start, WriteOutcome outcome) {
  end_mutation(range, get_write_number(start), outcome);
}

Tick VolumeModel::begin_discard(ByteRange range) { return begin_mutation(range, kDiscardFlag); }

void VolumeModel::end_discard(ByteRange range, Tick start, WriteOutcome outcome) {
  end_mutation(range, get_write_number(start, kDiscardFlag), outcome);
}

Tick VolumeModel::begin_read(ByteRange range) {
  const SpinLockGuard lock(is_locked_);
  ++now_;
  update_sectors(range, [&](uint64_t, RegisterHistory& history) { history.begin_read(now_); });
  return now_;
}

absl::Status VolumeModel::check_read(ByteRange range, Tick start, Bytes data) {
  // Those of the sectors before the first one with invalid content. They need no lock.
  thread_local std::vector<WriteNumber> values;
  values.clear();
  absl::Status content_status;
  bool is_uniform = true;
  for (uint64_t index = range.get_first_sector(); index < range.get_end_sector(); ++index) {
    const auto value = decode_sector(index, get_sector_data(data, range, index));
    if (!value.ok()) {
      content_status = value.status();
      is_uniform = false;
      break;
    }
    is_uniform &= values.empty() || index % kBlockSectorCount == 0 || *value == values.back();
    values.push_back(*value);
  }
  const SpinLockGuard lock(is_locked_);
  ++now_;
  absl::Status status;
  const auto check_sector = [&](uint64_t index, RegisterHistory& history) {
    const uint64_t value_index = index - range.get_first_sector();
    if (status.ok() && value_index == values.size()) {
      status = make_read_error(index, std::string(content_status.message()), history, start);
    } else if (status.ok() && !history.accept_read(start, values[value_index], now_)) {
      const char* kind = values[value_index] > get_write_number(now_) ? "unsent" : "stale";
      status = make_read_error(index, fmt::format("{} write_number={}", kind, values[value_index]),
                               history, start);
    }
    history.end_read(start);
  };
  update_sectors(range, check_sector, is_uniform);
  return status;
}

void VolumeModel::cancel_read(ByteRange range, Tick start) {
  const SpinLockGuard lock(is_locked_);
  update_sectors(range, [&](uint64_t, RegisterHistory& history) { history.end_read(start); });
}

VolumeSnapshot VolumeModel::take_snapshot() const {
  const SpinLockGuard lock(is_locked_);
  VolumeSnapshot snapshot{size_bytes_, volume_tag_, now_.value(), {}};
  std::vector<WriteNumber> write_numbers;
  for (const auto& [block_index, block_entry] : block_entries_) {
    for (uint64_t index = 0; index < kBlockSectorCount; ++index) {
      const uint64_t entry =
          is_table_entry(block_entry) ? sector_tables_[block_entry][index] : block_entry;
      if (entry == 0) continue;
      if ((entry & kIndexFlag) == 0) {
        write_numbers.assign(1, WriteNumber(entry));
      } else {
        write_numbers = histories_[entry].get_allowed_values(now_ + 1);
      }
      append_sector(snapshot.extents, (block_index * kBlockSectorCount) + index, write_numbers);
    }
  }
  return snapshot;
}

size_t VolumeModel::get_block_count() const {
  const SpinLockGuard lock(is_locked_);
  return block_entries_.size();
}

absl::StatusOr<WriteNumber> VolumeModel::decode_sector(uint64_t sector_index, Bytes sector) const {
  const std::optional<SectorIdentity> identity = identify_sector(sector);
  if (!identity) return absl::DataLossError("corrupt or unknown data");
  if (*identity == SectorIdentity{}) return WriteNumber();
  if (identity->volume_tag != volume_tag_) {
    return absl::DataLossError(
        fmt::format("data of another volume or run, volume_tag={}", identity->volume_tag));
  }
  if (identity->sector_index != sector_index) {
    return absl::DataLossError(
        fmt::format("misplaced data of offset={}", identity->sector_index * kSectorBytes));
  }
  return identity->write_number;
}

}  // namespace remora::bench
