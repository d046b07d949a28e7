#include "cli/client/stream_commands.h"

#include <fmt/core.h>
#include <unistd.h>

#include "config/sizes.h"
#include "os/standard_streams.h"
#include "transfer/stream_transfer.h"

namespace remora::cli {

CommandResult send_snapshot(PlacementClient& client, const SnapshotArguments& arguments) {
  if (isatty(STDOUT_FILENO) != 0)
    return absl::InvalidArgumentError("stdout is a terminal; redirect it to a file or a pipe");
  backup::StreamWriter stream(write_standard_output);
  REMORA_RETURN_IF_ERROR(send_stream(client, arguments.snapshot, arguments.base_name, stream));
  return Output{};
}

CommandResult receive_snapshot(PlacementClient& client, const SnapshotArguments& arguments) {
  backup::StreamReader stream(read_standard_input);
  REMORA_ASSIGN_OR_RETURN(
      const auto header,
      receive_stream(client, {.name = arguments.volume, .host = arguments.host}, stream));
  return Output{{{"volume", arguments.volume},
                 {"name", header.snapshot_name},
                 {"size_bytes", header.size_bytes}},
                fmt::format("Received snapshot {}@{} ({}).\n", arguments.volume,
                            header.snapshot_name, format_size(header.size_bytes))};
}

}  // namespace remora::cli
