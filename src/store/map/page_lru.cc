#include "store/map/page_lru.h"

namespace remora::store {
namespace {

// Includes the list's node and the index's entry.
uint64_t get_size_bytes(const RunList& page) { return 72 + page.get_capacity_bytes(); }

}  // namespace

const RunList* PageLru::find_page(const PageId& id) {
  // One request looks its page up several times.
  if (pages_.empty() || pages_.front().first != id) {
    const auto found = index_.find(id);
    if (found == index_.end()) return nullptr;
    pages_.splice(pages_.begin(), pages_, found->second);
  }
  return &pages_.front().second;
}

void PageLru::put_page(const PageId& id, RunList page) {
  if (modify_page(id, [&](RunList& cached) { std::swap(cached, page); })) return;
  size_bytes_ += get_size_bytes(pages_.emplace_front(id, std::move(page)).second);
  index_.emplace(id, pages_.begin());
}

bool PageLru::modify_page(const PageId& id, absl::FunctionRef<void(RunList&)> modify) {
  if (find_page(id) == nullptr) return false;
  RunList& page = pages_.front().second;
  size_bytes_ -= get_size_bytes(page);
  modify(page);
  size_bytes_ += get_size_bytes(page);
  return true;
}

void PageLru::evict_pages() {
  for (; size_bytes_ > capacity_bytes_; pages_.pop_back()) {
    size_bytes_ -= get_size_bytes(pages_.back().second);
    index_.erase(pages_.back().first);
  }
}

}  // namespace remora::store
