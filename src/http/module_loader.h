#pragma once

#include <absl/status/statusor.h>

#include "http/http_module.h"

namespace remora::http {

// Loads remora-http.so from the executable's directory, where the build puts it, or from
// ../lib/remora, where the package does. It stays loaded.
absl::StatusOr<const Module*> load_module();

}  // namespace remora::http
