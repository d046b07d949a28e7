#pragma once

#include <google/protobuf/message.h>

#include <string>

#include "metadata/event_recorder.h"

namespace remora::placement {

// The event of one command. It is recorded at the start with an unknown outcome, so that the log
// names the sender even if this instance stops before the command ends.
class CommandEvent {
 public:
  // The fields `name` and `host` of `request` become the event's volume and host, and its other
  // fields that are set, except for internal ids and a VM, become the detail.
  CommandEvent(metadata::EventRecorder& recorder, std::string actor, std::string command,
               const google::protobuf::Message& request);

  void record_outcome(const absl::Status& status);

 private:
  metadata::EventRecorder* recorder_;
  proto::Event event_;
  std::string key_;
};

}  // namespace remora::placement
