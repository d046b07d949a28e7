#include "store/format/page_patch.h"

#include <google/protobuf/io/coded_stream.h>

#include <bit>

namespace remora::store {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr uint8_t kIsMove = 0x40;
constexpr uint8_t kHasData = 0x80;
constexpr size_t kMaxEntryBytes = 1 + 10 + 10 + 4;
static_assert(kBlocksPerPage == 64);

bool is_move(const BlockEntry& change) { return change.version == Sequence() && change.has_data(); }

// Returns false for a move of a block without data.
bool apply_change(BlockEntry& entry, const BlockEntry& change) {
  if (is_move(change)) return std::exchange(entry.address, change.address) != Address();
  entry = change;
  return true;
}

std::optional<BlockEntry> read_change(CodedInputStream& input, unsigned kind) {
  uint64_t version = 0;
  uint64_t address = 0;
  uint32_t checksum = 0;
  if (kind > kHasData || (kind != kIsMove && !input.ReadVarint64(&version)) ||
      (kind != 0 && !input.ReadVarint64(&address)) ||
      (kind == kHasData && !input.ReadLittleEndian32(&checksum))) {
    return std::nullopt;
  }
  return BlockEntry{Sequence(version), Address(address), checksum};
}

// Calls `visit` with each offset and change, until it returns false or a patch is malformed.
template <class Function>
bool visit_changes(std::span<const std::string_view> patches, Function visit) {
  for (const std::string_view patch : patches) {
    CodedInputStream input(reinterpret_cast<const uint8_t*>(patch.data()),
                           static_cast<int>(patch.size()));
    for (uint8_t tag = 0; input.ReadRaw(&tag, 1);) {
      const uint16_t offset = tag % kBlocksPerPage;
      const std::optional<BlockEntry> change = read_change(input, tag - offset);
      if (!change || !visit(offset, *change)) return false;
    }
  }
  return true;
}

}  // namespace

void add_to_patch(std::string& patch, uint16_t offset, const BlockEntry& entry) {
  const uint8_t data_kind = is_move(entry) ? kIsMove : kHasData;
  const uint8_t kind = entry.has_data() ? data_kind : 0;
  std::array<uint8_t, kMaxEntryBytes> bytes;
  uint8_t* end = bytes.data();
  *end++ = offset + kind;
  if (kind != kIsMove) end = CodedOutputStream::WriteVarint64ToArray(entry.version.value(), end);
  if (kind != 0) end = CodedOutputStream::WriteVarint64ToArray(entry.address.value(), end);
  if (kind == kHasData) end = CodedOutputStream::WriteLittleEndian32ToArray(entry.checksum, end);
  patch.append(reinterpret_cast<const char*>(bytes.data()), end - bytes.data());
}

bool apply_patches(std::span<const std::string_view> patches, RunList& page) {
  return visit_changes(patches, [&](uint16_t offset, const BlockEntry& change) {
    BlockEntry entry = page.get_entry(offset);
    if (!apply_change(entry, change)) return false;
    page.set_entry(offset, entry);
    return true;
  });
}

std::optional<std::string> combine_page_patches(std::span<const std::string_view> patches) {
  Page changes;
  uint64_t mask = 0;
  const bool is_valid = visit_changes(patches, [&](uint16_t offset, const BlockEntry& change) {
    if (((mask >> offset) & 1U) == 0) changes.at(offset) = change;
    mask |= 1ULL << offset;
    return apply_change(changes.at(offset), change);
  });
  if (!is_valid) return std::nullopt;
  std::string patch;
  for (; mask != 0; mask &= mask - 1) {
    add_to_patch(patch, std::countr_zero(mask), changes.at(std::countr_zero(mask)));
  }
  return patch;
}

}  // namespace remora::store
