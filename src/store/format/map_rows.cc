#include "store/format/map_rows.h"

#include <endian.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/status_macros.h"
#include "store/format/history_rows.h"
#include "store/format/page_patch.h"

namespace remora::store {
namespace {

constexpr size_t kTablePrefixBytes = sizeof(RowKey::table);
constexpr size_t kOwnerPrefixBytes = kTablePrefixBytes + sizeof(RowKey::owner);

constexpr size_t kValuePrefixBytes = 2 * sizeof(uint32_t);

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

bool has_valid_checksum(std::string_view key, std::string_view value) {
  Bytes bytes = view_text(value);
  const auto checksum = consume_struct<uint32_t>(bytes);
  return value.size() >= kValuePrefixBytes && checksum == compute_row_checksum(key, bytes);
}

bool is_in_table(std::string_view key, Table table) {
  return key.starts_with(static_cast<char>(table));
}

// A compaction may patch pages and segment summaries before the superblock is converted. Their
// layout is that of version 3, and with that number the earlier release can still read them.
uint32_t get_row_version(std::string_view key) {
  return is_in_table(key, Table::kPage) || is_in_table(key, Table::kSegmentSummary)
             ? 3
             : kMapFormatVersion;
}

// `value` is kValuePrefixBytes of any content, and a message.
std::string complete_value(std::string_view key, std::string value) {
  const uint32_t version = get_row_version(key);
  std::memcpy(&value[sizeof(uint32_t)], &version, sizeof(version));
  const uint32_t checksum = compute_row_checksum(key, view_text(value).subspan(sizeof(uint32_t)));
  std::memcpy(value.data(), &checksum, sizeof(checksum));
  return value;
}

std::string encode_value(std::string_view key, const google::protobuf::MessageLite& message) {
  std::string value(kValuePrefixBytes, '\0');
  message.AppendToString(&value);
  return complete_value(key, std::move(value));
}

std::string append_patches(std::string text, std::span<const std::string_view> patches) {
  for (const std::string_view patch : patches) text += patch;
  return text;
}

}  // namespace

std::string encode_key(const RowKey& key) {
  std::string text;
  append_bytes(view_struct(key.table), text);
  append_bytes(view_struct(htobe32(key.owner)), text);
  append_bytes(view_struct(htobe64(key.index)), text);
  return text;
}

absl::Status decode_value(const RowKey& key, std::string_view value,
                          google::protobuf::MessageLite& message) {
  if (!has_valid_checksum(encode_key(key), value)) return make_malformed_row_error(key);
  Bytes bytes = view_text(value).subspan(sizeof(uint32_t));
  const uint32_t version = consume_struct<uint32_t>(bytes).value_or(0);
  if (version == 0 || version > kMapFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("the map database has format version {}; this build reads 1 to {}", version,
                    kMapFormatVersion));
  }
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_malformed_row_error(key);
  }
  return absl::OkStatus();
}

void put_row(MapBatch& batch, const RowKey& key, const google::protobuf::MessageLite& message) {
  std::string encoded_key = encode_key(key);
  std::string value = encode_value(encoded_key, message);
  batch.changes.push_back({MapBatch::Kind::kPut, std::move(encoded_key), std::move(value)});
}

