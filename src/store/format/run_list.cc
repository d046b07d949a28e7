#include "store/format/run_list.h"

namespace remora::store {

BlockEntry RunList::get_entry(uint16_t offset) const {
  const size_t index = find_run(offset);
  return index < runs_.size() && runs_[index].begin <= offset ? runs_[index].entry : BlockEntry();
}

void RunList::merge_run(uint16_t begin, uint16_t end, const BlockEntry& entry) {
  for (size_t index = find_run(begin); begin < end; ++index) {
    const Run old = index < runs_.size() ? runs_[index] : Run{.begin = end};
    if (begin < old.begin) {
      runs_.insert(runs_.begin() + index, {entry, begin, std::min(end, old.begin)});
    } else if (old.entry.version <= entry.version) {
      runs_[index] = {entry, begin, std::min(end, old.end)};
      if (end < old.end) runs_.insert(runs_.begin() + index + 1, {old.entry, end, old.end});
      if (old.begin < begin) runs_.insert(runs_.begin() + index++, {old.entry, old.begin, begin});
    }
    begin = runs_[index].end;
    if (index > 0 && runs_[index - 1].end == runs_[index].begin && !runs_[index].entry.has_data() &&
        runs_[index - 1].entry == runs_[index].entry) {
      runs_[index - 1].end = begin;
      runs_.erase(runs_.begin() + index--);
    }
  }
}

void RunList::merge_runs(const RunList& newer) {
  for (const Run& run : newer.runs_) merge_run(run.begin, run.end, run.entry);
}

void RunList::set_entry(uint16_t offset, const BlockEntry& entry) {
  Run* const run = runs_.begin() + find_run(offset);
  const bool exists = run != runs_.end() && run->begin == offset;
  if (entry.version == Sequence()) {
    if (exists) runs_.erase(run);
  } else if (exists) {
    run->entry = entry;
  } else {
    runs_.insert(run, {entry, offset, static_cast<uint16_t>(offset + 1)});
  }
}

bool RunList::move_block(uint16_t offset, Address from, Address to) {
  if (get_entry(offset).address != from) return false;
  runs_[find_run(offset)].entry.address = to;
  return true;
}

size_t RunList::find_run(uint16_t offset) const {
  if (offset < runs_.size() && runs_[offset].begin == offset) return offset;  // A full page.
  if (runs_.empty() || runs_.back().end <= offset) return runs_.size();
  return std::ranges::upper_bound(runs_, offset, {}, &Run::end) - runs_.begin();
}

}  // namespace remora::store
