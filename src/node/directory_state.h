// The life cycle of one data directory within a boot. Performs no I/O.
#pragma once

#include <cstdint>
#include <optional>

namespace remora {

enum class DirectoryState : uint8_t {
  kOpening,    // Its store is being opened, checked or formatted.
  kUnmounted,  // Its file system or device is absent, or full. Opening is repeated.
  kUnusable,   // An I/O error or a refusal, which lasts until the daemon restarts.
  kDamaged,    // Its store does not open, and reveals neither its id nor its replicas.
  kOutdated,   // Its store opens, but is lost or was rolled back.
  kOpen,       // The only state in which its store serves.
  kClosed,
};

enum class DirectoryEvent : uint8_t {
  // The results of opening.
  kCheckPassed,
  kMountAbsent,
  kOpenFailed,
  kFoundDamaged,
  kFoundOutdated,

  kFilesRestored,  // The absent `log` or map has returned.
  kDiscarded,      // The only event that erases data.
  kReadmitted,
  kHostStopping,
};

// Returns nothing if `event` does not apply to `state`.
std::optional<DirectoryState> find_next_state(DirectoryState state, DirectoryEvent event);

}  // namespace remora
