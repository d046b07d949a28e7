// Stores a volume's expected content as JSON, so that a later process can check it.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>

#include "bench/load/volume_model.h"

namespace remora::bench {

// Replaces the file atomically.
absl::Status write_state_file(const std::filesystem::path& path, const VolumeSnapshot& snapshot);

// Fails if the file is malformed or describes a volume whose size is not `size_bytes`.
absl::StatusOr<VolumeSnapshot> read_state_file(const std::filesystem::path& path,
                                               uint64_t size_bytes);

}  // namespace remora::bench
