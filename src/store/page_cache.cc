#include "store/page_cache.h"

#include "store/map_rows.h"

namespace remora::store {

void PageCache::load_pages(std::vector<PageId> ids, Disk::Completion done) {
  auto loaded = std::make_shared<std::vector<std::pair<PageId, RunList>>>();
  device_.read_map(
      [geometry = geometry_, ids = std::move(ids), loaded](MapReader& reader) {
        loaded->reserve(ids.size());
        return read_pages(reader, geometry, ids, [&](size_t index, RunList page) {
          loaded->emplace_back(ids[index], std::move(page));
        });
      },
      [this, loaded, generation = generation_, done = std::move(done)](IoError error) mutable {
        if (generation != generation_) loaded->clear();
        for (auto& [id, page] : *loaded) {
          if (find_page(id) == nullptr) put_page(id, std::move(page));
        }
        done(error);
        evict_pages();
      });
}

}  // namespace remora::store
