#include "monitoring/page_files.h"

#include <algorithm>
#include <array>

namespace remora::monitoring {
namespace {

struct PageFile {
  std::string_view path;
  std::string_view content;
};

constexpr std::array kPageFiles{
#include "page_files.inc"
};

const char* get_content_type(std::string_view path) {
  if (path.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (path.ends_with(".css")) return "text/css; charset=utf-8";
  return path.ends_with(".svg") ? "image/svg+xml" : "text/html; charset=utf-8";
}

}  // namespace

absl::StatusOr<http::Response> get_page_file(std::string_view path) {
  const auto* file =
      std::ranges::find(kPageFiles, path == "/" ? "/index.html" : path, &PageFile::path);
  if (file == kPageFiles.end()) return absl::NotFoundError("no such page");
  return http::Response{.content_type = get_content_type(file->path),
                        .body = std::string(file->content)};
}

}  // namespace remora::monitoring
