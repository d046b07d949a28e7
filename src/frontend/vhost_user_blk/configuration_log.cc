#include "frontend/vhost_user_blk/configuration_log.h"

#include "base/check.h"
#include "os/shared_state.h"

namespace remora::vhost {
namespace {

using enum RequestType;

// Those from kSetRingSize on apply to one queue, whose index is the first byte of the payload.
constexpr std::array kRankedTypes{
    kSetOwner,         kGetConfig,         kSetFeatures,   kSetStatus,   kSetBackendChannel,
    kSetMemoryTable,   kSetInflightRegion, kSetLogBase,    kSetRingSize, kSetRingBase,
    kSetRingAddresses, kSetRingCall,       kSetRingEnable, kSetRingKick};

constexpr size_t get_rank(RequestType type) {
  return std::ranges::find(kRankedTypes, type) - kRankedTypes.begin();
}
static_assert(get_rank(kSetRingSize) == ConfigurationLog::kDeviceTypeCount);
static_assert(kRankedTypes.size() ==
              ConfigurationLog::kDeviceTypeCount + ConfigurationLog::kQueueTypeCount);

size_t get_entry_index(RequestType type, size_t queue_index) {
  const size_t rank = get_rank(type);
  if (rank < ConfigurationLog::kDeviceTypeCount) return rank;
  return rank + (queue_index * ConfigurationLog::kQueueTypeCount);
}

}  // namespace

StoredMessage StoredMessage::encode(const Message& message) {
  StoredMessage stored{.header = message.header};
  REMORA_CHECK_LE(message.payload.size(), stored.payload.size());
  copy_bytes(message.payload, stored.payload.data());
  return stored;
}

Message StoredMessage::decode(DescriptorKeys keys, const DescriptorMap& descriptors) const {
  REMORA_CHECK_LE(header.payload_bytes, payload.size());
  Message message{.header = header};
  message.append(Bytes(payload).first(header.payload_bytes));
  for (uint64_t index = 0; index < keys.key_count; ++index) {
    if (SharedDescriptor descriptor = descriptors.find_descriptor(keys.first_key + index))
      message.descriptors.push_back(std::move(descriptor));
  }
  return message;
}

void ConfigurationLog::record_message(const StoredMessage& message, DescriptorKeys keys) {
  const RequestType type = message.header.type;
  const auto queue_index = std::to_integer<size_t>(message.payload.front());
  if (type == kGetRingBase)
    clear_entry(layout_.entries[get_entry_index(kSetRingKick, queue_index)]);
  if (get_rank(type) == kRankedTypes.size()) return erase_descriptors(keys);
  const size_t index = get_entry_index(type, queue_index);
  Layout::Entry& entry = layout_.entries[index];
  if (entry.keys.first_key == keys.first_key) return;
  clear_entry(entry);
  entry.message = message;
  entry.keys.key_count = keys.key_count;
  store_in_order(layout_.entry_count, std::max(layout_.entry_count, index + 1));
  store_in_order(entry.keys.first_key, keys.first_key);
}

std::vector<Message> ConfigurationLog::list_messages(bool has_started_guest) const {
  // kSetOwner and kGetConfig affect only the first start of the rings.
  const size_t first_index = has_started_guest ? get_rank(kSetFeatures) : 0;
  std::vector<Message> messages;
  for (size_t index = first_index; index < layout_.entry_count; ++index) {
    const auto& [keys, message] = layout_.entries.at(index);
    if (keys.first_key != 0) messages.push_back(message.decode(keys, descriptors_));
  }
  return messages;
}

void ConfigurationLog::clear_entry(Layout::Entry& entry) {
  const DescriptorKeys keys = entry.keys;
  store_in_order(entry.keys.first_key, 0);
  if (keys.first_key != 0) erase_descriptors(keys);
}

void ConfigurationLog::erase_descriptors(DescriptorKeys keys) {
  for (uint64_t index = 0; index < keys.key_count; ++index)
    descriptors_.erase_descriptor(keys.first_key + index);
}

}  // namespace remora::vhost
