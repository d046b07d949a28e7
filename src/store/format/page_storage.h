#pragma once

#include "store/format/map_database.h"
#include "store/format/map_types.h"

namespace remora::store {

// Where checkpoints keep the pages and zero pages of the block maps. Every read and write of a page
// goes through this interface. The map database's jobs call it: reads concurrently on any thread,
// and writes from the one update job. A write takes effect atomically with `batch`.
class PageStorage {
 public:
  using PageVisitor = absl::FunctionRef<void(size_t, RunList)>;

  virtual ~PageStorage() = default;

  // Calls `visit` with each index of `ids`, in order, and its page, which is empty if it does not
  // exist. A page is never newer than the rows that `reader` returns afterwards. Fails with
  // kDataLoss if one is malformed.
  virtual absl::Status read_pages(MapReader& reader, std::span<const PageId> ids,
                                  PageVisitor visit) const = 0;
  // Deletes an empty page. A non-empty `patch` (page_patch.h) turns the stored page into `page`,
  // and may be written instead.
  virtual void write_page(MapBatch& batch, const PageId& id, const RunList& page,
                          std::string patch) = 0;
  // Changes an existing page that the caller has not read.
  virtual void patch_page(MapBatch& batch, const PageId& id, std::string patch) = 0;
};

// Keeps each page in a row of the map database.
class RowPageStorage final : public PageStorage {
 public:
  explicit RowPageStorage(const Geometry& geometry) : geometry_(geometry) {}

  absl::Status read_pages(MapReader& reader, std::span<const PageId> ids,
                          PageVisitor visit) const override;
  void write_page(MapBatch& batch, const PageId& id, const RunList& page,
                  std::string patch) override;
  void patch_page(MapBatch& batch, const PageId& id, std::string patch) override;

 private:
  Geometry geometry_;
};

}  // namespace remora::store
