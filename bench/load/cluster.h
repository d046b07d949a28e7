// A cluster as an operator sees it: through the `remora` CLI and its JSON output. Thread-safe.
#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bench/load/clock.h"

namespace remora::bench {

enum class Frontend : uint8_t { kNbd, kVhostUserBlk };

// Precedes the path of a vhost-user socket where a URI is expected.
inline constexpr std::string_view kVhostUriPrefix = "vhost-user:";

struct MemberStatus {
  std::string host;
  std::string role;
  bool is_reachable = false;
  double completeness = 0;
  uint64_t filled_bytes = 0;

  bool is_complete_copy() const { return role == "full" && is_reachable && completeness >= 1; }
};

struct ReadCounts {
  uint64_t local = 0;
  uint64_t remote = 0;
};

struct VolumeStatus {
  std::string owner;  // Empty if detached.
  double locality = 0;
  std::optional<int> min_durable_copies = {};  // Absent while it is unknown.
  std::vector<std::string> replica_hosts;
  std::vector<MemberStatus> members;
  ReadCounts read_counts;  // Zeros if the owner reported none.

  const MemberStatus* find_member(const std::string& host) const;
  int count_complete_copies() const;
  bool is_local_to(const std::string& host) const { return owner == host && locality >= 1; }
};

struct HostStatus {
  std::string name;
  bool is_up = false;
  bool is_draining = false;
  int replica_count = 0;
  uint64_t capacity_bytes = 0;
  uint64_t live_bytes = 0;
};

struct ProcessStatus {
  int pid = 0;  // Zero if it does not run on this machine.
  std::string config_path;
};

class Cluster {
 public:
  // An empty `directory` leaves the choice of the cluster to the CLI.
  Cluster(std::string cli_path, std::string directory, Seconds timeout,
          Frontend frontend = Frontend::kNbd);

  Cluster copy_with_timeout(Seconds timeout) const {
    return {cli_path_, directory_, timeout, frontend_};
  }

  // The CLI, and the option that selects this cluster.
  std::vector<std::string> get_command_prefix() const;

  absl::Status run_command(std::vector<std::string> arguments) const;
  // Runs a command that prints an attachment, and returns the frontend's URI.
  absl::StatusOr<std::string> request_uri(const std::vector<std::string>& arguments) const;

  absl::StatusOr<VolumeStatus> get_volume(const std::string& name) const;
  absl::StatusOr<std::vector<HostStatus>> list_hosts() const;
  // The hosts that are up and not draining. Fails if there are fewer than `min_count`.
  absl::StatusOr<std::vector<std::string>> list_usable_hosts(size_t min_count) const;
  // The processes of a dev cluster, by name.
  absl::StatusOr<std::map<std::string, ProcessStatus>> list_processes() const;

 private:
  absl::StatusOr<std::string> run_cli(std::vector<std::string> arguments) const;
  template <class Result, class Parse>
  absl::StatusOr<Result> run_query(const std::vector<std::string>& arguments, Parse parse) const;

  std::string cli_path_;
  std::string directory_;
  Seconds timeout_;
  Frontend frontend_;
};

}  // namespace remora::bench
