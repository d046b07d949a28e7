// Blocking access to small files. Errors name the path.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <string>

#include "io/event_loop.h"
#include "os/file_descriptor.h"

namespace remora {

// open() with O_CLOEXEC added to `flags`, and mode 0600.
absl::StatusOr<FileDescriptor> open_file(const std::filesystem::path& path, int flags);

// Returns the content from `offset_bytes` to the end.
absl::StatusOr<std::string> read_file(const std::filesystem::path& path, uint64_t offset_bytes = 0);

// The same for an open file, whose offset stays unchanged. Here and below, `path` is for the error.
absl::StatusOr<std::string> read_content(const FileDescriptor& file,
                                         const std::filesystem::path& path,
                                         uint64_t offset_bytes = 0);
// Writes all of `content` at the file's offset.
absl::Status write_content(const FileDescriptor& file, const std::filesystem::path& path,
                           std::string_view content);

// Creates the file, and its directory if needed. The content is durable on return.
absl::Status create_file(const std::filesystem::path& path, const std::string& content);

// The same, but atomically replaces an existing file, and sets `mode` whatever the umask.
absl::Status replace_file(const std::filesystem::path& path, const std::string& content,
                          mode_t mode);
absl::Status copy_file(const std::string& source_path, const std::string& path, mode_t mode);

// Waits for an exclusive flock() on an existing file or directory. The descriptor holds it.
absl::StatusOr<FileDescriptor> lock_file(const std::filesystem::path& path);

// Fails with kAborted if the file exists and an flock() on it outlasts `timeout`.
absl::Status wait_until_unlocked(const std::filesystem::path& path, Duration timeout);

// Ignores lost+found. `purpose` names what the directory is needed for, as in "a dev cluster".
absl::Status check_directory_is_empty(const std::filesystem::path& directory,
                                      std::string_view purpose);

// Creates a directory with mode 0700. An existing one must belong to this user with that mode, so
// the parent may be writable by others.
absl::Status create_private_directory(const std::filesystem::path& path);

// Asks the file system to allocate new subdirectories of `directory` far apart, as `chattr +T`
// does. It is only a hint, which most file systems reject.
void spread_subdirectories(const std::filesystem::path& directory);

}  // namespace remora
