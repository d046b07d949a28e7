#include "placement/control/conditions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>

namespace remora::placement {

proto::Condition make_condition(const ConditionType& type, std::string message) {
  proto::Condition condition;
  condition.set_code(type.code);
  condition.set_severity(type.severity);
  condition.set_message(std::move(message));
  return condition;
}

proto::ClusterStatus make_healthy_status() {
  proto::ClusterStatus status;
  status.set_health(proto::HEALTH_OK);
  for (const ConditionType* type : kConditionTypes) {
    proto::ClusterStatus::ConditionCount& entry = *status.add_condition_counts();
    entry.set_code(type->code);
    entry.set_severity(type->severity);
  }
  return status;
}

void count_conditions(proto::ClusterStatus& status, const ConditionType& type, size_t count) {
  static constexpr std::array kHealthBySeverity{proto::HEALTH_OK, proto::HEALTH_DEGRADED,
                                                proto::HEALTH_CRITICAL};
  if (count == 0) return;
  auto& entry = *std::ranges::find(*status.mutable_condition_counts(), std::string_view(type.code),
                                   &proto::ClusterStatus::ConditionCount::code);
  entry.set_count(entry.count() + count);
  status.set_health(std::max(status.health(), kHealthBySeverity.at(type.severity)));
}

proto::Condition& add_condition(proto::ClusterStatus& status, const ConditionType& type,
                                std::string message) {
  count_conditions(status, type, 1);
  proto::Condition& condition = *status.add_conditions() = make_condition(type, std::move(message));
  for (int index = status.conditions_size() - 1;
       index > 0 && status.conditions(index - 1).severity() < type.severity; --index) {
    status.mutable_conditions()->SwapElements(index - 1, index);
  }
  return condition;
}

std::string format_severity(proto::Severity severity) {
  return absl::AsciiStrToLower(absl::StripPrefix(proto::Severity_Name(severity), "SEVERITY_"));
}

}  // namespace remora::placement
