#include "simulation/fleet/control_plane.h"

#include <spdlog/spdlog.h>

#include "config/config.h"
#include "config/config_templates.h"
#include "etcd/access_control.h"
#include "os/subprocess.h"

namespace remora::fleet {
namespace {

constexpr size_t kEtcdMemberCount = 3;
constexpr size_t kInstanceCount = 2;
constexpr int kFirstPlacementPort = 7399;
constexpr Duration kCommandTimeout = 150s;

ConfigWriter start_config(const std::filesystem::path& path, const TlsFiles& files) {
  ConfigWriter writer(path, path.parent_path());
  add_tls_files(writer, "", files);
  return writer;
}

uint64_t get_peak_memory_bytes(pid_t pid) {
  return read_process_counter(pid, "status", "VmHWM:") * kKiB;
}

std::string get_instance_address(const TestCluster& etcd, size_t index) {
  return fmt::format("{}:{}", etcd.get_ip_address(), kFirstPlacementPort + index);
}

}  // namespace

ControlPlane::ControlPlane(const FleetOptions& options)
    : options_(options),
      // The last two restore etcd's defaults.
      etcd_(kEtcdMemberCount,
            {fmt::format("--auto-compaction-retention={}s", options.compaction_interval_s),
             "--heartbeat-interval=100", "--election-timeout=1000"}),
      placement_files_(etcd_.get_authority().issue({kPlacementName, PeerRole::kAdministrator, {}})),
      cli_(get_sibling_program("remora"), directory_.get_path().string(), kCommandTimeout),
      relayed_cli_(get_sibling_program("remora"), relayed_client_directory_.get_path().string(),
                   kCommandTimeout) {}

ControlPlane::~ControlPlane() {
  for (size_t index = 0; index < kInstanceCount; ++index) {
    if (const auto process = find_instance(index); process.ok()) process->kill().IgnoreError();
  }
}

absl::Status ControlPlane::start(const std::vector<std::string>& host_names) {
  const TlsFiles administrator =
      etcd_.get_authority().issue({"administrator", PeerRole::kAdministrator, {}});
  REMORA_RETURN_IF_ERROR(
      enable_etcd_access_control(etcd_.get_endpoints(), administrator, host_names));
  std::vector<std::string> addresses;
  for (size_t index = 0; index < kInstanceCount; ++index) {
    ConfigWriter writer =
        start_config(directory_.get_path(fmt::format("placement{}.toml", index)), placement_files_);
    writer.add_string("listen_address", addresses.emplace_back(get_instance_address(etcd_, index)));
    writer.add_strings("etcd_endpoints", etcd_.get_endpoints());
    writer.add_seconds("replacement_delay_seconds",
                       std::chrono::round<Duration>(options_.get_replacement_delay()));
    REMORA_RETURN_IF_ERROR(writer.create_file());
  }
  const std::string relayed_config_path = relayed_client_directory_.get_path(kClientConfigName);
  for (const std::string& path : {directory_.get_path(kClientConfigName), relayed_config_path}) {
    ConfigWriter writer = start_config(path, administrator);
    writer.add_strings("placement_endpoints", addresses);
    if (path == relayed_config_path) writer.add_string("socket", "commands.sock");
    REMORA_RETURN_IF_ERROR(writer.create_file());
  }
  REMORA_ASSIGN_OR_RETURN(relay_, CommandRelay::start(relayed_config_path));
  REMORA_RETURN_IF_ERROR(launch_instance(0));
  REMORA_ASSIGN_OR_RETURN(cli::PlacementClient client, connect_client());
  REMORA_RETURN_IF_ERROR(client.find_leader());
  spdlog::info("the cluster directory is {}", directory_.get_path().string());
  return launch_instance(1);
}

absl::StatusOr<cli::PlacementClient> ControlPlane::connect_client() const {
  return cli::PlacementClient::create(directory_.get_path().string(), kCommandTimeout);
}

absl::StatusOr<Seconds> ControlPlane::measure_failover(const std::string& volume_name) {
  const std::scoped_lock lock(mutex_);
  REMORA_ASSIGN_OR_RETURN(cli::PlacementClient client, connect_client());
  REMORA_ASSIGN_OR_RETURN(const Process leader, find_instance(leader_index_));
  record_placement_memory();
  const Clock::time_point kill_time = Clock::now();
  REMORA_RETURN_IF_ERROR(leader.kill());
  proto::NamedVolumeRequest request;
  request.set_name(volume_name);
  REMORA_RETURN_IF_ERROR(client.call_idempotent(rpc::kShowVolume, request).status());
  const Seconds failover_time = Clock::now() - kill_time;
  REMORA_RETURN_IF_ERROR(launch_instance(std::exchange(leader_index_, 1 - leader_index_)));
  return failover_time;
}

Json ControlPlane::summarize_resources() {
  const std::scoped_lock lock(mutex_);
  record_placement_memory();
  uint64_t etcd_bytes = 0;
  uint64_t database_bytes = 0;
  for (size_t index = 0; index < kEtcdMemberCount; ++index) {
    etcd_bytes = std::max(etcd_bytes, get_peak_memory_bytes(etcd_.get_process_ids()[index]));
    database_bytes = std::max<uint64_t>(
        database_bytes,
        std::filesystem::file_size(etcd_.get_data_directory(index) + "/member/snap/db"));
  }
  return {{"placement_peak_memory_mib", peak_placement_bytes_ / kMiB},
          {"etcd_peak_memory_mib", etcd_bytes / kMiB},
          {"etcd_database_mib", database_bytes / kMiB}};
}

Seconds ControlPlane::get_leader_cpu_time() {
  const std::scoped_lock lock(mutex_);
  const auto leader = find_instance(leader_index_);
  return Duration(leader.ok() ? read_process_counter(leader->get_pid(), "schedstat", "") : 0);
}

absl::Status ControlPlane::launch_instance(size_t index) {
  const std::string name = fmt::format("placement{}", index);
  const std::filesystem::path log_directory =
      options_.log_directory.empty() ? directory_.get_path().string() : options_.log_directory;
  REMORA_ASSIGN_OR_RETURN(
      const auto process,
      cli::LaunchedProcess::launch({.arguments = {get_sibling_program("remora"), "placement",
                                                  "--config", directory_.get_path(name + ".toml")},
                                    .working_directory = directory_.get_path().string(),
                                    .lock_path = directory_.get_path(name + ".lock"),
                                    .log_path = log_directory / (name + ".log")}));
  return process.wait_until_ready(kCommandTimeout);
}

absl::StatusOr<Process> ControlPlane::find_instance(size_t index) const {
  REMORA_ASSIGN_OR_RETURN(
      auto process, Process::find(directory_.get_path(fmt::format("placement{}.lock", index))));
  if (!process) return absl::InternalError(fmt::format("placement{} has exited", index));
  return *std::move(process);
}

void ControlPlane::record_placement_memory() {
  for (size_t index = 0; index < kInstanceCount; ++index) {
    if (const auto process = find_instance(index); process.ok()) {
      peak_placement_bytes_ =
          std::max(peak_placement_bytes_, get_peak_memory_bytes(process->get_pid()));
    }
  }
}

}  // namespace remora::fleet
