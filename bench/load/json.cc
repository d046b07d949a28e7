#include "bench/load/json.h"

#include <cerrno>
#include <fstream>

namespace remora::bench {

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

absl::Status write_json_file(const std::filesystem::path& path, const Json& value) {
  std::ofstream file(path);
  file << format_json(value) << '\n';
  file.close();
  if (!file) return absl::ErrnoToStatus(errno, "cannot write " + path.string());
  return absl::OkStatus();
}

}  // namespace remora::bench
