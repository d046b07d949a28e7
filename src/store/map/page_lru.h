#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <vector>

#include "store/format/packed_page.h"

namespace remora::store {

// Recently used pages, within a memory limit. Only evict_pages() removes any. It approximates LRU
// by second chance, so that a lookup touches no other page.
class PageLru {
 public:
  explicit PageLru(uint64_t capacity_bytes);

  // The result is valid until the next call of put_page() or evict_pages().
  const PackedPage* find_page(const PageId& id) { return use_page(id); }
  void put_page(const PageId& id, PackedPage page);
  // Returns false, without calling `modify`, if the page is not cached.
  bool modify_page(const PageId& id, absl::FunctionRef<void(PackedPage&)> modify);
  void evict_pages();

 private:
  struct Entry {
    PackedPage page;
    uint64_t last_use_number = 0;  // A value of `enqueued_count_`.
  };
  using Shard = absl::flat_hash_map<uint64_t, Entry>;

  Shard& get_shard(const PageId& id);
  PackedPage* use_page(const PageId& id);
  void enqueue_page(const PageId& id);

  uint64_t capacity_bytes_;
  uint64_t size_bytes_ = 0;
  std::vector<Shard> shards_;  // One hash table would stall the event loop when it grows.
  std::deque<PageId> queue_;   // All pages, in the order of eviction.
  uint64_t enqueued_count_ = 0;
};

}  // namespace remora::store
