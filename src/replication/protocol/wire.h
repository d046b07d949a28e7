// The bodies of rpc::kAppend and rpc::kRead, and the errors that members return.
// docs/wire-format.md describes the layout.
#pragma once

#include <absl/status/statusor.h>

#include <array>

#include "io/io_error.h"
#include "proto/peer.pb.h"
#include "rpc/frame.h"
#include "store/contract/record.h"

namespace remora {

// Peers may name no higher sequence, so that arithmetic on sequences cannot overflow.
inline constexpr Sequence kMaxSequence(uint64_t{1} << 62);

struct ReplicaAddress {
  VolumeId volume_id;
  ReplicaId replica_id;
  StoreId store_id;
};

ReplicaAddress decode_address(const proto::ReplicaAddress& message);

// Starts every append and read.
struct RequestHeader {
  ReplicaAddress replica;
  Epoch sender_epoch;
  Sequence commit_point;
};
static_assert(sizeof(RequestHeader) == 40 && PackedStruct<RequestHeader>);

absl::StatusOr<RequestHeader> consume_request_header(Bytes& body);

// A record without its data. Only the checksums of its data blocks are sent.
struct RecordDescriptor {
  RecordHeader header;
  BlockChecksums checksums{};

  static RecordDescriptor copy_from(const RecordView& record);
  // Verifies the sizes, kind and range of what a peer sent. The store verifies the checksums.
  static absl::StatusOr<RecordDescriptor> decode(Bytes encoded, Bytes data, uint64_t chunk_count);

  // As decode() for the first of several records, which it removes from `encoded` and `data`.
  static absl::StatusOr<RecordDescriptor> consume(Bytes& encoded, Bytes& data,
                                                  uint64_t chunk_count);
  Bytes encode() const;
  RecordView make_view(Bytes data) const;
};

// An append has a RequestHeader, and consecutive records. It is answered when all are durable.
struct AppendReply {
  uint8_t is_nearly_full = 0;
  uint8_t is_shared = 0;  // Another volume is active on the member's store.
};

enum class ReadKind : uint32_t {
  kData = 1,     // The result is the data of 1 to kMaxTransferBlocks blocks of one chunk.
  kExtents = 2,  // The result is BlockExtents that describe a non-empty prefix of the blocks.
};

struct ReadQuery {
  BlockIndex first_block;
  uint64_t block_count = 0;
  ReadKind kind = ReadKind::kData;
  // If nonzero, the result tells unwritten blocks from zeroed ones, as a clone needs. Data is then
  // followed by a uint64_t whose bit i is set if block i is unwritten.
  uint32_t marks_unwritten = 0;

  static absl::StatusOr<ReadQuery> decode(Bytes encoded, uint64_t chunk_count);
  bool is_valid_result(Bytes result) const;
};

struct ReadRequest {
  RequestHeader header;
  ReadQuery query;
};
static_assert(sizeof(ReadRequest) == 64 && PackedStruct<ReadRequest>);

// The result is the reply's data.
struct ReadReply {
  Sequence max_version;
  uint64_t is_shared = 0;
};

struct BlockExtent {
  static constexpr uint64_t kUnwritten = 2;  // A value of `is_hole`; see ReadQuery.

  uint64_t block_count = 0;
  uint64_t is_hole = 0;
};

// A member's errors. The frequent ones have no message, so that they allocate nothing.
//   kAborted             the sender's epoch is below the promised one
//   kFailedPrecondition  the store is lost, unless an operator readmits it
//   kNotFound            the replica does not exist
//   kOutOfRange          the replica does not cover the read
//   kDataLoss            a block is damaged
//   kResourceExhausted   the store is full
absl::Status convert_to_status(IoError error);

}  // namespace remora
