#include "libvirt/libvirt_links.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <sstream>

#include "base/status_macros.h"
#include "client/nbd_writer.h"
#include "frontend/common/domain_files.h"
#include "frontend/common/guest_start.h"
#include "libvirt/libvirt_xml.h"
#include "os/files.h"
#include "os/socket_access.h"

namespace remora::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr const char* kClaimFileName = "domain";
constexpr const char* kSourceFileName = "source";
constexpr const char* kExcludedSourceFileName = "excluded";
constexpr const char* kPreviousWriterFileName = "previous";
constexpr const char* kNoSourceMark = "no source";

// QEMU's user must be able to follow the links. The daemon checks who connects.
void create_searchable_directory(const fs::path& path) {
  fs::create_directory(path);
  fs::permissions(path, fs::perms::owner_all | fs::perms::group_exec | fs::perms::others_exec);
}

void remove_link(const fs::path& path) {
  if (fs::is_symlink(path)) {
    const fs::path socket = fs::read_symlink(path);
    remove_socket_reservation(socket);
    std::error_code ignored;
    fs::remove(socket.string() + kGuestStartFifoSuffix, ignored);
    fs::remove(get_incoming_list_path(socket), ignored);
    fs::remove(get_status_link_path(socket), ignored);
    fs::remove(get_monitor_socket_path(socket), ignored);
  }
  fs::remove(path);
}

absl::Status replace_link(const fs::path& path, const std::string& socket_path,
                          const std::string& pid_path) {
  remove_link(path);
  if (socket_path.empty()) return absl::OkStatus();
  fs::create_symlink(socket_path, path);
  return reserve_socket(socket_path, pid_path);
}

}  // namespace

uint64_t parse_attachment_id(const fs::path& socket_path) {
  return std::strtoull(socket_path.stem().c_str(), nullptr, /*base=*/16);
}

absl::StatusOr<bool> LibvirtLinks::claim_volume(const std::string& volume) const {
  REMORA_RETURN_IF_ERROR(create_claim(volume));
  const auto lock = lock_file(get_release_path(volume));
  if (absl::IsNotFound(lock.status())) return false;
  REMORA_RETURN_IF_ERROR(lock.status());
  remove_pending_release(volume);
  return true;
}

absl::Status LibvirtLinks::create_claim(const std::string& volume) const {
  create_searchable_directory(directory_);
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_file(directory_));
  const fs::path claim_path = directory_ / volume / kClaimFileName;
  if (!fs::exists(claim_path)) {
    create_searchable_directory(directory_ / volume);
    return create_file(claim_path, domain_uuid_);
  }
  REMORA_ASSIGN_OR_RETURN(const std::string claimant, read_file(claim_path));
  if (claimant == domain_uuid_) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("volume {0} is in use by domain {1} on this host. If libvirt neither runs nor is "
                  "starting that domain, run `remora volume detach {0} --force --host HOST` with "
                  "this host's name, and remove {2}",
                  volume, claimant, (directory_ / volume).string()));
}

absl::Status LibvirtLinks::link_sockets(const std::string& volume,
                                        const proto::AttachmentInfo& attachment) const {
  fs::remove(directory_ / volume / kPreviousWriterFileName);  // Of an instance without a release.
  REMORA_RETURN_IF_ERROR(replace_link(directory_ / volume / kNbdLinkName,
                                      get_nbd_socket(attachment.nbd_uri()), pid_path_));
  return replace_link(directory_ / volume / kVhostUserLinkName, attachment.vhost_user_socket(),
                      pid_path_);
}

fs::path LibvirtLinks::get_nbd_socket_path(const std::string& volume) const {
  if (read_file(directory_ / volume / kClaimFileName).value_or("") != domain_uuid_) return {};
  std::error_code ignored;
  return fs::read_symlink(directory_ / volume / kNbdLinkName, ignored);
}

uint64_t LibvirtLinks::get_attachment_id(const std::string& volume) const {
  return parse_attachment_id(get_nbd_socket_path(volume));
}

absl::Status LibvirtLinks::set_source_attachment_id(const std::string& volume, uint64_t id) const {
  return replace_file(directory_ / volume / kSourceFileName, fmt::format("{:016x}", id), 0600);
}

uint64_t LibvirtLinks::get_source_attachment_id(const std::string& volume) const {
  return parse_attachment_id(read_file(directory_ / volume / kSourceFileName).value_or(""));
}

absl::Status LibvirtLinks::mark_source_excluded(const std::string& volume,
                                                uint64_t source_id) const {
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_file(directory_));
  if (get_attachment_id(volume) == 0) return absl::OkStatus();
  return replace_file(directory_ / volume / kExcludedSourceFileName,
                      fmt::format("{:016x}", source_id), 0600);
}

