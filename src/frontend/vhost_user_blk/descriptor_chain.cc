#include "frontend/vhost_user_blk/descriptor_chain.h"

namespace remora::vhost {
namespace {

// Ends a chain that loops. A valid chain is no longer than its ring.
constexpr size_t kMaxChainLength = kMaxRingSize;

template <class... Arguments>
absl::Status make_chain_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::InvalidArgumentError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace

void ScatterList::append_range(uint64_t guest_address, uint32_t size_bytes) {
  ranges_.push_back({guest_address, size_bytes});
  size_bytes_ += size_bytes;
}

template <class Span, class Copy>
bool ScatterList::copy_ranges(uint64_t offset_bytes, Span bytes, Copy copy) const {
  for (const Range& range : ranges_) {
    if (bytes.empty()) break;
    if (offset_bytes >= range.size_bytes) {
      offset_bytes -= range.size_bytes;
      continue;
    }
    const size_t part_bytes = std::min(bytes.size(), range.size_bytes - offset_bytes);
    if (!copy(range.guest_address + offset_bytes, bytes.first(part_bytes))) return false;
    bytes = bytes.subspan(part_bytes);
    offset_bytes = 0;
  }
  return bytes.empty();
}

bool ScatterList::read(const GuestMemory& memory, uint64_t offset_bytes,
                       MutableBytes destination) const {
  return copy_ranges(offset_bytes, destination, [&](uint64_t guest_address, MutableBytes part) {
    return memory.read(guest_address, part);
  });
}

bool ScatterList::write(GuestMemory& memory, uint64_t offset_bytes, Bytes source) const {
  return copy_ranges(offset_bytes, source, [&](uint64_t guest_address, Bytes part) {
    return memory.write(guest_address, part);
  });
}

absl::Status parse_chain(const GuestMemory& memory, Bytes table, uint16_t head_index,
                         DescriptorChain& chain) {
  chain.head_index = head_index;
  std::optional<uint64_t> indirect_address;
  size_t descriptor_count = table.size() / sizeof(Descriptor);
  uint16_t index = head_index;
  for (size_t length = 0; length <= kMaxChainLength; ++length) {
    if (index >= descriptor_count) {
      return make_chain_error("descriptor index={} exceeds descriptor_count={}", index,
                              descriptor_count);
    }
    Descriptor descriptor;
    const MutableBytes destination = view_mutable_struct(descriptor);
    const size_t offset_bytes = index * sizeof(Descriptor);
    if (!indirect_address) {
      copy_bytes(table.subspan(offset_bytes, sizeof(Descriptor)), destination.data());
      // Keeps the compiler from replacing a use of the copy with another read of the table.
      std::atomic_signal_fence(std::memory_order_seq_cst);
    } else if (!memory.read(*indirect_address + offset_bytes, destination)) {
      return make_chain_error("indirect table at guest_address={:#x} is not in guest memory",
                              *indirect_address);
    }

    if ((descriptor.flags & Descriptor::kFlagIndirect) != 0) {
      if (indirect_address) return make_chain_error("an indirect table refers to another");
      indirect_address = descriptor.guest_address;
      descriptor_count = descriptor.size_bytes / sizeof(Descriptor);
      index = 0;
      continue;
    }
    const bool is_writable = (descriptor.flags & Descriptor::kFlagWritable) != 0;
    if (!is_writable && chain.writable.get_size_bytes() > 0) {
      return make_chain_error("readable descriptor index={} follows a writable one", index);
    }
    (is_writable ? chain.writable : chain.readable)
        .append_range(descriptor.guest_address, descriptor.size_bytes);
    if ((descriptor.flags & Descriptor::kFlagNext) == 0) {
      if (chain.writable.get_size_bytes() > 0) return absl::OkStatus();
      return make_chain_error("chain of head_index={} has no status byte", head_index);
    }
    index = descriptor.next_index;
  }
  return make_chain_error("chain of head_index={} has more than {} descriptors", head_index,
                          kMaxChainLength);
}

}  // namespace remora::vhost
