#include "node/directory_state.h"

#include <gmock/gmock.h>

namespace remora {
namespace {

using enum DirectoryEvent;
using enum DirectoryState;
using testing::ElementsAre;
using testing::Pair;

// Omits kHostStopping.
std::vector<std::pair<DirectoryEvent, DirectoryState>> list_transitions(DirectoryState state) {
  std::vector<std::pair<DirectoryEvent, DirectoryState>> transitions;
  for (int index = 0; index < static_cast<int>(kHostStopping); ++index) {
    const auto event = static_cast<DirectoryEvent>(index);
    if (const auto next = find_next_state(state, event)) transitions.emplace_back(event, *next);
  }
  return transitions;
}

TEST(DirectoryStateTest, LateMountHasTheOutcomesOfAFirstOpening) {
  EXPECT_EQ(list_transitions(kUnmounted), list_transitions(kOpening));
}

TEST(DirectoryStateTest, DefectiveStoreServesOnlyAfterAnotherOpening) {
  EXPECT_THAT(list_transitions(kDamaged),
              ElementsAre(Pair(kFilesRestored, kOpening), Pair(kDiscarded, kOpening)));
  EXPECT_THAT(list_transitions(kOutdated),
              ElementsAre(Pair(kDiscarded, kOpening), Pair(kReadmitted, kOpening)));
}

TEST(DirectoryStateTest, DirectoryOfUnknownContentIsNeverDiscarded) {
  for (const DirectoryState state : {kOpening, kUnmounted, kUnusable}) {
    EXPECT_EQ(find_next_state(state, kDiscarded), std::nullopt);
  }
}

TEST(DirectoryStateTest, ClosingIsFinal) {
  EXPECT_EQ(find_next_state(kOpening, kHostStopping), kClosed);
  EXPECT_THAT(list_transitions(kClosed), ElementsAre());
}

}  // namespace
}  // namespace remora
