// The libvirt hook's state on one host. It lasts until the host reboots, as the domains do.
//
//   DIRECTORY/VOLUME/domain      the UUID of the domain that has claimed the volume
//   DIRECTORY/VOLUME/nbd         symbolic links to the attachment's sockets, which give a disk
//   DIRECTORY/VOLUME/vhost-user    the same path on every host
//   DIRECTORY/VOLUME/source      the id of the attachment from which the domain migrated here
//   DIRECTORY/VOLUME/excluded    that id, once the source has exited or its memory is stale
//   DIRECTORY/VOLUME/previous    the attachment's LibvirtDomain::previous_writer_ids entry
//   DIRECTORY/.snapshot-UUID     the domain's memory_snapshot_id
//   DIRECTORY/.saved-UUID        locked by the snapshot watcher, which leaves a save's id in it
//   DIRECTORY/.upgraded-UUID     the domain has run without a memory_snapshot_id
//   DIRECTORY/.incoming-UUID     the domain is arriving by migration
//   DIRECTORY/.restore-UUID      the volumes' writers that the domain's `restore` has accepted
//   DIRECTORY/.hot-plug-UUID     locked while the running domain gains or loses a volume
//   DIRECTORY/.release-VOLUME    a background process repeats the volume's failed release
//
// libvirt runs the hooks of one domain in sequence, and those of different domains concurrently.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "os/file_descriptor.h"
#include "proto/host_control.pb.h"

namespace remora::libvirt {

// Returns the attachment id with which the name of a socket begins, or zero.
uint64_t parse_attachment_id(const std::filesystem::path& socket_path);

// One domain's part of that state.
class LibvirtLinks {
 public:
  // libvirt makes the domain's QEMU lock the file at `pid_path`.
  LibvirtLinks(std::filesystem::path directory, std::string domain_uuid, std::string pid_path)
      : directory_(std::move(directory)),
        domain_uuid_(std::move(domain_uuid)),
        pid_path_(std::move(pid_path)) {}

  // Fails with kFailedPrecondition if another domain has claimed the volume. Cancels the volume's
  // pending release, after any attempt in progress, and returns true if there was one.
  absl::StatusOr<bool> claim_volume(const std::string& volume) const;
  // Also reserves the sockets for the domain's QEMU.
  absl::Status link_sockets(const std::string& volume,
                            const proto::AttachmentInfo& attachment) const;
  // These return an empty path and zero unless this domain has claimed the volume and has links.
  std::filesystem::path get_nbd_socket_path(const std::string& volume) const;
  uint64_t get_attachment_id(const std::string& volume) const;
  // For a claimed volume. The id is zero unless it was set.
  absl::Status set_source_attachment_id(const std::string& volume, uint64_t id) const;
  uint64_t get_source_attachment_id(const std::string& volume) const;
  // Records that the source can no longer use the volume. Does nothing without this domain's claim.
  absl::Status mark_source_excluded(const std::string& volume, uint64_t source_id) const;
  // False if the domain did not migrate here with the volume.
  bool is_source_excluded(const std::string& volume) const;
  // The setter does nothing unless the volume's links name `attachment_id`.
  absl::Status set_previous_writer_id(const std::string& volume, uint64_t attachment_id,
                                      uint64_t writer_id) const;
  std::optional<uint64_t> get_previous_writer_id(const std::string& volume) const;
  // Fails if the volume's sockets are reserved with another pid file than this object's.
  absl::Status check_pid_path(const std::string& volume) const;
  // For linked volumes: see get_incoming_list_path(). A single volume needs no list.
  absl::Status write_incoming_lists(const std::set<std::string>& volumes) const;
  bool has_incoming_list(const std::string& volume) const;
  void remove_incoming_list(const std::string& volume) const;
  // Reserves the sockets, and changes no link. Fails with kAborted if the links name other ones.
  absl::Status reserve_linked_sockets(const std::string& volume,
                                      const proto::AttachmentInfo& attachment) const;
  // Also removes their reservations, and the background processes' files.
  void remove_links(const std::string& volume) const;
  // Removes this domain's claim, with its links and reservations.
  void remove_claim(const std::string& volume) const;
  std::set<std::string> list_claimed_volumes() const;

  // The holder must then check that the domain's QEMU runs. If so, its `release` waits for the
  // lock.
  absl::StatusOr<FileDescriptor> lock_hot_plug() const;
  // For `release`. Also removes the lock's file.
  void wait_for_hot_plug() const;

  absl::Status mark_pending_release(const std::string& volume) const;
  // Returns nothing unless the volume still has the mark that this object made.
  std::optional<FileDescriptor> lock_pending_release(const std::string& volume) const;
  void remove_pending_release(const std::string& volume) const;
  // The marks of one release have the same id. It is empty if the volume has no mark.
  std::string read_release_id(const std::string& volume) const;
  // Makes this object treat the marks with `id` as its own.
  void set_release_id(std::string id) { release_id_ = std::move(id); }

  // See snapshot_watcher.h. The id is zero unless it was set.
  absl::Status set_memory_snapshot_id(uint64_t id) const;
  uint64_t get_memory_snapshot_id() const;
  bool is_save_proof_locked() const;
  // For the watcher. Returns nothing if another one has the lock.
  absl::StatusOr<std::optional<FileDescriptor>> try_lock_save_proof() const;
  absl::Status write_save_proof(const FileDescriptor& file, uint64_t snapshot_id) const;
  // For `release`. Returns whether the instance has ended in a save whose metadata has
  // `snapshot_id`, which may wait for the watcher's exit. Also removes the domain's id.
  bool take_save_proof(uint64_t snapshot_id) const;
  // For an instance that has run without an id. The removal returns whether the mark existed.
  absl::Status mark_upgrade() const;
  bool has_upgrade_mark() const;
  bool remove_upgrade_mark() const;

  enum class IncomingMark : uint8_t { kAbsent, kWithSource, kWithoutSource };
  absl::Status mark_incoming(IncomingMark mark) const;
  std::optional<std::filesystem::file_time_type> get_incoming_mark_time() const;
  // Differs for each mark with a source.
  std::string get_migration_id() const;
  IncomingMark remove_incoming_mark() const;

  // By volume name, the attachment ids that may be the last writer of a restored domain's volume.
  using AcceptedWriters = std::map<std::string, std::set<uint64_t>>;
  absl::Status mark_restore(const AcceptedWriters& writers) const;
  // Returns the content of the mark, which is empty if there was none.
  AcceptedWriters remove_restore_mark() const;

 private:
  std::filesystem::path get_mark_path() const;
  std::filesystem::path get_restore_mark_path() const;
  std::filesystem::path get_hot_plug_path() const;
  std::filesystem::path get_snapshot_id_path() const;
  std::filesystem::path get_save_proof_path() const;
  std::filesystem::path get_upgrade_mark_path() const;
  std::filesystem::path get_release_path(const std::string& volume) const;
  absl::Status create_claim(const std::string& volume) const;

  std::filesystem::path directory_;
  std::string domain_uuid_;
  std::string pid_path_;
  // The content of this object's marks of pending releases.
  std::string release_id_ =
      std::to_string(std::chrono::steady_clock::now().time_since_epoch().count());
};

}  // namespace remora::libvirt
