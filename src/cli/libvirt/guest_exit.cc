#include "cli/libvirt/guest_exit.h"

#include <fmt/core.h>

#include <chrono>
#include <map>
#include <thread>

#include "cli/client/volume_commands.h"

namespace remora::cli {
namespace {

// Longer than QEMU takes to reconnect to a restarted daemon.
constexpr Duration kRetryPeriod = 3s;
constexpr Duration kRetryInterval = 100ms;

class GuestExit {
 public:
  GuestExit(PlacementClient& client, std::string host) : client_(client), host_(std::move(host)) {}

  // Repeats try_release_volume(), since the migration's other host changes the volume concurrently.
  absl::Status release_volume(const std::string& volume) {
    const auto deadline = std::chrono::steady_clock::now() + kRetryPeriod;
    while (true) {
      const bool is_last_attempt = std::chrono::steady_clock::now() >= deadline;
      absl::Status status = try_release_volume(volume, is_last_attempt);
      if (status.ok() || is_last_attempt) return status;
      std::this_thread::sleep_for(kRetryInterval);
    }
  }

  absl::Status fence_stale_source() {
    absl::Status status;
    if (!has_unreturnable_volume_) return status;
    for (const auto& [volume, source] : returned_volumes_)
      status.Update(detach_from_host(volume, source));
    return status;
  }

 private:
  absl::Status try_release_volume(const std::string& volume, bool is_last_attempt) {
    REMORA_ASSIGN_OR_RETURN(const auto attachments, list_attachments(client_, volume));
    if (attachments.destination().host() == host_) {
      return return_to_source(volume, attachments.owner().host());
    }
    if (attachments.owner().host() != host_) return absl::OkStatus();
    if (attachments.has_destination()) {
      return complete_migration(volume, attachments.destination(), is_last_attempt);
    }
    const proto::VolumeAttachments::Entry& source = attachments.source();
    if (attachments.has_source() && !source.has_connection_count() && !is_last_attempt) {
      return absl::UnavailableError(fmt::format("host {} does not answer", source.host()));
    }
    if (source.connection_count() > 0) {
      absl::Status status = return_to_source(volume, source.host());
      if (!absl::IsFailedPrecondition(status)) return status;
      // The abort is also refused if the source's own abort came first.
      REMORA_ASSIGN_OR_RETURN(const auto current, list_attachments(client_, volume));
      if (current.owner().host() != host_) return absl::OkStatus();
    }
    has_unreturnable_volume_ = true;
    return detach_from_host(volume, host_);
  }

  absl::Status complete_migration(const std::string& volume,
                                  const proto::VolumeAttachments::Entry& destination,
                                  bool is_last_attempt) {
    if (destination.connection_count() > 0) {
      return migrate_volume(client_, {.name = volume, .host = destination.host()}).status();
    }
    if (destination.has_connection_count() && is_last_attempt)
      return detach_from_host(volume, host_);
    // The VM may be running there, so the preparation stays, and its first write completes it.
    return absl::UnavailableError(
        fmt::format("volume {} is migrating to host {}, which does not answer; once it does, run "
                    "`volume migrate` if the VM runs there, and `volume detach` otherwise",
                    volume, destination.host()));
  }

  absl::Status return_to_source(const std::string& volume, const std::string& source) {
    returned_volumes_[volume] = source;
    return abort_migration(client_, {.name = volume}).status();
  }

  absl::Status detach_from_host(const std::string& volume, const std::string& host) {
    return detach_volume(client_, {.name = volume, .host = host}).status();
  }

  PlacementClient& client_;
  const std::string host_;
  std::map<std::string, std::string> returned_volumes_;  // The value is the migration's source.
  bool has_unreturnable_volume_ = false;
};

}  // namespace

absl::StatusOr<proto::VolumeAttachments> list_attachments(PlacementClient& client,
                                                          const std::string& volume) {
  proto::NamedVolumeRequest request;
  request.set_name(volume);
  return client.call_idempotent(rpc::kListAttachments, request);
}

absl::Status handle_guest_exit(PlacementClient& client, const std::string& host,
                               const std::vector<std::string>& volumes) {
  GuestExit guest_exit(client, host);
  absl::Status status;
  for (const std::string& volume : volumes) status.Update(guest_exit.release_volume(volume));
  status.Update(guest_exit.fence_stale_source());
  return status;
}

}  // namespace remora::cli
