#include "os/users.h"

#include <grp.h>
#include <linux/capability.h>
#include <pwd.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "os/system_error.h"

namespace remora {

absl::StatusOr<uid_t> get_file_owner(const std::filesystem::path& path) {
  struct stat attributes{};
  if (stat(path.c_str(), &attributes) == 0) return attributes.st_uid;
  return make_errno_status("cannot access {}", path.string());
}

absl::Status drop_privileges(uid_t user_id, int capability) {
  const passwd* user = getpwuid(user_id);
  if (user == nullptr) return absl::NotFoundError(fmt::format("no user has uid {}", user_id));
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  __user_cap_data_struct& set = sets.at(CAP_TO_INDEX(capability));
  set.effective = set.permitted = CAP_TO_MASK(capability);
  if (prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L) != 0 || prctl(PR_SET_KEEPCAPS, 1L) != 0 ||
      setgroups(0, nullptr) != 0 || setgid(user->pw_gid) != 0 || setuid(user_id) != 0 ||
      syscall(SYS_capset, &header, sets.data()) != 0) {
    return make_errno_status("cannot change to uid {}", user_id);
  }
  return absl::OkStatus();
}

}  // namespace remora
