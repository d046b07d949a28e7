// The life cycle of one data directory within a boot. Performs no I/O: StoreSlot runs the actions.
#pragma once

#include <cstdint>
#include <optional>

namespace remora {

enum class DirectoryState : uint8_t {
  kOpening,     // Its store is being opened or checked.
  kUnmounted,   // Its file system or device is absent, or full. Opening is repeated.
  kUnusable,    // An I/O error or a refusal, which lasts until the daemon restarts.
  kDamaged,     // Its store does not open, and reveals neither its id nor its replicas.
  kOutdated,    // Its store opens, but is lost, rolled back or unverified.
  kOpen,        // The only state in which its store serves.
  kDiscarding,  // Its store's loss is being written to etcd.
  kFormatting,  // The only state in which data is erased.
  kClosed,
};

enum class DirectoryEvent : uint8_t {
  kBootCounted,

  // The results of opening.
  kCheckPassed,
  kMountAbsent,
  kOpenFailed,
  kFoundDamaged,
  kFoundOutdated,

  kFilesRestored,  // The absent `log` or map has returned.
  kDiscarded,
  kLossRecorded,
  kReadmitted,
  kHostStopping,
};

enum class DirectoryAction : uint8_t {
  kNone,
  kOpenStore,
  kPollMount,  // Reports the failure, and opens the store again later.
  kReportFailure,
  kEnterService,
  kReadmitStore,
  kFormatStore,
};

struct DirectoryTransition {
  DirectoryState state;
  DirectoryEvent event;
  DirectoryState next_state;
  DirectoryAction action;
};

// Returns nothing if `event` does not apply to `state`.
std::optional<DirectoryTransition> find_transition(DirectoryState state, DirectoryEvent event);

}  // namespace remora
