// Typed access to a TOML file of top-level keys.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/core_set.h"
#include "io/event_loop.h"

namespace remora {

// Each read_*() stores the key's value in `value`. It leaves `value` unchanged if the key is absent
// or wrong, and finish() reports the error, so a caller lists its keys without checking each.
class ConfigFile {
 public:
  enum class Presence : uint8_t { kRequired, kOptional };
  // An empty validator accepts every value.
  using Validator = std::function<absl::Status(const std::string&)>;
  using SizeValidator = std::function<absl::Status(uint64_t)>;

  explicit ConfigFile(const std::filesystem::path& path);
  ~ConfigFile();

  void read_string(const std::string& key, Presence presence, std::string& value,
                   const Validator& validate);
  // A non-empty array of strings.
  void read_strings(const std::string& key, std::vector<std::string>& value,
                    const Validator& validate, Presence presence = Presence::kRequired);
  // A required path. The result is absolute; a relative path starts at the file's directory.
  void read_path(const std::string& key, std::string& value, const Validator& validate = {});
  // The same for an optional path, and for an optional array of paths.
  void read_optional_path(const std::string& key, std::string& value);
  void read_optional_paths(const std::string& key, std::vector<std::string>& value);
  // A required path, or a non-empty array of distinct ones.
  void read_paths(const std::string& key, std::vector<std::string>& value);
  // A required size for all of `count` items, or an array with one for each.
  void read_sizes(const std::string& key, size_t count, std::vector<uint64_t>& value,
                  const SizeValidator& validate);
  // A required, positive integer.
  void read_count(const std::string& key, Presence presence, int& value, int max_count = INT32_MAX);
  // A positive integer of bytes, or a string for parse_size().
  void read_size(const std::string& key, Presence presence, uint64_t& value,
                 const SizeValidator& validate = {});
  // An optional true or false.
  void read_boolean(const std::string& key, bool& value);
  // An optional number that convert_seconds() accepts.
  void read_seconds(const std::string& key, Duration& value);
  // An optional number that validate_ratio() accepts.
  void read_ratio(const std::string& key, std::optional<double>& value);
  // An optional string for parse_cores().
  void read_cores(const std::string& key, CoreSet& value);

  // Returns the first error, as "FILE:LINE: KEY: cause". A key that no call has read is an error,
  // and precedes a missing key, which it probably misspells.
  absl::Status finish() const;

 private:
  class Document;
  std::unique_ptr<Document> document_;
};

// Accepts a finite number above zero.
absl::StatusOr<double> validate_ratio(double ratio);
// Accepts 1 ms to 10 years.
absl::StatusOr<Duration> convert_seconds(double seconds);

}  // namespace remora
