#pragma once

#include <map>
#include <string>
#include <vector>

#include "placement/events/event_log.h"
#include "placement/state/host_table.h"

namespace remora::placement {

// Records an event when a host stops answering, and when it answers again. A new leader continues
// from each host's last event in the log.
class HostEventReporter {
 public:
  explicit HostEventReporter(EventLog& log) : log_(log) {}

  // Follows the leader's first poll of the registered hosts. Earlier changes are ignored.
  void start(const HostTable& hosts, std::vector<std::string> registered_names);
  void handle_host_change(const HostView& host);

 private:
  EventLog& log_;
  bool is_started_ = false;
  std::map<std::string, bool> is_up_by_host_;
  Lifetime lifetime_;
};

}  // namespace remora::placement
