#include "node/directory_state.h"

#include <array>

namespace remora {
namespace {

using enum DirectoryAction;
using enum DirectoryEvent;
using enum DirectoryState;

// clang-format off
constexpr auto kTransitions = std::to_array<DirectoryTransition>({
    {kOpening,    kBootCounted,   kOpening,    kOpenStore},
    {kOpening,    kCheckPassed,   kOpen,       kEnterService},
    {kOpening,    kMountAbsent,   kUnmounted,  kPollMount},
    {kOpening,    kOpenFailed,    kUnusable,   kReportFailure},
    {kOpening,    kFoundDamaged,  kDamaged,    kReportFailure},
    {kOpening,    kFoundOutdated, kOutdated,   kReportFailure},
    {kUnmounted,  kCheckPassed,   kOpen,       kEnterService},
    {kUnmounted,  kMountAbsent,   kUnmounted,  kPollMount},
    {kUnmounted,  kOpenFailed,    kUnusable,   kReportFailure},
    {kUnmounted,  kFoundDamaged,  kDamaged,    kReportFailure},
    {kUnmounted,  kFoundOutdated, kOutdated,   kReportFailure},
    {kDamaged,    kFilesRestored, kOpening,    kOpenStore},
    // It has no id to record, and a recovery waits for its directory, so it must not wait for etcd.
    {kDamaged,    kDiscarded,     kFormatting, kFormatStore},
    {kOutdated,   kReadmitted,    kOpening,    kReadmitStore},
    {kOutdated,   kOpenFailed,    kUnusable,   kReportFailure},  // Its original has opened.
    {kOutdated,   kDiscarded,     kDiscarding, kNone},
    {kOpen,       kDiscarded,     kDiscarding, kNone},
    {kDiscarding, kLossRecorded,  kFormatting, kFormatStore},
    {kDiscarding, kFoundOutdated, kOutdated,   kReportFailure},  // etcd answered too late.
    {kFormatting, kCheckPassed,   kOpen,       kEnterService},
    {kFormatting, kMountAbsent,   kUnmounted,  kPollMount},
    {kFormatting, kOpenFailed,    kUnusable,   kReportFailure},
});
// clang-format on

}  // namespace

std::optional<DirectoryTransition> find_transition(DirectoryState state, DirectoryEvent event) {
  if (event == kHostStopping || state == kClosed) return {{state, event, kClosed, kNone}};
  for (const DirectoryTransition& transition : kTransitions) {
    if (transition.state == state && transition.event == event) return transition;
  }
  return std::nullopt;
}

}  // namespace remora