bool LibvirtLinks::is_source_excluded(const std::string& volume) const {
  const auto id = read_file(directory_ / volume / kExcludedSourceFileName);
  return id.ok() && parse_attachment_id(*id) == get_source_attachment_id(volume);
}

absl::Status LibvirtLinks::set_previous_writer_id(const std::string& volume, uint64_t attachment_id,
                                                  uint64_t writer_id) const {
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_file(directory_));
  if (get_attachment_id(volume) != attachment_id) return absl::OkStatus();
  return replace_file(directory_ / volume / kPreviousWriterFileName,
                      fmt::format("{:016x}", writer_id), 0600);
}

std::optional<uint64_t> LibvirtLinks::get_previous_writer_id(const std::string& volume) const {
  const auto id = read_file(directory_ / volume / kPreviousWriterFileName);
  return id.ok() ? std::optional(parse_attachment_id(*id)) : std::nullopt;
}

absl::Status LibvirtLinks::check_pid_path(const std::string& volume) const {
  const std::string pid_path = get_reserving_pid_path(get_nbd_socket_path(volume));
  if (pid_path.empty() || fs::path(pid_path).parent_path() == fs::path(pid_path_).parent_path())
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("volume {} is reserved for pid_path={}, not {}; pass the hook's --pid-directory",
                  volume, pid_path, pid_path_));
}

absl::Status LibvirtLinks::write_incoming_lists(const std::set<std::string>& volumes) const {
  if (volumes.size() < 2) return absl::OkStatus();
  std::string list;
  for (const std::string& volume : volumes) list += fmt::format("{}\n", get_attachment_id(volume));
  for (const std::string& volume : volumes) {
    REMORA_RETURN_IF_ERROR(
        replace_file(get_incoming_list_path(get_nbd_socket_path(volume)), list, 0644));
  }
  return absl::OkStatus();
}

bool LibvirtLinks::has_incoming_list(const std::string& volume) const {
  const fs::path socket = get_nbd_socket_path(volume);
  return !socket.empty() && fs::exists(get_incoming_list_path(socket));
}

void LibvirtLinks::remove_incoming_list(const std::string& volume) const {
  if (has_incoming_list(volume)) fs::remove(get_incoming_list_path(get_nbd_socket_path(volume)));
}

absl::Status LibvirtLinks::reserve_linked_sockets(const std::string& volume,
                                                  const proto::AttachmentInfo& attachment) const {
  const std::string nbd_socket = get_nbd_socket(attachment.nbd_uri());
  std::error_code ignored;
  if (fs::read_symlink(directory_ / volume / kNbdLinkName, ignored).filename() !=
      fs::path(nbd_socket).filename()) {
    return absl::AbortedError(
        fmt::format("the domain's attachment of volume {} has ended", volume));
  }
  REMORA_RETURN_IF_ERROR(reserve_socket(nbd_socket, pid_path_));
  return reserve_socket(attachment.vhost_user_socket(), pid_path_);
}

void LibvirtLinks::remove_links(const std::string& volume) const {
  for (const char* name : {kNbdLinkName, kVhostUserLinkName}) {
    remove_link(directory_ / volume / name);
  }
}

void LibvirtLinks::remove_claim(const std::string& volume) const {
  const auto lock = lock_file(directory_);
  remove_links(volume);
  fs::remove_all(directory_ / volume);
}

std::set<std::string> LibvirtLinks::list_claimed_volumes() const {
  std::set<std::string> volumes;
  if (!fs::exists(directory_)) return volumes;
  for (const fs::path& path : fs::directory_iterator(directory_)) {
    if (read_file(path / kClaimFileName).value_or("") == domain_uuid_) {
      volumes.insert(path.filename());
    }
  }
  return volumes;
}

absl::StatusOr<FileDescriptor> LibvirtLinks::lock_hot_plug() const {
  create_searchable_directory(directory_);
  const absl::Status status = create_file(get_hot_plug_path(), "");
  if (!absl::IsAlreadyExists(status)) REMORA_RETURN_IF_ERROR(status);
  return lock_file(get_hot_plug_path());
}

void LibvirtLinks::wait_for_hot_plug() const {
  if (const auto lock = lock_file(get_hot_plug_path()); lock.ok()) fs::remove(get_hot_plug_path());
}

fs::path LibvirtLinks::get_hot_plug_path() const {
  return directory_ / (".hot-plug-" + domain_uuid_);
}

absl::Status LibvirtLinks::mark_pending_release(const std::string& volume) const {
  return create_file(get_release_path(volume), release_id_);
}

std::optional<FileDescriptor> LibvirtLinks::lock_pending_release(const std::string& volume) const {
  auto lock = lock_file(get_release_path(volume));
  if (!lock.ok() || read_release_id(volume) != release_id_) return std::nullopt;
  return *std::move(lock);
}

std::string LibvirtLinks::read_release_id(const std::string& volume) const {
  return read_file(get_release_path(volume)).value_or("");
}

