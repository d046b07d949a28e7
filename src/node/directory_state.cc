#include "node/directory_state.h"

#include <array>

namespace remora {
namespace {

using enum DirectoryEvent;
using enum DirectoryState;

struct Transition {
  DirectoryState state;
  DirectoryEvent event;
  DirectoryState next_state;
};

// clang-format off
constexpr auto kTransitions = std::to_array<Transition>({
    {kOpening,   kCheckPassed,   kOpen},
    {kOpening,   kMountAbsent,   kUnmounted},
    {kOpening,   kOpenFailed,    kUnusable},
    {kOpening,   kFoundDamaged,  kDamaged},
    {kOpening,   kFoundOutdated, kOutdated},
    {kUnmounted, kCheckPassed,   kOpen},
    {kUnmounted, kMountAbsent,   kUnmounted},
    {kUnmounted, kOpenFailed,    kUnusable},
    {kUnmounted, kFoundDamaged,  kDamaged},
    {kUnmounted, kFoundOutdated, kOutdated},
    {kDamaged,   kFilesRestored, kOpening},
    {kDamaged,   kDiscarded,     kOpening},
    {kOutdated,  kReadmitted,    kOpening},
    {kOutdated,  kDiscarded,     kOpening},
    {kOpen,      kDiscarded,     kOpening},
});
// clang-format on

}  // namespace

std::optional<DirectoryState> find_next_state(DirectoryState state, DirectoryEvent event) {
  if (event == kHostStopping) return kClosed;
  for (const Transition& transition : kTransitions) {
    if (transition.state == state && transition.event == event) return transition.next_state;
  }
  return std::nullopt;
}

}  // namespace remora
