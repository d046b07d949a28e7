#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <span>

#include "node/restart_evidence.h"

namespace remora {

// Maps `store_count` elements from `path` for the rest of the process's life, as
// NodeOptions::acknowledged_watermarks or restart_proofs. The file is never synced, so they are
// zeroed if it was written under another kernel. The caller holds the ProcessLock.
template <class Element>
absl::StatusOr<std::span<Element>> map_watermark_file(const std::filesystem::path& path,
                                                      size_t store_count);

}  // namespace remora
