#pragma once

#include <map>
#include <string>

#include "metadata/event_recorder.h"
#include "placement/state/host_table.h"

namespace remora::placement {

// Records an event when a host stops answering, and when it answers again.
class HostEventReporter {
 public:
  explicit HostEventReporter(metadata::EventRecorder& events) : events_(events) {}

  void handle_host_change(const HostView& host);

 private:
  metadata::EventRecorder& events_;
  // Lacks the hosts that this leader has never reached, since all hosts seem down to a new leader.
  std::map<std::string, bool> is_up_by_host_;
};

}  // namespace remora::placement
