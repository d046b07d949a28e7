#include "store/format/history_rows.h"

#include <algorithm>

#include "base/status_macros.h"

namespace remora::store {
namespace {

RowKey get_history_key(const PageId& id) { return {Table::kHistory, id.replica_key, id.index}; }

proto::MapHistory encode_history(PageIndex page, const VersionRuns& runs) {
  proto::MapHistory message;
  for (const VersionRun& run : runs) {
    message.add_offsets(run.begin - get_page_origin(page));
    message.add_versions(run.entry.version.value());
    if (page >= kFirstZeroPage) {
      message.add_block_counts(run.end - run.begin);
    } else {
      message.add_addresses(run.entry.address.value());
    }
    if (run.entry.has_data()) message.add_checksums(run.entry.checksum);
  }
  return message;
}

// Returns nothing if `message` is malformed.
std::optional<VersionRuns> decode_history(PageIndex page, const proto::MapHistory& message) {
  const bool is_zero_page = page >= kFirstZeroPage;
  const int entry_count = message.offsets_size();
  if (message.versions_size() != entry_count ||
      message.addresses_size() != (is_zero_page ? 0 : entry_count) ||
      message.block_counts_size() != (is_zero_page ? entry_count : 0)) {
    return std::nullopt;
  }
  VersionRuns runs;
  auto checksum = message.checksums().begin();
  for (int index = 0; index < entry_count; ++index) {
    const uint64_t begin = message.offsets(index);
    const uint64_t end = begin + (is_zero_page ? message.block_counts(index) : 1);
    BlockEntry entry{Sequence(message.versions(index)),
                     Address(is_zero_page ? 0 : message.addresses(index))};
    if (begin == end || end > (is_zero_page ? kBlocksPerChunk : kBlocksPerPage) ||
        entry.version == Sequence() ||
        (entry.has_data() && checksum == message.checksums().end())) {
      return std::nullopt;
    }
    if (entry.has_data()) entry.checksum = *checksum++;
    runs.push_back({get_page_origin(page) + begin, get_page_origin(page) + end, entry});
  }
  if (checksum != message.checksums().end()) return std::nullopt;
  return sort_runs(runs);
}

}  // namespace

absl::StatusOr<std::vector<VersionRuns>> read_history_rows(MapReader& reader,
                                                           const Geometry& geometry,
                                                           std::span<const PageId> ids) {
  std::vector<VersionRuns> histories(ids.size());
  if (ids.empty()) return histories;
  std::vector<std::string> keys(ids.size());
  std::ranges::transform(ids, keys.begin(),
                         [](const PageId& id) { return encode_key(get_history_key(id)); });
  REMORA_ASSIGN_OR_RETURN(const MapReader::Rows rows, reader.find_rows(keys));
  const auto has_valid_address = [&](const VersionRun& run) {
    return !run.entry.has_data() || geometry.is_data_extent(run.entry.address, 1);
  };
  proto::MapHistory message;
  for (size_t index = 0; index < ids.size(); ++index) {
    if (!rows[index]) continue;
    const RowKey key = get_history_key(ids[index]);
    REMORA_RETURN_IF_ERROR(decode_value(key, *rows[index], message));
    std::optional<VersionRuns> runs = decode_history(ids[index].index, message);
    if (!runs || !std::ranges::all_of(*runs, has_valid_address))
      return make_malformed_row_error(key);
    histories[index] = *std::move(runs);
  }
  return histories;
}

void write_history_row(MapBatch& batch, const PageId& id, const VersionRuns& runs) {
  if (runs.empty()) return delete_row(batch, get_history_key(id));
  put_row(batch, get_history_key(id), encode_history(id.index, runs));
}

void add_history_patch(MapBatch& batch, const PageId& id, const VersionRuns& runs) {
  add_patch(batch, get_history_key(id), encode_history(id.index, runs).SerializeAsString());
}

bool apply_history_patches(const RowKey& key, std::span<const std::string_view> patches,
                           proto::MapHistory& message) {
  for (const std::string_view patch : patches) {
    if (!message.MergeFromString(std::string(patch))) return false;
  }
  const std::optional<VersionRuns> runs = decode_history(key.index, message);
  if (runs) message = encode_history(key.index, *runs);
  return runs.has_value();
}

}  // namespace remora::store
