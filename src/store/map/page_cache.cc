#include "store/map/page_cache.h"

#include <ranges>

namespace remora::store {

bool PageCache::load_pages_from_memory(std::span<const PageId> ids) {
  constexpr size_t kMaxPageCount = 2;  // A block's page, and its chunk's zero page.
  constexpr int kMaxMissScore = 16;
  // A failed attempt has searched every sorted run, and the job repeats that.
  if (ids.size() > kMaxPageCount || ++skipped_attempt_count_ < miss_score_) return false;
  skipped_attempt_count_ = 0;
  MapDatabase::ReadJob job = [this, ids](MapReader& reader) {
    return storage_.read_pages(
        reader, ids, [&](size_t index, RunList page) { put_page(ids[index], std::move(page)); });
  };
  device_.defer([this] { evict_pages(); });
  const bool is_loaded = device_.read_map_from_memory(job);
  miss_score_ = std::clamp(miss_score_ + (is_loaded ? -2 : 1), 0, kMaxMissScore);
  return is_loaded;
}

void PageCache::load_pages(std::vector<PageId> ids, Disk::Completion done, bool is_repeated) {
  auto loaded = std::make_shared<std::vector<std::pair<PageId, RunList>>>();
  MapDatabase::ReadJob job = [&storage = storage_, ids = std::move(ids),
                              loaded](MapReader& reader) {
    loaded->reserve(ids.size());
    return storage.read_pages(reader, ids, [&](size_t index, RunList page) {
      loaded->emplace_back(ids[index], std::move(page));
    });
  };
  Disk::Completion cache_pages = [this, loaded, generation = generation_,
                                  done = std::move(done)](IoError error) mutable {
    if (error != IoError::kNone) return done(error);
    if (generation != generation_) {
      const auto outdated_ids = std::views::keys(*loaded);
      return load_pages({outdated_ids.begin(), outdated_ids.end()}, std::move(done),
                        /*is_repeated=*/true);
    }
    for (auto& [id, page] : *loaded) {
      if (find_page(id) == nullptr) put_page(id, std::move(page));
    }
    done(error);
    evict_pages();
  };
  is_repeated ? device_.repeat_map_read(std::move(job), std::move(cache_pages))
              : device_.read_map(std::move(job), std::move(cache_pages));
}

}  // namespace remora::store
