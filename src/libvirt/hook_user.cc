#include "libvirt/hook_user.h"

#include <linux/capability.h>
#include <unistd.h>

#include "base/status_macros.h"
#include "config/cluster_directory.h"
#include "os/files.h"
#include "os/system_error.h"
#include "os/users.h"

namespace remora::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr uid_t kNobodyUserId = 65534;

// A directory follows its content, so the user cannot redirect the traversal with a symbolic link.
absl::Status transfer_tree(const fs::path& path, uid_t user_id) {
  if (fs::is_directory(fs::symlink_status(path))) {
    for (const fs::path& child : fs::directory_iterator(path)) {
      REMORA_RETURN_IF_ERROR(transfer_tree(child, user_id));
    }
  }
  if (lchown(path.c_str(), user_id, -1) == 0) return absl::OkStatus();
  return make_errno_status("cannot give {} to uid {}", path.string(), user_id);
}

// Does not depend on a valid client.toml. Returns nothing on a machine without a host's key.
std::optional<uid_t> find_key_owner(const fs::path& cluster_directory) {
  if (const auto config = load_client_config(cluster_directory / kClientConfigName); config.ok()) {
    if (const auto owner = get_file_owner(config->tls.key_path); owner.ok()) return *owner;
  }
  std::error_code ignored;
  for (const fs::path& path : fs::directory_iterator(
           ClusterDirectory(cluster_directory).get_certificate_directory(), ignored)) {
    if (!path.string().ends_with(std::string(kHypervisorSuffix) + ".key")) continue;
    if (const auto owner = get_file_owner(path); owner.ok()) return *owner;
  }
  return std::nullopt;
}

}  // namespace

absl::Status change_to_daemon_user(const fs::path& cluster_directory,
                                   const fs::path& link_directory) {
  if (geteuid() != 0) return absl::OkStatus();
  const std::optional<uid_t> key_owner = find_key_owner(cluster_directory);
  if (!key_owner) {
    // The hook must still succeed for domains without volumes, and remove earlier claims.
    const uid_t link_owner = get_file_owner(link_directory).value_or(0);
    return drop_privileges(link_owner == 0 ? kNobodyUserId : link_owner, CAP_KILL);
  }
  const uid_t user_id = *key_owner;
  if (user_id == 0) return absl::OkStatus();
  fs::create_directory(link_directory);
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_file(link_directory));
  REMORA_ASSIGN_OR_RETURN(const uid_t owner, get_file_owner(link_directory));
  if (owner == 0) REMORA_RETURN_IF_ERROR(transfer_tree(link_directory, user_id));
  return drop_privileges(user_id, CAP_KILL);
}

}  // namespace remora::libvirt
