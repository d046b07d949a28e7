#include "cli/host_commands.h"

#include <fmt/core.h>

#include <thread>

#include "base/status_macros.h"
#include "cli/sizes.h"
#include "proto/host_control.pb.h"

namespace remora::cli {
namespace {

constexpr Duration kDrainPollInterval = 100ms;

absl::Status set_host_draining(PlacementClient& client, const std::string& host, bool is_draining) {
  proto::SetHostDrainingRequest request;
  request.set_host(host);
  request.set_is_draining(is_draining);
  return client.call_idempotent(rpc::kSetHostDraining, request).status();
}

std::string format_drain_progress(const proto::HostStatus& host) {
  std::string text = fmt::format("{}: replicas remaining: {}", host.name(), host.replica_count());
  for (const std::string& reason : host.drain_wait_reasons()) text += "\n  " + reason;
  return text;
}

absl::Status wait_until_drained(PlacementClient& client, const std::string& name) {
  std::string printed_progress;
  while (true) {
    const absl::StatusOr<proto::HostStatus> host = client.get_host_status(name);
    std::string progress;
    if (absl::IsUnavailable(host.status()) || absl::IsDeadlineExceeded(host.status())) {
      progress = "waiting for the placement service: " + std::string(host.status().message());
    } else {
      REMORA_RETURN_IF_ERROR(host.status());
      if (!host->is_draining()) return absl::AbortedError("host " + name + " was undrained");
      if (host->replica_count() == 0) return absl::OkStatus();
      progress = format_drain_progress(*host);
    }
    if (progress != printed_progress) print_diagnostic(progress);
    printed_progress = progress;
    std::this_thread::sleep_for(kDrainPollInterval);
  }
}

Json make_host_json(const proto::HostStatus& host) {
  return {{"name", host.name()},
          {"domain", host.domain()},
          {"is_up", host.is_up()},
          {"is_draining", host.is_draining()},
          {"store_failure", make_string_or_null(host.store_failure())},
          {"capacity_bytes", host.capacity_bytes()},
          {"live_bytes", host.live_bytes()},
          {"replica_count", host.replica_count()},
          {"attached_volumes", host.attached_volumes()},
          {"drain_wait_reasons", host.drain_wait_reasons()}};
}

std::string format_host_state(const proto::HostStatus& host) {
  std::string state = host.is_up() ? "up" : "down";
  if (host.is_draining()) state += host.replica_count() == 0 ? ", drained" : ", draining";
  if (!host.store_failure().empty()) state += ", store failed";
  return state;
}

}  // namespace

CommandResult drain_host(PlacementClient& client, const HostArguments& arguments) {
  REMORA_RETURN_IF_ERROR(set_host_draining(client, arguments.name, true));
  if (arguments.waits) REMORA_RETURN_IF_ERROR(wait_until_drained(client, arguments.name));
  return Output{{{"name", arguments.name}, {"is_draining", true}},
                fmt::format("Host {} is {}.\n", arguments.name,
                            arguments.waits ? "drained and holds no replica" : "draining")};
}

CommandResult undrain_host(PlacementClient& client, const HostArguments& arguments) {
  REMORA_RETURN_IF_ERROR(set_host_draining(client, arguments.name, false));
  return Output{{{"name", arguments.name}, {"is_draining", false}},
                fmt::format("Host {} is in service.\n", arguments.name)};
}

CommandResult list_hosts(PlacementClient& client, const HostArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const auto response, client.list_hosts(arguments.name));
  Json hosts = Json::array();
  Table rows{{"HOST", "DOMAIN", "STATE", "USED", "CAPACITY", "REPLICAS", "ATTACHED"}};
  std::string notes;
  for (const proto::HostStatus& host : response.hosts()) {
    hosts.push_back(make_host_json(host));
    rows.push_back({host.name(), host.domain(), format_host_state(host),
                    format_size(host.live_bytes()), format_size(host.capacity_bytes()),
                    std::to_string(host.replica_count()),
                    std::to_string(host.attached_volumes_size())});
    if (!host.store_failure().empty()) {
      notes += fmt::format("{}: {}\n", host.name(), host.store_failure());
    }
    for (const std::string& reason : host.drain_wait_reasons()) {
      notes += fmt::format("{}: {}\n", host.name(), reason);
    }
  }
  return Output{{{"hosts", std::move(hosts)}},
                format_table(rows) + (notes.empty() ? "" : "\n" + notes)};
}

}  // namespace remora::cli
