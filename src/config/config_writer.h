// Writes the files that ConfigFile reads.
#pragma once

#include <absl/status/status.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "io/event_loop.h"

namespace remora {

// Keys appear in the order of the calls. Paths inside `root_directory` are written relative to the
// file, so that directory can be moved or copied.
class ConfigWriter {
 public:
  ConfigWriter(std::filesystem::path path, std::filesystem::path root_directory)
      : path_(std::move(path)), root_directory_(std::move(root_directory)) {}

  void add_string(std::string_view key, const std::string& value);
  void add_strings(std::string_view key, const std::vector<std::string>& values);
  // Omits the key if `value` is empty.
  void add_path(std::string_view key, const std::filesystem::path& value);
  void add_paths(std::string_view key, const std::vector<std::filesystem::path>& values);
  void add_size(std::string_view key, uint64_t size_bytes);
  void add_seconds(std::string_view key, Duration value);
  void add_count(std::string_view key, int count);
  void add_ratio(std::string_view key, double ratio);
  void add_boolean(std::string_view key, bool value);

  const std::string& get_text() const { return text_; }
  // Fails if the file exists.
  absl::Status create_file() const;

 private:
  std::string format_path(const std::filesystem::path& value) const;

  std::filesystem::path path_;
  std::filesystem::path root_directory_;
  std::string text_;
};

}  // namespace remora
