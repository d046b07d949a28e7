#include "cli/client/maintenance_commands.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include "cli/client/progress_output.h"
#include "client/waiting.h"
#include "config/sizes.h"

namespace remora::cli {
namespace {

// What follows the host's name while a command waits, and in its result.
struct WaitMessages {
  const char* waiting;
  const char* finished;
};

Json make_readiness_json(const std::string& host, const proto::HostReadiness& readiness) {
  return {{"name", host},
          {"is_ready", readiness.is_ready()},
          {"control_plane_risk", make_string_or_null(readiness.control_plane_risk())},
          {"blocking_volume_count", readiness.blocking_volume_count()},
          {"blocking_volumes", make_volume_reasons_json(readiness.blocking_volumes())}};
}

template <class Request>
absl::StatusOr<proto::HostReadiness> send_first_request(
    PlacementClient& client, const rpc::Method<Request, proto::HostReadiness>& method,
    const Request& request) {
  absl::StatusOr<proto::HostReadiness> readiness = client.call_without_late_resend(method, request);
  if constexpr (std::is_same_v<Request, proto::StartMaintenanceRequest>) {
    // A poll succeeds only if a request is recorded, but does not compare max_downtime_seconds.
    if (rpc::has_unknown_outcome(readiness.status()) && request.max_downtime_seconds() == 0) {
      Request poll_request = request;
      poll_request.set_is_repeated(true);
      if (auto result = client.call_idempotent(method, poll_request); result.ok()) return result;
    }
  }
  return readiness;
}

template <class Request>
CommandResult wait_until_ready(PlacementClient& client, const HostArguments& arguments,
                               const rpc::Method<Request, proto::HostReadiness>& method,
                               Request request, WaitMessages messages) {
  request.set_host(arguments.name);
  REMORA_ASSIGN_OR_RETURN(proto::HostReadiness readiness,
                          send_first_request(client, method, request));
  absl::Status status = poll_until_done(arguments.timeout, [&]() -> absl::StatusOr<std::string> {
    if (request.is_repeated()) {
      REMORA_ASSIGN_OR_RETURN(readiness, client.call_idempotent(method, request));
    }
    request.set_is_repeated(true);
    if (readiness.is_ready()) return "";
    return fmt::format("{} {}{}", arguments.name, messages.waiting, format_blockers(readiness));
  });
  if (!status.ok() && !absl::IsDeadlineExceeded(status)) return status;
  return Output{make_readiness_json(arguments.name, readiness),
                status.ok() ? fmt::format("Host {} {}.\n", arguments.name, messages.finished) : "",
                status};
}

CommandResult end_maintenance(PlacementClient& client, const HostArguments& arguments) {
  proto::NamedHostRequest request;
  request.set_host(arguments.name);
  if (arguments.waits) {
    return wait_until_ready(
        client, arguments, rpc::kEndMaintenance, request,
        {"is not yet up with all its copies complete", "is out of maintenance, and has caught up"});
  }
  REMORA_ASSIGN_OR_RETURN(const proto::HostReadiness readiness,
                          client.call_without_late_resend(rpc::kEndMaintenance, request));
  return Output{make_readiness_json(arguments.name, readiness),
                fmt::format("Host {} is out of maintenance.\n", arguments.name)};
}

std::string describe_copy(const proto::MaintenancePlan::Move& move) {
  if (move.destination().empty()) return "no host can take it";
  return move.has_copy() ? "present" : "copies " + format_size(move.copy_bytes());
}

using Moves = google::protobuf::RepeatedPtrField<proto::MaintenancePlan::Move>;

void add_move_rows(Table& rows, const char* phase, const Moves& moves) {
  for (const proto::MaintenancePlan::Move& move : moves) {
    rows.push_back({phase, move.volume(), move.source(),
                    move.destination().empty() ? "-" : move.destination(), describe_copy(move)});
  }
}

std::string format_batch(size_t number, const proto::MaintenancePlan::Batch& batch) {
  Table rows{{"  WHEN", "VOLUME", "FROM", "TO", "COPY"}};
  add_move_rows(rows, "  before", batch.moves());
  add_move_rows(rows, "  after", batch.return_moves());
  return fmt::format("Batch {}: {}\n{}\n", number, absl::StrJoin(batch.hosts(), " "),
                     batch.moves().empty() ? "" : format_table(rows));
}

Json make_moves_json(const Moves& moves) {
  Json json = Json::array();
  for (const proto::MaintenancePlan::Move& move : moves) {
    json.push_back({{"volume", move.volume()},
                    {"source", move.source()},
                    {"destination", make_string_or_null(move.destination())},
                    {"has_copy", move.has_copy()},
                    {"copy_bytes", move.copy_bytes()}});
  }
  return json;
}

}  // namespace

CommandResult change_maintenance(PlacementClient& client, const HostArguments& arguments) {
  if (arguments.ends_maintenance) return end_maintenance(client, arguments);
  proto::StartMaintenanceRequest request;
  request.set_max_downtime_seconds(
      std::chrono::ceil<std::chrono::seconds>(arguments.max_downtime).count());
  request.set_allows_attached_volumes(arguments.allows_attached_volumes);
  request.set_allows_control_plane_outage(arguments.allows_control_plane_outage);
  const std::vector<std::string>& endpoints = client.get_config().placement_endpoints;
  request.mutable_placement_endpoints()->Add(endpoints.begin(), endpoints.end());
  return wait_until_ready(client, arguments, rpc::kStartMaintenance, request,
                          {"must not go down yet", "is in maintenance, and may go down"});
}

CommandResult remove_host(PlacementClient& client, const HostArguments& arguments) {
  return wait_until_ready(client, arguments, rpc::kRemoveHost, proto::NamedHostRequest(),
                          {"still holds replicas", "is removed; stop and disable its daemon"});
}

CommandResult plan_maintenance(PlacementClient& client, const HostArguments& arguments) {
  proto::PlanMaintenanceRequest request;
  request.mutable_hosts()->Add(arguments.planned_hosts.begin(), arguments.planned_hosts.end());
  request.set_max_batch_size(arguments.max_batch_size);
  request.set_max_volumes_per_host(arguments.max_volumes_per_host);
  request.set_assumes_drains(arguments.drains_hosts);
  proto::MaintenancePlan plan;
  std::set<std::string> hosts;
  do {
    request.set_first_batch_index(plan.batches_size());
    REMORA_ASSIGN_OR_RETURN(const auto page,
                            client.call_idempotent(rpc::kPlanMaintenance, request));
    // The service computes the plan again for each page.
    bool is_consistent =
        plan.batches().empty() || page.total_batch_count() == plan.total_batch_count();
    for (const proto::MaintenancePlan::Batch& batch : page.batches()) {
      for (const std::string& host : batch.hosts()) is_consistent &= hosts.insert(host).second;
    }
    if (!is_consistent)
      return absl::AbortedError("the batches have changed during the command; repeat it");
    plan.MergeFrom(page);
  } while (std::cmp_less(plan.batches_size(), plan.total_batch_count()));
  return describe_plan(plan);
}

Output describe_plan(const proto::MaintenancePlan& plan) {
  Json batches = Json::array();
  std::string text;
  uint64_t move_count = 0;
  uint64_t copy_bytes = 0;
  for (const proto::MaintenancePlan::Batch& batch : plan.batches()) {
    for (const proto::MaintenancePlan::Move& move : batch.moves()) copy_bytes += move.copy_bytes();
    move_count += batch.moves_size() + batch.return_moves_size();
    batches.push_back({{"hosts", batch.hosts()},
                       {"moves", make_moves_json(batch.moves())},
                       {"return_moves", make_moves_json(batch.return_moves())}});
    text += format_batch(batches.size(), batch);
  }
  text += fmt::format("The plan makes {} and copies {}.\n", format_count(move_count, "move"),
                      format_size(copy_bytes));
  return Output{
      {{"batches", std::move(batches)}, {"move_count", move_count}, {"copy_bytes", copy_bytes}},
      std::move(text)};
}

}  // namespace remora::cli
