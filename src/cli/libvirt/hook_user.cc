#include "cli/libvirt/hook_user.h"

#include <linux/capability.h>
#include <unistd.h>

#include "base/status_macros.h"
#include "config/config.h"
#include "os/files.h"
#include "os/system_error.h"
#include "os/users.h"

namespace remora::cli {
namespace {

namespace fs = std::filesystem;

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

}  // namespace

absl::Status change_to_daemon_user(const fs::path& cluster_directory,
                                   const fs::path& link_directory) {
  if (geteuid() != 0) return absl::OkStatus();
  const auto config = load_client_config(cluster_directory / kClientConfigName);
  const uid_t user_id = config.ok() ? get_file_owner(config->tls.key_path).value_or(0) : 0;
  if (user_id == 0) return absl::OkStatus();
  fs::create_directory(link_directory);
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_file(link_directory));
  REMORA_ASSIGN_OR_RETURN(const uid_t owner, get_file_owner(link_directory));
  if (owner == 0) REMORA_RETURN_IF_ERROR(transfer_tree(link_directory, user_id));
  return drop_privileges(user_id, CAP_KILL);
}

}  // namespace remora::cli
