#include "frontend/vhost_user_blk/committed_range_table.h"

#include "os/shared_state.h"

namespace remora::vhost {

CommittedRangeTable::CommittedRangeTable(Layout& layout) : layout_(layout) {
  for (size_t index = 0; index < layout.range_count; ++index) {
    if (layout.ranges.at(index).is_used != 0) {
      range_indexes_.emplace(layout.ranges[index].key, index);
    } else {
      unused_indexes_.push_back(index);
    }
  }
}

BlockSet CommittedRangeTable::get_blocks(RequestKey key) const {
  BlockSet blocks;
  for (auto [entry, end] = range_indexes_.equal_range(key); entry != end; ++entry) {
    const Layout::Range& range = layout_.ranges[entry->second];
    blocks.add(BlockIndex(range.begin_block), BlockIndex(range.end_block));
  }
  return blocks;
}

void CommittedRangeTable::add_range(RequestKey key, BlockIndex begin, BlockIndex end) {
  for (auto [entry, last] = range_indexes_.equal_range(key); entry != last; ++entry) {
    Layout::Range& range = layout_.ranges[entry->second];
    if (range.end_block == begin.value()) return store_in_order(range.end_block, end.value());
  }
  if (unused_indexes_.empty()) {
    if (layout_.range_count == layout_.ranges.size()) return;
    unused_indexes_.push_back(layout_.range_count);
    store_in_order(layout_.range_count, layout_.range_count + 1);
  }
  const size_t index = unused_indexes_.back();
  unused_indexes_.pop_back();
  layout_.ranges[index] = {key, /*is_used=*/0, begin.value(), end.value()};
  store_in_order(layout_.ranges[index].is_used, 1);
  range_indexes_.emplace(key, index);
}

void CommittedRangeTable::erase_request(RequestKey key) {
  for (auto [entry, end] = range_indexes_.equal_range(key); entry != end;)
    entry = erase_range(entry);
}

void CommittedRangeTable::retain_requests(uint16_t queue_index,
                                          const std::function<bool(uint16_t)>& is_in_flight) {
  auto entry = range_indexes_.lower_bound({queue_index, 0});
  while (entry != range_indexes_.end() && entry->first.queue_index == queue_index)
    entry = is_in_flight(entry->first.head_index) ? std::next(entry) : erase_range(entry);
}

CommittedRangeTable::RangeIndexes::iterator CommittedRangeTable::erase_range(
    RangeIndexes::iterator entry) {
  store_in_order(layout_.ranges[entry->second].is_used, 0);
  unused_indexes_.push_back(entry->second);
  return range_indexes_.erase(entry);
}

}  // namespace remora::vhost
