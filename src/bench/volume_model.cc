#include "bench/volume_model.h"

#include <fmt/format.h>

#include <random>
#include <thread>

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

WriteNumber get_write_number(Tick start) { return WriteNumber(start.value()); }

template <class Span>
Span get_sector_data(Span data, ByteRange range, uint64_t sector_index) {
  return data.subspan((sector_index - range.get_first_sector()) * kSectorBytes, kSectorBytes);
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

// Calls update(sector_index, history) for each sector. A history exists only while it is needed.
template <class Update>
void VolumeModel::update_sectors(ByteRange range, Update update) {
  for (uint64_t index = range.get_first_sector(); index < range.get_end_sector(); ++index) {
    uint64_t& entry = get_entry(index);
    if ((entry & kHistoryFlag) == 0) {
      if (free_history_indexes_.empty()) {
        free_history_indexes_.push_back(histories_.size());
        histories_.emplace_back();
      }
      histories_[free_history_indexes_.back()].reset(std::array{WriteNumber(entry)});
      entry = kHistoryFlag | free_history_indexes_.back();
      free_history_indexes_.pop_back();
    }
    const uint64_t history_index = entry & ~kHistoryFlag;
    RegisterHistory& history = histories_[history_index];
    update(index, history);
    if (const std::optional<WriteNumber> value = history.get_settled_value()) {
      free_history_indexes_.push_back(history_index);
      entry = value->value();
    }
  }
}

VolumeModel::VolumeModel(const VolumeSnapshot& snapshot)
    : size_bytes_(snapshot.size_bytes),
      volume_tag_(snapshot.volume_tag),
      now_(snapshot.last_tick),
      pages_(divide_rounding_up(size_bytes_, kSectorsPerPage * kSectorBytes)) {
  for (const VolumeSnapshot::Extent& extent : snapshot.extents) {
    update_sectors(
        {extent.first_sector * kSectorBytes, extent.sector_count * kSectorBytes},
        [&](uint64_t, RegisterHistory& history) { history.reset(extent.write_numbers); });
  }
}

Tick VolumeModel::begin_write(ByteRange range, MutableBytes data) {
  Tick start;
  {
    const SpinLockGuard lock(is_locked_);
    start = ++now_;
    update_sectors(range, [&](uint64_t, RegisterHistory& history) {
      history.begin_write(get_write_number(start), start);
    });
  }
  for (uint64_t index = range.get_first_sector(); index < range.get_end_sector(); ++index) {
    generate_sector({volume_tag_, index, get_write_number(start)},
                    get_sector_data(data, range, index));
  }
  return start;
}

void VolumeModel::end_write(ByteRange range, Tick start, WriteOutcome outcome) {
  const SpinLockGuard lock(is_locked_);
  ++now_;
  update_sectors(range, [&](uint64_t, RegisterHistory& history) {
    history.end_write(get_write_number(start), outcome, now_);
  });
}

Tick VolumeModel::begin_read(ByteRange range) {
  const SpinLockGuard lock(is_locked_);
  ++now_;
  update_sectors(range, [&](uint64_t, RegisterHistory& history) { history.begin_read(now_); });
  return now_;
}

absl::Status VolumeModel::check_read(ByteRange range, Tick start, Bytes data) {
  const SpinLockGuard lock(is_locked_);
  ++now_;
  absl::Status status;
  update_sectors(range, [&](uint64_t index, RegisterHistory& history) {
    if (status.ok()) {
      status = check_sector(index, history, start, get_sector_data(data, range, index));
    }
    history.end_read(start);
  });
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
  for (uint64_t page_index = 0; page_index < pages_.size(); ++page_index) {
    if (pages_[page_index] == nullptr) continue;
    for (uint64_t entry_index = 0; entry_index < kSectorsPerPage; ++entry_index) {
      const uint64_t entry = (*pages_[page_index])[entry_index];
      if (entry == 0) continue;
      if ((entry & kHistoryFlag) == 0) {
        write_numbers.assign(1, WriteNumber(entry));
      } else {
        write_numbers = histories_[entry & ~kHistoryFlag].get_allowed_values(now_ + 1);
      }
      append_sector(snapshot.extents, (page_index * kSectorsPerPage) + entry_index, write_numbers);
    }
  }
  return snapshot;
}

uint64_t& VolumeModel::get_entry(uint64_t sector_index) {
  std::unique_ptr<Page>& page = pages_[sector_index / kSectorsPerPage];
  if (page == nullptr) page = std::make_unique<Page>();
  return (*page)[sector_index % kSectorsPerPage];
}

absl::Status VolumeModel::check_sector(uint64_t sector_index, RegisterHistory& history, Tick start,
                                       Bytes sector) const {
  const auto make_error = [&](std::string_view content) {
    return absl::DataLossError(fmt::format(
        "wrong read at offset={}: {}; expected write_number in [{}], where 0 is zeros",
        sector_index * kSectorBytes, content, fmt::join(history.get_allowed_values(start), ", ")));
  };
  const std::optional<SectorIdentity> identity = identify_sector(sector);
  if (!identity) return make_error("corrupt or unknown data");
  if (*identity != SectorIdentity{}) {
    if (identity->volume_tag != volume_tag_) {
      return make_error(
          fmt::format("data of another volume or run, volume_tag={}", identity->volume_tag));
    }
    if (identity->sector_index != sector_index) {
      return make_error(
          fmt::format("misplaced data of offset={}", identity->sector_index * kSectorBytes));
    }
  }
  if (history.accept_read(start, identity->write_number, now_)) return absl::OkStatus();
  return make_error(fmt::format(
      "{} write_number={}", identity->write_number > get_write_number(now_) ? "unsent" : "stale",
      identity->write_number));
}

}  // namespace remora::bench
