// Text and JSON for the messages that several commands print.
#pragma once

#include <string>

#include "os/command_output.h"
#include "proto/maintenance.pb.h"

namespace remora::cli {

using VolumeReasons = google::protobuf::RepeatedPtrField<proto::VolumeReason>;

// As in "12 volumes and 1.5 TiB left, 800 MiB/s, about 32m46s".
std::string format_progress(const proto::Progress& progress);
// Starts each entry with a newline. `total_count` may exceed the entries.
std::string format_volume_reasons(const VolumeReasons& reasons, uint32_t total_count);
// Starts each reason for which a host is not ready with a newline.
std::string format_blockers(const proto::HostReadiness& readiness);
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