void LibvirtLinks::remove_pending_release(const std::string& volume) const {
  fs::remove(get_release_path(volume));
}

fs::path LibvirtLinks::get_release_path(const std::string& volume) const {
  return directory_ / (".release-" + volume);
}

absl::Status LibvirtLinks::set_memory_snapshot_id(uint64_t id) const {
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_file(directory_));
  return replace_file(get_snapshot_id_path(), fmt::format("{:016x}", id), 0600);
}

uint64_t LibvirtLinks::get_memory_snapshot_id() const {
  return parse_attachment_id(read_file(get_snapshot_id_path()).value_or(""));
}

bool LibvirtLinks::is_save_proof_locked() const {
  return !wait_until_unlocked(get_save_proof_path(), 0s).ok();
}

absl::StatusOr<std::optional<FileDescriptor>> LibvirtLinks::try_lock_save_proof() const {
  REMORA_ASSIGN_OR_RETURN(auto file,
                          open_file(get_save_proof_path(), O_WRONLY | O_CREAT | O_TRUNC));
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) return std::nullopt;
  return file;
}

absl::Status LibvirtLinks::write_save_proof(const FileDescriptor& file,
                                            uint64_t snapshot_id) const {
  return write_content(file, get_save_proof_path(), std::to_string(snapshot_id));
}

bool LibvirtLinks::take_save_proof(uint64_t snapshot_id) const {
  constexpr Duration kWatcherExitTimeout = 5s;
  // With another id, the watcher may be waiting for libvirt, which waits for this hook.
  const bool has_proof =
      snapshot_id != 0 && snapshot_id == get_memory_snapshot_id() &&
      wait_until_unlocked(get_save_proof_path(), kWatcherExitTimeout).ok() &&
      read_file(get_save_proof_path()).value_or("") == std::to_string(snapshot_id);
  fs::remove(get_snapshot_id_path());
  fs::remove(get_save_proof_path());
  return has_proof;
}

absl::Status LibvirtLinks::mark_upgrade() const {
  return replace_file(get_upgrade_mark_path(), "", 0600);
}

bool LibvirtLinks::has_upgrade_mark() const { return fs::exists(get_upgrade_mark_path()); }

bool LibvirtLinks::remove_upgrade_mark() const { return fs::remove(get_upgrade_mark_path()); }

fs::path LibvirtLinks::get_upgrade_mark_path() const {
  return directory_ / (".upgraded-" + domain_uuid_);
}

fs::path LibvirtLinks::get_snapshot_id_path() const {
  return directory_ / (".snapshot-" + domain_uuid_);
}

fs::path LibvirtLinks::get_save_proof_path() const {
  return directory_ / (".saved-" + domain_uuid_);
}

absl::Status LibvirtLinks::mark_incoming(IncomingMark mark) const {
  create_searchable_directory(directory_);
  remove_incoming_mark();
  return create_file(
      get_mark_path(),
      mark == IncomingMark::kWithSource
          ? std::to_string(std::chrono::system_clock::now().time_since_epoch().count())
          : kNoSourceMark);
}

std::string LibvirtLinks::get_migration_id() const {
  return read_file(get_mark_path()).value_or("");
}

std::optional<fs::file_time_type> LibvirtLinks::get_incoming_mark_time() const {
  if (!fs::exists(get_mark_path())) return std::nullopt;
  return fs::last_write_time(get_mark_path());
}

LibvirtLinks::IncomingMark LibvirtLinks::remove_incoming_mark() const {
  const bool has_source = get_migration_id() != kNoSourceMark;
  if (!fs::remove(get_mark_path())) return IncomingMark::kAbsent;
  return has_source ? IncomingMark::kWithSource : IncomingMark::kWithoutSource;
}

absl::Status LibvirtLinks::mark_restore(const AcceptedWriters& writers) const {
  std::string content;
  for (const auto& [volume, ids] : writers) {
    for (const uint64_t id : ids) content += fmt::format("{} {}\n", volume, id);
  }
  if (content.empty()) return absl::OkStatus();
  create_searchable_directory(directory_);
  return replace_file(get_restore_mark_path(), content, 0600);
}

LibvirtLinks::AcceptedWriters LibvirtLinks::remove_restore_mark() const {
  std::istringstream content(read_file(get_restore_mark_path()).value_or(""));
  fs::remove(get_restore_mark_path());
  AcceptedWriters writers;
  std::string volume;
  for (uint64_t id = 0; content >> volume >> id;) writers[volume].insert(id);
  return writers;
}

fs::path LibvirtLinks::get_restore_mark_path() const {
  return directory_ / (".restore-" + domain_uuid_);
}

fs::path LibvirtLinks::get_mark_path() const { return directory_ / (".incoming-" + domain_uuid_); }

}  // namespace remora::libvirt
