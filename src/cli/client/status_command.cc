#include "cli/client/status_command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include "cli/client/copy_commands.h"
#include "cli/client/progress_output.h"
#include "config/sizes.h"
#include "placement/control/conditions.h"
#include "placement/planning/copy_admission.h"

namespace remora::cli {
namespace {

using Host = proto::ClusterStatus::Host;

constexpr uint32_t kMaxRowsPerCode = 20;

double get_usage(uint64_t live_bytes, uint64_t capacity_bytes) {
  return static_cast<double>(live_bytes) /
         static_cast<double>(std::max<uint64_t>(capacity_bytes, 1));
}

void add_section(Output& output, const Table& rows) {
  if (rows.size() > 1) output.text += "\n" + format_table(rows);
}

void add_totals(Output& output, const proto::ClusterStatus& status) {
  uint64_t capacity_bytes = 0;
  uint64_t live_bytes = 0;
  uint64_t provisioned_bytes = 0;
  double max_usage = 0;
  for (const Host& host : status.hosts()) {
    capacity_bytes += host.capacity_bytes();
    live_bytes += host.live_bytes();
    provisioned_bytes += host.provisioned_bytes();
    max_usage = std::max(max_usage, get_usage(host.live_bytes(), host.capacity_bytes()));
  }
  const double mean_usage = get_usage(live_bytes, capacity_bytes);
  const auto up_count = std::ranges::count_if(status.hosts(), &Host::is_up);
  const std::string health =
      absl::AsciiStrToLower(absl::StripPrefix(proto::Health_Name(status.health()), "HEALTH_"));
  output.json = {
      {"health", health},
      {"host_count", status.hosts_size()},
      {"up_host_count", up_count},
      {"capacity_bytes", capacity_bytes},
      {"live_bytes", live_bytes},
      {"provisioned_bytes", provisioned_bytes},
      {"overcommit", status.overcommit()},
      {"max_overcommit", status.has_max_overcommit() ? Json(status.max_overcommit()) : Json()},
      {"fullest_host_ratio", live_bytes == 0 ? 1 : max_usage / mean_usage},
      {"volume_count", status.volume_count()},
      {"attached_volume_count", status.attached_volume_count()},
      {"degraded_volume_count", status.degraded_volume_count()},
      {"critical_volume_count", status.critical_volume_count()},
      {"maintenance_volume_count", status.maintenance_volume_count()}};
  const std::string space = fmt::format("{} of {} used ({:.0f}%); the fullest host is at {:.0f}%",
                                        format_size(live_bytes), format_size(capacity_bytes),
                                        mean_usage * 100, max_usage * 100);
  const std::string provisioned_share =
      fmt::format(" ({:.0f}% of the capacity)", get_usage(provisioned_bytes, capacity_bytes) * 100);
  output.text = format_table({
      {"Health:", health},
      {"Hosts:", fmt::format("{} of {} up", up_count, status.hosts_size())},
      {"Space:", capacity_bytes == 0 ? "unknown" : space},
      {"Provisioned:", format_size(provisioned_bytes) + " in all copies" +
                           (capacity_bytes == 0 ? "" : provisioned_share)},
      {"Overcommit:",
       fmt::format("{:.2f} of {}", status.overcommit(),
                   status.has_max_overcommit() ? fmt::format("at most {}", status.max_overcommit())
                                               : "unlimited")},
      {"Volumes:", fmt::format("{} ({} attached); {} critical, {} degraded, {} with a copy offline "
                               "for maintenance",
                               status.volume_count(), status.attached_volume_count(),
                               status.critical_volume_count(), status.degraded_volume_count(),
                               status.maintenance_volume_count())},
  });
}

void add_conditions(Output& output, const proto::ClusterStatus& status) {
  Json conditions = Json::array();
  Json counts = Json::object();
  Table rows{{"SEVERITY", "CONDITION", "SUBJECT", "MESSAGE"}};
  for (const proto::ClusterStatus::ConditionCount& entry : status.condition_counts()) {
    const std::string severity = placement::format_severity(entry.severity());
    counts[entry.code()] = entry.count();
    uint32_t row_count = 0;
    for (const proto::Condition& condition : status.conditions()) {
      if (condition.code() != entry.code()) continue;
      conditions.push_back(make_condition_json(condition));
      if (row_count == kMaxRowsPerCode) continue;
      rows.push_back({severity, entry.code(), format_subject(condition), condition.message()});
      ++row_count;
    }
    if (entry.count() > row_count) {
      rows.push_back(
          {severity, entry.code(), "-", fmt::format("{} not listed", entry.count() - row_count)});
    }
  }
  output.json["conditions"] = std::move(conditions);
  output.json["condition_counts"] = std::move(counts);
  add_section(output, rows);
}

// Omits the hosts that are plainly in service.
void add_hosts(Output& output, const proto::ClusterStatus& status) {
  Json& hosts = output.json["hosts"] = Json::array();
  Table rows{{"HOST", "DOMAIN", "STATE"}};
  for (const Host& host : status.hosts()) {
    const bool is_drained = std::ranges::any_of(status.drains(), [&](const auto& drain) {
      return drain.is_complete() && drain.host() == host.name();
    });
    const std::string state = format_host_state(host, is_drained, host.failed_store_count() != 0);
    if (state == "up") continue;
    rows.push_back({host.name(), host.domain(),
                    state + (host.is_safe_to_reboot() && host.is_up() ? ", safe to reboot" : "")});
    hosts.push_back({{"name", host.name()},
                     {"domain", host.domain()},
                     {"is_up", host.is_up()},
                     {"is_draining", host.is_draining()},
                     {"is_retiring", host.is_retiring()},
                     {"maintenance", make_maintenance_json(host.maintenance())},
                     {"failed_store_count", host.failed_store_count()},
                     {"is_safe_to_reboot", host.is_safe_to_reboot()}});
  }
  add_section(output, rows);
}

// The text has them among the conditions.
void add_volumes_at_risk(Output& output, const proto::ClusterStatus& status) {
  Json& volumes = output.json["volumes_at_risk"] = Json::array();
  for (const proto::ClusterStatus::VolumeAtRisk& volume : status.volumes_at_risk()) {
    volumes.push_back({{"name", volume.name()},
                       {"online_copies", volume.online_copies()},
                       {"is_stalled", volume.is_stalled()},
                       {"reason", volume.reason()}});
  }
}

void add_copies(Output& output, const proto::ClusterStatus& status) {
  Json& copies = output.json["copies"] = Json::object();
  Table rows{{"COPIES", "RUNNING", "WAITING", "PROGRESS"}};
  for (const proto::ClusterStatus::Copies& entry : status.copies()) {
    const std::string purpose = placement::format_copy_purpose(entry.purpose());
    copies[purpose] = {{"running_count", entry.running_count()},
                       {"waiting_count", entry.waiting_count()}};
    copies[purpose].update(make_progress_json(entry.progress()));
    if (entry.progress().remaining_volume_count() == 0) continue;
    rows.push_back({purpose, std::to_string(entry.running_count()),
                    std::to_string(entry.waiting_count()), format_progress(entry.progress())});
  }
  add_section(output, rows);
  output.json["copy_limits"] = make_copy_limits_json(status.copy_limits());
  const std::string limits = format_copy_limits(status.copy_limits());
  if (!limits.empty()) output.text += "\nCopying: " + limits + "\n";
}

void add_drains(Output& output, const proto::ClusterStatus& status) {
  Json& drains = output.json["drains"] = Json::array();
  std::string text;
  for (const proto::DrainStatus& drain : status.drains()) {
    drains.push_back(make_drain_json(drain));
    if (!drain.is_complete()) text += format_drain(drain) + "\n";
  }
  if (!text.empty()) output.text += "\nDRAINS\n" + text;
}

}  // namespace

CommandResult show_status(PlacementClient& client) {
  proto::ClusterStatusRequest request;
  request.set_awaits_reports(true);
  REMORA_ASSIGN_OR_RETURN(const proto::ClusterStatus status,
                          client.call_idempotent(rpc::kGetClusterStatus, request));
  Output output;
  add_totals(output, status);
  add_conditions(output, status);
  add_hosts(output, status);
  add_volumes_at_risk(output, status);
  add_copies(output, status);
  add_drains(output, status);
  return output;
}

}  // namespace remora::cli
