#include "cli/client/volume_commands.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "base/status_macros.h"
#include "cli/client/diagnosis_output.h"
#include "cli/client/snapshot_commands.h"
#include "cli/client/volume_list_commands.h"
#include "client/volume_deletion.h"
#include "client/waiting.h"
#include "config/sizes.h"
#include "proto/host_control.pb.h"
#include "proto/volumes.pb.h"
#include "transfer/volume_growth.h"

namespace remora::cli {
namespace {

template <class Request>
Request make_request(const VolumeArguments& arguments) {
  Request request;
  request.set_name(arguments.name);
  if constexpr (requires { request.host(); }) request.set_host(arguments.host);
  if constexpr (requires { request.size_bytes(); }) request.set_size_bytes(arguments.size_bytes);
  if constexpr (requires { request.is_forced(); }) request.set_is_forced(arguments.is_forced);
  return request;
}

std::vector<std::string> get_replica_hosts(const proto::VolumeStatus& volume) {
  std::vector<std::string> hosts;
  for (const auto& member : volume.members()) {
    // A host can be listed twice: with a member on its lost store, and with one on its new store.
    if (member.role() != proto::ROLE_SPARE && std::ranges::count(hosts, member.host()) == 0) {
      hosts.push_back(member.host());
    }
  }
  return hosts;
}

Json make_read_counts_json(const proto::VolumeStatus& volume) {
  if (!volume.has_read_counts()) return nullptr;
  return {{"local", volume.read_counts().local()}, {"remote", volume.read_counts().remote()}};
}

template <class Value>
Json make_value_or_null(bool is_known, Value value) {
  return is_known ? Json(value) : Json();
}

std::string format_if_known(bool is_known, const std::string& text) {
  return is_known ? text : "unknown";
}

Json make_volume_json(const proto::VolumeStatus& volume) {
  Json members = Json::array();
  for (const auto& member : volume.members()) {
    members.push_back(
        {{"host", member.host()},
         {"role", get_member_role_name(member.role())},
         {"is_reachable", member.is_reachable()},
         {"completeness", make_value_or_null(member.has_completeness(), member.completeness())},
         {"damaged_chunk_count", member.damaged_chunk_count()},
         {"filled_bytes", member.filled_bytes()},
         {"filled_chunk_count", member.filled_chunk_count()}});
    members.back().update(make_diagnosis_json(member));
  }
  return {
      {"name", volume.name()},
      {"size_bytes", volume.size_bytes()},
      {"allocated_bytes",
       make_value_or_null(volume.has_allocated_bytes(), volume.allocated_bytes())},
      {"owner", make_string_or_null(volume.owner())},
      {"epoch", volume.epoch()},
      {"migration_destination", make_string_or_null(volume.migration_destination())},
      {"locality", make_value_or_null(volume.has_locality(), volume.locality())},
      {"min_durable_copies",
       make_value_or_null(volume.has_min_durable_copies(), volume.min_durable_copies())},
      {"replica_hosts", get_replica_hosts(volume)},
      {"wait_reason", make_string_or_null(volume.wait_reason())},
      {"read_counts", make_read_counts_json(volume)},
      {"limits", make_limits_json(volume.limits())},
      {"zones", format_zone_policy(volume.spreads_over_zones())},
      {"labels", make_labels_json(volume.labels())},
      {"serial", volume.serial()},
      {"parent", make_string_or_null(volume.parent())},
      {"is_flattening", volume.is_flattening()},
      {"vm",
       volume.has_vm() ? Json{{"name", volume.vm().name()}, {"uuid", volume.vm().uuid()}} : Json()},
      {"is_importing", volume.is_importing()},
      {"retained_bytes", make_value_or_null(volume.has_retained_bytes(), volume.retained_bytes())},
      {"snapshots", make_snapshots_json(volume.snapshots())},
      {"members", std::move(members)}};
}

// Rounds down, so that 100% means complete.
std::string format_percentage(double fraction) {
  return fmt::format("{:.1f}%", std::floor(fraction * 1000) / 10);
}

std::string format_volume(const proto::VolumeStatus& volume) {
  const bool is_attached = !volume.owner().empty();
  Table fields{{"Volume:", volume.name()},
               {"Size:", fmt::format("{} ({} allocated)", format_size(volume.size_bytes()),
                                     format_if_known(volume.has_allocated_bytes(),
                                                     format_size(volume.allocated_bytes())))},
               {"Owner:", is_attached ? volume.owner() : "none (detached)"},
               {"Epoch:", std::to_string(volume.epoch())},
               {"Durable copies:", format_if_known(volume.has_min_durable_copies(),
                                                   std::to_string(volume.min_durable_copies()))}};
  if (is_attached)
    fields.push_back({"Locality:", format_if_known(volume.has_locality(),
                                                   format_percentage(volume.locality()))});
  if (!volume.migration_destination().empty()) {
    fields.push_back({"Migrating to:", volume.migration_destination()});
  }
  if (const std::string limits = format_limits(volume.limits()); !limits.empty()) {
    fields.push_back({"Limits:", limits});
  }
  if (volume.spreads_over_zones()) fields.push_back({"Zones:", format_zone_policy(true)});
  if (!volume.labels().empty()) fields.push_back({"Labels:", absl::StrJoin(volume.labels(), ",")});
  if (!volume.serial().empty()) fields.push_back({"Serial:", volume.serial()});
  if (!volume.parent().empty())
    fields.push_back(
        {"Parent:", volume.parent() + (volume.is_flattening() ? " (flattening)" : "")});
  if (volume.has_vm()) fields.push_back({"VM:", volume.vm().name()});
  if (volume.is_importing()) fields.push_back({"Import:", "not finished"});
  if (!volume.wait_reason().empty()) fields.push_back({"Waiting:", volume.wait_reason()});
  add_diagnosis_rows(volume, fields);

  Table members{{"HOST", "ROLE", "REACHABLE", "COMPLETE", "FILLED", "DAMAGED CHUNKS", "WRITE",
                 "STORE WRITE", "STORE READ"}};
  for (const auto& member : volume.members()) {
    const bool has_copy = member.is_reachable() && member.role() != proto::ROLE_SPARE;
    members.push_back(
        {member.host(), get_member_role_name(member.role()), member.is_reachable() ? "yes" : "no",
         has_copy
             ? format_if_known(member.has_completeness(), format_percentage(member.completeness()))
             : "-",
         format_size(member.filled_bytes()), std::to_string(member.damaged_chunk_count()),
         format_latency(member.write_latency_ns()),
         format_latency(member.store_load().write_latency().recent_mean_ns()),
         format_latency(member.store_load().read_latency().recent_mean_ns())});
  }
  return format_table(fields) + "\n" + format_table(members) +
         (volume.snapshots().empty() ? "" : "\n" + format_snapshots(volume.snapshots()));
}

Output describe_volume(const proto::VolumeStatus& volume) {
  return {make_volume_json(volume), format_volume(volume)};
}

Output describe_attachment(const VolumeArguments& arguments, const proto::AttachmentInfo& info) {
  return {{{"name", arguments.name},
           {"owner", arguments.host},
           {"epoch", info.epoch()},
           {"nbd_uri", info.nbd_uri()},
           {"vhost_user_socket", make_string_or_null(info.vhost_user_socket())}},
          format_table({{"Volume:", arguments.name},
                        {"Owner:", arguments.host},
                        {"Epoch:", std::to_string(info.epoch())},
                        {"NBD URI:", info.nbd_uri()},
                        {"vhost-user socket:", info.vhost_user_socket()}})};
}

Output describe_completion(const VolumeArguments& arguments, std::string_view action) {
  return {{{"name", arguments.name}}, fmt::format("{} volume {}.\n", action, arguments.name)};
}

}  // namespace

const char* get_member_role_name(proto::Role role) {
  switch (role) {
    case proto::ROLE_FULL:
      return "full";
    case proto::ROLE_INCOMING:
      return "incoming";
    case proto::ROLE_SPARE:
      return "spare";
    default:
      return "unknown";
  }
}

CommandResult create_volume(PlacementClient& client, const VolumeArguments& arguments) {
  auto request = make_request<proto::CreateVolumeRequest>(arguments);
  request.set_spreads_over_zones(arguments.spreads_over_zones);
  request.mutable_labels()->Add(arguments.labels.begin(), arguments.labels.end());
  if (arguments.iops) request.mutable_limits()->set_iops(*arguments.iops);
  if (arguments.bytes_per_second) {
    request.mutable_limits()->set_bytes_per_second(*arguments.bytes_per_second);
  }
  const bool is_clone = !arguments.parent.volume().empty();
  if (is_clone) *request.mutable_parent() = arguments.parent;
  REMORA_ASSIGN_OR_RETURN(
      const auto volume,
      client.call_once(is_clone ? rpc::kCloneVolume : rpc::kCreateVolume, request));
  return describe_volume(volume);
}

CommandResult flatten_volume(PlacementClient& client, const VolumeArguments& arguments) {
  proto::VolumeUpdate update;
  update.set_name(arguments.name);
  update.set_starts_flatten(true);
  absl::Status status = client.call_idempotent(rpc::kFlattenVolume, update).status();
  if (absl::IsResourceExhausted(status)) {
    REMORA_ASSIGN_OR_RETURN(const uint64_t data_bytes, count_flatten_bytes(client, arguments.name));
    update.set_data_bytes(data_bytes);
    status = client.call_idempotent(rpc::kFlattenVolume, update).status();
  }
  REMORA_RETURN_IF_ERROR(status);
  constexpr Duration kStallTimeout = 5s;
  uint64_t allocated_bytes = 0;
  Instant progress_time = std::chrono::steady_clock::now();
  REMORA_RETURN_IF_ERROR(poll_until_done(std::nullopt, [&]() -> absl::StatusOr<std::string> {
    REMORA_ASSIGN_OR_RETURN(
        const auto volume,
        client.call_idempotent(rpc::kShowVolume,
                               make_request<proto::NamedVolumeRequest>(arguments)));
    if (volume.parent().empty()) return "";
    if (!volume.is_flattening())
      return absl::AbortedError(fmt::format(
          "volume '{}' is no longer being flattened; repeat the command", arguments.name));
    // The owner retries a damaged block indefinitely, and does not report it.
    if (std::exchange(allocated_bytes, volume.allocated_bytes()) != volume.allocated_bytes()) {
      progress_time = std::chrono::steady_clock::now();
    } else if (std::chrono::steady_clock::now() - progress_time >= kStallTimeout) {
      const absl::Status block_status = verify_first_inherited_block(client, arguments.name);
      if (absl::IsDataLoss(block_status)) {
        return absl::DataLossError(fmt::format(
            "{}; the flatten of volume '{}' continues once its guest has overwritten that block. "
            "`volume salvage` copies the rest",
            std::string(block_status.message()), arguments.name));
      }
      progress_time = std::chrono::steady_clock::now();
    }
    return fmt::format("Copying from {}: {} allocated{}{}", volume.parent(),
                       format_size(volume.allocated_bytes()),
                       volume.wait_reason().empty() ? "" : "; ", volume.wait_reason());
  }));
  return describe_completion(arguments, "Flattened");
}

CommandResult delete_volume(PlacementClient& client, const VolumeArguments& arguments) {
  const auto request = make_request<proto::NamedVolumeRequest>(arguments);
  REMORA_RETURN_IF_ERROR(request_volume_deletion(client, request));
  return describe_completion(arguments, "Deleted");
}

CommandResult attach_volume(PlacementClient& client, const VolumeArguments& arguments) {
  const auto request = make_request<proto::AttachVolumeRequest>(arguments);
  REMORA_ASSIGN_OR_RETURN(const auto info,
                          client.call_without_late_resend(rpc::kAttachVolume, request));
  return describe_attachment(arguments, info);
}

CommandResult detach_volume(PlacementClient& client, const VolumeArguments& arguments) {
  // Not idempotent: a second request could end an attachment that was made after the first.
  const auto request = make_request<proto::DetachVolumeRequest>(arguments);
  REMORA_RETURN_IF_ERROR(client.call_once(rpc::kDetachVolume, request).status());
  return describe_completion(arguments, "Detached");
}

CommandResult prepare_migration(PlacementClient& client, const VolumeArguments& arguments) {
  const auto request = make_request<proto::MigrateVolumeRequest>(arguments);
  REMORA_ASSIGN_OR_RETURN(const auto info,
                          client.call_without_late_resend(rpc::kPrepareMigration, request));
  return Output{{{"name", arguments.name},
                 {"migration_destination", arguments.host},
                 {"nbd_uri", info.nbd_uri()},
                 {"vhost_user_socket", make_string_or_null(info.vhost_user_socket())}},
                format_table({{"Volume:", arguments.name},
                              {"Migrating to:", arguments.host},
                              {"NBD URI:", info.nbd_uri()},
                              {"vhost-user socket:", info.vhost_user_socket()}})};
}

CommandResult migrate_volume(PlacementClient& client, const VolumeArguments& arguments) {
  const auto request = make_request<proto::MigrateVolumeRequest>(arguments);
  REMORA_ASSIGN_OR_RETURN(const auto info,
                          client.call_without_late_resend(rpc::kMigrateVolume, request));
  return describe_attachment(arguments, info);
}

CommandResult abort_migration(PlacementClient& client, const VolumeArguments& arguments) {
  const auto request = make_request<proto::NamedVolumeRequest>(arguments);
  REMORA_RETURN_IF_ERROR(client.call_once(rpc::kAbortMigration, request).status());
  return describe_completion(arguments, "Aborted the migration of");
}

CommandResult show_volume(PlacementClient& client, const VolumeArguments& arguments) {
  const auto request = make_request<proto::NamedVolumeRequest>(arguments);
  REMORA_ASSIGN_OR_RETURN(const auto volume, client.call_idempotent(rpc::kShowVolume, request));
  return describe_volume(volume);
}

CommandResult verify_volume(PlacementClient& client, const VolumeArguments& arguments) {
  // The duration grows with the volume. The channel's keepalives detect a dead service.
  const auto request = make_request<proto::NamedVolumeRequest>(arguments);
  proto::VerifyVolumeResponse result;
  const auto is_partial = [&] {
    return result.problems().empty() && result.hosts_size() < kCopyCount;
  };
  // A copy that is replaced during a verification is not compared.
  for (int attempt_count = 0; attempt_count < 2 && is_partial(); ++attempt_count) {
    REMORA_ASSIGN_OR_RETURN(result,
                            client.call_idempotent(rpc::kVerifyVolume, request, rpc::kNoTimeout));
  }
  const bool is_consistent = result.problems().empty();
  Output output{.json = {{"name", arguments.name},
                         {"is_consistent", is_consistent},
                         {"hosts", result.hosts()},
                         {"verified_bytes", result.verified_bytes()},
                         {"problems", result.problems()}}};
  if (is_partial()) {
    output.status = absl::UnavailableError(fmt::format(
        "volume {} has only {} of {} copies to compare, on {}; repeat this after its repair",
        arguments.name, result.hosts_size(), kCopyCount, absl::StrJoin(result.hosts(), ", ")));
  } else if (is_consistent) {
    output.text =
        fmt::format("The copies of volume {} on {} agree ({} compared).\n", arguments.name,
                    absl::StrJoin(result.hosts(), ", "), format_size(result.verified_bytes()));
  } else {
    output.status =
        absl::DataLossError(fmt::format("verification of volume {} failed:\n  {}", arguments.name,
                                        absl::StrJoin(result.problems(), "\n  ")));
  }
  return output;
}

}  // namespace remora::cli
