#pragma once

#include "store/format/packed_page.h"
#include "store/page_log/page_log.h"

namespace remora::store {

// One attempt to read pages from the page log, on any thread. The caller fills the extents.
//
// It pins nothing, so checkpoints may meanwhile move a page and reuse its block. The page is then
// not found, or is found as a published checkpoint wrote it.
class PageRead {
 public:
  // `log` and `ids` outlive this object.
  PageRead(const PageLog& log, std::span<const PageId> ids);

  PageLocation get_location(size_t index) const { return locations_[index]; }
  bool are_all_in_log() const;
  // Ascending. Nearby blocks share one.
  std::span<const PageExtent> get_extents() const { return extents_; }
  // Returns the page `ids[index]`, which is in the log, or nothing if its block lacks an intact
  // one.
  std::optional<PackedPage> find_page(size_t index, const Geometry& geometry);
  // True if a page has another location by now.
  bool has_moved_page() const { return log_.get_directory().find_locations(ids_) != locations_; }
  // False only if no checkpoint can have changed the extents since the construction.
  bool may_be_outdated() const {
    return has_moved_page() || log_.get_published_number() != initial_number_;
  }

 private:
  const PageLog& log_;
  std::span<const PageId> ids_;
  // These three are initialized in this order.
  uint64_t initial_number_;
  PageDirectory::Locations locations_;
  uint64_t max_checkpoint_number_;
  absl::InlinedVector<PageExtent, 2> extents_;
  std::optional<uint64_t> verified_block_;
};

}  // namespace remora::store
