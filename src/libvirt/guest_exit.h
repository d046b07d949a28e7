// What becomes of a domain's volumes on a host where it has no process.
//
// libvirt reports every exit alike: after a shutdown, after a migration, and on the destination of
// one that failed. The cases differ in whether the migration's other host still has the VM. A host
// that does not answer proves nothing, so a volume that it may need stays as it is.
#pragma once

#include <map>
#include <set>
#include <string>

#include "client/placement_client.h"
#include "proto/attachments.pb.h"

namespace remora::libvirt {

absl::StatusOr<proto::VolumeAttachments> list_attachments(PlacementClient& client,
                                                          const std::string& volume);
// False if the entry is absent.
bool is_attachment(const proto::VolumeAttachments::Entry& entry, uint64_t attachment_id);
// False if the entry is absent, and true if its host has not answered.
bool may_have_vm(const proto::VolumeAttachments::Entry& entry);
std::string describe_other_client(const std::string& volume,
                                  const proto::VolumeAttachments::Entry& owner);
// Fails unless the attachment on `host` is prepared, or is the owner.
absl::Status complete_migration(PlacementClient& client, const std::string& volume,
                                const std::string& host, uint64_t attachment_id);
// Aborts the migration to `attachment_id`. Does nothing if that attachment has ended.
absl::Status cancel_migration(PlacementClient& client, const std::string& volume,
                              uint64_t attachment_id);
// Records the id in the domain's attachment on `host`, which then names the volume's last writer.
absl::Status record_memory_snapshot_id(PlacementClient& client, const std::string& volume,
                                       const std::string& host, const std::string& domain_uuid,
                                       uint64_t id);
// Leaves any other attachment alone. `domain_uuid` authorizes a detach from another host.
absl::Status end_attachment(PlacementClient& client, const std::string& volume,
                            const std::string& host, uint64_t attachment_id,
                            const std::string& domain_uuid = "");

// Each call handles its volumes in parallel, continues after an error, and returns the first one.
// It may be repeated, and should be: the migration's other host changes the volumes concurrently.
class GuestExit {
 public:
  enum class Attempt : uint8_t {
    kEarly,    // A VM without libvirt may still be reconnecting to a restarted daemon.
    kLast,     // Of the hook itself.
    kDelayed,  // After the hook's end. Changes no attachment that is in use.
  };

  GuestExit(std::filesystem::path cluster_directory, std::string host, std::string domain_uuid)
      : cluster_directory_(std::move(cluster_directory)),
        host_(std::move(host)),
        domain_uuid_(std::move(domain_uuid)) {}

  // Any other attachment of the volume is left alone. If `id` is zero, it is the first listed one
  // on this host that names a domain and is not in use. `source_id` is that of the attachment from
  // which the domain migrated here, or zero if that is unknown. If `is_source_excluded`, the
  // release does not wait for an answer from that attachment's host.
  void set_attachment_ids(const std::string& volume, uint64_t id, uint64_t source_id,
                          bool is_source_excluded) {
    states_[volume].attachment_id = id;
    states_[volume].source_attachment_id = source_id;
    states_[volume].excluded_source_id = is_source_excluded ? source_id : 0;
  }

  // The instance has ended in a save with this id, which the release records before a detach.
  void set_saved_snapshot_id(uint64_t id) { saved_snapshot_id_ = id; }

  // Ends every attachment of `volumes` on this host:
  //
  //   - A migration away from it is completed if its destination has the VM.
  //   - A migration to it is aborted if it is only prepared, or its source has the VM.
  //   - Any other volume of this host is detached. One that another host has taken is left alone.
  //
  // If this host has written to one volume, the source's memory is stale, and all are detached.
  absl::Status release_volumes(const std::set<std::string>& volumes, Attempt attempt);

  // Precedes a domain's start, since an earlier release may have failed. Passes this host's volumes
  // to a host that has their VM, and fails if one may have it. Otherwise ends the attachment of a
  // stopped domain, so that no request for that instance applies to the new one.
  absl::Status resolve_migrations(const std::set<std::string>& volumes);
  // Uses the listing of resolve_migrations(). A prepared destination may become the owner at any
  // time, and an attach would then succeed although the VM runs on the source.
  absl::Status check_host_is_not_destination(const std::string& volume) const;

 private:
  struct VolumeState {
    absl::StatusOr<proto::VolumeAttachments> attachments;
    uint64_t attachment_id = 0;
    uint64_t source_attachment_id = 0;
    uint64_t excluded_source_id = 0;
    uint64_t recipient_attachment_id = 0;  // This object has tried to pass the volume to it.
  };

  void refresh_states(const std::set<std::string>& volumes);
  absl::Status release_volume(PlacementClient& client, const std::string& volume, Attempt attempt);
  // Fails unless this host has reported, for each volume that it owns, whether it has written.
  absl::Status check_writes_are_known() const;
  // For a volume that this host owns. Returns false if no other host has its VM.
  absl::StatusOr<bool> pass_to_vm_host(PlacementClient& client, const std::string& volume);
  absl::Status return_to_source(PlacementClient& client, const std::string& volume,
                                const proto::VolumeAttachments::Entry& source,
                                const proto::VolumeAttachments::Entry& destination);
  absl::Status record_save(PlacementClient& client, const std::string& volume) const;
  absl::Status resolve_own_attachment(PlacementClient& client, const std::string& volume);
  absl::Status detach_from_unusable_host(PlacementClient& client, const std::string& volume) const;

  const std::filesystem::path cluster_directory_;
  const std::string host_;
  const std::string domain_uuid_;
  std::map<std::string, VolumeState> states_;  // Each thread changes only its volume's entry.
  uint64_t saved_snapshot_id_ = 0;
  bool has_written_ = false;  // This host, to any volume, since it migrated here.
};

}  // namespace remora::libvirt
