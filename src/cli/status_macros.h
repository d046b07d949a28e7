// Early returns for the blocking code of commands, which consists of steps that can each fail.
#pragma once

#include <absl/status/statusor.h>

#include <utility>

#define REMORA_RETURN_IF_ERROR(expression)                                              \
  do {                                                                                  \
    if (absl::Status step_status = (expression); !step_status.ok()) return step_status; \
  } while (false)

// `target` is a declaration or an lvalue. Expands to several statements.
#define REMORA_ASSIGN_OR_RETURN(target, expression) \
  REMORA_ASSIGN_OR_RETURN_VIA(REMORA_CONCATENATE(step_result_, __LINE__), target, expression)

#define REMORA_ASSIGN_OR_RETURN_VIA(result, target, expression)        \
  auto result = (expression); /* NOLINT(bugprone-macro-parentheses) */ \
  if (!(result).ok()) return (result).status();                        \
  target = *std::move(result) /* NOLINT(bugprone-macro-parentheses) */

#define REMORA_CONCATENATE(left, right) REMORA_CONCATENATE_EXPANDED(left, right)
#define REMORA_CONCATENATE_EXPANDED(left, right) left##right
