// JSON values whose objects keep their insertion order, and their files.
#pragma once

#include <absl/status/status.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

namespace remora::bench {

using Json = nlohmann::ordered_json;

// One line. Invalid UTF-8, as in a quoted error message, is replaced.
std::string format_json(const Json& value);

absl::Status write_json_file(const std::filesystem::path& path, const Json& value);

}  // namespace remora::bench
