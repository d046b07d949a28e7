#pragma once

#include "store/format/resident_rows.h"
#include "store/page_log/page_log.h"

namespace remora::store {

// Returns the pages and zero pages that the summaries of `group` list.
std::vector<PageId> list_pages(ReplicaKey replica_key, GroupIndex index, const ChunkGroup& group);

// Where checkpoints keep the pages and zero pages of the block maps: in the page log, or else in a
// row of the map database. Rows hold zero pages that are too large for the log, and the pages of a
// store from before map version 4, which checkpoints move to the log in ascending order.
//
// Thread ownership: any thread may call the const methods. The rest belongs to the update job.
class PageStorage {
 public:
  using PageVisitor = absl::FunctionRef<void(size_t, RunList)>;

  explicit PageStorage(const Geometry& geometry) : geometry_(geometry) {}

  // Precedes every other call, unless the store is new. `log` has loaded `checkpoint`.
  void restore_checkpoint(std::unique_ptr<PageLog> log, const proto::StoreCheckpoint& checkpoint);
  const PageLog& get_log() const { return *log_; }
  const Geometry& get_geometry() const { return geometry_; }

  // Calls `visit` with each index of `ids`, in order, and its page, which is empty if it does not
  // exist. A page is never newer than the rows that `reader` returns afterwards. Fails with
  // kDataLoss if one is malformed.
  absl::Status read_pages(MapReader& reader, std::span<const PageId> ids, PageVisitor visit) const;

  void begin_checkpoint(uint64_t number) { log_->begin_checkpoint(number, geometry_); }
  // Takes effect atomically with `batch`, and at most once for a page. Deletes an empty page.
  void write_page(MapBatch& batch, const PageId& id, const RunList& page);
  // Bounds the memory of the pages that were written.
  absl::Status flush_pages(MapReader& reader) {
    return log_->write_full_extents(reader.get_page_file());
  }
  // `rows` has the checkpoint's chunk summaries.
  absl::Status finish_checkpoint(MapReader& reader, const ResidentRows& rows, MapBatch& batch,
                                 proto::StoreCheckpoint& checkpoint);

 private:
  using GroupKey = ResidentRows::Groups::key_type;

  absl::StatusOr<std::vector<RunList>> read_rows(MapReader& reader,
                                                 std::span<const PageId> ids) const;
  void delete_converted_rows(MapBatch& batch);
  absl::Status convert_next_groups(MapReader& reader, const ResidentRows::Groups& groups,
                                   MapBatch& batch);
  absl::Status convert_pages(MapReader& reader, std::vector<PageId> ids, MapBatch& batch);

  Geometry geometry_;
  std::unique_ptr<PageLog> log_ = std::make_unique<PageLog>();
  bool is_conversion_complete_ = true;
  bool is_opening_ = true;  // The first checkpoint converts nothing, because guests wait for it.
  GroupKey next_converted_group_;
  std::vector<PageId> converted_ids_;  // By the last checkpoint. They still have their rows.
};

}  // namespace remora::store
