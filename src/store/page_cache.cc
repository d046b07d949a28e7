#include "store/page_cache.h"

#include "store/map_rows.h"

namespace remora::store {

PageCache::PageCache(Device& device, const Geometry& geometry, uint64_t capacity_bytes)
    : device_(device), geometry_(geometry), capacity_pages_(capacity_bytes / sizeof(Page)) {}

Page* PageCache::find_page(ReplicaKey replica_key, PageIndex index) {
  const auto found = index_.find({replica_key, index});
  if (found == index_.end()) return nullptr;
  pages_.splice(pages_.begin(), pages_, found->second);
  return &found->second->second;
}

Page& PageCache::insert_empty_page(ReplicaKey replica_key, PageIndex index) {
  if (Page* page = find_page(replica_key, index)) return *page = Page();
  pages_.emplace_front().first = {replica_key, index};
  index_.emplace(pages_.front().first, pages_.begin());
  return pages_.front().second;
}

void PageCache::evict_pages() {
  while (pages_.size() > capacity_pages_) {
    index_.erase(pages_.back().first);
    pages_.pop_back();
  }
}

void PageCache::load_pages(ReplicaKey replica_key, std::span<const PageIndex> indexes,
                           Disk::Completion done) {
  std::vector<PageId> ids;
  ids.reserve(indexes.size());
  for (const PageIndex index : indexes) ids.push_back({replica_key, index});
  auto loaded = std::make_shared<std::vector<std::pair<PageIndex, Page>>>();
  device_.read_map(
      [geometry = geometry_, ids = std::move(ids), loaded](MapReader& reader) {
        loaded->reserve(ids.size());
        return read_pages(reader, geometry, ids, [&](size_t index, const Page& page) {
          loaded->emplace_back(ids[index].index, page);
        });
      },
      [this, replica_key, loaded, generation = generation_,
       done = std::move(done)](IoError error) mutable {
        if (generation != generation_) loaded->clear();
        for (const auto& [index, page] : *loaded) {
          if (find_page(replica_key, index) == nullptr)
            insert_empty_page(replica_key, index) = page;
        }
        done(error);
        evict_pages();
      });
}

}  // namespace remora::store
