#pragma once

#include "store/device/device.h"
#include "store/format/page_storage.h"
#include "store/map/page_lru.h"

namespace remora::store {

// The event loop's pages of all block maps. A load evicts pages only after its completion, so the
// caller can use all the pages that it has just loaded.
class PageCache : public PageLru {
 public:
  PageCache(Device& device, const PageStorage& storage, uint64_t capacity_bytes)
      : PageLru(capacity_bytes), device_(device), storage_(storage) {}

  // Loads a few pages that the database holds in memory, which costs less than waking its thread.
  // Returns false if load_pages() is needed.
  bool load_pages_from_memory(std::span<const PageId> ids);
  // Calls itself with `is_repeated` if invalidate_loads() was called during the read.
  void load_pages(std::vector<PageId> ids, Disk::Completion done, bool is_repeated = false);
  // Called when the database has changed, before cached pages are brought up to date.
  void invalidate_loads() { ++generation_; }

 private:
  Device& device_;
  const PageStorage& storage_;
  uint64_t generation_ = 0;
  // Rises while under a third of the loads from memory succeed. One in this many is attempted.
  int miss_score_ = 0;
  int skipped_attempt_count_ = 0;
};

}  // namespace remora::store
