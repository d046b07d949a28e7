#include "store/format/page_storage.h"

#include <algorithm>

#include "base/status_macros.h"
#include "store/format/map_rows.h"

namespace remora::store {
namespace {

// About the size of a sequentially written page.
constexpr size_t kMaxPatchBytes = 300;

}  // namespace

absl::Status RowPageStorage::read_pages(MapReader& reader, std::span<const PageId> ids,
                                        PageVisitor visit) const {
  if (ids.empty()) return absl::OkStatus();
  std::vector<std::string> keys(ids.size());
  std::ranges::transform(ids, keys.begin(),
                         [](const PageId& id) { return encode_key(get_page_key(id)); });
  REMORA_ASSIGN_OR_RETURN(const MapReader::Rows rows, reader.find_rows(keys));
  const auto is_valid = [&](const BlockEntry& entry) {
    return !entry.has_data() || (entry.address >= geometry_.get_address(1) &&
                                 entry.address.value() < geometry_.get_block_count());
  };
  proto::MapPage message;
  for (size_t index = 0; index < ids.size(); ++index) {
    const RowKey key = get_page_key(ids[index]);
    const std::optional<std::string>& value = rows[index];
    RunList page;
    REMORA_RETURN_IF_ERROR(value ? decode_page(key, *value, message, page) : absl::OkStatus());
    if (!std::ranges::all_of(page.get_runs(), is_valid, &RunList::Run::entry))
      return make_malformed_row_error(key);
    visit(index, std::move(page));
  }
  return absl::OkStatus();
}

void RowPageStorage::write_page(MapBatch& batch, const PageId& id, const RunList& page,
                                std::string patch) {
  const RowKey key = get_page_key(id);
  if (page.empty()) return delete_row(batch, key);
  // A lookup of a whole row ends at the first sorted run that has it.
  if (!patch.empty() && patch.size() <= kMaxPatchBytes && page.get_runs().size() > 1) {
    return add_patch(batch, key, std::move(patch));
  }
  proto::MapPage message;
  encode_page(page, id.index >= kFirstZeroPage, message);
  put_row(batch, key, message);
}

void RowPageStorage::patch_page(MapBatch& batch, const PageId& id, std::string patch) {
  add_patch(batch, get_page_key(id), std::move(patch));
}

}  // namespace remora::store
