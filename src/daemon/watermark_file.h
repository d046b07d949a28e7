#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <span>

#include "store/contract/store.h"

namespace remora {

// Maps `store_count` watermarks from `path` for the rest of the process's life, as
// NodeOptions::acknowledged_watermarks. The file is never synced, so they are zeroed if it was
// written under another kernel. The caller holds the ProcessLock.
absl::StatusOr<std::span<StoreWatermark>> map_watermark_file(const std::filesystem::path& path,
                                                             size_t store_count);

}  // namespace remora
