#include "config/config_writer.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "config/sizes.h"
#include "os/files.h"

namespace remora {
namespace {

namespace fs = std::filesystem;

std::string quote_string(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

}  // namespace

void ConfigWriter::add_string(std::string_view key, const std::string& value) {
  text_ += fmt::format("{} = {}\n", key, quote_string(value));
}

void ConfigWriter::add_strings(std::string_view key, const std::vector<std::string>& values) {
  std::vector<std::string> elements(values.size());
  std::ranges::transform(values, elements.begin(), quote_string);
  text_ += fmt::format("{} = [{}]\n", key, absl::StrJoin(elements, ", "));
}

void ConfigWriter::add_path(std::string_view key, const fs::path& value) {
  if (!value.empty()) add_string(key, format_path(value));
}

void ConfigWriter::add_paths(std::string_view key, const std::vector<fs::path>& values) {
  std::vector<std::string> elements(values.size());
  std::ranges::transform(values, elements.begin(),
                         [this](const fs::path& value) { return format_path(value); });
  add_strings(key, elements);
}

void ConfigWriter::add_size(std::string_view key, uint64_t size_bytes) {
  add_string(key, format_exact_size(size_bytes));
}

void ConfigWriter::add_seconds(std::string_view key, Duration value) {
  text_ += fmt::format("{} = {}\n", key, convert_to_seconds(value));
}

void ConfigWriter::add_count(std::string_view key, int count) {
  text_ += fmt::format("{} = {}\n", key, count);
}

void ConfigWriter::add_ratio(std::string_view key, double ratio) {
  text_ += fmt::format("{} = {}\n", key, ratio);
}

void ConfigWriter::add_boolean(std::string_view key, bool value) {
  text_ += fmt::format("{} = {}\n", key, value);
}

absl::Status ConfigWriter::create_file() const { return remora::create_file(path_, text_); }

std::string ConfigWriter::format_path(const fs::path& value) const {
  const bool is_inside = std::ranges::mismatch(root_directory_, value).in1 == root_directory_.end();
  return is_inside ? value.lexically_relative(path_.parent_path()) : value;
}

}  // namespace remora
