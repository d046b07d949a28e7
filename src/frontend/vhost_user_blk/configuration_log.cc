#include "frontend/vhost_user_blk/configuration_log.h"

#include <array>

namespace remora::vhost {
namespace {

using enum RequestType;

// Those from kSetRingSize on apply to one queue, whose index is the first byte of the payload.
constexpr std::array kRankedTypes{
    kGetConfig,         kSetFeatures,   kSetStatus,   kSetBackendChannel, kSetMemoryTable,
    kSetInflightRegion, kSetLogBase,    kSetRingSize, kSetRingBase,       kSetRingAddresses,
    kSetRingCall,       kSetRingEnable, kSetRingKick};

size_t get_rank(RequestType type) {
  return std::ranges::find(kRankedTypes, type) - kRankedTypes.begin();
}

}  // namespace

void ConfigurationLog::record_message(Message message) {
  const size_t rank = get_rank(message.header.type);
  const uint8_t queue_index =
      rank < get_rank(kSetRingSize) ? 0 : message.parse<uint8_t>().value_or(0);
  if (message.header.type == kGetRingBase) {
    messages_.erase({get_rank(kSetRingKick), queue_index});
  } else if (rank < kRankedTypes.size()) {
    messages_[{rank, queue_index}] = std::move(message);
  }
  // A reading of the configuration matters only until the first start.
  has_enabled_ring_ |= rank == get_rank(kSetRingEnable);
  if (has_enabled_ring_) messages_.erase({get_rank(kGetConfig), 0});
}

std::vector<Message> ConfigurationLog::list_messages() const {
  std::vector<Message> messages;
  messages.reserve(messages_.size());
  for (const auto& [key, message] : messages_) messages.push_back(message);
  return messages;
}

}  // namespace remora::vhost
