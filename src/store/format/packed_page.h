#pragma once

#include <optional>

#include "base/bytes.h"
#include "store/format/map_types.h"

namespace remora::store {

// A page or a zero page in the encoding that the page log and the cache share. Versions and
// addresses are offsets from the page's lowest, with as many bits as the highest needs. A lookup
// therefore decodes only its own entry. docs/store.md has the layout.
class PackedPage {
 public:
  PackedPage() : PackedPage({}, /*is_zero_page=*/false) {}
  PackedPage(const RunList& page, bool is_zero_page);
  // Returns nothing if `bytes` is malformed, or has an address outside the data segments.
  static std::optional<PackedPage> parse_bytes(Bytes bytes, bool is_zero_page,
                                               const Geometry& geometry);

  Bytes get_bytes() const { return {bytes_.data(), bytes_.size()}; }
  size_t get_capacity_bytes() const { return bytes_.capacity(); }
  BlockEntry get_entry(uint16_t offset) const;
  RunList unpack_runs() const;

  // Applies merge_entry() to each block of `newer`, whose runs have one block unless this is a zero
  // page.
  void merge_runs(const RunList& newer);
  // Changes the block's address if it is `from`, which is not zero.
  void move_block(uint16_t offset, Address from, Address to);

 private:
  struct Layout;

  explicit PackedPage(Bytes bytes) : bytes_(bytes.data(), bytes.data() + bytes.size()) {}
  // Returns false, and changes nothing, if the page needs another layout for `run`.
  bool try_merge_in_place(const RunList::Run& run);

  absl::InlinedVector<std::byte, 32> bytes_;  // One entry needs no allocation.
};

}  // namespace remora::store
