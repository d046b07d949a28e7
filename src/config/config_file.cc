#include "config/config_file.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "base/status_macros.h"
#include "base/types.h"
#include "config/sizes.h"
#include "os/files.h"

namespace remora {
namespace {

constexpr uint64_t kMaxFileBytes = kMiB;
// toml++ recurses for each part of a dotted key, without a limit.
constexpr int64_t kMaxDotCount = 4096;

absl::StatusOr<std::string> read_bounded_text(const std::filesystem::path& path) {
  const auto make_error = [&](const std::string& cause) {
    return absl::InvalidArgumentError(path.string() + ": " + cause);
  };
  std::error_code error;  // read_file() reports the cause.
  if (is_other(path, error)) return make_error("expected a regular file");
  if (const uint64_t size_bytes = file_size(path, error); !error && size_bytes > kMaxFileBytes) {
    return make_error(fmt::format("the file has {} bytes, expected at most {}", size_bytes,
                                  format_exact_size(kMaxFileBytes)));
  }
  REMORA_ASSIGN_OR_RETURN(std::string text, read_file(path));
  const int64_t dot_count = std::ranges::count(text, '.');
  if (dot_count <= kMaxDotCount) return text;
  return make_error(
      fmt::format("the file has {} '.' characters, expected at most {}", dot_count, kMaxDotCount));
}

absl::Status make_type_error(const toml::node& node, std::string_view expected) {
  std::ostringstream type;
  type << node.type();
  return absl::InvalidArgumentError(fmt::format("expected {}, found {}", expected, type.str()));
}

absl::StatusOr<std::string> convert_string(const toml::node& node,
                                           const ConfigFile::Validator& validate) {
  const auto text = node.value_exact<std::string>();
  if (!text) return make_type_error(node, "a quoted string");
  if (validate) REMORA_RETURN_IF_ERROR(validate(*text));
  return *text;
}

absl::StatusOr<uint64_t> convert_size(const toml::node& node) {
  if (const auto count = node.value_exact<int64_t>()) return parse_size(std::to_string(*count));
  if (const auto text = node.value_exact<std::string>()) return parse_size(*text);
  return make_type_error(node, "a size such as \"2GiB\" or a whole number of bytes");
}

absl::Status validate_path(const std::string& path) {
  if (path.starts_with('~')) {
    return absl::InvalidArgumentError(fmt::format(
        "'~' is not expanded in '{0}'; expected an absolute path, or './{0}' for that literal name",
        path));
  }
  if (!path.empty() && path.find('\0') == std::string::npos) return absl::OkStatus();
  return absl::InvalidArgumentError("expected a non-empty path without NUL characters");
}

absl::StatusOr<std::string> convert_path(const toml::node& node,
                                         const std::filesystem::path& config_path,
                                         const ConfigFile::Validator& validate = {}) {
  REMORA_ASSIGN_OR_RETURN(const std::string path, convert_string(node, validate_path));
  // Only the directory is resolved: a symbolic link in `path` may be there to keep it short.
  const auto directory = std::filesystem::absolute(config_path).parent_path();
  std::string resolved = (std::filesystem::canonical(directory) / path).lexically_normal();
  if (validate) REMORA_RETURN_IF_ERROR(validate(resolved));
  return resolved;
}

template <class Converter>
absl::StatusOr<std::vector<std::string>> convert_array(const toml::node& node,
                                                       Converter convert_element) {
  const toml::array* array = node.as_array();
  if (array == nullptr) return make_type_error(node, R"(an array such as ["a", "b"])");
  if (array->empty()) return absl::InvalidArgumentError("expected at least one element");
  std::vector<std::string> strings;
  for (const toml::node& element : *array) {
    REMORA_ASSIGN_OR_RETURN(strings.emplace_back(), convert_element(element));
  }
  return strings;
}

absl::StatusOr<uint64_t> convert_positive_size(const toml::node& node,
                                               const ConfigFile::SizeValidator& validate) {
  REMORA_ASSIGN_OR_RETURN(const uint64_t size_bytes, convert_size(node));
  if (size_bytes == 0) return absl::InvalidArgumentError("expected a size above zero");
  if (validate) REMORA_RETURN_IF_ERROR(validate(size_bytes));
  return size_bytes;
}

// Returns the elements of an array, or any other node itself.
std::vector<const toml::node*> list_elements(const toml::node& node) {
  if (!node.is_array()) return {&node};
  std::vector<const toml::node*> elements;
  for (const toml::node& element : *node.as_array()) elements.push_back(&element);
  return elements;
}

}  // namespace

class ConfigFile::Document {
 public:
  explicit Document(const std::filesystem::path& path) : path_(path) {
    const absl::StatusOr<std::string> text = read_bounded_text(path);
    if (!text.ok()) {
      error_ = text.status();
      return;
    }
    try {
      table_ = toml::parse(*text);
    } catch (const toml::parse_error& error) {
      error_ = make_error(
          error.source(),
          fmt::format(R"({}; expected TOML in UTF-8, such as key = "text")", error.description()));
    }
  }

