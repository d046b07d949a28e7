// A volume's labels: KEY=VALUE strings with distinct keys, in ascending order.
#pragma once

#include <absl/status/statusor.h>
#include <google/protobuf/repeated_field.h>

#include <string>
#include <string_view>

namespace remora::metadata {

using Labels = google::protobuf::RepeatedPtrField<std::string>;

inline constexpr size_t kMaxLabelKeyBytes = 63;
// Of all labels of a volume. Each replica stores the record, and each change of owner writes it.
inline constexpr size_t kMaxLabelBytes = 512;

// These fail with kInvalidArgument and a message that states the rule.
absl::Status validate_label_key(std::string_view key);
absl::Status validate_label(std::string_view label);

// Removes the keys, and then sets the labels. Idempotent.
absl::StatusOr<Labels> change_labels(const Labels& labels, const Labels& added_labels,
                                     const Labels& removed_keys);
// True if `labels` matches every selector, which is KEY=VALUE, or KEY for any value.
bool matches_selectors(const Labels& labels, const Labels& selectors);

}  // namespace remora::metadata
