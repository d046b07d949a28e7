#include "metadata/labels.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/status_macros.h"

namespace remora::metadata {
namespace {

std::string_view get_key(std::string_view label) { return label.substr(0, label.find('=')); }

bool has_valid_characters(std::string_view text) {
  return std::ranges::all_of(text, [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("._-/:@").find(character) != std::string_view::npos;
  });
}

std::string quote_text(std::string_view text) {
  return "'" + absl::CHexEscape(std::string(text.substr(0, 2 * kMaxLabelKeyBytes))) + "'";
}

}  // namespace

absl::Status validate_label_key(std::string_view key) {
  if (!key.empty() && key.size() <= kMaxLabelKeyBytes && absl::ascii_isalnum(key.front()) &&
      has_valid_characters(key)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      fmt::format("invalid label key {}: expected 1 to {} letters, digits and ._-/:@, starting "
                  "with a letter or digit",
                  quote_text(key), kMaxLabelKeyBytes));
}

absl::Status validate_label(std::string_view label) {
  const std::string_view key = get_key(label);
  REMORA_RETURN_IF_ERROR(validate_label_key(key));
  if (key.size() < label.size() && has_valid_characters(label.substr(key.size() + 1)))
    return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "invalid label {}: expected KEY=VALUE, with a value of letters, digits and ._-/:@",
      quote_text(label)));
}

absl::StatusOr<Labels> change_labels(const Labels& labels, const Labels& added_labels,
                                     const Labels& removed_keys) {
  std::map<std::string_view, std::string_view> labels_by_key;
  for (const std::string& label : labels) labels_by_key[get_key(label)] = label;
  for (const std::string& key : removed_keys) labels_by_key.erase(key);
  for (const std::string& label : added_labels) {
    REMORA_RETURN_IF_ERROR(validate_label(label));
    labels_by_key[get_key(label)] = label;
  }
  Labels result;
  size_t size_bytes = 0;
  for (const auto& [key, label] : labels_by_key) size_bytes += result.Add()->assign(label).size();
  if (size_bytes <= kMaxLabelBytes) return result;
  return absl::InvalidArgumentError(
      fmt::format("the labels have {} bytes, expected at most {}", size_bytes, kMaxLabelBytes));
}

bool matches_selectors(const Labels& labels, const Labels& selectors) {
  return std::ranges::all_of(selectors, [&](const std::string& selector) {
    return std::ranges::any_of(labels, [&](const std::string& label) {
      return label == selector || get_key(label) == selector;
    });
  });
}

}  // namespace remora::metadata
