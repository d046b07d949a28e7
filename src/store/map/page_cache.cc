#include "store/map/page_cache.h"

#include "store/page_log/page_read.h"

namespace remora::store {

struct PageCache::Load {
  Load(const PageLog& log, std::vector<PageId> page_ids, Disk::Completion done)
      : ids(std::move(page_ids)), read(log, ids), done(std::move(done)) {}

  std::vector<PageId> ids;
  PageRead read;
  Disk::Completion done;
  size_t pending_count = read.get_extents().size();
  bool is_repeated = false;
  bool has_failed = false;
};

void PageCache::load_pages(std::vector<PageId> ids, Disk::Completion done, bool is_repeated) {
  const auto load = std::make_shared<Load>(storage_.get_log(), std::move(ids), std::move(done));
  load->is_repeated = is_repeated;
  if (!load->read.are_all_in_log())
    return load_pages_in_job(load->ids, std::move(load->done), is_repeated);
  for (const PageExtent& extent : load->read.get_extents()) {
    device_.read_page_extent(extent, [this, load](IoError error) {
      load->has_failed |= error != IoError::kNone;
      if (--load->pending_count == 0) finish_log_read(*load);
    });
  }
}

void PageCache::finish_log_read(Load& load) {
  const bool has_moved_page = load.read.has_moved_page();
  if (has_moved_page && !load.has_failed && !load.is_repeated)
    return load_pages(load.ids, std::move(load.done), /*is_repeated=*/true);
  absl::InlinedVector<PackedPage, 2> pages;
  while (!load.has_failed && !has_moved_page && pages.size() < load.ids.size()) {
    std::optional<PackedPage> page = load.read.find_page(pages.size(), storage_.get_geometry());
    if (!page) break;
    pages.push_back(*std::move(page));
  }
  if (pages.size() == load.ids.size()) return complete_load(load.ids, pages, std::move(load.done));
  load_pages_in_job(load.ids, std::move(load.done), /*is_repeated=*/has_moved_page);
}

void PageCache::load_pages_in_job(std::vector<PageId> ids, Disk::Completion done,
                                  bool is_repeated) {
  auto pages = std::make_shared<std::vector<PackedPage>>();
  MapDatabase::ReadJob job = [&storage = storage_, ids, pages](MapReader& reader) {
    return storage.read_pages(reader, ids, [&](size_t index, const RunList& page) {
      pages->emplace_back(page, is_zero_page(ids[index].index));
    });
  };
  Disk::Completion finish_job = [this, ids = std::move(ids), pages, generation = generation_,
                                 done = std::move(done)](IoError error) mutable {
    if (error != IoError::kNone) return done(error);
    if (generation == generation_) return complete_load(ids, *pages, std::move(done));
    load_pages_in_job(std::move(ids), std::move(done), /*is_repeated=*/true);
  };
  is_repeated ? device_.repeat_map_read(std::move(job), std::move(finish_job))
              : device_.read_map(std::move(job), std::move(finish_job));
}

void PageCache::complete_load(std::span<const PageId> ids, std::span<PackedPage> pages,
                              Disk::Completion done) {
  for (size_t index = 0; index < ids.size(); ++index) {
    if (find_page(ids[index]) == nullptr) put_page(ids[index], std::move(pages[index]));
  }
  done(IoError::kNone);
  evict_pages();
}

}  // namespace remora::store
