#include "base/buffer_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <utility>

#include "base/check.h"
#include "base/priority_mutex.h"
#include "base/worker_pool.h"

namespace remora::buffer_pool {
namespace {

using Allocation = Buffer::Allocation;

constexpr size_t kSizeClassCount = 19;
constexpr size_t kRegionBytes = kBlockBytes << (kSizeClassCount - 1);
constexpr size_t kHugePageBytes = 2 * kMiB;
constexpr size_t kHugeRegionBytes = 64 * kMiB;

size_t get_capacity_bytes(size_t size_class) { return kBlockBytes << size_class; }
// A thread caches at most 16 MiB in all.
size_t get_max_cached_count(size_t size_class) {
  return std::min<size_t>(64, 2 * kMiB / get_capacity_bytes(size_class));
}

MutableBytes map_region(size_t size_bytes, int advice) {
  size_t mapped_bytes = size_bytes + kHugePageBytes;
  void* memory = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  REMORA_CHECK(memory != MAP_FAILED);
  std::align(kHugePageBytes, size_bytes, memory, mapped_bytes);
  madvise(memory, size_bytes, advice);  // On failure, the pages are small.
  return {static_cast<std::byte*>(memory), size_bytes};
}

struct FreeList {
  void push(Allocation* allocation) {
    allocation->next_free = std::exchange(head, allocation);
    ++count;
  }
  Allocation* pop() {
    --count;
    return std::exchange(head, head->next_free);
  }

  Allocation* head = nullptr;
  size_t count = 0;
};

class SharedPool {
 public:
  // Adds at least one allocation to `cache`, which is empty.
  void refill_cache(size_t size_class, FreeList& cache) {
    const std::scoped_lock lock(mutex_);
    SizeClass& lists = classes_[size_class];
    const size_t capacity_bytes = get_capacity_bytes(size_class);
    const size_t batch_count = get_max_cached_count(size_class) / 2 + 1;
    if (lists.huge.count > 0) {
      while (lists.huge.count > 0 && cache.count < batch_count) cache.push(lists.huge.pop());
    } else if (MutableBytes* region = find_huge_region(size_class)) {
      cache.push(create_allocation(size_class, *region, /*has_huge_pages=*/true));
    } else if (lists.resident.count > 0) {
      while (lists.resident.count > 0 && cache.count < batch_count)
        cache.push(lists.resident.pop());
      statistics_.pooled_bytes -= cache.count * capacity_bytes;
    } else if (lists.nonresident.count > 0) {
      cache.push(lists.nonresident.pop());
    } else {
      if (region_.size() < capacity_bytes) region_ = map_region(kRegionBytes, MADV_NOHUGEPAGE);
      cache.push(create_allocation(size_class, region_, /*has_huge_pages=*/false));
    }
    update_huge_page_availability(size_class);
  }

  void shrink_cache(size_t size_class, FreeList& cache, size_t remaining_count) {
    const std::scoped_lock lock(mutex_);
    SizeClass& lists = classes_[size_class];
    while (cache.count > remaining_count) {
      Allocation* allocation = cache.pop();
      (allocation->has_huge_pages ? lists.huge : lists.resident).push(allocation);
      if (!allocation->has_huge_pages) statistics_.pooled_bytes += get_capacity_bytes(size_class);
    }
    update_huge_page_availability(size_class);
    if (statistics_.pooled_bytes > kMaxPooledBytes && !std::exchange(is_trimming_, true)) {
      worker_.submit_task([this] { trim_pool(); });
    }
  }

  bool has_free_huge_pages(size_t size_class) const {
    return has_free_huge_pages_[size_class].load(std::memory_order_relaxed);
  }

  // The worker touches the pages first, because one fault can take milliseconds in a VM.
  void add_huge_pages() {
    worker_.submit_task([this] {
      const MutableBytes region = map_region(kHugeRegionBytes, MADV_HUGEPAGE);
      for (size_t offset = 0; offset < region.size(); offset += kBlockBytes) region[offset] = {};
      const std::scoped_lock lock(mutex_);
      huge_regions_.push_back(region);
      for (size_t index = 0; index < kSizeClassCount; ++index) update_huge_page_availability(index);
    });
  }

  Statistics get_statistics() {
    const std::scoped_lock lock(mutex_);
    return statistics_;
  }