void add_patch(MapBatch& batch, const RowKey& key, std::string patch) {
  batch.changes.push_back({MapBatch::Kind::kPatch, encode_key(key), std::move(patch)});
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

absl::Status decode_page(const RowKey& key, std::string_view value, proto::MapPage& message,
                         RunList& page) {
  REMORA_RETURN_IF_ERROR(decode_value(key, value, message));
  const bool is_zero_page = key.index >= kFirstZeroPage;
  const int entry_count = message.version_differences_size();
  if (message.address_differences_size() != entry_count ||
      (!message.offsets().empty() && message.offsets_size() != entry_count) ||
      message.block_counts_size() != (is_zero_page ? entry_count : 0)) {
    return make_malformed_row_error(key);
  }
  page.reserve(entry_count);
  BlockEntry entry;
  auto checksum = message.checksums().begin();
  uint64_t end = 0;
  for (int index = 0; index < entry_count; ++index) {
    entry.version = entry.version + message.version_differences(index);
    entry.address = entry.address + message.address_differences(index);
    const uint64_t begin = message.offsets().empty() ? index : message.offsets(index);
    if (begin < std::exchange(end, begin + (is_zero_page ? message.block_counts(index) : 1)) ||
        begin == end || end > (is_zero_page ? kBlocksPerChunk : kBlocksPerPage) ||
        (entry.has_data() && (is_zero_page || checksum == message.checksums().end()))) {
      return make_malformed_row_error(key);
    }
    entry.checksum = entry.has_data() ? *checksum++ : 0;
    if (entry.version != Sequence()) page.append_run(begin, end, entry);
  }
  return absl::OkStatus();
}

void encode_page(const RunList& page, bool is_zero_page, proto::MapPage& message) {
  const bool is_sparse = is_zero_page || page.get_runs().size() < kBlocksPerPage / 2;
  const auto entry_count = static_cast<int>(is_sparse ? page.get_runs().size() : kBlocksPerPage);
  message.Clear();
  message.mutable_version_differences()->Reserve(entry_count);
  message.mutable_address_differences()->Reserve(entry_count);
  message.mutable_checksums()->Reserve(entry_count);
  BlockEntry previous;
  const auto add_entry = [&](const BlockEntry& entry) {
    message.add_version_differences(static_cast<int64_t>(entry.version - previous.version));
    message.add_address_differences(static_cast<int64_t>(entry.address - previous.address));
    if (entry.has_data()) message.add_checksums(entry.checksum);
    previous = entry;
  };
  for (const RunList::Run& run : page.get_runs()) {
    while (!is_sparse && message.version_differences_size() < run.begin) add_entry({});
    add_entry(run.entry);
    if (is_sparse) message.add_offsets(run.begin);
    if (is_zero_page) message.add_block_counts(run.end - run.begin);
  }
}

std::optional<std::string> combine_patches(std::string_view key,
                                           std::span<const std::string_view> patches) {
  return is_in_table(key, Table::kSegmentSummary) || is_in_table(key, Table::kHistory)
             ? append_patches("", patches)
             : combine_page_patches(patches);
}

std::string patch_row(std::string_view key, std::optional<std::string_view> value,
                      std::span<const std::string_view> patches) {
  if (is_in_table(key, Table::kHistory)) {
    const RowKey row_key = decode_key(key).value_or(RowKey());
    proto::MapHistory history;
    if (value && !decode_value(row_key, *value, history).ok()) return "";
    return apply_history_patches(row_key, patches, history) ? encode_value(key, history) : "";
  }
  if (is_in_table(key, Table::kSegmentSummary)) {
    if (value && !has_valid_checksum(key, *value)) return "";
    return complete_value(
        key, append_patches(value ? std::string(*value) : std::string(kValuePrefixBytes, '\0'),
                            patches));
  }
  proto::MapPage message;
  RunList page;
  if (value && !decode_page(decode_key(key).value_or(RowKey()), *value, message, page).ok())
    return "";
  if (!apply_patches(patches, page)) return "";
  encode_page(page, /*is_zero_page=*/false, message);
  return encode_value(key, message);
}

bool has_summary_count(const proto::ChunkGroup& message, int count) {
  return message.max_versions_size() == count && message.zero_versions_size() == count &&
         message.page_masks_size() == count;
}

ChunkSummary decode_summary(const proto::ChunkGroup& message, int index) {
  const uint64_t masks = message.page_masks(index);
  return {Sequence(message.max_versions(index)), Sequence(message.zero_versions(index)),
          masks & (kAllPages | kZeroPageBit), (masks >> 32U) & kAllPages,
          (masks >> 48U) | ((masks >> 1U) & kZeroPageBit)};
}

void add_summary(proto::ChunkGroup& message, const ChunkSummary& summary) {
  message.add_max_versions(summary.max_version.value());
  message.add_zero_versions(summary.zero_version.value());
  const uint64_t history_mask = summary.history_mask;
  message.add_page_masks(summary.page_mask | ((history_mask & kZeroPageBit) << 1U) |
                         (uint64_t{summary.dataless_mask} << 32U) |
                         ((history_mask & kAllPages) << 48U));
}

absl::StatusOr<ChunkGroup> decode_group(const RowKey& key, const proto::ChunkGroup& message) {
  const int chunk_count = message.max_versions_size();
  if (!has_summary_count(message, chunk_count) || std::cmp_greater(chunk_count, kChunksPerGroup)) {
    return make_malformed_row_error(key);
  }
  uint64_t mask = 0;
  for (int offset = 0; offset < chunk_count; ++offset) {
    if (message.max_versions(offset) != 0) mask |= 1ULL << offset;
  }
  ChunkGroup group(mask);
  for (; mask != 0; mask &= mask - 1) {
    const int offset = std::countr_zero(mask);
    group.find_or_add_summary(offset) = decode_summary(message, offset);
  }
  return group;
}

bool write_group(MapBatch& batch, const RowKey& key, const ChunkGroup& group) {
  if (group.empty()) {
    delete_row(batch, key);
    return false;
  }
  proto::ChunkGroup message;
  for (uint64_t offset = 0; offset < kChunksPerGroup; ++offset) {
    add_summary(message, group.get_summary(offset));
  }
  put_row(batch, key, message);
  return true;
}

}  // namespace remora::store
