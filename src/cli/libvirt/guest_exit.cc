#include "cli/libvirt/guest_exit.h"

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <thread>

#include "cli/client/volume_commands.h"
#include "cli/libvirt/parallel_volumes.h"

namespace remora::cli {
namespace {

// Longer than QEMU takes to reconnect to a restarted daemon.
constexpr Duration kRetryPeriod = 3s;
constexpr Duration kRetryInterval = 100ms;

struct ReleaseResult {
  std::string returned_to;  // The source of an aborted migration.
  bool is_unreturnable = false;
};

// `domain_uuid` authorizes a detach from another host than this one.
absl::Status detach_from_host(PlacementClient& client, const std::string& volume,
                              const std::string& host, const std::string& domain_uuid = "") {
  proto::DetachVolumeRequest request;
  request.set_name(volume);
  request.set_host(host);
  request.set_ignores_vm(true);
  request.mutable_vm()->set_uuid(domain_uuid);
  return client.call_once(rpc::kDetachVolume, request).status();
}

class VolumeRelease {
 public:
  VolumeRelease(PlacementClient& client, std::string host, ReleaseResult& result)
      : client_(client), host_(std::move(host)), result_(result) {}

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
    result_.is_unreturnable = true;
    return detach_from_host(client_, volume, host_);
  }

  absl::Status complete_migration(const std::string& volume,
                                  const proto::VolumeAttachments::Entry& destination,
                                  bool is_last_attempt) {
    if (destination.connection_count() > 0) {
      return migrate_volume(client_,
                            {.name = volume, .host = destination.host(), .is_forced = true})
          .status();
    }
    if (destination.has_connection_count() && is_last_attempt)
      return detach_from_host(client_, volume, host_);
    // The VM may be running there, so the preparation stays, and its first write completes it.
    return absl::UnavailableError(fmt::format(
        "volume {} is migrating to host {}, which does not answer; once it does, run "
        "`volume migrate --force` if the VM runs there, and `volume detach --force` otherwise",
        volume, destination.host()));
  }

  absl::Status return_to_source(const std::string& volume, const std::string& source) {
    result_.returned_to = source;
    return abort_migration(client_, {.name = volume}).status();
  }

  PlacementClient& client_;
  const std::string host_;
  ReleaseResult& result_;
};

}  // namespace

absl::StatusOr<proto::VolumeAttachments> list_attachments(PlacementClient& client,
                                                          const std::string& volume) {
  proto::NamedVolumeRequest request;
  request.set_name(volume);
  return client.call_idempotent(rpc::kListAttachments, request);
}

absl::Status handle_guest_exit(const std::filesystem::path& cluster_directory,
                               const std::string& host, const std::string& domain_uuid,
                               const std::set<std::string>& volumes) {
  std::map<std::string, ReleaseResult> results;
  for (const std::string& volume : volumes) results.try_emplace(volume);
  absl::Status status = run_for_each_volume(
      cluster_directory, volumes, [&](PlacementClient& client, const std::string& volume) {
        return VolumeRelease(client, host, results.at(volume)).release_volume(volume);
      });
  if (std::ranges::none_of(results,
                           [](const auto& entry) { return entry.second.is_unreturnable; })) {
    return status;
  }
  status.Update(run_for_each_volume(
      cluster_directory, volumes, [&](PlacementClient& client, const std::string& volume) {
        const std::string& stale_source = results.at(volume).returned_to;
        return stale_source.empty() ? absl::OkStatus()
                                    : detach_from_host(client, volume, stale_source, domain_uuid);
      }));
  return status;
}

}  // namespace remora::cli
