#include "store/format/superblock.h"

#include <algorithm>

#include "base/check.h"
#include "store/format/log_format.h"

namespace remora::store {
namespace {

constexpr std::array<char, 8> kMagic{'r', 'e', 'm', 'o', 'r', 'a', 's', 'b'};

// The same in every format version.
struct SlotHeader {
  uint32_t checksum = 0;  // Of the remainder of the block.
  uint32_t format_version = kDataFileFormatVersion;
  std::array<char, 8> magic = kMagic;
  uint32_t message_bytes = 0;
};

uint32_t compute_slot_checksum(Bytes slot) {
  return compute_checksum(slot.subspan(sizeof(SlotHeader::checksum)));
}

}  // namespace

Address get_superblock_address(const proto::Superblock& superblock) {
  return Address(superblock.generation() % kSuperblockSlotCount);
}

Buffer encode_superblock(const proto::Superblock& superblock) {
  Buffer slot(kBlockBytes);
  std::ranges::fill(slot.bytes(), std::byte{0});
  SlotHeader header{.message_bytes = static_cast<uint32_t>(superblock.ByteSizeLong())};
  REMORA_CHECK(
      superblock.SerializeToArray(slot.data() + sizeof(header), kBlockBytes - sizeof(header)));
  std::memcpy(slot.data(), &header, sizeof(header));
  header.checksum = compute_slot_checksum(slot.bytes());
  std::memcpy(slot.data(), &header, sizeof(header));
  return slot;
}

absl::StatusOr<proto::Superblock> decode_superblock(Bytes slots) {
  absl::StatusOr<proto::Superblock> newest = absl::DataLossError("the data file has no superblock");
  for (; slots.size() >= kBlockBytes; slots = slots.subspan(kBlockBytes)) {
    const Bytes slot = slots.first(kBlockBytes);
    Bytes message = slot;
    const auto header = consume_struct<SlotHeader>(message);
    if (!header || header->magic != kMagic || header->checksum != compute_slot_checksum(slot)) {
      continue;
    }
    if (header->format_version == 0 || header->format_version > kDataFileFormatVersion) {
      return absl::FailedPreconditionError(
          fmt::format("the data file has format version {}; this build reads 1 to {}",
                      header->format_version, kDataFileFormatVersion));
    }
    proto::Superblock superblock;
    if (header->message_bytes <= message.size() &&
        superblock.ParseFromArray(message.data(), static_cast<int>(header->message_bytes)) &&
        (!newest.ok() || superblock.generation() > newest->generation())) {
      newest = std::move(superblock);
    }
  }
  return newest;
}

absl::Status check_host_name(std::string_view component, const std::string& stored_name,
                             const std::string& host_name) {
  if (stored_name == host_name) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the {} belongs to host '{}', not to host '{}'; check which directory is mounted",
                  component, stored_name, host_name));
}

}  // namespace remora::store
