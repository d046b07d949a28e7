#pragma once

#include <atomic>

#include "store/page_log/page_directory.h"
#include "store/page_log/page_segments.h"

namespace remora::store {

// Appends pages to the page file, and cleans it. A checkpoint overwrites no block that the last
// durable one refers to, so its batch is the only commit point.
//
// Thread ownership: any thread may call the first three methods. The rest belongs to the update
// job, and must not be used again after an error.
class PageLog {
 public:
  const PageDirectory& get_directory() const { return directory_; }
  // No location that the directory has returned before this call is of a later checkpoint.
  uint64_t get_published_number() const { return published_number_; }
  // Returns that of the segment with `block`, which changes when the segment is reused.
  uint8_t get_generation(uint64_t block) const;

  // These two may run concurrently, and precede load_checkpoint().
  absl::Status load_directory_groups(MapReader& reader) { return directory_.load_groups(reader); }
  absl::Status load_directory_journal(MapReader& reader) { return directory_.load_journal(reader); }
  // Fails with kDataLoss if the page file is not the one that `checkpoint` left.
  absl::Status load_checkpoint(MapReader& reader, const proto::StoreCheckpoint& checkpoint);

  void begin_checkpoint(uint64_t number, const Geometry& geometry);
  // A checkpoint calls at most one of these two for a page. `page` has up to kMaxLoggedPageBytes.
  void append_page(const PageId& id, Bytes page);
  void remove_page(const PageId& id) { change_location(id, {}); }
  // Writes the appended pages, except those of the last extent.
  absl::Status write_full_extents(PageFile& file);
  // Precedes find_sorted_change(), which does not see the changes after it.
  void sort_changes();
  // Returns the page's new location if the running checkpoint has changed it.
  std::optional<PageLocation> find_sorted_change(const PageId& id) const;
  // Returns false if appending `size_bytes` might have to wait for the file system.
  bool reserve_space(PageFile& file, uint64_t size_bytes);
  // Cleans, writes the remaining pages, and records the log in `batch` and `state`.
  absl::Status finish_checkpoint(PageFile& file, MapBatch& batch, proto::PageLogState& state);

 private:
  void change_location(const PageId& id, PageLocation location);
  void open_segment();
  void open_block();
  void close_block();
  void close_extent();
  absl::Status clean_segment(PageFile& file, uint64_t first_block);
  absl::Status verify_last_block(PageFile& file) const;
  void publish_checkpoint(PageFile& file);

  PageDirectory directory_;
  std::atomic<uint64_t> published_number_ = 0;
  PageSegments segments_{1, 0};
  mutable PriorityMutex generations_mutex_;
  std::vector<uint8_t> generations_;  // By segment.
  uint64_t end_block_ = 0;  // Follows the last closed block. Zero while the log has no page.
  uint32_t last_block_checksum_ = 0;
  // The rest describes the running checkpoint.
  uint64_t checkpoint_number_ = 0;
  uint64_t max_checkpoint_bytes_ = 0;
  std::vector<PageDirectory::Change> changes_;
  size_t sorted_count_ = 0;
  std::vector<PageExtent> full_extents_;
  PageExtent open_extent_;
  std::optional<PageBlockBuilder> open_block_;  // At `end_block_`, in `open_extent_`.
};

}  // namespace remora::store
