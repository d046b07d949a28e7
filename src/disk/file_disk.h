// Creates, opens and locks the file or block device under a RingDisk.
#pragma once

#include <absl/status/statusor.h>

#include <stop_token>
#include <string>

#include "os/file_descriptor.h"

namespace remora {

enum class Allocation : uint8_t {
  kSparse,
  kWritten,  // A new file is filled with zeros, so that later writes change no file system
             // metadata.
};

// Of a file that is being created. The caller must remove one that a crash has left.
inline constexpr const char* kPartialFileSuffix = ".partial";

// Removes the partial file of `path`, if there is one, and frees its space before it returns.
void remove_partial_file(const std::string& path);

// Opens `path`, or creates it as a file with mode 0600, and locks it against other
// processes. An existing file must have `size_bytes` bytes, and a block device at least that many.
// A dangling symbolic link gives kNotFound. A new file appears only when it is complete.
// Blocks, on any thread. `stop` abandons the writing of a new file.
absl::StatusOr<FileDescriptor> open_disk_file(const std::string& path, uint64_t size_bytes,
                                              Allocation allocation, const std::stop_token& stop);

// True if the file is on ext4 without `lazytime`, where each write may wait for the journal.
bool are_timestamps_journaled(const FileDescriptor& file);

// Fails if `path` exists and open_disk_file() would refuse its size. Takes no lock.
absl::Status check_disk_size(const std::string& path, uint64_t size_bytes);

// Fails with kFailedPrecondition if `path` has the signature of a file system, a partition table,
// or another format that libblkid knows. Blocks.
absl::Status check_no_foreign_signature(const std::string& path);

// True if the sparse file has `growth_bytes` of holes, but its file system has less free space.
// False if that is unknown. May block.
bool is_file_growth_blocked(const std::string& path, uint64_t growth_bytes);

}  // namespace remora
