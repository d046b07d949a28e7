#include "store/map/page_lru.h"

#include <bit>

namespace remora::store {
namespace {

constexpr uint64_t kShardBytes = 64 * kKiB;
// Checkpoints and fills visit pages in order, and then find the shard in the processor's cache.
constexpr PageIndex kPagesPerStripe = 128;
// Bounds the work of one eviction.
constexpr int kMaxSkippedPages = 8;

// Includes the table's slot at its mean load, and the queue's element.
uint64_t get_size_bytes(const PackedPage& page) { return 64 + page.get_capacity_bytes(); }

}  // namespace

PageLru::PageLru(uint64_t capacity_bytes)
    : capacity_bytes_(capacity_bytes), shards_(std::bit_ceil(capacity_bytes / kShardBytes)) {}

PageLru::Shard& PageLru::get_shard(const PageId& id) {
  return shards_[absl::HashOf(id.replica_key, id.index / kPagesPerStripe) & (shards_.size() - 1)];
}

PackedPage* PageLru::use_page(const PageId& id) {
  Shard& shard = get_shard(id);
  const auto found = shard.find(std::bit_cast<uint64_t>(id));
  if (found == shard.end()) return nullptr;
  found->second.last_use_number = enqueued_count_;
  return &found->second.page;
}

void PageLru::put_page(const PageId& id, PackedPage page) {
  const auto [entry, is_new] = get_shard(id).try_emplace(std::bit_cast<uint64_t>(id));
  size_bytes_ += get_size_bytes(page) - (is_new ? 0 : get_size_bytes(entry->second.page));
  if (is_new) enqueue_page(id);
  std::swap(entry->second.page, page);  // An assignment could keep the old capacity.
  entry->second.last_use_number = enqueued_count_;
}

bool PageLru::modify_page(const PageId& id, absl::FunctionRef<void(PackedPage&)> modify) {
  PackedPage* const page = use_page(id);
  if (page == nullptr) return false;
  size_bytes_ -= get_size_bytes(*page);
  modify(*page);
  size_bytes_ += get_size_bytes(*page);
  return true;
}

void PageLru::evict_pages() {
  for (int skipped_count = 0; size_bytes_ > capacity_bytes_; queue_.pop_front()) {
    const PageId id = queue_.front();
    Shard& shard = get_shard(id);
    const auto entry = shard.find(std::bit_cast<uint64_t>(id));
    const bool was_used = enqueued_count_ - entry->second.last_use_number < queue_.size() * 7 / 8;
    if (was_used && ++skipped_count <= kMaxSkippedPages) {
      enqueue_page(id);
      continue;
    }
    size_bytes_ -= get_size_bytes(entry->second.page);
    shard.erase(entry);
    skipped_count = 0;
  }
}

void PageLru::enqueue_page(const PageId& id) {
  queue_.push_back(id);
  ++enqueued_count_;
}

}  // namespace remora::store
