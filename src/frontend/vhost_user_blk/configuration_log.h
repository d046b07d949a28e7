#pragma once

#include <array>
#include <vector>

#include "frontend/vhost_user_blk/message.h"
#include "os/descriptor_map.h"

namespace remora::vhost {

// Consecutive keys of a DescriptorMap. The first is never zero.
struct DescriptorKeys {
  uint64_t first_key;
  uint64_t key_count;
};

// A message in shared memory, as the client sent it.
struct StoredMessage {
  MessageHeader header;
  std::array<std::byte, kMaxMessagePayloadBytes> payload;

  static StoredMessage encode(const Message& message);
  Message decode(DescriptorKeys keys, const DescriptorMap& descriptors) const;
};

// The messages that are in effect on a connection, in memory that outlives the process. Handling
// them gives a new Backend the same configuration.
class ConfigurationLog {
 public:
  static constexpr size_t kDeviceTypeCount = 8;
  static constexpr size_t kQueueTypeCount = 6;

  struct Layout {
    struct Entry {
      DescriptorKeys keys;  // The entry is empty if the first is zero.
      StoredMessage message;
    };
    uint64_t entry_count;  // Including the empty ones. It never decreases.
    std::array<Entry, kDeviceTypeCount + (kQueueTypeCount * kMaxQueueCount)> entries;
  };

  ConfigurationLog(Layout& layout, DescriptorMap& descriptors)
      : layout_(layout), descriptors_(descriptors) {}

  // Call it for each message that the backend has handled. Erases the descriptors that are no
  // longer needed. After a crash inside it, repeat the call unless the message replaced none.
  void record_message(const StoredMessage& message, DescriptorKeys keys);
  // In an order in which they are valid.
  std::vector<Message> list_messages(bool has_started_guest) const;

 private:
  void clear_entry(Layout::Entry& entry);
  void erase_descriptors(DescriptorKeys keys);

  Layout& layout_;
  DescriptorMap& descriptors_;
};

}  // namespace remora::vhost
