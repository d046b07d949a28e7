#pragma once

#include <absl/status/status.h>
#include <fmt/core.h>

#include <cerrno>

namespace remora {

// True if open() may succeed once other code has released descriptors or memory.
inline bool is_resource_shortage(int error_number) {
  return error_number == EMFILE || error_number == ENFILE || error_number == ENOMEM;
}

// Returns errno as a status whose message is the formatted text and the error's description.
template <class... Arguments>
absl::Status make_errno_status(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const int error_number = errno != 0 ? errno : EIO;  // Zero would yield OK.
  return absl::ErrnoToStatus(error_number,
                             fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace remora
