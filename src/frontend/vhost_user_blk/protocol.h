// Messages of the vhost-user protocol (QEMU's docs/interop/vhost-user.rst), and the structures of a
// split virtqueue and of a block device (VIRTIO 1.2, sections 2.7 and 5.2).
#pragma once

#include <cstdint>

namespace remora::vhost {

enum class RequestType : uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kSetMemoryTable = 5,
  kSetLogBase = 6,
  kSetRingSize = 8,
  kSetRingAddresses = 9,
  kSetRingBase = 10,
  kGetRingBase = 11,
  kSetRingKick = 12,
  kSetRingCall = 13,
  kSetRingError = 14,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kGetQueueCount = 17,
  kSetRingEnable = 18,
  kSetBackendChannel = 21,
  kGetConfig = 24,
  kSetConfig = 25,
  kGetInflightRegion = 31,
  kSetInflightRegion = 32,
  kSetStatus = 39,
  kGetStatus = 40,
};
// The backend channel numbers its requests separately.
inline constexpr RequestType kBackendConfigChange{2};
// Not in the protocol: a keeper of version 0.4.1 returns the connection in the attached descriptor.
inline constexpr RequestType kResumeKeptConnection{0x524d};

inline constexpr uint32_t kFlagVersion = 1;
inline constexpr uint32_t kFlagVersionMask = 3;
inline constexpr uint32_t kFlagReply = 1 << 2;
inline constexpr uint32_t kFlagNeedsReply = 1 << 3;

inline constexpr uint64_t kFeatureSegmentSize = 1 << 1;
inline constexpr uint64_t kFeatureSegmentCount = 1 << 2;
inline constexpr uint64_t kFeatureReadOnly = 1 << 5;
inline constexpr uint64_t kFeatureBlockSize = 1 << 6;
inline constexpr uint64_t kFeatureTopology = 1 << 10;
inline constexpr uint64_t kFeatureMultipleQueues = 1 << 12;
inline constexpr uint64_t kFeatureDiscard = 1 << 13;
inline constexpr uint64_t kFeatureWriteZeroes = 1 << 14;
inline constexpr uint64_t kFeatureLogAll = 1 << 26;
inline constexpr uint64_t kFeatureIndirectDescriptors = 1 << 28;
inline constexpr uint64_t kFeatureEventIndex = 1 << 29;
inline constexpr uint64_t kFeatureProtocolFeatures = 1 << 30;
inline constexpr uint64_t kFeatureVersion1 = uint64_t{1} << 32;
// FLUSH is not offered. A completed write is durable, so the guest need not send any.
inline constexpr uint64_t kOfferedFeatures =
    kFeatureSegmentSize | kFeatureSegmentCount | kFeatureBlockSize | kFeatureTopology |
    kFeatureMultipleQueues | kFeatureDiscard | kFeatureWriteZeroes | kFeatureLogAll |
    kFeatureIndirectDescriptors | kFeatureEventIndex | kFeatureProtocolFeatures | kFeatureVersion1;

inline constexpr uint64_t kProtocolMultipleQueues = 1 << 0;
inline constexpr uint64_t kProtocolSharedLog = 1 << 1;
inline constexpr uint64_t kProtocolReplyAck = 1 << 3;
inline constexpr uint64_t kProtocolBackendChannel = 1 << 5;
inline constexpr uint64_t kProtocolConfig = 1 << 9;
inline constexpr uint64_t kProtocolInflightRegion = 1 << 12;
// Makes QEMU before 8.2 wait for a reply between the start of the rings and that of the vCPUs.
inline constexpr uint64_t kProtocolStatus = 1 << 16;
inline constexpr uint64_t kOfferedProtocolFeatures =
    kProtocolMultipleQueues | kProtocolSharedLog | kProtocolReplyAck | kProtocolBackendChannel |
    kProtocolConfig | kProtocolInflightRegion | kProtocolStatus;

