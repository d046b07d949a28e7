// Early returns for functions that return a status.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <utility>

#define REMORA_RETURN_IF_ERROR(expression)                              \
  do {                                                                  \
    if (absl::Status macro_status = (expression); !macro_status.ok()) { \
      return macro_status;                                              \
    }                                                                   \
  } while (false)

#define REMORA_CONCATENATE_TOKENS(left, right) left##right
#define REMORA_CONCATENATE(left, right) REMORA_CONCATENATE_TOKENS(left, right)

// `target` is a declaration or an lvalue; `expression` is an absl::StatusOr.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define REMORA_ASSIGN_OR_RETURN(target, expression)                \
  auto REMORA_CONCATENATE(macro_result_, __LINE__) = (expression); \
  if (!REMORA_CONCATENATE(macro_result_, __LINE__).ok()) {         \
    return REMORA_CONCATENATE(macro_result_, __LINE__).status();   \
  }                                                                \
  target = *std::move(REMORA_CONCATENATE(macro_result_, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)
