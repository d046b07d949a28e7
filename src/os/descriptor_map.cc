#include "os/descriptor_map.h"

#include <sys/socket.h>

#include <array>

#include "base/status_macros.h"
#include "os/system_error.h"

namespace remora {
namespace {

// Well within a socket's default send buffer.
constexpr size_t kMaxAppendedDatagramCount = 64;

}  // namespace

absl::Status DescriptorMap::load_entries() {
  const int offset_bytes = 0;
  if (setsockopt(reader_->get(), SOL_SOCKET, SO_PEEK_OFF, &offset_bytes, sizeof offset_bytes) != 0)
    return make_errno_status("cannot set SO_PEEK_OFF");
  entries_.clear();
  for (datagram_count_ = 0;; ++datagram_count_) {
    std::array<uint64_t, kMaxDescriptorsPerMessage> keys{};
    std::vector<SharedDescriptor> descriptors;
    REMORA_ASSIGN_OR_RETURN(
        const size_t size_bytes,
        peek_with_descriptors(reader_->get(), std::as_writable_bytes(std::span(keys)), descriptors,
                              closer_));
    if (size_bytes == 0) return absl::OkStatus();
    for (size_t index = 0; index < descriptors.size(); ++index) {
      erase_descriptor(keys.at(index));
      entries_[keys.at(index)] = std::move(descriptors[index]);
    }
  }
}

SharedDescriptor DescriptorMap::find_descriptor(uint64_t key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : entry->second;
}

absl::Status DescriptorMap::set_descriptor(uint64_t key, SharedDescriptor descriptor) {
  if (datagram_count_ >= kMaxAppendedDatagramCount + (entries_.size() / kMaxDescriptorsPerMessage))
    REMORA_RETURN_IF_ERROR(compact_log());
  REMORA_RETURN_IF_ERROR(append_datagram({&key, 1}, {&descriptor, 1}));
  erase_descriptor(key);
  entries_[key] = std::move(descriptor);
  return absl::OkStatus();
}

void DescriptorMap::erase_descriptor(uint64_t key) {
  auto entry = entries_.extract(key);
  if (entry && entry.mapped()->get_closer())
    erased_descriptors_.push_back(std::move(entry.mapped()));
}

absl::Status DescriptorMap::compact_log() {
  const size_t obsolete_count = datagram_count_;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    std::vector<uint64_t> keys;
    std::vector<SharedDescriptor> descriptors;
    for (; entry != entries_.end() && keys.size() < kMaxDescriptorsPerMessage; ++entry) {
      keys.push_back(entry->first);
      descriptors.push_back(entry->second);
    }
    REMORA_RETURN_IF_ERROR(append_datagram(keys, descriptors));
  }
  // Without a control buffer, the kernel closes a datagram's descriptors.
  for (size_t count = 0; count < obsolete_count; ++count, --datagram_count_) {
    if (recv(reader_->get(), nullptr, 0, MSG_DONTWAIT) < 0) return make_errno_status("recv");
  }
  erased_descriptors_.clear();
  return absl::OkStatus();
}

absl::Status DescriptorMap::append_datagram(std::span<const uint64_t> keys,
                                            std::span<const SharedDescriptor> descriptors) {
  REMORA_RETURN_IF_ERROR(send_with_descriptors(writer_->get(), std::as_bytes(keys), descriptors));
  ++datagram_count_;
  return absl::OkStatus();
}

}  // namespace remora
