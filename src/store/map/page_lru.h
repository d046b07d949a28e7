#pragma once

#include <absl/functional/function_ref.h>

#include <list>

#include "store/format/map_types.h"

namespace remora::store {

// The most recently used pages, within a memory limit. Only evict_pages() removes any.
class PageLru {
 public:
  explicit PageLru(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  const RunList* find_page(const PageId& id);
  void put_page(const PageId& id, RunList page);
  // Returns false, without calling `modify`, if the page is not cached.
  bool modify_page(const PageId& id, absl::FunctionRef<void(RunList&)> modify);
  void evict_pages();

 private:
  using PageList = std::list<std::pair<PageId, RunList>>;

  uint64_t capacity_bytes_;
  uint64_t size_bytes_ = 0;
  PageList pages_;  // The most recently used is first.
  // A hash table would stall the event loop when it grows.
  absl::btree_map<PageId, PageList::iterator> index_;
};

}  // namespace remora::store
