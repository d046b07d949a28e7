#include "frontend/vhost_user_blk/guest_memory.h"

#include <climits>

#include "base/status_macros.h"

namespace remora::vhost {

absl::Status GuestMemory::set_regions(std::span<const MemoryRegion> regions,
                                      std::span<const SharedDescriptor> files) {
  const std::vector<Region> old_regions = std::exchange(regions_, {});
  uint64_t available_bytes = kMaxSizeBytes;
  for (size_t index = 0; index < regions.size(); ++index) {
    const MemoryRegion& layout = regions[index];
    if (layout.size_bytes > available_bytes || layout.guest_address > ~layout.size_bytes) {
      return absl::InvalidArgumentError(fmt::format(
          "region guest_address={:#x} size_bytes={} exceeds the address space or {} bytes in total",
          layout.guest_address, layout.size_bytes, kMaxSizeBytes));
    }
    available_bytes -= layout.size_bytes;
    const FileRange range{layout.size_bytes, layout.file_offset_bytes};
    const auto old_region = std::ranges::find_if(old_regions, [&](const Region& region) {
      return region.memory->is_mapping_of(*files[index], range);
    });
    if (old_region != old_regions.end()) {
      regions_.push_back({layout, old_region->memory});
    } else {
      REMORA_ASSIGN_OR_RETURN(auto memory, SharedMemory::map_file(files[index], range, budget_));
      regions_.push_back({layout, std::move(memory)});
    }
  }
  return absl::OkStatus();
}

absl::Status GuestMemory::set_log(SharedDescriptor file, FileRange range) {
  // Enough for a guest physical address of 48 bits.
  constexpr uint64_t kMaxLogBytes = 8 * kGiB;
  if (range.size_bytes > kMaxLogBytes) {
    return absl::InvalidArgumentError(
        fmt::format("log size_bytes={} exceeds the maximum of {}", range.size_bytes, kMaxLogBytes));
  }
  REMORA_ASSIGN_OR_RETURN(log_, SharedMemory::map_file(std::move(file), range, budget_));
  next_slice_address_ = 0;
  return absl::OkStatus();
}

std::byte* GuestMemory::find_user_range(uint64_t user_address, uint64_t size_bytes) const {
  for (const auto& [layout, memory] : regions_) {
    const uint64_t offset_bytes = user_address - layout.user_address;
    if (offset_bytes < layout.size_bytes && size_bytes <= layout.size_bytes - offset_bytes) {
      return memory->get_bytes().data() + offset_bytes;
    }
  }
  return nullptr;
}

MutableBytes GuestMemory::find_prefix(uint64_t guest_address, uint64_t size_bytes) const {
  for (const auto& [layout, memory] : regions_) {
    const uint64_t offset_bytes = guest_address - layout.guest_address;
    if (offset_bytes < layout.size_bytes) {
      return memory->get_bytes().subspan(offset_bytes,
                                         std::min(size_bytes, layout.size_bytes - offset_bytes));
    }
  }
  return {};
}

bool GuestMemory::read(uint64_t guest_address, MutableBytes destination) const {
  for (size_t offset = 0; offset < destination.size();) {
    const Bytes part = find_prefix(guest_address + offset, destination.size() - offset);
    if (part.empty()) return false;
    copy_bytes(part, destination.data() + offset);
    offset += part.size();
  }
  return !has_failed();
}

bool GuestMemory::write(uint64_t guest_address, Bytes source) {
  for (size_t offset = 0; offset < source.size();) {
    const MutableBytes part = find_prefix(guest_address + offset, source.size() - offset);
    if (part.empty()) return false;
    copy_bytes(source.subspan(offset, part.size()), part.data());
    log_write(guest_address + offset, part.size());
    offset += part.size();
  }
  return !has_failed();
}

void GuestMemory::log_write(uint64_t guest_address, uint64_t size_bytes) {
  // QEMU sends the log after it has started the rings, and before it enables them.
  if (!is_logging_ || !log_) return;
  const MutableBytes log = log_->get_bytes();
  const uint64_t first_page = guest_address / kLogPageBytes;
  const uint64_t end_page =
      first_page + divide_rounding_up(guest_address % kLogPageBytes + size_bytes, kLogPageBytes);
  if (end_page > log.size() * CHAR_BIT) {
    has_overflowed_log_ = true;
    return;
  }
  for (uint64_t page = first_page; page < end_page;) {
    const uint64_t page_count = std::min(end_page - page, CHAR_BIT - page % CHAR_BIT);
    std::atomic_ref(reinterpret_cast<uint8_t&>(log[page / CHAR_BIT]))
        .fetch_or(((1 << page_count) - 1) << page % CHAR_BIT);
    page += page_count;
  }
}

void GuestMemory::log_user_write(uint64_t user_address, uint64_t size_bytes) {
  for (const auto& [layout, memory] : regions_) {
    const uint64_t offset_bytes = user_address - layout.user_address;
    if (offset_bytes < layout.size_bytes)
      log_write(layout.guest_address + offset_bytes, size_bytes);
  }
}

bool GuestMemory::log_next_slice() {
  constexpr uint64_t kSliceBytes = kGiB;  // 32 KiB of the log.
  uint64_t start_address = UINT64_MAX;
  for (const auto& [layout, memory] : regions_) {
    const uint64_t address = std::max(layout.guest_address, next_slice_address_);
    if (address - layout.guest_address < layout.size_bytes) {
      start_address = std::min(start_address, address);
    }
  }
  const size_t size_bytes = find_prefix(start_address, kSliceBytes).size();
  if (size_bytes == 0) return false;
  log_write(start_address, size_bytes);
  next_slice_address_ = start_address + size_bytes;
  return true;
}

bool GuestMemory::has_failed() const {
  return has_overflowed_log_ || (log_ && log_->has_faulted()) ||
         std::ranges::any_of(regions_, &SharedMemory::has_faulted, &Region::memory);
}

}  // namespace remora::vhost
