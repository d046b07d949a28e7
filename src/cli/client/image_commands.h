// `remora volume import` and `export`. They attach the volume to `host`, so they run on that host's
// machine. docs/volumes.md describes what a failure leaves behind.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "cli/client/placement_client.h"
#include "os/command_output.h"

namespace remora::cli {

struct ImageArguments {
  std::string name;
  std::string path;
  std::string host;
  std::string format;  // "raw", "qcow2", or empty to go by the file's extension.
  bool may_overwrite = false;
};

using ContentWriter = absl::FunctionRef<absl::Status(const std::string& nbd_uri)>;

// Makes them set is_interrupted(), so that the command can clean up.
void defer_termination_signals();
// Adds advice to a failure to connect to an NBD socket of `host`.
absl::Status describe_connection_failure(const absl::Status& status, const std::string& host);
// Creates volume `arguments.name`, and attaches it to `arguments.host` while `write_volume` runs.
// Deletes it if that fails.
absl::Status import_content(PlacementClient& client, const ImageArguments& arguments,
                            uint64_t size_bytes, ContentWriter write_volume);

CommandResult import_volume(PlacementClient& client, const ImageArguments& arguments);
CommandResult export_volume(PlacementClient& client, const ImageArguments& arguments);

}  // namespace remora::cli
