// Assertions of internal invariants. They abort in every build, before wrong data is replicated.
#pragma once

#include <fmt/core.h>

#include <string_view>

namespace remora {

[[noreturn]] void fail_check(const char* file, int line, std::string_view message);

}  // namespace remora

#define REMORA_CHECK(condition) \
  ((condition) ? void() : ::remora::fail_check(__FILE__, __LINE__, #condition))

#define REMORA_CHECK_OPERATOR(left, op, right)                                              \
  [](const auto& left_value, const auto& right_value) {                                     \
    if (!(left_value op right_value)) [[unlikely]] {                                        \
      ::remora::fail_check(                                                                 \
          __FILE__, __LINE__,                                                               \
          fmt::format("{} ({} vs {})", #left " " #op " " #right, left_value, right_value)); \
    }                                                                                       \
  }(left, right)

#define REMORA_CHECK_EQ(left, right) REMORA_CHECK_OPERATOR(left, ==, right)
#define REMORA_CHECK_LE(left, right) REMORA_CHECK_OPERATOR(left, <=, right)
#define REMORA_CHECK_LT(left, right) REMORA_CHECK_OPERATOR(left, <, right)
