#include "store/format/log_format.h"

#include <algorithm>

namespace remora::store {
namespace {

constexpr uint16_t kExternalFlag = 0x8000;  // In `entry_type`.

struct RecordPrefix {
  ReplicaKey replica_key = 0;
  uint16_t entry_type = 0;
  uint16_t checksum_count = 0;
};

Bytes view_entry(const LogEntry& entry) {
  return std::visit([](const auto& alternative) { return view_struct(alternative); }, entry);
}

Bytes view_address(const LogRecord& record) {
  return record.is_external ? view_struct(record.address) : Bytes();
}

template <size_t Type = 0>
std::optional<LogEntry> consume_entry(size_t entry_type, Bytes& bytes) {
  if constexpr (Type == std::variant_size_v<LogEntry>) {
    return std::nullopt;
  } else {
    if (entry_type != Type) return consume_entry<Type + 1>(entry_type, bytes);
    return consume_struct<std::variant_alternative_t<Type, LogEntry>>(bytes);
  }
}

uint32_t compute_header_checksum(Bytes block, size_t record_bytes) {
  return compute_checksum(
      block.first(sizeof(BatchHeader) + record_bytes).subspan(sizeof(BatchHeader::checksum)));
}

// Appends the record's checksums to `checksums`, which must not reallocate.
std::optional<LogRecord> consume_record(Bytes& bytes, std::vector<uint32_t>& checksums) {
  const auto prefix = consume_struct<RecordPrefix>(bytes);
  if (!prefix) return std::nullopt;
  const std::optional<LogEntry> entry = consume_entry(prefix->entry_type % kExternalFlag, bytes);
  if (!entry) return std::nullopt;
  const bool is_external = prefix->entry_type >= kExternalFlag;
  const std::optional<Address> address = is_external ? consume_struct<Address>(bytes) : Address();
  if (!address || (is_external &&
                   (!std::holds_alternative<AppendEntry>(*entry) || prefix->checksum_count == 0))) {
    return std::nullopt;
  }
  for (size_t index = 0; index < prefix->checksum_count; ++index) {
    const auto checksum = consume_struct<uint32_t>(bytes);
    if (!checksum) return std::nullopt;
    checksums.push_back(*checksum);
  }
  return LogRecord{.replica_key = prefix->replica_key,
                   .entry = *entry,
                   .checksums = std::span(checksums).last(prefix->checksum_count),
                   .address = *address,
                   .is_external = is_external};
}

}  // namespace

size_t get_encoded_size(const LogRecord& record) {
  return sizeof(RecordPrefix) + view_entry(record.entry).size() + view_address(record).size() +
         record.checksums.size_bytes();
}

void encode_record(const LogRecord& record, std::byte* destination) {
  const size_t entry_type = record.entry.index() + (record.is_external ? kExternalFlag : 0);
  const RecordPrefix prefix{record.replica_key, static_cast<uint16_t>(entry_type),
                            static_cast<uint16_t>(record.checksums.size())};
  for (const Bytes part : {view_struct(prefix), view_entry(record.entry), view_address(record),
                           std::as_bytes(record.checksums)}) {
    destination = std::copy(part.begin(), part.end(), destination);
  }
}

void encode_batch_header(BatchHeader header, MutableBytes block) {
  std::memcpy(block.data(), &header, sizeof(header));
  header.checksum = compute_header_checksum(block, header.record_bytes);
  std::memcpy(block.data(), &header, sizeof(header));
  const MutableBytes padding = block.subspan(sizeof(header) + header.record_bytes);
  std::memset(padding.data(), 0, padding.size());
}

std::optional<BatchHeader> decode_batch_header(Bytes block, uint64_t nonce, Address address) {
  Bytes remainder = block;
  const auto header = consume_struct<BatchHeader>(remainder);
  if (!header || header->nonce != nonce || header->address != address ||
      header->format_version != kBatchFormatVersion || header->record_bytes > remainder.size() ||
      header->checksum != compute_header_checksum(block, header->record_bytes)) {
    return std::nullopt;
  }
  return header;
}

absl::StatusOr<DecodedBatch> decode_batch(const BatchHeader& header, Bytes blocks) {
  const auto make_error = [&] {
    return absl::DataLossError(fmt::format("log commit {} is malformed", header.position));
  };
  if (blocks.size() / kBlockBytes <= header.data_block_count) return make_error();
  DecodedBatch batch{.header = header};
  batch.checksums.reserve(header.record_bytes / sizeof(uint32_t));
  Bytes records = blocks.subspan(sizeof(header), header.record_bytes);
  uint64_t block_offset = 1;
  while (!records.empty()) {
    std::optional<LogRecord> record = consume_record(records, batch.checksums);
    if (!record) return make_error();
    if (std::holds_alternative<AppendEntry>(record->entry) && !record->checksums.empty() &&
        !record->is_external) {
      const uint64_t block_count = record->checksums.size();
      if (block_offset + block_count > 1U + header.data_block_count) return make_error();
      record->address = header.address + block_offset;
      batch.has_intact_data &= verify_blocks(
          record->checksums, blocks.subspan(block_offset * kBlockBytes, block_count * kBlockBytes));
      block_offset += block_count;
    }
    batch.records.push_back(*record);
  }
  return batch;
}

bool verify_blocks(std::span<const uint32_t> checksums, Bytes data) {
  for (size_t index = 0; index < checksums.size(); ++index) {
    if (compute_checksum(data.subspan(index * kBlockBytes, kBlockBytes)) != checksums[index]) {
      return false;
    }
  }
  return true;
}

}  // namespace remora::store
