#include "cli/guest_exit.h"

#include <fmt/core.h>

#include <map>
#include <set>
#include <thread>

#include "proto/attachments.pb.h"
#include "proto/host_control.pb.h"

namespace remora::cli {
namespace {

// Together longer than QEMU takes to reconnect to a restarted daemon.
constexpr int kAttemptCount = 30;
constexpr Duration kAttemptInterval = 100ms;

class GuestExit {
 public:
  GuestExit(PlacementClient& client, std::string host) : client_(client), host_(std::move(host)) {}

  // Repeats advance_volume(), since the migration's other host changes the volume concurrently.
  absl::Status settle_volume(const std::string& volume) {
    for (int attempt = 1;; ++attempt) {
      REMORA_ASSIGN_OR_RETURN(const auto attachments,
                              client_.call_idempotent(rpc::kListAttachments, name_volume(volume)));
      const bool is_last_attempt = attempt == kAttemptCount;
      absl::Status status = advance_volume(volume, attachments, is_last_attempt);
      if (status.ok() || is_last_attempt || absl::IsDeadlineExceeded(status)) return status;
      std::this_thread::sleep_for(kAttemptInterval);
    }
  }

  absl::Status fence_stale_source() {
    absl::Status status;
    if (!has_unreturnable_volume_) return status;
    for (const auto& [volume, source] : returned_volumes_) status.Update(detach(volume, source));
    return status;
  }

 private:
  static proto::NamedVolumeRequest name_volume(const std::string& volume) {
    proto::NamedVolumeRequest request;
    request.set_name(volume);
    return request;
  }

  absl::Status advance_volume(const std::string& volume,
                              const proto::VolumeAttachments& attachments, bool is_last_attempt) {
    if (attachments.destination().host() == host_) {
      returned_volumes_[volume] = attachments.owner().host();
      return abort_migration(volume);
    }
    if (attachments.owner().host() != host_) return absl::OkStatus();
    if (attachments.has_destination()) {
      return complete_migration(volume, attachments.destination(), is_last_attempt);
    }
    if (attachments.source().connection_count() > 0) {
      returned_volumes_[volume] = attachments.source().host();
      absl::Status status = abort_migration(volume);
      // The second attempt shows whether the refusal came from a concurrent abort by the source.
      if (!absl::IsFailedPrecondition(status) || refused_volumes_.insert(volume).second) {
        return status;
      }
    }
    has_unreturnable_volume_ = true;
    return detach(volume, host_);
  }

  absl::Status complete_migration(const std::string& volume,
                                  const proto::VolumeAttachments::Entry& destination,
                                  bool is_last_attempt) {
    if (destination.connection_count() > 0) {
      proto::MigrateVolumeRequest request;
      request.set_name(volume);
      request.set_host(destination.host());
      return client_.call_idempotent(rpc::kMigrateVolume, request).status();
    }
    if (destination.has_connection_count() && is_last_attempt) return detach(volume, host_);
    // The VM may be running there, so the preparation stays, and its first write completes it.
    return absl::UnavailableError(
        fmt::format("volume {} is migrating to host {}, which does not answer; once it does, run "
                    "`volume migrate` if the VM runs there, and `volume detach` otherwise",
                    volume, destination.host()));
  }

  absl::Status abort_migration(const std::string& volume) {
    return client_.call_once(rpc::kAbortMigration, name_volume(volume)).status();
  }

  absl::Status detach(const std::string& volume, const std::string& host) {
    proto::DetachVolumeRequest request;
    request.set_name(volume);
    request.set_host(host);
    return client_.call_once(rpc::kDetachVolume, request).status();
  }

  PlacementClient& client_;
  const std::string host_;
  std::map<std::string, std::string> returned_volumes_;  // The value is the migration's source.
  std::set<std::string> refused_volumes_;
  bool has_unreturnable_volume_ = false;
};

}  // namespace

absl::Status handle_guest_exit(PlacementClient& client, const std::string& host,
                               const std::vector<std::string>& volumes) {
  GuestExit guest_exit(client, host);
  absl::Status status;
  for (const std::string& volume : volumes) status.Update(guest_exit.settle_volume(volume));
  status.Update(guest_exit.fence_stale_source());
  return status;
}

}  // namespace remora::cli
