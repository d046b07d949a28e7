// The owners of files, and the user of this process.
#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <filesystem>

namespace remora {

absl::StatusOr<uid_t> get_file_owner(const std::filesystem::path& path);

// Irreversibly changes from root to `user_id` and its primary group, and keeps only `capability`,
// such as CAP_KILL. The process must have one thread.
absl::Status drop_privileges(uid_t user_id, int capability);

}  // namespace remora
