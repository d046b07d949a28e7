#include "store/page_log/page_storage.h"

#include <algorithm>

#include "base/status_macros.h"
#include "store/page_log/page_read.h"

namespace remora::store {
namespace {

// Returns those of the pages that are in the log.
absl::StatusOr<std::vector<PackedPage>> read_logged_pages(MapReader& reader, PageRead& read,
                                                          std::span<const PageId> ids,
                                                          const Geometry& geometry) {
  std::vector<PackedPage> pages;
  if (read.get_extents().empty()) return pages;
  REMORA_RETURN_IF_ERROR(reader.get_page_file().read_extents(read.get_extents()));
  pages.reserve(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    if (!read.get_location(index).is_in_log()) continue;
    std::optional<PackedPage> page = read.find_page(index, geometry);
    if (!page) {
      return absl::DataLossError(fmt::format(
          "map page {}/{} is malformed, or block {} of the page file has a checksum mismatch",
          ids[index].replica_key, ids[index].index, read.get_location(index).get_block()));
    }
    pages.push_back(*std::move(page));
  }
  return pages;
}

}  // namespace

std::vector<PageId> list_pages(ReplicaKey replica_key, GroupIndex index, const ChunkGroup& group) {
  std::vector<PageId> ids;
  for (uint64_t offset = 0; offset < kChunksPerGroup; ++offset) {
    for (uint32_t mask = group.get_summary(offset).page_mask; mask != 0; mask &= mask - 1)
      ids.push_back({replica_key, get_lowest_page(get_first_chunk(index) + offset, mask)});
  }
  return ids;
}

void PageStorage::restore_checkpoint(std::unique_ptr<PageLog> log,
                                     const proto::StoreCheckpoint& checkpoint) {
  log_ = std::move(log);
  const proto::PageConversion& conversion = checkpoint.page_conversion();
  is_conversion_complete_ = conversion.is_complete();
  next_converted_group_ = {conversion.replica_key(), conversion.group()};
}

absl::Status PageStorage::read_pages(MapReader& reader, std::span<const PageId> ids,
                                     PageVisitor visit) const {
  while (true) {
    PageRead read(*log_, ids);
    const auto logged_pages = read_logged_pages(reader, read, ids, geometry_);
    if (!logged_pages.ok() && read.may_be_outdated()) continue;
    REMORA_RETURN_IF_ERROR(logged_pages.status());
    std::vector<PageId> row_ids;
    for (size_t index = 0; index < ids.size(); ++index) {
      if (!read.get_location(index).is_in_log()) row_ids.push_back(ids[index]);
    }
    REMORA_ASSIGN_OR_RETURN(std::vector<RunList> rows, read_rows(reader, row_ids));
    // A page that has moved to the log meanwhile may have lost its row.
    if (std::ranges::any_of(log_->get_directory().find_locations(row_ids),
                            &PageLocation::is_in_log)) {
      continue;
    }
    auto logged_page = logged_pages->begin();
    auto row = rows.begin();
    for (size_t index = 0; index < ids.size(); ++index) {
      visit(index, read.get_location(index).is_in_log() ? (logged_page++)->unpack_runs()
                                                        : std::move(*row++));
    }
    return absl::OkStatus();
  }
}

absl::StatusOr<std::vector<RunList>> PageStorage::read_rows(MapReader& reader,
                                                            std::span<const PageId> ids) const {
  std::vector<RunList> pages(ids.size());
  if (ids.empty()) return pages;
  std::vector<std::string> keys(ids.size());
  std::ranges::transform(ids, keys.begin(),
                         [](const PageId& id) { return encode_key(get_page_key(id)); });
  REMORA_ASSIGN_OR_RETURN(const MapReader::Rows rows, reader.find_rows(keys));
  const auto is_valid = [&](const RunList::Run& run) {
    return has_valid_address(run.entry, geometry_);
  };
  proto::MapPage message;
  for (size_t index = 0; index < ids.size(); ++index) {
    const RowKey key = get_page_key(ids[index]);
    const std::optional<std::string>& value = rows[index];
    if (value) REMORA_RETURN_IF_ERROR(decode_page(key, *value, message, pages[index]));
    if (!std::ranges::all_of(pages[index].get_runs(), is_valid))
      return make_malformed_row_error(key);
  }
  return pages;
}

// A page that enters the log keeps its row, which readers use until the location is published.
void PageStorage::write_page(MapBatch& batch, const PageId& id, const RunList& page) {
  if (page.empty()) {
    if (is_zero_page(id.index) || !is_conversion_complete_) delete_row(batch, get_page_key(id));
    return log_->remove_page(id);
  }
  const PackedPage packed(page, is_zero_page(id.index));
  if (packed.get_bytes().size() <= kMaxLoggedPageBytes)
    return log_->append_page(id, packed.get_bytes());
  proto::MapPage message;
  encode_page(page, is_zero_page(id.index), message);
  put_row(batch, get_page_key(id), message);
  log_->remove_page(id);
}

absl::Status PageStorage::finish_checkpoint(MapReader& reader, const ResidentRows& rows,
                                            MapBatch& batch, proto::StoreCheckpoint& checkpoint) {
  proto::PageConversion& conversion = *checkpoint.mutable_page_conversion();
  if (!is_conversion_complete_) {
    log_->sort_changes();
    delete_converted_rows(batch);
    conversion.set_replica_key(next_converted_group_.first);
    conversion.set_group(next_converted_group_.second);
    const ResidentRows::Groups& groups = rows.get_groups();
    is_conversion_complete_ = groups.lower_bound(next_converted_group_) == groups.end();
    if (!std::exchange(is_opening_, false))
      REMORA_RETURN_IF_ERROR(convert_next_groups(reader, groups, batch));
  }
  conversion.set_is_complete(is_conversion_complete_);
  return log_->finish_checkpoint(reader.get_page_file(), batch, *checkpoint.mutable_page_log());
}

void PageStorage::delete_converted_rows(MapBatch& batch) {
  for (const PageId& id : std::exchange(converted_ids_, {})) {
    const PageLocation location = log_->get_directory().get_location(get_directory_key(id));
    if (location.is_in_log() && log_->find_sorted_change(id).value_or(location).is_in_log())
      delete_row(batch, get_page_key(id));
  }
}

absl::Status PageStorage::convert_next_groups(MapReader& reader, const ResidentRows::Groups& groups,
                                              MapBatch& batch) {
  const uint64_t max_page_count = geometry_.max_delta_work / kPageWork / 4;
  for (auto group = groups.lower_bound(next_converted_group_);
       group != groups.end() && converted_ids_.size() <= max_page_count; ++group) {
    const auto [replica_key, index] = group->first;
    std::vector<PageId> ids = list_pages(replica_key, index, group->second);
    if (!log_->reserve_space(reader.get_page_file(), ids.size() * kBlockBytes / 3)) break;
    converted_ids_.insert(converted_ids_.end(), ids.begin(), ids.end());
    REMORA_RETURN_IF_ERROR(convert_pages(reader, std::move(ids), batch));
    next_converted_group_ = {replica_key, index + 1};
  }
  return absl::OkStatus();
}

absl::Status PageStorage::convert_pages(MapReader& reader, std::vector<PageId> ids,
                                        MapBatch& batch) {
  std::erase_if(ids, [this](const PageId& id) {
    return log_->find_sorted_change(id) ||
           log_->get_directory().get_location(get_directory_key(id)).is_in_log();
  });
  REMORA_ASSIGN_OR_RETURN(const std::vector<RunList> pages, read_rows(reader, ids));
  for (size_t index = 0; index < ids.size(); ++index) write_page(batch, ids[index], pages[index]);
  return flush_pages(reader);
}

}  // namespace remora::store
