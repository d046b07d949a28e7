#include "store/format/chunk_group.h"

#include <algorithm>

namespace remora::store {

ChunkGroup::ChunkGroup(uint64_t mask)
    : mask_(mask),
      summaries_(empty() ? nullptr : std::make_unique<Summaries>(std::bit_ceil(get_count()))) {}

void ChunkGroup::add_summary(uint64_t offset) {
  const size_t count = get_count();
  if (count == 0 || std::has_single_bit(count)) {
    const auto old_summaries =
        std::exchange(summaries_, std::make_unique<Summaries>(std::bit_ceil(count + 1)));
    std::copy_n(old_summaries.get(), count, summaries_.get());
  }
  std::shift_right(summaries_.get() + get_index(offset), summaries_.get() + count + 1, 1);
  summaries_[get_index(offset)] = {};
  mask_ |= 1ULL << offset;
}

void ChunkGroup::erase_summary(uint64_t offset) {
  if (!has_summary(offset)) return;
  std::shift_left(summaries_.get() + get_index(offset), summaries_.get() + get_count(), 1);
  mask_ &= ~(1ULL << offset);
}

}  // namespace remora::store
