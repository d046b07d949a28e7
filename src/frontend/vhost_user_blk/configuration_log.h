#pragma once

#include <map>
#include <vector>

#include "frontend/vhost_user_blk/message.h"

namespace remora::vhost {

// The messages that are in effect on a connection. Handling them gives a new Backend the same
// configuration, so a connection's state needs no format other than the protocol's.
class ConfigurationLog {
 public:
  // Call it for each message that the backend has handled.
  void record_message(Message message);
  // In an order in which they are valid.
  std::vector<Message> list_messages() const;

 private:
  // By the rank of the type, and the queue index.
  std::map<std::pair<size_t, uint8_t>, Message> messages_;
  bool has_enabled_ring_ = false;
};

}  // namespace remora::vhost
