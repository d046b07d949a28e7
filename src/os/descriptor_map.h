#pragma once

#include <map>

#include "os/descriptor_passing.h"

namespace remora {

// Descriptors by key, which stay open for as long as any process has the map's socket pair. They
// are a log of datagrams in its receive queue, which is valid after every system call.
// Only one thread of one process may use the sockets at a time.
class DescriptorMap {
 public:
  using Entries = std::map<uint64_t, SharedDescriptor>;

  // The sockets are a SOCK_SEQPACKET pair.
  DescriptorMap(SharedDescriptor reader, SharedDescriptor writer)
      : reader_(std::move(reader)), writer_(std::move(writer)) {}

  // For a map of untrusted descriptors: load_entries() passes `closer` to the loaded ones.
  void set_closer(std::shared_ptr<DescriptorCloser> closer) { closer_ = std::move(closer); }
  const std::shared_ptr<DescriptorCloser>& get_closer() const { return closer_; }

  // Call it whenever another instance may have changed the map.
  absl::Status load_entries();
  const Entries& get_entries() const { return entries_; }
  // Returns null if `key` is absent.
  SharedDescriptor find_descriptor(uint64_t key) const;

  absl::Status set_descriptor(uint64_t key, SharedDescriptor descriptor);
  // The descriptor stays open, and load_entries() restores it, until the next compaction.
  void erase_descriptor(uint64_t key);
  // Closes the erased and replaced descriptors.
  absl::Status compact_log();

 private:
  absl::Status append_datagram(std::span<const uint64_t> keys,
                               std::span<const SharedDescriptor> descriptors);

  SharedDescriptor reader_;
  SharedDescriptor writer_;
  std::shared_ptr<DescriptorCloser> closer_;
  Entries entries_;
  // Those with a closer that only the log has. A compaction must not drop their last reference.
  std::vector<SharedDescriptor> erased_descriptors_;
  size_t datagram_count_ = 0;
};

}  // namespace remora
