#pragma once

#include <array>
#include <functional>
#include <map>
#include <vector>

#include "base/interval_set.h"
#include "base/types.h"

namespace remora::vhost {

// The committed blocks of one connection's unfinished writes, in memory that outlives the process.
// A client may have read and overwritten those blocks, so a repetition must skip them.
//
// Invariant, at every instruction: a range belongs to the chain that is marked as in flight at its
// head index, if one is. Otherwise a repetition would skip blocks of a later write.
class CommittedRangeTable {
 public:
  struct RequestKey {
    uint16_t queue_index;
    uint16_t head_index;
    auto operator<=>(const RequestKey&) const = default;
  };
  struct Layout {
    struct Range {
      RequestKey key;
      uint32_t is_used;
      uint64_t begin_block;
      uint64_t end_block;
    };
    uint64_t range_count;  // Including the unused ones. It never decreases.
    // A write's blocks commit in order, except for a partial one at either end. So this is several
    // times what a connection's requests need. Further ranges are not recorded.
    std::array<Range, 16384> ranges;
  };

  explicit CommittedRangeTable(Layout& layout);

  BlockSet get_blocks(RequestKey key) const;
  void add_range(RequestKey key, BlockIndex begin, BlockIndex end);
  // Call it before the request's completion is published.
  void erase_request(RequestKey key);
  // Call it when a ring starts, before it takes a chain. The guest may have reset the device.
  void retain_requests(uint16_t queue_index,
                       const std::function<bool(uint16_t head_index)>& is_in_flight);

 private:
  using RangeIndexes = std::multimap<RequestKey, size_t>;

  RangeIndexes::iterator erase_range(RangeIndexes::iterator entry);

  Layout& layout_;
  RangeIndexes range_indexes_;
  std::vector<size_t> unused_indexes_;
};

}  // namespace remora::vhost
