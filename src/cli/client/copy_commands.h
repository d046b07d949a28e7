// The `remora copies` commands. docs/cli.md lists their JSON fields.
#pragma once

#include "client/placement_client.h"
#include "os/command_output.h"

namespace remora::cli {

// An absent value stays unchanged.
struct CopyArguments {
  std::optional<bool> is_paused;
  std::optional<uint64_t> host_bytes_per_second;
  std::optional<uint64_t> domain_bytes_per_second;
};

CommandResult limit_copies(PlacementClient& client, const CopyArguments& arguments);

// As in "at most 100 MiB/s into each host". Empty if nothing is limited.
std::string format_copy_limits(const proto::CopyLimits& limits);
Json make_copy_limits_json(const proto::CopyLimits& limits);

}  // namespace remora::cli
