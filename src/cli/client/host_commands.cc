#include "cli/client/host_commands.h"

#include <fmt/core.h>

#include "base/status_macros.h"
#include "cli/client/progress_output.h"
#include "client/waiting.h"
#include "config/sizes.h"
#include "proto/host_control.pb.h"

namespace remora::cli {
namespace {

absl::Status set_host_draining(PlacementClient& client, const std::string& host, bool is_draining) {
  proto::SetHostDrainingRequest request;
  request.set_host(host);
  request.set_is_draining(is_draining);
  return client.call_without_late_resend(rpc::kSetHostDraining, request).status();
}

absl::StatusOr<proto::ListHostsResponse> list_current_hosts(PlacementClient& client,
                                                            const std::string& host) {
  return client.list_hosts(host, /*awaits_reports=*/true);
}

absl::Status wait_until_drained(PlacementClient& client, const HostArguments& arguments) {
  return poll_until_done(arguments.timeout, [&]() -> absl::StatusOr<std::string> {
    REMORA_ASSIGN_OR_RETURN(const auto response, list_current_hosts(client, arguments.name));
    const proto::HostStatus& host = response.hosts(0);
    if (!host.is_draining()) return absl::AbortedError("host " + host.name() + " was undrained");
    return host.drain().is_complete() ? "" : format_drain(host.drain());
  });
}

Json make_stores_json(const proto::HostStatus& host) {
  Json stores = Json::array();
  for (const proto::StoreReport& store : host.stores()) {
    stores.push_back({{"id", store.id() == 0 ? Json() : Json(fmt::format("{:016x}", store.id()))},
                      {"path", store.path()},
                      {"failure", make_string_or_null(store.failure())},
                      {"is_missing", store.is_missing()},
                      {"capacity_bytes", store.capacity_bytes()},
                      {"live_bytes", store.live_bytes()},
                      {"available_bytes", store.available_bytes()},
                      {"is_unresponsive", store.is_unresponsive()}});
  }
  return stores;
}

Json make_host_json(const proto::HostStatus& host) {
  return {{"name", host.name()},
          {"domain", host.domain()},
          {"zone", make_string_or_null(host.zone())},
          {"is_up", host.is_up()},
          {"is_draining", host.is_draining()},
          {"store_failure", make_string_or_null(host.store_failure())},
          {"capacity_bytes", host.capacity_bytes()},
          {"live_bytes", host.live_bytes()},
          {"provisioned_bytes", host.provisioned_bytes()},
          {"replica_count", host.replica_count()},
          {"attached_volumes", host.attached_volumes()},
          {"drain_wait_reasons", host.drain_wait_reasons()},
          {"drain", host.has_drain() ? make_drain_json(host.drain()) : Json()},
          {"is_retiring", host.is_retiring()},
          {"maintenance", make_maintenance_json(host.maintenance())},
          {"stores", make_stores_json(host)}};
}

std::string format_stores(const proto::HostStatus& host, bool includes_healthy) {
  std::string text;
  for (const proto::StoreReport& store : host.stores()) {
    if (store.failure().empty() && !store.is_unresponsive() && !includes_healthy) continue;
    const std::string usage = fmt::format("{} of {} used{}", format_size(store.live_bytes()),
                                          format_size(store.capacity_bytes()),
                                          store.is_unresponsive() ? ", unresponsive" : "");
    text += fmt::format("{}: store {}: {}\n", host.name(), store.path(),
                        store.failure().empty() ? usage : store.failure());
  }
  return text;
}

CommandResult run_store_command(PlacementClient& client, const HostArguments& arguments,
                                const rpc::Method<proto::StoreRequest, proto::Empty>& method,
                                std::string_view outcome) {
  proto::StoreRequest request;
  request.set_host(arguments.name);
  request.set_store(arguments.store);
  request.set_is_forced(arguments.accepts_data_loss);
  REMORA_RETURN_IF_ERROR(client.call_once(method, request).status());
  return Output{
      {{"name", arguments.name}, {"store", arguments.store}},
      fmt::format("Store {} of host {} is {}.\n", arguments.store, arguments.name, outcome)};
}

// Adds one entry for each VM of `plan` with a volume in the output's "detached_volumes".
void add_destinations(const proto::MaintenancePlan& plan, Output& output) {
  const std::set<std::string> detached_volumes = output.json["detached_volumes"];
  Json& destinations = output.json["destinations"] = Json::array();
  for (const proto::MaintenancePlan::Batch& batch : plan.batches()) {
    for (const proto::MaintenancePlan::Move& move : batch.moves()) {
      if (!detached_volumes.contains(move.volume())) continue;
      if (destinations.empty() || destinations.back()["vm_uuid"] != move.vm_uuid()) {
        destinations.push_back(
            {{"vm_uuid", move.vm_uuid().empty() ? Json() : Json(move.vm_uuid())},
             {"host", move.destination().empty() ? Json() : Json(move.destination())},
             {"has_copies", true},
             {"volumes", Json::array()}});
      }
      destinations.back()["volumes"].push_back(move.volume());
      if (!move.has_copy()) destinations.back()["has_copies"] = false;
    }
  }
  for (const Json& entry : destinations) {
    const std::vector<std::string> volumes = entry["volumes"];
    output.text += entry["host"].is_null()
                       ? fmt::format("No host can take the VM of {}.\n", fmt::join(volumes, ", "))
                       : fmt::format("Start the VM of {} on {}{}.\n", fmt::join(volumes, ", "),
                                     entry["host"].get<std::string>(),
                                     entry["has_copies"] == true ? ", which has its data" : "");
  }
}

}  // namespace

CommandResult drain_host(PlacementClient& client, const HostArguments& arguments) {
  REMORA_RETURN_IF_ERROR(set_host_draining(client, arguments.name, true));
  if (arguments.waits) REMORA_RETURN_IF_ERROR(wait_until_drained(client, arguments));
  return Output{{{"name", arguments.name}, {"is_draining", true}},
                fmt::format("Host {} is {}.\n", arguments.name,
                            arguments.waits ? "drained and holds no replica" : "draining")};
}

CommandResult undrain_host(PlacementClient& client, const HostArguments& arguments) {
  REMORA_RETURN_IF_ERROR(set_host_draining(client, arguments.name, false));
  return Output{{{"name", arguments.name}, {"is_draining", false}},
                fmt::format("Host {} is not draining.\n", arguments.name)};
}

CommandResult fence_host(PlacementClient& client, const HostArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const auto listing, list_current_hosts(client, arguments.name));
  const proto::HostStatus& host = listing.hosts(0);
  if ((host.is_up() || host.is_incompatible()) && !arguments.fences_running_host) {
    return absl::FailedPreconditionError(fmt::format(
        "host '{}' is up{}, or use --force to take their disks from them", host.name(),
        host.is_up() ? "; migrate its VMs"
                     : ", and its VMs run on another release; activate this one there"));
  }
  auto names = host.attached_volumes();
  names.MergeFrom(host.unsettled_volumes());
  std::vector<proto::DetachVolumeRequest> requests;
  for (const std::string& name : names) {
    proto::DetachVolumeRequest& request = requests.emplace_back();
    request.set_name(name);
    request.set_host(host.name());
    request.set_is_forced(true);
  }
  // The plan lists only attached volumes. Its failure must not prevent the fence.
  proto::PlanMaintenanceRequest plan_request;
  plan_request.add_hosts(host.name());
  const auto plan = client.call_once(rpc::kPlanMaintenance, plan_request);
  REMORA_ASSIGN_OR_RETURN(const auto responses,
                          client.call_each_once(rpc::kDetachVolume, requests));
  Output output{{{"name", host.name()}, {"detached_volumes", Json::array()}}, ""};
  Json& detached_volumes = output.json["detached_volumes"];
  size_t volume_count = 0;
  for (size_t index = 0; index < requests.size(); ++index) {
    const absl::Status& status = responses[index].status();
    if (status.ok() && responses[index]->is_attachment_kept()) continue;
    ++volume_count;
    if (status.ok()) {
      detached_volumes.push_back(requests[index].name());
    } else {
      output.text +=
          fmt::format("Volume {}: {}\n", requests[index].name(), std::string(status.message()));
      output.status.Update(status);
    }
  }
  output.text += fmt::format("Detached {} of {} from host {}.\n", detached_volumes.size(),
                             format_count(volume_count, "volume"), host.name());
  add_destinations(plan.value_or(proto::MaintenancePlan()), output);
  if (!plan.ok())
    output.text += fmt::format("No destinations: {}\n", std::string(plan.status().message()));
  if (!output.status.ok()) return output;
  proto::NamedHostRequest request;
  request.set_host(host.name());
  const absl::Status status = client.call_idempotent(rpc::kCheckFence, request).status();
  if (status.ok()) return output;
  output.status = {status.code(), fmt::format("host '{}' may not be fenced: {}", host.name(),
                                              std::string(status.message()))};
  return output;
}

