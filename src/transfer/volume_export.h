// Writes volumes or snapshots to image files. Blocks. See docs/backup.md.
#pragma once

#include "backup/export_job.h"
#include "client/placement_client.h"
#include "transfer/image_arguments.h"

namespace remora {

struct ExportedImage {
  ImageArguments image;   // With the format that was written.
  std::string base_path;  // Empty for a full export.
  uint64_t size_bytes = 0;
  std::optional<backup::ExportResult> result;  // Absent for an export through a host's socket.
};

// Returns one entry for each of `requests`, which is not empty. `base_paths` name earlier exports
// of their volumes, in any order. A single detached volume with a `host` and no base is read
// through that host's socket.
absl::StatusOr<std::vector<ExportedImage>> export_images(
    PlacementClient& client, const std::filesystem::path& cluster_directory,
    const std::vector<ImageArguments>& requests, const std::vector<std::string>& base_paths);

// Replaces an incremental export by a full one, which its overlays still accept as their base.
// Returns the backing files that it no longer needs.
absl::StatusOr<std::vector<std::filesystem::path>> merge_export_chain(const std::string& path);

}  // namespace remora
