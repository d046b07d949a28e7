// The superblock occupies the first two blocks of the data file, which are written alternately.
#pragma once

#include "base/buffer.h"
#include "proto/store.pb.h"
#include "store/geometry.h"

namespace remora::store {

inline constexpr uint64_t kSuperblockSlotCount = 2;

Address get_superblock_address(const proto::Superblock& superblock);
Buffer encode_superblock(const proto::Superblock& superblock);

// Returns the newest intact slot of `slots`. Fails with kDataLoss if there is none, and with
// kFailedPrecondition if one has an unknown format version.
absl::StatusOr<proto::Superblock> decode_superblock(Bytes slots);

}  // namespace remora::store