  const std::filesystem::path& get_path() const { return path_; }

  template <class Value, class Converter>
  void read_value(const std::string& key, Presence presence, Value& value, Converter convert) {
    known_keys_.push_back(key);
    const toml::node* node = table_.get(key);
    if (node == nullptr) {
      if (presence == Presence::kRequired) missing_keys_.push_back(key);
      return;
    }
    absl::StatusOr<Value> result = convert(*node);
    if (result.ok()) {
      value = *std::move(result);
    } else {
      error_.Update(
          make_error(node->source(), key + ": " + std::string(result.status().message())));
    }
  }

  absl::Status finish() const {
    if (!error_.ok()) return error_;
    for (const auto& [key, node] : table_) {
      if (std::ranges::find(known_keys_, key.str()) != known_keys_.end()) continue;
      return make_error(key.source(), fmt::format("unknown key '{}'; expected one of: {}",
                                                  key.str(), absl::StrJoin(known_keys_, ", ")));
    }
    if (missing_keys_.empty()) return absl::OkStatus();
    return absl::InvalidArgumentError(fmt::format("{}: missing required keys: {}", path_.string(),
                                                  absl::StrJoin(missing_keys_, ", ")));
  }

 private:
  absl::Status make_error(const toml::source_region& source, std::string_view cause) const {
    return absl::InvalidArgumentError(
        fmt::format("{}:{}: {}", path_.string(), source.begin.line, cause));
  }

