#include "simulation/checkers/data_checker.h"

namespace remora::sim {

DataChecker::DataChecker(Environment& environment, std::string volume_name, uint64_t size_bytes)
    : environment_(environment), volume_name_(std::move(volume_name)) {
  grow(size_bytes);
}

void DataChecker::inherit_sectors(std::vector<SectorRange> windows,
                                  const std::map<uint64_t, WriteId>& content) {
  windows_ = std::move(windows);
  histories_.clear();
  for (const SectorRange& window : windows_) {
    std::vector<SectorHistory>& histories = histories_.emplace_back();
    for (uint64_t index = window.begin; index < window.end; ++index)
      histories.emplace_back(content.contains(index) ? content.at(index) : 0);
  }
}

void DataChecker::roll_back_sectors(const std::map<uint64_t, WriteId>& content) {
  // The rollback's takeover has decided every abandoned write.
  finish_request({.start = ++environment_.last_tick});
  const Tick start = ++environment_.last_tick;
  const Tick now = ++environment_.last_tick;
  visit_sectors({0, UINT64_MAX}, [&](uint64_t index, SectorHistory& history) {
    history.add_rollback(content.contains(index) ? content.at(index) : 0, start, now);
  });
}

void DataChecker::grow(uint64_t size_bytes) {
  const size_t old_window_count = windows_.size();
  const uint64_t old_sector_count = windows_.empty() ? 0 : windows_.back().end;
  const uint64_t sector_count = size_bytes / kSectorBytes;
  if (sector_count <= old_sector_count) return;
  for (uint64_t chunk = old_sector_count * kSectorBytes / kChunkBytes;
       chunk <= get_chunk_count(size_bytes); ++chunk) {
    const uint64_t center =
        std::clamp(chunk * kChunkBytes / kSectorBytes, old_sector_count, sector_count);
    const uint64_t radius = kSectorsPerBlock * environment_.get_random().draw_log_uniform(
                                                   1, 3 * kMaxTransferBlocks / 2);
    const SectorRange window{center - std::min(center - old_sector_count, radius),
                             std::min(center + radius, sector_count)};
    if (windows_.size() > old_window_count && window.begin <= windows_.back().end) {
      windows_.back().end = std::max(windows_.back().end, window.end);
    } else {
      windows_.push_back(window);
    }
  }
  for (const SectorRange& window : std::span(windows_).subspan(old_window_count)) {
    histories_.emplace_back(window.end - window.begin);
  }
}

std::vector<SectorRange> DataChecker::get_windows(uint64_t size_bytes) const {
  return {windows_.begin(),
          std::ranges::upper_bound(windows_, size_bytes / kSectorBytes, {}, &SectorRange::end)};
}

template <class Function>
void DataChecker::visit_sectors(SectorRange sectors, Function visit) {
  for (size_t i = 0; i < windows_.size(); ++i) {
    const uint64_t end = std::min(sectors.end, windows_[i].end);
    for (uint64_t index = std::max(sectors.begin, windows_[i].begin); index < end; ++index) {
      visit(index, histories_[i][index - windows_[i].begin]);
    }
  }
}

GuestRequest DataChecker::start_request(RequestKind kind, SectorRange sectors) {
  const GuestRequest request{kind, sectors, ++environment_.last_tick};
  if (!request.is_write()) {
    pending_read_starts_.insert(request.start);
    return request;
  }
  visit_sectors(sectors, [&](uint64_t /*index*/, SectorHistory& history) {
    history.start_write(request.start, kind == RequestKind::kWriteZeroes, request.start);
  });
  return request;
}

void DataChecker::complete_write(const GuestRequest& request) {
  end_write(request, true, finish_request(request));
}

void DataChecker::complete_read(const GuestRequest& request, Bytes data) {
  const Tick now = finish_request(request);
  visit_sectors(request.sectors, [&](uint64_t index, SectorHistory& history) {
    const std::optional<WriteId> value =
        decode_sector(index, data.subspan((index - request.sectors.begin) * kSectorBytes));
    if (value) return check_value(request, index, history, *value, now);
    environment_.report_violation("corrupt read: volume={} request={} sector={}", volume_name_,
                                  request.start, index);
  });
  pending_read_starts_.erase(request.start);
}

void DataChecker::complete_extents(const GuestRequest& request,
                                   std::span<const AllocationExtent> extents) {
  const Tick now = finish_request(request);
  SectorRange sectors{request.sectors.begin, request.sectors.begin};
  bool is_malformed = extents.empty();
  for (const AllocationExtent& extent : extents) {
    sectors = {sectors.end, sectors.end + extent.size_bytes / kSectorBytes};
    is_malformed |= extent.size_bytes == 0 || extent.size_bytes % kSectorBytes != 0;
    if (!extent.is_hole) continue;
    visit_sectors(sectors, [&](uint64_t index, SectorHistory& history) {
      check_value(request, index, history, 0, now);
    });
  }
  if (is_malformed || sectors.end > request.sectors.end) {
    environment_.report_violation("malformed extents: volume={} request={}", volume_name_,
                                  request.start);
  }
  pending_read_starts_.erase(request.start);
}

void DataChecker::abandon_request(const GuestRequest& request) {
  pending_read_starts_.erase(request.start);
  if (request.is_write()) abandoned_writes_.push_back({request, ++environment_.last_tick});
}

// Returns the time at which `request` succeeds.
Tick DataChecker::finish_request(const GuestRequest& request) {
  const Tick now = ++environment_.last_tick;
  std::erase_if(abandoned_writes_, [&](const AbandonedWrite& write) {
    if (write.time > request.start) return false;
    end_write(write.request, false, now);
    return true;
  });
  return now;
}

void DataChecker::end_write(const GuestRequest& request, bool is_acknowledged, Tick now) {
  const Tick oldest_read_start =
      pending_read_starts_.empty() ? environment_.last_tick + 1 : *pending_read_starts_.begin();
  visit_sectors(request.sectors, [&](uint64_t /*index*/, SectorHistory& history) {
    history.end_write(request.start, is_acknowledged, now);
    history.prune_writes(oldest_read_start);
  });
}

void DataChecker::check_value(const GuestRequest& request, uint64_t sector_index,
                              SectorHistory& history, WriteId value, Tick now) {
  if (history.add_read(value, request.start, now)) return;
  environment_.report_violation(
      "read is not linearizable: volume={} request={} sector={} value={}, writes:{}", volume_name_,
      request.start, sector_index, value, history.describe_writes());
}

}  // namespace remora::sim
