#pragma once

#include <list>
#include <vector>

#include "store/device.h"
#include "store/map_types.h"

namespace remora::store {

// The most recently used pages of all block maps. Pages are evicted only in evict_pages() and after
// the completion of a load, so a caller can use all the pages that it has just loaded.
class PageCache {
 public:
  PageCache(Device& device, const Geometry& geometry, uint64_t capacity_bytes);

  Page* find_page(ReplicaKey replica_key, PageIndex index);
  Page& insert_empty_page(ReplicaKey replica_key, PageIndex index);
  void evict_pages();

  // Loads nothing if invalidate_loads() was called meanwhile: `done` must check what is cached.
  void load_pages(ReplicaKey replica_key, std::span<const PageIndex> indexes,
                  Disk::Completion done);
  // Called when the database has changed, before cached pages are brought up to date.
  void invalidate_loads() { ++generation_; }

 private:
  using Key = std::pair<ReplicaKey, PageIndex>;
  using PageList = std::list<std::pair<Key, Page>>;

  Device& device_;
  Geometry geometry_;
  uint64_t capacity_pages_;
  PageList pages_;  // The most recently used is first.
  absl::btree_map<Key, PageList::iterator> index_;
  uint64_t generation_ = 0;
};

}  // namespace remora::store
