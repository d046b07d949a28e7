// A block of the page log: a header, and records that each have a page's id, size and bytes. No
// record crosses a block, so a page costs one read.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/bytes.h"
#include "store/format/map_types.h"

namespace remora::store {

struct PageBlockHeader {
  uint32_t checksum = 0;  // Of the rest of the block, continued from the block's index.
  uint16_t record_count = 0;
  uint16_t generation = 0;  // Of the segment. It differs if the device has lost the last write.
  uint64_t checkpoint_number = 0;  // Of the checkpoint that wrote the block.
};

inline constexpr size_t kPageRecordPrefixBytes = sizeof(PageId) + sizeof(uint16_t);

// The block of a page's record, and an upper bound of the record's size, in four bytes.
class PageLocation {
 public:
  static constexpr std::array<uint32_t, 8> kSizeClasses{48, 96, 204, 408, 680, 816, 1020, 1360};

  PageLocation() = default;  // The page is not in the log.
  explicit PageLocation(uint32_t value) : value_(value) {}
  PageLocation(uint64_t block, size_t record_bytes)
      : value_(((block + 1) * kSizeClasses.size()) +
               (std::ranges::lower_bound(kSizeClasses, record_bytes) - kSizeClasses.begin())) {}

  bool is_in_log() const { return value_ >= kSizeClasses.size(); }
  uint32_t get_value() const { return value_; }
  uint32_t get_block() const { return (value_ / kSizeClasses.size()) - 1; }
  uint32_t get_max_size_bytes() const { return kSizeClasses.at(value_ % kSizeClasses.size()); }
  bool operator==(const PageLocation&) const = default;

 private:
  uint32_t value_ = 0;
};

// Only a zero page can be larger.
inline constexpr size_t kMaxLoggedPageBytes =
    PageLocation::kSizeClasses.back() - kPageRecordPrefixBytes;

// Fills one block.
class PageBlockBuilder {
 public:
  explicit PageBlockBuilder(MutableBytes block) : block_(block) {}

  // Returns false, and adds nothing, if the record does not fit.
  bool try_add_record(const PageId& id, Bytes page);
  // Writes the header and the padding. Returns the checksum.
  uint32_t finish_block(uint64_t block_index, uint8_t generation, uint64_t checkpoint_number);

 private:
  MutableBytes block_;
  size_t size_bytes_ = sizeof(PageBlockHeader);
  uint16_t record_count_ = 0;
};

// Returns nothing if the checksum is wrong.
std::optional<PageBlockHeader> verify_page_block(Bytes block, uint64_t block_index);
// Calls `visit` with each record of a verified block. Stops at one that exceeds the block.
void visit_page_records(Bytes block, absl::FunctionRef<void(const PageId&, Bytes)> visit);

}  // namespace remora::store