  std::filesystem::path path_;
  toml::table table_;
  std::vector<std::string> known_keys_;
  std::vector<std::string> missing_keys_;
  absl::Status error_;
};

ConfigFile::ConfigFile(const std::filesystem::path& path)
    : document_(std::make_unique<Document>(path)) {}

ConfigFile::~ConfigFile() = default;

void ConfigFile::read_string(const std::string& key, Presence presence, std::string& value,
                             const Validator& validate) {
  document_->read_value(key, presence, value,
                        [&](const toml::node& node) { return convert_string(node, validate); });
}

void ConfigFile::read_strings(const std::string& key, std::vector<std::string>& value,
                              const Validator& validate, Presence presence) {
  document_->read_value(key, presence, value, [&](const toml::node& node) {
    return convert_array(
        node, [&](const toml::node& element) { return convert_string(element, validate); });
  });
}

void ConfigFile::read_path(const std::string& key, std::string& value, const Validator& validate) {
  document_->read_value(key, Presence::kRequired, value, [&](const toml::node& node) {
    return convert_path(node, document_->get_path(), validate);
  });
}

void ConfigFile::read_optional_path(const std::string& key, std::string& value) {
  document_->read_value(key, Presence::kOptional, value, [&](const toml::node& node) {
    return convert_path(node, document_->get_path());
  });
}

void ConfigFile::read_optional_paths(const std::string& key, std::vector<std::string>& value) {
  document_->read_value(key, Presence::kOptional, value, [&](const toml::node& node) {
    return convert_array(node, [&](const toml::node& element) {
      return convert_path(element, document_->get_path());
    });
  });
}

void ConfigFile::read_count(const std::string& key, Presence presence, int& value, int max_count) {
  using Result = absl::StatusOr<int>;
  document_->read_value(key, presence, value, [max_count](const toml::node& node) -> Result {
    if (!node.is_integer()) return make_type_error(node, "a whole number");
    const int count = node.value_or(0);
    if (count <= 0) return absl::InvalidArgumentError("expected a positive 32-bit number");
    if (count > max_count)
      return absl::InvalidArgumentError(fmt::format("expected at most {}", max_count));
    return count;
  });
}

void ConfigFile::read_size(const std::string& key, Presence presence, uint64_t& value,
                           const SizeValidator& validate) {
  document_->read_value(key, presence, value, [&](const toml::node& node) {
    return convert_positive_size(node, validate);
  });
}

void ConfigFile::read_paths(const std::string& key, std::vector<std::string>& value) {
  using Result = absl::StatusOr<std::vector<std::string>>;
  document_->read_value(key, Presence::kRequired, value, [&](const toml::node& node) -> Result {
    std::vector<std::string> paths;
    for (const toml::node* element : list_elements(node)) {
      REMORA_ASSIGN_OR_RETURN(std::string path, convert_path(*element, document_->get_path()));
      if (path.size() > 1 && path.ends_with('/')) path.pop_back();
      if (std::ranges::count(paths, path) > 0)
        return absl::InvalidArgumentError(path + " is listed twice");
      paths.push_back(std::move(path));
    }
    if (paths.empty()) return absl::InvalidArgumentError("expected at least one path");
    return paths;
  });
}

void ConfigFile::read_sizes(const std::string& key, size_t count, std::vector<uint64_t>& value,
                            const SizeValidator& validate) {
  using Result = absl::StatusOr<std::vector<uint64_t>>;
  document_->read_value(key, Presence::kRequired, value, [&](const toml::node& node) -> Result {
    std::vector<uint64_t> sizes;
    for (const toml::node* element : list_elements(node)) {
      REMORA_ASSIGN_OR_RETURN(sizes.emplace_back(), convert_positive_size(*element, validate));
    }
    if (!node.is_array()) return std::vector(count, sizes.front());
    // A count of zero results from an error in another key.
    if (sizes.size() == count || count == 0) return sizes;
    return absl::InvalidArgumentError(fmt::format(
        "expected one size or an array of {}, found an array of {}", count, sizes.size()));
  });
}

void ConfigFile::read_seconds(const std::string& key, Duration& value) {
  using Result = absl::StatusOr<Duration>;
  document_->read_value(key, Presence::kOptional, value, [](const toml::node& node) -> Result {
    if (!node.is_number()) return make_type_error(node, "an unquoted number of seconds");
    return convert_seconds(node.value_or(0.0));
  });
}

absl::StatusOr<double> validate_ratio(double ratio) {
  if (std::isfinite(ratio) && ratio > 0) return ratio;
  return absl::InvalidArgumentError(
      fmt::format("expected a finite ratio above 0, found {}", ratio));
}

void ConfigFile::read_ratio(const std::string& key, std::optional<double>& value) {
  using Result = absl::StatusOr<double>;
  document_->read_value(key, Presence::kOptional, value, [](const toml::node& node) -> Result {
    if (!node.is_number()) return make_type_error(node, "an unquoted number");
    return validate_ratio(node.value_or(0.0));
  });
}

void ConfigFile::read_boolean(const std::string& key, bool& value) {
  using Result = absl::StatusOr<bool>;
  document_->read_value(key, Presence::kOptional, value, [](const toml::node& node) -> Result {
    if (!node.is_boolean()) return make_type_error(node, "true or false");
    return node.value_or(false);
  });
}

void ConfigFile::read_cores(const std::string& key, CoreSet& value) {
  std::string text;
  read_string(key, Presence::kOptional, text, [&](const std::string& list) {
    const absl::StatusOr<CoreSet> cores = parse_cores(list);
    if (cores.ok()) value = *cores;
    return cores.status();
  });
}

absl::Status ConfigFile::finish() const { return document_->finish(); }

absl::StatusOr<Duration> convert_seconds(double seconds) {
  const std::chrono::duration<double> duration(seconds);
  // A NaN fails the first comparison.
  if (seconds > 0 && duration >= 1ms && duration <= std::chrono::years(10)) {
    return std::chrono::round<Duration>(duration);
  }
  return absl::InvalidArgumentError(
      fmt::format("expected seconds between 0.001 and 10 years, found {}", seconds));
}

}  // namespace remora
