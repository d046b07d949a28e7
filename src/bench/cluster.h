// A cluster as an operator sees it: through the `remora` CLI and its JSON output. Thread-safe.
#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "bench/clock.h"

namespace remora::bench {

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
  int min_durable_copies = 0;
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
};

class Cluster {
 public:
  // An empty `directory` leaves the choice of the cluster to the CLI.
  Cluster(std::string cli_path, std::string directory, Seconds timeout);

  // The options that select this CLI and cluster in the example orchestrator.
  std::vector<std::string> get_selection_options() const;

  absl::Status run_command(std::vector<std::string> arguments) const;
  // Runs a command that prints `nbd_uri`, and returns that.
  absl::StatusOr<std::string> request_uri(const std::vector<std::string>& arguments) const;

  absl::StatusOr<VolumeStatus> get_volume(const std::string& name) const;
  absl::StatusOr<std::vector<HostStatus>> list_hosts() const;
  // The hosts that are up and not draining. Fails if there are fewer than `min_count`.
  absl::StatusOr<std::vector<std::string>> list_usable_hosts(size_t min_count) const;

 private:
  absl::StatusOr<std::string> run_cli(std::vector<std::string> arguments) const;
  template <class Result, class Parse>
  absl::StatusOr<Result> run_query(const std::vector<std::string>& arguments, Parse parse) const;

  std::string cli_path_;
  std::string directory_;
  Seconds timeout_;
};

}  // namespace remora::bench
