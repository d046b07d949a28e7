#include "frontend/vhost_user_blk/block_request.h"

#include "base/status_macros.h"
#include "frontend/common/request_limits.h"

namespace remora::vhost {
namespace {

// With its header and status, the longest request fits QEMU's default ring of 128 descriptors.
constexpr uint32_t kMaxSegmentCount = 126;
// FreeBSD refuses a device whose limit is below its `maxphys`, by default 1 MiB.
constexpr uint32_t kMaxSegmentBytes = 8 * kMiB;
// OVMF ignores the segment limits, and sends up to this much.
constexpr uint64_t kMaxTransferBytes = kGiB;
static_assert(kMaxSegmentCount * kMaxSegmentBytes <= kMaxTransferBytes);
constexpr uint32_t kMaxZeroSectors = 2 * kGiB / kSectorBytes;
constexpr uint32_t kSectorsPerBlock = kBlockBytes / kSectorBytes;

// Saturates, so that a sector past the 64-bit range is past the end of every device.
uint64_t convert_sector_to_bytes(uint64_t sector) {
  return std::min(sector, UINT64_MAX / kSectorBytes) * kSectorBytes;
}

absl::StatusOr<BlockRequest> decode_zero_request(const GuestMemory& memory,
                                                 const ScatterList& readable, Command command) {
  ZeroRange range;
  if (readable.get_size_bytes() != sizeof(RequestHeader) + sizeof range ||
      !readable.read(memory, sizeof(RequestHeader), view_mutable_struct(range))) {
    return absl::InvalidArgumentError("a discard or write-zeroes request must have one range");
  }
  const uint32_t allowed_flags = command == Command::kWriteZeroes ? ZeroRange::kFlagUnmap : 0;
  if ((range.flags & ~allowed_flags) != 0) {
    return absl::UnimplementedError(fmt::format("flags={:#x} are not supported", range.flags));
  }
  if (range.sector_count > kMaxZeroSectors) {
    return absl::InvalidArgumentError(fmt::format("sector_count={} exceeds the maximum of {}",
                                                  range.sector_count, kMaxZeroSectors));
  }
  return BlockRequest{command, convert_sector_to_bytes(range.first_sector),
                      convert_sector_to_bytes(range.sector_count)};
}

}  // namespace

DeviceConfig make_device_config(uint64_t device_bytes) {
  return {.sector_count = device_bytes / kSectorBytes,
          .max_segment_bytes = kMaxSegmentBytes,
          .max_segment_count = kMaxSegmentCount,
          .logical_block_bytes = kSectorBytes,
          .physical_block_exponent = std::countr_zero(kSectorsPerBlock),
          .min_io_sectors = kSectorsPerBlock,
          .queue_count = kMaxQueueCount,
          .max_discard_sectors = kMaxZeroSectors,
          .max_discard_range_count = 1,
          .discard_alignment_sectors = kSectorsPerBlock,
          .max_write_zeroes_sectors = kMaxZeroSectors,
          .max_write_zeroes_range_count = 1,
          .may_unmap_zeroes = 1};
}

absl::StatusOr<BlockRequest> decode_request(const GuestMemory& memory, const DescriptorChain& chain,
                                            uint64_t device_bytes) {
  RequestHeader header;
  if (!chain.readable.read(memory, 0, view_mutable_struct(header))) {
    return absl::InvalidArgumentError("the request header is incomplete or not in guest memory");
  }
  BlockRequest request{header.command, convert_sector_to_bytes(header.first_sector)};
  switch (header.command) {
    case Command::kFlush:
    case Command::kGetSerial:
      return request;
    case Command::kRead:
      request.length_bytes = chain.writable.get_size_bytes() - sizeof(RequestStatus);
      break;
    case Command::kWrite:
      request.length_bytes = chain.readable.get_size_bytes() - sizeof header;
      break;
    case Command::kDiscard:
    case Command::kWriteZeroes: {
      REMORA_ASSIGN_OR_RETURN(request, decode_zero_request(memory, chain.readable, header.command));
      break;
    }
    default:
      return absl::UnimplementedError(
          fmt::format("command={} is not supported", static_cast<uint32_t>(header.command)));
  }
  if (request.has_payload() && request.length_bytes > kMaxTransferBytes) {
    return absl::InvalidArgumentError(fmt::format("length_bytes={} exceeds the maximum of {}",
                                                  request.length_bytes, kMaxTransferBytes));
  }
  REMORA_RETURN_IF_ERROR(
      validate_range({request.offset_bytes, request.length_bytes}, device_bytes));
  return request;
}

}  // namespace remora::vhost
