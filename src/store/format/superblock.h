// The superblock occupies the first two blocks of the data file, which are written alternately.
#pragma once

#include "base/buffer.h"
#include "proto/store.pb.h"
#include "store/format/geometry.h"

namespace remora::store {

// Version 1 is read too. A store writes a superblock before any checkpoint or log record, so a
// release that knows only version 1 refuses it from then on.
inline constexpr uint32_t kDataFileFormatVersion = 2;
inline constexpr uint64_t kSuperblockSlotCount = 2;

// The capacity, rounded down to whole segments.
inline uint64_t get_formatted_bytes(const proto::Superblock& superblock) {
  return superblock.segment_count() * superblock.segment_blocks() * kBlockBytes;
}
Address get_superblock_address(const proto::Superblock& superblock);
Buffer encode_superblock(const proto::Superblock& superblock);

// Returns the newest intact slot of `slots`. Fails with kDataLoss if there is none, and with
// kFailedPrecondition if one has an unknown format version.
absl::StatusOr<proto::Superblock> decode_superblock(Bytes slots);

// Fails with kFailedPrecondition unless `component`, a part of a store, belongs to this host.
absl::Status check_host_name(std::string_view component, const std::string& stored_name,
                             const std::string& host_name);

// False if the store's format was interrupted, so that it has never held data.
inline bool is_format_complete(const proto::Superblock& superblock) {
  return superblock.min_checkpoint() != 0;
}

}  // namespace remora::store
