// Text and JSON for the messages that several commands print.
#pragma once

#include <string>

#include "client/progress_text.h"
#include "os/command_output.h"
#include "proto/maintenance.pb.h"

namespace remora::cli {

// The host's name, its progress, and a further line for each volume that is stuck.
std::string format_drain(const proto::DrainStatus& drain);

Json make_progress_json(const proto::Progress& progress);
Json make_volume_reasons_json(const VolumeReasons& reasons);
Json make_drain_json(const proto::DrainStatus& drain);
// As in "cluster", "host a", "store a:/data" or "volume db".
std::string format_subject(const proto::Condition& condition);
Json make_condition_json(const proto::Condition& condition);
// Returns "requested", "granted" or null.
Json make_maintenance_json(proto::MaintenanceState state);

// As in "down, maintenance granted". `Host` is HostStatus or ClusterStatus::Host.
template <class Host>
std::string format_host_state(const Host& host, bool is_drained, bool has_failed_store) {
  std::string state = host.is_up() ? "up" : "down";
  if (host.is_retiring()) {
    state += ", retiring";
  } else if (host.is_draining()) {
    state += is_drained ? ", drained" : ", draining";
  }
  if (const Json maintenance = make_maintenance_json(host.maintenance()); !maintenance.is_null()) {
    state += ", maintenance " + maintenance.get<std::string>();
  }
  if (has_failed_store) state += ", store failed";
  return state;
}

}  // namespace remora::cli
