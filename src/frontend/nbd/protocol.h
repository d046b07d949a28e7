// The subset of the NBD wire format that remora implements. Names follow "The NBD protocol"
// (doc/proto.md in NetworkBlockDevice/nbd).
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/types.h"
#include "frontend/common/request_limits.h"

namespace remora::nbd {

// An integer or enumerator in network byte order, with no alignment requirement.
template <class T>
class BigEndian {
 public:
  BigEndian() = default;
  BigEndian(T value)  // NOLINT(google-explicit-constructor)
      : bytes_(reverse_bytes(std::bit_cast<Representation>(value))) {}
  operator T() const {  // NOLINT(google-explicit-constructor)
    return std::bit_cast<T>(reverse_bytes(bytes_));
  }

 private:
  using Representation = std::array<std::byte, sizeof(T)>;

  static Representation reverse_bytes(Representation bytes) {
    std::ranges::reverse(bytes);
    return bytes;
  }

  Representation bytes_{};
};

inline constexpr uint32_t kMinimumBlockBytes = kSectorBytes;
inline constexpr uint32_t kPreferredBlockBytes = kBlockBytes;

// Handshake phase.

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;  // "NBDMAGIC"
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;    // "IHAVEOPT"
inline constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;

// The server's handshake flags, and the client's.
inline constexpr uint16_t kFlagFixedNewstyle = 1U << 0;
inline constexpr uint16_t kFlagNoZeroes = 1U << 1;

// Transmission flags.
inline constexpr uint16_t kFlagHasFlags = 1U << 0;
inline constexpr uint16_t kFlagReadOnly = 1U << 1;
inline constexpr uint16_t kFlagSendFlush = 1U << 2;
inline constexpr uint16_t kFlagSendFua = 1U << 3;
inline constexpr uint16_t kFlagSendTrim = 1U << 5;
inline constexpr uint16_t kFlagSendWriteZeroes = 1U << 6;
inline constexpr uint16_t kFlagSendDf = 1U << 7;
inline constexpr uint16_t kFlagCanMultiConn = 1U << 8;
inline constexpr uint16_t kFlagSendFastZero = 1U << 11;

enum class Option : uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
};

enum class OptionReply : uint32_t {
  kAck = 1,
  kServer = 2,
  kInfo = 3,
  kMetaContext = 4,
  kErrorUnsupported = 0x80000001,
  kErrorInvalid = 0x80000003,
  kErrorUnknown = 0x80000006,
  kErrorTooBig = 0x80000009,
};

enum class InfoType : uint16_t { kExport = 0, kName = 1, kBlockSize = 3 };

struct Greeting {
  BigEndian<uint64_t> magic = kGreetingMagic;
  BigEndian<uint64_t> option_magic = kOptionMagic;
  BigEndian<uint16_t> flags = kFlagFixedNewstyle | kFlagNoZeroes;
};
static_assert(sizeof(Greeting) == 18);

struct OptionHeader {
  BigEndian<uint64_t> magic = kOptionMagic;
  BigEndian<Option> option;
  BigEndian<uint32_t> length_bytes;
};
static_assert(sizeof(OptionHeader) == 16);

struct OptionReplyHeader {
  BigEndian<uint64_t> magic = kOptionReplyMagic;
  BigEndian<Option> option;
  BigEndian<OptionReply> type;
  BigEndian<uint32_t> length_bytes;
};
static_assert(sizeof(OptionReplyHeader) == 20);

struct ExportInfo {
  BigEndian<uint64_t> size_bytes;
  BigEndian<uint16_t> transmission_flags;
};
static_assert(sizeof(ExportInfo) == 10);

// Follows ExportInfo in the reply to Option::kExportName, unless the client set kFlagNoZeroes.
inline constexpr std::array<std::byte, 124> kExportPadding{};

struct BlockSizeInfo {
  BigEndian<uint32_t> minimum_bytes = kMinimumBlockBytes;
  BigEndian<uint32_t> preferred_bytes = kPreferredBlockBytes;
  BigEndian<uint32_t> max_payload_bytes = kMaxPayloadBytes;
};
static_assert(sizeof(BlockSizeInfo) == 12);

// Transmission phase.

inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kStructuredReplyMagic = 0x668e33ef;

enum class Command : uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

inline constexpr uint16_t kCommandFlagFua = 1U << 0;
inline constexpr uint16_t kCommandFlagNoHole = 1U << 1;
inline constexpr uint16_t kCommandFlagDf = 1U << 2;
inline constexpr uint16_t kCommandFlagReqOne = 1U << 3;
inline constexpr uint16_t kCommandFlagFastZero = 1U << 4;

enum class ErrorCode : uint32_t {
  kNone = 0,
  kNotPermitted = 1,  // EPERM
  kIo = 5,            // EIO
  kInvalid = 22,      // EINVAL
  kNoSpace = 28,      // ENOSPC
};

enum class ChunkType : uint16_t { kOffsetData = 1, kBlockStatus = 5, kError = 0x8001 };
inline constexpr uint16_t kChunkFlagDone = 1U << 0;

// The server's id for base:allocation, and that context's extent flags.
inline constexpr uint32_t kAllocationContextId = 1;
inline constexpr uint32_t kStateHole = 1U << 0;
inline constexpr uint32_t kStateZero = 1U << 1;

struct RequestHeader {
  BigEndian<uint32_t> magic = kRequestMagic;
  BigEndian<uint16_t> flags;
  BigEndian<Command> command;
  BigEndian<uint64_t> cookie;
  BigEndian<uint64_t> offset_bytes;
  BigEndian<uint32_t> length_bytes;
};
static_assert(sizeof(RequestHeader) == 28);

struct SimpleReplyHeader {
  BigEndian<uint32_t> magic = kSimpleReplyMagic;
  BigEndian<ErrorCode> error;
  BigEndian<uint64_t> cookie;
};
static_assert(sizeof(SimpleReplyHeader) == 16);

struct ChunkHeader {
  BigEndian<uint32_t> magic = kStructuredReplyMagic;
  BigEndian<uint16_t> flags = kChunkFlagDone;
  BigEndian<ChunkType> type;
  BigEndian<uint64_t> cookie;
  BigEndian<uint32_t> length_bytes;
};
static_assert(sizeof(ChunkHeader) == 20);

// Begins a chunk of type kError; the message follows.
struct ErrorPrefix {
  BigEndian<ErrorCode> error;
  BigEndian<uint16_t> message_bytes;
};
static_assert(sizeof(ErrorPrefix) == 6);

struct ExtentDescriptor {
  BigEndian<uint32_t> length_bytes;
  BigEndian<uint32_t> flags;
};
static_assert(sizeof(ExtentDescriptor) == 8);

}  // namespace remora::nbd