CommandResult discard_store(PlacementClient& client, const HostArguments& arguments) {
  return run_store_command(client, arguments, rpc::kDiscardStore, "declared lost");
}

CommandResult readmit_store(PlacementClient& client, const HostArguments& arguments) {
  return run_store_command(client, arguments, rpc::kReadmitStore, "returning to service");
}

CommandResult list_hosts(PlacementClient& client, const HostArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const auto response, list_current_hosts(client, arguments.name));
  Json hosts = Json::array();
  Table rows{{"HOST", "DOMAIN", "STATE", "USED", "CAPACITY", "REPLICAS", "ATTACHED"}};
  const bool has_zones =
      std::ranges::any_of(response.hosts(), [](const auto& host) { return !host.zone().empty(); });
  if (has_zones) rows.back().emplace_back("ZONE");
  std::string notes;
  for (const proto::HostStatus& host : response.hosts()) {
    hosts.push_back(make_host_json(host));
    rows.push_back(
        {host.name(), host.domain(),
         format_host_state(host, host.drain().is_complete(), !host.store_failure().empty()),
         format_size(host.live_bytes()), format_size(host.capacity_bytes()),
         std::to_string(host.replica_count()), std::to_string(host.attached_volumes_size())});
    if (has_zones) rows.back().push_back(host.zone().empty() ? "-" : host.zone());
    notes += format_stores(host, /*includes_healthy=*/!arguments.name.empty());
    if (host.has_drain() && !host.drain().is_complete()) notes += format_drain(host.drain()) + "\n";
  }
  return Output{{{"hosts", std::move(hosts)}},
                format_table(rows) + (notes.empty() ? "" : "\n" + notes)};
}

}  // namespace remora::cli
