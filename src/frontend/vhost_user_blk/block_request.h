// The block device that the guest sees: its configuration, and the decoding of its requests.
#pragma once

#include "frontend/vhost_user_blk/descriptor_chain.h"

namespace remora::vhost {

DeviceConfig make_device_config(uint64_t device_bytes);

struct BlockRequest {
  Command command{};
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;

  bool has_payload() const { return command == Command::kRead || command == Command::kWrite; }
  bool is_mutation() const {
    return command == Command::kWrite || command == Command::kDiscard ||
           command == Command::kWriteZeroes;
  }
};

// Returns a flush, a request for the serial, or a request whose range meets BlockDevice's contract.
// Fails with kUnimplemented for an unknown command or flag. Any division of the request into
// descriptors is valid. `chain` has at least one writable byte, the last being the status.
absl::StatusOr<BlockRequest> decode_request(const GuestMemory& memory, const DescriptorChain& chain,
                                            uint64_t device_bytes);

}  // namespace remora::vhost