// Messages with a ring's descriptor carry its index in 8 bits.
inline constexpr uint32_t kMaxQueueCount = 256;
inline constexpr uint32_t kMaxRingSize = 1024;
inline constexpr uint32_t kMaxRegionCount = 8;
inline constexpr uint32_t kMaxConfigBytes = 256;
inline constexpr uint64_t kLogPageBytes = 4096;

struct MessageHeader {
  RequestType type{};
  uint32_t flags = kFlagVersion;
  uint32_t payload_bytes = 0;
};

struct MemoryTableHeader {
  uint32_t region_count = 0;
  uint32_t padding = 0;
};

struct MemoryRegion {
  uint64_t guest_address = 0;
  uint64_t size_bytes = 0;
  uint64_t user_address = 0;  // In the client's process.
  uint64_t file_offset_bytes = 0;
};

struct FileRange {
  uint64_t size_bytes = 0;
  uint64_t offset_bytes = 0;
  bool operator==(const FileRange&) const = default;
};

struct RingState {
  uint32_t queue_index = 0;
  uint32_t value = 0;
};

struct RingAddresses {
  static constexpr uint32_t kFlagLog = 1;

  uint32_t queue_index = 0;
  uint32_t flags = 0;
  uint64_t descriptor_user_address = 0;
  uint64_t used_user_address = 0;
  uint64_t available_user_address = 0;
  uint64_t used_log_address = 0;
};

struct ConfigRange {
  uint32_t offset_bytes = 0;
  uint32_t size_bytes = 0;
  uint32_t flags = 0;
};

struct InflightDescription {
  FileRange range;
  uint16_t queue_count = 0;
  uint16_t ring_size = 0;
  uint32_t padding = 0;
};

struct Descriptor {
  static constexpr uint16_t kFlagNext = 1;
  static constexpr uint16_t kFlagWritable = 2;
  static constexpr uint16_t kFlagIndirect = 4;

  uint64_t guest_address = 0;
  uint32_t size_bytes = 0;
  uint16_t flags = 0;
  uint16_t next_index = 0;
};

// Begins the available ring and the used ring. Each ends with a 16-bit event index.
struct RingHeader {
  static constexpr uint16_t kFlagNoNotification = 1;

  uint16_t flags = 0;
  uint16_t index = 0;
};

struct UsedElement {
  uint32_t head_index = 0;
  uint32_t written_bytes = 0;
};

enum class Command : uint32_t {
  kRead = 0,
  kWrite = 1,
  kFlush = 4,
  kGetSerial = 8,
  kDiscard = 11,
  kWriteZeroes = 13,
};

enum class RequestStatus : uint8_t { kOk, kIoError, kUnsupported };

inline constexpr uint32_t kSerialBytes = 20;

struct RequestHeader {
  Command command{};
  uint32_t priority = 0;
  uint64_t first_sector = 0;
};

// The data of a discard or write-zeroes request.
struct ZeroRange {
  static constexpr uint32_t kFlagUnmap = 1;

  uint64_t first_sector = 0;
  uint32_t sector_count = 0;
  uint32_t flags = 0;
};

struct DeviceConfig {
  uint64_t sector_count = 0;
  uint32_t max_segment_bytes = 0;
  uint32_t max_segment_count = 0;
  uint32_t geometry = 0;
  uint32_t logical_block_bytes = 0;
  uint8_t physical_block_exponent = 0;
  uint8_t alignment_offset = 0;
  uint16_t min_io_sectors = 0;
  uint32_t optimal_io_sectors = 0;
  uint16_t has_write_cache = 0;
  uint16_t queue_count = 0;
  uint32_t max_discard_sectors = 0;
  uint32_t max_discard_range_count = 0;
  uint32_t discard_alignment_sectors = 0;
  uint32_t max_write_zeroes_sectors = 0;
  uint32_t max_write_zeroes_range_count = 0;
  uint64_t may_unmap_zeroes = 0;
};
static_assert(sizeof(DeviceConfig) == 64);

}  // namespace remora::vhost
