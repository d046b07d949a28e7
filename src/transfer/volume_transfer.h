// Attaches a volume to `host` while its content is copied through its socket, so it runs on that
// host's machine. docs/volumes.md describes what a failure leaves behind.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <string>

#include "client/placement_client.h"
#include "transfer/image_arguments.h"

namespace remora {

using ContentWriter =
    absl::FunctionRef<absl::Status(const std::string& nbd_uri, uint64_t transfer_id)>;

struct ImportedContent {
  uint64_t size_bytes = 0;
  uint64_t max_data_bytes = 0;  // Zero if unknown.
  // If set, returns the exact bytes of data. That reads the source, so it runs only if
  // `max_data_bytes` is refused.
  std::function<absl::StatusOr<uint64_t>()> count_data_bytes{};
  bool is_salvage = false;
};

// Adds advice to a failure to connect to an NBD socket of `host`.
absl::Status describe_connection_failure(const absl::Status& status, const std::string& host);
// Fails with that advice if the socket of `uri` refuses a connection.
absl::Status check_socket_access(const std::string& uri, const std::string& host);
// Fails with kFailedPrecondition if too few hosts are up to detach `volume`. An attach needs fewer.
absl::Status check_detach_quorum(PlacementClient& client, const proto::VolumeStatus& volume);
// Creates volume `arguments.name`, and attaches it to `arguments.host` while `write_volume` runs.
// Deletes it if that fails.
absl::Status import_content(PlacementClient& client, const ImageArguments& arguments,
                            const ImportedContent& content, ContentWriter write_volume);

// The same for the existing, detached `volume`, which grows to `size_bytes`. A failure of
// `write_volume` leaves it importing. `verify_source` runs while it is attached but unchanged, so
// that no later command or guest can write to it without invalidating this transfer. It returns the
// bytes of data, or zero if they are unknown. With `zeroes_volume`, all earlier content is
// discarded. `stream_id` identifies the set of blocks that an incremental stream writes.
absl::Status modify_content(PlacementClient& client, const ImageArguments& arguments,
                            const proto::VolumeStatus& volume, uint64_t size_bytes,
                            absl::FunctionRef<absl::StatusOr<uint64_t>()> verify_source,
                            bool zeroes_volume, ContentWriter write_volume, uint64_t stream_id = 0);
absl::StatusOr<proto::VolumeStatus> get_volume_status(PlacementClient& client,
                                                      const std::string& name);

// Exports a detached volume, which a hypervisor's certificate permits.
absl::Status export_through_socket(PlacementClient& client, const ImageArguments& arguments,
                                   const proto::VolumeStatus& volume);

}  // namespace remora