 private:
  struct SizeClass {
    FreeList huge;
    FreeList resident;
    FreeList nonresident;
  };

  MutableBytes* find_huge_region(size_t size_class) {
    const size_t capacity_bytes = get_capacity_bytes(size_class);
    // A few requests of the maximum size must not use up the huge pages.
    for (MutableBytes& region : huge_regions_) {
      if (capacity_bytes <= std::min(kHugePageBytes, region.size())) return &region;
    }
    return nullptr;
  }

  void update_huge_page_availability(size_t size_class) {
    const bool is_available =
        classes_[size_class].huge.count > 0 || find_huge_region(size_class) != nullptr;
    if (is_available != has_free_huge_pages(size_class)) {
      has_free_huge_pages_[size_class] = is_available;
    }
  }

  Allocation* create_allocation(size_t size_class, MutableBytes& region, bool has_huge_pages) {
    ++statistics_.allocation_count;
    std::byte* data = std::exchange(region, region.subspan(get_capacity_bytes(size_class))).data();
    return new Allocation{size_class, data, has_huge_pages};
  }

  void trim_pool() {
    const auto get_resident_bytes = [](const SizeClass& lists) {
      const auto [head, count] = lists.resident;
      return count == 0 ? 0 : count * get_capacity_bytes(head->size_class);
    };
    std::unique_lock lock(mutex_);
    while (statistics_.pooled_bytes > kMaxPooledBytes) {
      SizeClass& lists = *std::ranges::max_element(classes_, {}, get_resident_bytes);
      Allocation* allocation = lists.resident.pop();
      const size_t capacity_bytes = get_capacity_bytes(allocation->size_class);
      statistics_.pooled_bytes -= capacity_bytes;
      lock.unlock();
      madvise(allocation->data, capacity_bytes, MADV_DONTNEED);
      lock.lock();
      lists.nonresident.push(allocation);
    }
    is_trimming_ = false;
  }

  std::array<std::atomic<bool>, kSizeClassCount> has_free_huge_pages_{};
  alignas(64) PriorityMutex mutex_;
  std::array<SizeClass, kSizeClassCount> classes_;
  // The parts that belong to no allocation yet.
  MutableBytes region_;
  std::vector<MutableBytes> huge_regions_;
  Statistics statistics_;
  bool is_trimming_ = false;
  WorkerPool worker_{"buffer-pool", 1};
};

// Never destroyed, because threads may release buffers while the process exits.
SharedPool& get_shared_pool() {
  static auto* pool = new SharedPool;
  return *pool;
}

struct ThreadCache {
  ~ThreadCache() {
    for (size_t index = 0; index < kSizeClassCount; ++index) {
      get_shared_pool().shrink_cache(index, lists[index], 0);
    }
  }

  std::array<FreeList, kSizeClassCount> lists;
};

thread_local ThreadCache thread_cache;

}  // namespace

Allocation* acquire_allocation(size_t size_bytes) {
  const size_t size_class = std::bit_width((std::max<size_t>(size_bytes, 1) - 1) / kBlockBytes);
  if (!kIsPooling) {
    void* memory = std::aligned_alloc(kBlockBytes, get_capacity_bytes(size_class));
    return new Allocation{size_class, static_cast<std::byte*>(memory)};
  }
  FreeList& cache = thread_cache.lists.at(size_class);
  if (cache.count == 0) get_shared_pool().refill_cache(size_class, cache);
  return cache.pop();
}

void release_allocation(Allocation* allocation) {
  if (!kIsPooling) {
    std::free(allocation->data);
    delete allocation;
    return;
  }
  const size_t size_class = allocation->size_class;
  FreeList& cache = thread_cache.lists[size_class];
  cache.push(allocation);
  SharedPool& pool = get_shared_pool();
  if (cache.count > get_max_cached_count(size_class)) {
    pool.shrink_cache(size_class, cache, cache.count / 2);
  } else if (!allocation->has_huge_pages && pool.has_free_huge_pages(size_class)) {
    pool.shrink_cache(size_class, cache, cache.count - 1);
  }
}

void add_huge_pages() {
  if (kIsPooling) get_shared_pool().add_huge_pages();
}

Statistics get_statistics() { return get_shared_pool().get_statistics(); }

}  // namespace remora::buffer_pool
