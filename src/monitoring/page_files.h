#pragma once

#include <absl/status/statusor.h>

#include "http/server.h"

namespace remora::monitoring {

// Returns a file of page/, which the build embeds. "/" is index.html.
absl::StatusOr<http::Response> get_page_file(std::string_view path);

}  // namespace remora::monitoring
