#include "bench/load/cluster.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status_macros.h"
#include "bench/load/json.h"
#include "os/subprocess.h"

namespace remora::bench {
namespace {

template <class Value>
Value get_or_default(const Json& object, const char* key) {
  return object.at(key).is_null() ? Value() : object.at(key).get<Value>();
}

VolumeStatus parse_volume(const Json& json) {
  VolumeStatus volume{.owner = get_or_default<std::string>(json, "owner"),
                      .locality = get_or_default<double>(json, "locality"),
                      .replica_hosts = json.at("replica_hosts")};
  if (const Json& count = json.at("min_durable_copies"); !count.is_null()) {
    volume.min_durable_copies = count.get<int>();
  }
  for (const Json& member : json.at("members")) {
    volume.members.push_back({member.at("host"), member.at("role"), member.at("is_reachable"),
                              get_or_default<double>(member, "completeness"),
                              member.at("filled_bytes")});
  }
  if (const Json counts = json.value("read_counts", Json()); !counts.is_null()) {
    volume.read_counts = {counts.at("local"), counts.at("remote")};
  }
  return volume;
}

std::vector<HostStatus> parse_hosts(const Json& json) {
  std::vector<HostStatus> hosts;
  for (const Json& host : json.at("hosts")) {
    hosts.push_back({host.at("name"), host.at("is_up"), host.at("is_draining"),
                     host.at("replica_count"), get_or_default<uint64_t>(host, "capacity_bytes"),
                     get_or_default<uint64_t>(host, "live_bytes")});
  }
  return hosts;
}

std::map<std::string, ProcessStatus> parse_processes(const Json& json) {
  std::map<std::string, ProcessStatus> processes;
  for (const Json& process : json.at("processes")) {
    processes[process.at("name")] = {get_or_default<int>(process, "pid"),
                                     process.at("config_path")};
  }
  return processes;
}

}  // namespace

const MemberStatus* VolumeStatus::find_member(const std::string& host) const {
  const auto found = std::ranges::find(members, host, &MemberStatus::host);
  return found == members.end() ? nullptr : &*found;
}

int VolumeStatus::count_complete_copies() const {
  return static_cast<int>(std::ranges::count_if(members, &MemberStatus::is_complete_copy));
}

Cluster::Cluster(std::string cli_path, std::string directory, Seconds timeout, Frontend frontend)
    : cli_path_(std::move(cli_path)),
      directory_(std::move(directory)),
      timeout_(timeout),
      frontend_(frontend) {}

template <class Result, class Parse>
absl::StatusOr<Result> Cluster::run_query(const std::vector<std::string>& arguments,
                                          Parse parse) const {
  REMORA_ASSIGN_OR_RETURN(const std::string output, run_cli(arguments));
  try {
    return parse(Json::parse(output));
  } catch (const Json::exception& error) {
    return absl::InternalError(fmt::format("unexpected output of `remora {}`: {}",
                                           fmt::join(arguments, " "), error.what()));
  }
}

std::vector<std::string> Cluster::get_command_prefix() const {
  if (directory_.empty()) return {cli_path_};
  return {cli_path_, "--cluster", directory_};
}

absl::Status Cluster::run_command(std::vector<std::string> arguments) const {
  return run_cli(std::move(arguments)).status();
}

absl::StatusOr<std::string> Cluster::request_uri(const std::vector<std::string>& arguments) const {
  return run_query<std::string>(arguments, [&](const Json& json) {
    if (frontend_ == Frontend::kNbd) return json.at("nbd_uri").get<std::string>();
    return std::string(kVhostUriPrefix) + json.at("vhost_user_socket").get<std::string>();
  });
}

absl::StatusOr<std::map<std::string, ProcessStatus>> Cluster::list_processes() const {
  return run_query<std::map<std::string, ProcessStatus>>({"dev", "status"}, parse_processes);
}

absl::StatusOr<VolumeStatus> Cluster::get_volume(const std::string& name) const {
  return run_query<VolumeStatus>({"volume", "show", name}, parse_volume);
}

absl::StatusOr<std::vector<HostStatus>> Cluster::list_hosts() const {
  return run_query<std::vector<HostStatus>>({"host", "list"}, parse_hosts);
}

absl::StatusOr<std::vector<std::string>> Cluster::list_usable_hosts(size_t min_count) const {
  REMORA_ASSIGN_OR_RETURN(const std::vector<HostStatus> hosts, list_hosts());
  std::vector<std::string> names;
  for (const HostStatus& host : hosts) {
    if (host.is_up && !host.is_draining) names.push_back(host.name);
  }
  if (names.size() < min_count) {
    return absl::FailedPreconditionError(
        fmt::format("the scenario needs {} hosts that are up and not draining, but there are {}",
                    min_count, names.size()));
  }
  return names;
}

absl::StatusOr<std::string> Cluster::run_cli(std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), cli_path_);
  arguments.emplace_back("--json");
  if (!directory_.empty()) arguments.insert(arguments.end(), {"--cluster", directory_});
  return run_subprocess(arguments, timeout_);
}

}  // namespace remora::bench
