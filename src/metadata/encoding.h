// A stored value is a format version, a CRC32C and a protobuf message.
#pragma once

#include <absl/status/statusor.h>
#include <google/protobuf/message_lite.h>

#include <string>

#include "io/key_value_store.h"

namespace remora::metadata {

std::string encode_value(const google::protobuf::MessageLite& message);

// Fails with kNotFound if the key does not exist, and with kDataLoss if its value is malformed.
absl::Status decode_value_into(const KeyValue& entry, google::protobuf::MessageLite& message);

template <class Message>
absl::StatusOr<Message> decode_value(const KeyValue& entry) {
  Message message;
  if (absl::Status status = decode_value_into(entry, message); !status.ok()) return status;
  return message;
}

template <class Message>
struct Versioned {
  Message record;
  Revision revision = 0;
};

template <class Message>
absl::StatusOr<Versioned<Message>> decode_versioned(const KeyValue& entry) {
  absl::StatusOr<Message> record = decode_value<Message>(entry);
  if (!record.ok()) return record.status();
  return Versioned<Message>{*std::move(record), entry.revision};
}

}  // namespace remora::metadata
