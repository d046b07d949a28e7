#include "store/map_rows.h"

#include <endian.h>

#include <algorithm>
#include <bit>

#include "base/bytes.h"
#include "base/status_macros.h"
#include "store/page_patch.h"

namespace remora::store {
namespace {

constexpr size_t kTablePrefixBytes = sizeof(RowKey::table);
constexpr size_t kOwnerPrefixBytes = kTablePrefixBytes + sizeof(RowKey::owner);

// A patch of more entries is about as large as the row of a sequentially written page.
constexpr int kMaxPatchEntries = 24;

uint32_t compute_row_checksum(std::string_view key, Bytes versioned_message) {
  return compute_checksum(versioned_message, compute_checksum(view_text(key)));
}

std::optional<RowKey> decode_key(std::string_view text) {
  Bytes bytes = view_text(text);
  const auto table = consume_struct<Table>(bytes);
  const auto owner = consume_struct<uint32_t>(bytes);
  const auto index = consume_struct<uint64_t>(bytes);
  if (!table || !owner || !index || !bytes.empty()) return std::nullopt;
  return RowKey{*table, be32toh(*owner), be64toh(*index)};
}

absl::Status decode_value(const RowKey& key, std::string_view value,
                          google::protobuf::MessageLite& message) {
  Bytes bytes = view_text(value);
  const auto checksum = consume_struct<uint32_t>(bytes);
  if (checksum != compute_row_checksum(encode_key(key), bytes))
    return make_malformed_row_error(key);
  const auto version = consume_struct<uint32_t>(bytes);
  if (version && (*version == 0 || *version > kMapFormatVersion)) {
    return absl::FailedPreconditionError(
        fmt::format("the map database has format version {}; this build reads 1 to {}", *version,
                    kMapFormatVersion));
  }
  if (!version || !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_malformed_row_error(key);
  }
  return absl::OkStatus();
}

std::string encode_value(std::string_view key, const google::protobuf::MessageLite& message) {
  std::string value(sizeof(uint32_t), '\0');
  append_bytes(view_struct(kMapFormatVersion), value);
  message.AppendToString(&value);
  const uint32_t checksum = compute_row_checksum(key, view_text(value).subspan(sizeof(uint32_t)));
  std::memcpy(value.data(), &checksum, sizeof(checksum));
  return value;
}

// `page` is empty. `message` is scratch space, whose reuse saves allocations.
absl::Status decode_page(const RowKey& key, std::string_view value, proto::MapPage& message,
                         Page& page) {
  REMORA_RETURN_IF_ERROR(decode_value(key, value, message));
  const int entry_count = message.version_differences_size();
  if (entry_count != message.address_differences_size() ||
      std::cmp_greater(entry_count, kBlocksPerPage)) {
    return make_malformed_row_error(key);
  }
  BlockEntry previous;
  int checksum_count = 0;
  for (int offset = 0; offset < entry_count; ++offset) {
    BlockEntry& entry = page.at(offset);
    entry.version = previous.version + message.version_differences(offset);
    entry.address = previous.address + message.address_differences(offset);
    if (entry.has_data()) {
      if (checksum_count == message.checksums_size()) return make_malformed_row_error(key);
      entry.checksum = message.checksums(checksum_count++);
    }
    previous = entry;
  }
  return absl::OkStatus();
}

void encode_page(const Page& page, proto::MapPage& message) {
  message.Clear();
  message.mutable_version_differences()->Reserve(kBlocksPerPage);
  message.mutable_address_differences()->Reserve(kBlocksPerPage);
  message.mutable_checksums()->Reserve(kBlocksPerPage);
  BlockEntry previous;
  for (const BlockEntry& entry : page) {
    message.add_version_differences(static_cast<int64_t>(entry.version - previous.version));
    message.add_address_differences(static_cast<int64_t>(entry.address - previous.address));
    if (entry.has_data()) message.add_checksums(entry.checksum);
    previous = entry;
  }
}

RowKey get_page_key(const PageId& id) { return {Table::kPage, id.replica_key, id.index}; }

}  // namespace

std::string encode_key(const RowKey& key) {
  std::string text;
  append_bytes(view_struct(key.table), text);
  append_bytes(view_struct(htobe32(key.owner)), text);
  append_bytes(view_struct(htobe64(key.index)), text);
  return text;
}

void put_row(MapBatch& batch, const RowKey& key, const google::protobuf::MessageLite& message) {
  std::string encoded_key = encode_key(key);
  std::string value = encode_value(encoded_key, message);
  batch.changes.push_back({MapBatch::Kind::kPut, std::move(encoded_key), std::move(value)});
}

void delete_row(MapBatch& batch, const RowKey& key) {
  batch.changes.push_back({MapBatch::Kind::kDelete, encode_key(key), {}});
}

absl::Status read_row(MapReader& reader, const RowKey& key,
                      google::protobuf::MessageLite& message) {
  REMORA_ASSIGN_OR_RETURN(const MapReader::Rows rows,
                          reader.find_rows(std::array{encode_key(key)}));
  message.Clear();
  const std::optional<std::string>& value = rows.front();
  return value ? decode_value(key, *value, message) : absl::OkStatus();
}

absl::Status scan_table(MapReader& reader, Table table, std::optional<uint32_t> owner,
                        google::protobuf::MessageLite& message,
                        absl::FunctionRef<absl::Status(const RowKey&)> visit) {
  const RowKey first_key{table, owner.value_or(0)};
  const std::string prefix =
      encode_key(first_key).substr(0, owner ? kOwnerPrefixBytes : kTablePrefixBytes);
  return reader.scan_rows(prefix, [&](std::string_view encoded_key, std::string_view value) {
    const std::optional<RowKey> key = decode_key(encoded_key);
    if (!key) return make_malformed_row_error(first_key);
    const absl::Status status = decode_value(*key, value, message);
    return status.ok() ? visit(*key) : status;
  });
}

absl::Status make_malformed_row_error(const RowKey& key) {
  return absl::DataLossError(fmt::format("map database row {}/{}/{} is malformed",
                                         static_cast<char>(key.table), key.owner, key.index));
}

absl::Status read_pages(MapReader& reader, const Geometry& geometry, std::span<const PageId> ids,
                        absl::FunctionRef<void(size_t, const Page&)> visit) {
  std::vector<std::string> keys(ids.size());
  std::ranges::transform(ids, keys.begin(),
                         [](const PageId& id) { return encode_key(get_page_key(id)); });
  REMORA_ASSIGN_OR_RETURN(const MapReader::Rows rows, reader.find_rows(keys));
  const auto is_valid = [&](const BlockEntry& entry) {
    return !entry.has_data() || (entry.address >= geometry.get_address(1) &&
                                 entry.address.value() < geometry.get_block_count());
  };
  proto::MapPage message;
  for (size_t index = 0; index < ids.size(); ++index) {
    const RowKey key = get_page_key(ids[index]);
    const std::optional<std::string>& value = rows[index];
    Page page;
    REMORA_RETURN_IF_ERROR(value ? decode_page(key, *value, message, page) : absl::OkStatus());
    if (!std::ranges::all_of(page, is_valid)) return make_malformed_row_error(key);
    visit(index, page);
  }
  return absl::OkStatus();
}

bool write_page(MapBatch& batch, const PageId& id, const Page& page, uint64_t changed_mask) {
  const bool exists = std::ranges::any_of(
      page, [](const BlockEntry& entry) { return entry.version != Sequence(); });
  if (changed_mask == 0) return exists;
  const RowKey key = get_page_key(id);
  if (!exists) {
    delete_row(batch, key);
  } else if (std::popcount(changed_mask) <= kMaxPatchEntries) {
    batch.changes.push_back(
        {MapBatch::Kind::kPatch, encode_key(key), encode_patch(page, changed_mask)});
  } else {
    proto::MapPage message;
    encode_page(page, message);
    put_row(batch, key, message);
  }
  return exists;
}

std::string patch_row(std::string_view key, std::optional<std::string_view> value,
                      std::span<const std::string_view> patches) {
  proto::MapPage message;
  Page page;
  if (value && !decode_page(decode_key(key).value_or(RowKey()), *value, message, page).ok())
    return "";
  if (!apply_patches(patches, page)) return "";
  encode_page(page, message);
  return encode_value(key, message);
}

bool has_summary_count(const proto::ChunkGroup& message, int count) {
  return message.max_versions_size() == count && message.zero_versions_size() == count &&
         message.page_masks_size() == count;
}

ChunkSummary decode_summary(const proto::ChunkGroup& message, int index) {
  return {Sequence(message.max_versions(index)), Sequence(message.zero_versions(index)),
          message.page_masks(index)};
}

void add_summary(proto::ChunkGroup& message, const ChunkSummary& summary) {
  message.add_max_versions(summary.max_version.value());
  message.add_zero_versions(summary.zero_version.value());
  message.add_page_masks(summary.page_mask);
}

absl::StatusOr<ChunkGroup> decode_group(const RowKey& key, const proto::ChunkGroup& message) {
  const int chunk_count = message.max_versions_size();
  if (!has_summary_count(message, chunk_count) || std::cmp_greater(chunk_count, kChunksPerGroup)) {
    return make_malformed_row_error(key);
  }
  ChunkGroup group;
  for (int offset = 0; offset < chunk_count; ++offset)
    group.at(offset) = decode_summary(message, offset);
  return group;
}

bool write_group(MapBatch& batch, const RowKey& key, const ChunkGroup& group) {
  if (group == ChunkGroup()) {
    delete_row(batch, key);
    return false;
  }
  proto::ChunkGroup message;
  for (const ChunkSummary& summary : group) add_summary(message, summary);
  put_row(batch, key, message);
  return true;
}

}  // namespace remora::store
