#include "simulation/checkers/sector_history.h"

#include <fmt/core.h>

#include <algorithm>

namespace remora::sim {

void SectorHistory::start_write(WriteId id, bool is_zero, Tick now) {
  groups_.push_back({.id = id, .value = is_zero ? 0 : id, .latest_start = now});
}

void SectorHistory::add_rollback(WriteId value, Tick start, Tick now) {
  groups_.push_back({.id = start,
                     .value = value,
                     .is_applied = true,
                     .latest_start = start,
                     .earliest_end = now});
}

void SectorHistory::end_write(WriteId id, bool is_acknowledged, Tick now) {
  const auto group = std::ranges::find(groups_, id, &Group::id);
  if (group == groups_.end()) return;
  group->is_applied |= is_acknowledged;
  group->earliest_end = std::min(group->earliest_end, now);
}

bool SectorHistory::add_read(WriteId value, Tick start, Tick now) {
  Group* source = nullptr;
  for (Group& group : groups_) {
    if (group.value != value) continue;
    const bool has_conflict = std::ranges::any_of(groups_, [&](const Group& other) {
      return &other != &group && other.is_applied && group.earliest_end < other.latest_start &&
             other.earliest_end < std::max(group.latest_start, start);
    });
    if (has_conflict) continue;
    if (source != nullptr) return true;
    source = &group;
  }
  if (source == nullptr) return false;
  source->is_applied = true;
  source->latest_start = std::max(source->latest_start, start);
  source->earliest_end = std::min(source->earliest_end, now);
  return true;
}

void SectorHistory::prune_writes(Tick oldest_read_start) {
  Tick bound = 0;
  for (const Group& group : groups_) {
    if (group.is_applied && group.earliest_end < oldest_read_start) {
      bound = std::max(bound, group.latest_start);
    }
  }
  const auto obsolete = std::ranges::remove_if(groups_, [bound](const Group& group) {
    return std::max(group.latest_start, group.earliest_end) < bound;
  });
  groups_.erase(obsolete.begin(), obsolete.end());
}

std::string SectorHistory::describe_writes() const {
  std::string text;
  for (const Group& group : groups_) {
    text +=
        fmt::format(" [write={} value={} is_applied={}]", group.id, group.value, group.is_applied);
  }
  return text;
}

}  // namespace remora::sim
