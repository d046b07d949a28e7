#include "store/page_patch.h"

#include <google/protobuf/io/coded_stream.h>

#include <bit>

namespace remora::store {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr uint8_t kHasData = 0x80;
constexpr size_t kMaxEntryBytes = 1 + 10 + 10 + 4;
static_assert(kBlocksPerPage == 64);

bool read_entry(CodedInputStream& input, Page& page, uint64_t& mask) {
  uint8_t tag = 0;
  uint64_t version = 0;
  uint64_t address = 0;
  uint32_t checksum = 0;
  if (!input.ReadRaw(&tag, 1) || !input.ReadVarint64(&version)) return false;
  if (tag >= kHasData && (!input.ReadVarint64(&address) || !input.ReadLittleEndian32(&checksum))) {
    return false;
  }
  const unsigned offset = tag % kHasData;
  if (offset >= kBlocksPerPage) return false;
  page.at(offset) = {Sequence(version), Address(address), checksum};
  mask |= 1ULL << offset;
  return true;
}

}  // namespace

std::string encode_patch(const Page& page, uint64_t mask) {
  std::array<uint8_t, kBlocksPerPage * kMaxEntryBytes> bytes;
  uint8_t* end = bytes.data();
  for (; mask != 0; mask &= mask - 1) {
    const int offset = std::countr_zero(mask);
    const BlockEntry& entry = page.at(offset);
    *end++ = offset + (entry.has_data() ? kHasData : 0);
    end = CodedOutputStream::WriteVarint64ToArray(entry.version.value(), end);
    if (!entry.has_data()) continue;
    end = CodedOutputStream::WriteVarint64ToArray(entry.address.value(), end);
    end = CodedOutputStream::WriteLittleEndian32ToArray(entry.checksum, end);
  }
  return {reinterpret_cast<const char*>(bytes.data()), static_cast<size_t>(end - bytes.data())};
}

std::optional<uint64_t> apply_patches(std::span<const std::string_view> patches, Page& page) {
  uint64_t mask = 0;
  for (const std::string_view patch : patches) {
    CodedInputStream input(reinterpret_cast<const uint8_t*>(patch.data()),
                           static_cast<int>(patch.size()));
    while (std::cmp_less(input.CurrentPosition(), patch.size())) {
      if (!read_entry(input, page, mask)) return std::nullopt;
    }
  }
  return mask;
}

std::optional<std::string> combine_patches(std::span<const std::string_view> patches) {
  Page page;
  const std::optional<uint64_t> mask = apply_patches(patches, page);
  if (!mask) return std::nullopt;
  return encode_patch(page, *mask);
}

}  // namespace remora::store
