// The commands that attach a volume to `host` and run qemu-img on its socket, so they run on that
// host's machine. docs/volumes.md describes what a failure leaves behind.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "client/placement_client.h"
#include "os/command_output.h"

namespace remora::cli {

struct ImageArguments {
  std::string name;
  std::string path;
  std::string host;
  std::string format;  // "raw", "qcow2", or empty to go by the file's extension.
  bool may_overwrite = false;
  bool allows_modified_export = false;
};

using ContentWriter =
    absl::FunctionRef<absl::Status(const std::string& nbd_uri, uint64_t transfer_id)>;

// Returns an empty string if neither the option nor the extension names a format.
std::string get_stated_format(const ImageArguments& arguments);
// `pattern` formats the name, the size, the format and the path.
Output describe_transfer(const ImageArguments& arguments, const std::string& format,
                         uint64_t size_bytes, const char* pattern);
// Adds advice to a failure to connect to an NBD socket of `host`.
absl::Status describe_connection_failure(const absl::Status& status, const std::string& host);
// Fails with kFailedPrecondition if too few hosts are up to detach `volume`. An attach needs fewer.
absl::Status check_detach_quorum(PlacementClient& client, const proto::VolumeStatus& volume);
// Creates volume `arguments.name`, and attaches it to `arguments.host` while `write_volume` runs.
// Deletes it if that fails.
absl::Status import_content(PlacementClient& client, const ImageArguments& arguments,
                            uint64_t size_bytes, ContentWriter write_volume,
                            uint64_t data_bytes = 0);

// The same for the existing, detached `volume`, which grows to `size_bytes`. A failure of
// `write_volume` leaves it importing. `verify_source` runs while it is attached but unchanged, so
// that no later command or guest can write to it without invalidating this transfer. It returns the
// bytes of data, or zero if they are unknown.
absl::Status modify_content(PlacementClient& client, const ImageArguments& arguments,
                            const proto::VolumeStatus& volume, uint64_t size_bytes,
                            absl::FunctionRef<absl::StatusOr<uint64_t>()> verify_source,
                            ContentWriter write_volume);
absl::StatusOr<proto::VolumeStatus> get_volume_status(PlacementClient& client,
                                                      const std::string& name);

CommandResult import_volume(PlacementClient& client, const ImageArguments& arguments);
// Like an import, but follows an export's backing files, and can overwrite a volume.
CommandResult restore_volume(PlacementClient& client, const ImageArguments& arguments);
// Exports a detached volume, which a hypervisor's certificate permits.
absl::Status export_through_socket(PlacementClient& client, const ImageArguments& arguments,
                                   const proto::VolumeStatus& volume);

}  // namespace remora::cli
