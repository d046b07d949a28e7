#include "cli/client/volume_list_commands.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <array>

#include "base/status_macros.h"
#include "cli/client/progress_output.h"
#include "config/sizes.h"
#include "proto/volumes.pb.h"

namespace remora::cli {
namespace {

// By proto::VolumeState.
constexpr std::array kStateNames{"", "detached", "attached", "migrating", "importing"};
static_assert(kStateNames.size() == proto::VolumeState_ARRAYSIZE);

const char* get_state_name(proto::VolumeState state) {
  return proto::VolumeState_IsValid(state) ? kStateNames.at(state) : "unknown";
}

Json make_summary_json(const proto::VolumeSummary& volume) {
  Json json;
  json["name"] = volume.name();
  json["size_bytes"] = volume.size_bytes();
  json["state"] = get_state_name(volume.state());
  json["owner"] = make_string_or_null(volume.owner());
  json["epoch"] = volume.epoch();
  json["migration_destination"] = make_string_or_null(volume.migration_destination());
  json["replica_hosts"] = volume.replica_hosts();
  json["online_copies"] = volume.online_copies();
  json["is_local"] = volume.is_local();
  json["condition"] = volume.has_condition() ? make_condition_json(volume.condition()) : Json();
  json["zones"] = format_zone_policy(volume.spreads_over_zones());
  json["limits"] = make_limits_json(volume.limits());
  json["labels"] = make_labels_json(volume.labels());
  json["vm_name"] = make_string_or_null(volume.vm_name());
  return json;
}

std::vector<std::string> make_summary_row(const proto::VolumeSummary& volume) {
  std::string owner = volume.owner().empty() ? "-" : volume.owner();
  if (!volume.migration_destination().empty()) owner += ">" + volume.migration_destination();
  const char* const locality = volume.is_local() ? "yes" : "no";
  return {volume.name(),
          format_size(volume.size_bytes()),
          get_state_name(volume.state()) +
              (volume.has_condition() ? " (" + volume.condition().code() + ")" : ""),
          std::move(owner),
          volume.owner().empty() ? "-" : locality,
          std::to_string(volume.online_copies()),
          absl::StrJoin(volume.replica_hosts(), ","),
          volume.vm_name().empty() ? "-" : volume.vm_name(),
          volume.labels().empty() ? "-" : absl::StrJoin(volume.labels(), ","),
          format_limits(volume.limits())};
}

}  // namespace

std::vector<std::string> list_state_names() { return {kStateNames.begin() + 1, kStateNames.end()}; }

Json make_limits_json(const proto::IoLimits& limits) {
  Json json;
  json["iops"] = limits.iops() == 0 ? Json() : Json(limits.iops());
  json["bytes_per_second"] =
      limits.bytes_per_second() == 0 ? Json() : Json(limits.bytes_per_second());
  return json;
}

std::string format_limits(const proto::IoLimits& limits) {
  std::vector<std::string> parts;
  if (limits.iops() != 0) parts.push_back(fmt::format("{} IOPS", limits.iops()));
  if (limits.bytes_per_second() != 0)
    parts.push_back(format_size(limits.bytes_per_second()) + "/s");
  return absl::StrJoin(parts, ", ");
}

Json make_labels_json(const metadata::Labels& labels) {
  Json json = Json::object();
  for (const std::string& label : labels) {
    const size_t separator_index = label.find('=');
    json[label.substr(0, separator_index)] = label.substr(separator_index + 1);
  }
  return json;
}

absl::Status add_allocated_bytes(PlacementClient& client, Json& volumes, Table& table) {
  table[0].insert(table[0].begin() + 2, "ALLOCATED");
  for (size_t index = 0; index < volumes.size(); ++index) {
    proto::NamedVolumeRequest request;
    request.set_name(volumes[index]["name"].get<std::string>());
    const auto volume = client.call_idempotent(rpc::kShowVolume, request);
    if (!volume.ok() && !absl::IsNotFound(volume.status())) return volume.status();
    const bool is_known = volume.ok() && volume->has_allocated_bytes();
    volumes[index]["allocated_bytes"] = is_known ? Json(volume->allocated_bytes()) : Json();
    auto& row = table[index + 1];
    row.insert(row.begin() + 2, is_known ? format_size(volume->allocated_bytes()) : "unknown");
  }
  return absl::OkStatus();
}

CommandResult list_volumes(PlacementClient& client, const VolumeFilter& filter) {
  proto::ListVolumesRequest request;
  request.set_name_prefix(filter.name_prefix);
  request.set_owner(filter.owner);
  request.set_member_host(filter.member_host);
  request.set_state(static_cast<proto::VolumeState>(std::ranges::find(kStateNames, filter.state) -
                                                    kStateNames.begin()));
  request.set_is_degraded(filter.is_degraded);
  request.mutable_label_selectors()->Add(filter.label_selectors.begin(),
                                         filter.label_selectors.end());
  Json volumes = Json::array();
  Table rows{{"NAME", "SIZE", "STATE", "OWNER", "LOCAL", "COPIES", "REPLICA HOSTS", "VM", "LABELS",
              "LIMITS"}};
  do {
    REMORA_ASSIGN_OR_RETURN(const auto page, client.call_idempotent(rpc::kListVolumes, request));
    for (const proto::VolumeSummary& volume : page.volumes()) {
      volumes.push_back(make_summary_json(volume));
      rows.push_back(make_summary_row(volume));
    }
    request.set_start_after(page.next_start_after());
  } while (!request.start_after().empty());
  if (filter.shows_allocated_bytes)
    REMORA_RETURN_IF_ERROR(add_allocated_bytes(client, volumes, rows));
  Output output{.text = format_table(rows)};
  output.json["volumes"] = std::move(volumes);
  return output;
}

CommandResult resize_volume(PlacementClient& client, const VolumeArguments& arguments) {
  proto::VolumeUpdate update;
  update.set_name(arguments.name);
  update.set_size_bytes(arguments.size_bytes);
  REMORA_ASSIGN_OR_RETURN(const auto volume, client.call_idempotent(rpc::kResizeVolume, update));
  return Output{make_summary_json(volume), fmt::format("Volume {} has {}.\n", volume.name(),
                                                       format_size(volume.size_bytes()))};
}

CommandResult place_volume(PlacementClient& client, const VolumeArguments& arguments) {
  proto::VolumeUpdate update;
  update.set_name(arguments.name);
  update.set_spreads_over_zones(arguments.spreads_over_zones);
  REMORA_ASSIGN_OR_RETURN(const auto volume,
                          client.call_without_late_resend(rpc::kPlaceVolume, update));
  return Output{make_summary_json(volume),
                fmt::format("The copies of volume {} will {}.\n", volume.name(),
                            volume.spreads_over_zones() ? "spread over the zones"
                                                        : "follow its VM into one zone")};
}

CommandResult label_volume(PlacementClient& client, const VolumeArguments& arguments) {
  proto::VolumeUpdate update;
  update.set_name(arguments.name);
  update.mutable_added_labels()->Add(arguments.labels.begin(), arguments.labels.end());
  update.mutable_removed_label_keys()->Add(arguments.removed_label_keys.begin(),
                                           arguments.removed_label_keys.end());
  REMORA_ASSIGN_OR_RETURN(const auto volume,
                          client.call_without_late_resend(rpc::kLabelVolume, update));
  return Output{
      make_summary_json(volume),
      fmt::format("Volume {} has {}.\n", volume.name(),
                  volume.labels().empty() ? "no label" : absl::StrJoin(volume.labels(), ","))};
}

CommandResult limit_volume(PlacementClient& client, const VolumeArguments& arguments) {
  if (!arguments.iops && !arguments.bytes_per_second) {
    return absl::InvalidArgumentError("expected --iops, --bandwidth or both");
  }
  proto::VolumeUpdate update;
  update.set_name(arguments.name);
  if (arguments.iops) update.set_iops(*arguments.iops);
  if (arguments.bytes_per_second) update.set_bytes_per_second(*arguments.bytes_per_second);
  REMORA_ASSIGN_OR_RETURN(const auto volume,
                          client.call_without_late_resend(rpc::kLimitVolume, update));
  const std::string limits = format_limits(volume.limits());
  return Output{make_summary_json(volume),
                fmt::format("Volume {} is {}.\n", volume.name(),
                            limits.empty() ? "not limited" : "limited to " + limits)};
}

}  // namespace remora::cli
