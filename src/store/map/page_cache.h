#pragma once

#include "store/device/device.h"
#include "store/map/page_lru.h"
#include "store/page_log/page_storage.h"

namespace remora::store {

// The event loop's pages of all block maps. A load evicts pages only after its completion, so the
// caller can use all the pages that it has just loaded.
class PageCache : public PageLru {
 public:
  PageCache(Device& device, const PageStorage& storage, uint64_t capacity_bytes)
      : PageLru(capacity_bytes), device_(device), storage_(storage) {}

  // Reads the page log from the event loop. Only if a page is not found there, or has moved during
  // two reads, does it use a job of the map database.
  void load_pages(std::vector<PageId> ids, Disk::Completion done, bool is_repeated = false);
  // Called when the database has changed, before cached pages are brought up to date.
  void invalidate_loads() { ++generation_; }

 private:
  struct Load;

  void finish_log_read(Load& load);
  // `is_repeated` selects Device::repeat_map_read().
  void load_pages_in_job(std::vector<PageId> ids, Disk::Completion done, bool is_repeated);
  void complete_load(std::span<const PageId> ids, std::span<PackedPage> pages,
                     Disk::Completion done);

  Device& device_;
  const PageStorage& storage_;
  uint64_t generation_ = 0;
};

}  // namespace remora::store
