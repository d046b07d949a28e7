#include "node/directory_state.h"

#include <gmock/gmock.h>

namespace remora {
namespace {

using enum DirectoryAction;
using enum DirectoryEvent;
using enum DirectoryState;
using testing::Each;
using testing::ElementsAre;
using testing::Pair;

// Omits kHostStopping.
std::vector<DirectoryTransition> list_transitions() {
  std::vector<DirectoryTransition> transitions;
  for (uint8_t state = 0; DirectoryState{state} <= kClosed; ++state) {
    for (uint8_t event = 0; DirectoryEvent{event} < kHostStopping; ++event) {
      if (const auto found = find_transition(DirectoryState{state}, DirectoryEvent{event})) {
        transitions.push_back(*found);
      }
    }
  }
  return transitions;
}

std::vector<std::pair<DirectoryEvent, DirectoryState>> list_successors(DirectoryState state) {
  std::vector<std::pair<DirectoryEvent, DirectoryState>> successors;
  for (const DirectoryTransition& transition : list_transitions()) {
    if (transition.state == state) successors.emplace_back(transition.event, transition.next_state);
  }
  return successors;
}

TEST(DirectoryStateTest, LateMountHasTheOutcomesOfAFirstOpening) {
  auto outcomes = list_successors(kOpening);
  std::erase(outcomes, std::pair(kBootCounted, kOpening));
  EXPECT_EQ(list_successors(kUnmounted), outcomes);
}

TEST(DirectoryStateTest, DefectiveStoreServesOnlyAfterAnotherOpening) {
  EXPECT_THAT(list_successors(kDamaged),
              ElementsAre(Pair(kFilesRestored, kOpening), Pair(kDiscarded, kFormatting)));
  EXPECT_THAT(list_successors(kOutdated),
              ElementsAre(Pair(kOpenFailed, kUnusable), Pair(kDiscarded, kDiscarding),
                          Pair(kReadmitted, kOpening)));
}

TEST(DirectoryStateTest, OnlyAPassedCheckLetsAStoreServe) {
  for (const auto& [state, event, next_state, action] : list_transitions()) {
    EXPECT_EQ(next_state == kOpen, event == kCheckPassed && state != kClosed);
    EXPECT_EQ(next_state == kOpen, action == kEnterService);
  }
}

TEST(DirectoryStateTest, StoreWithAnIdIsFormattedOnlyAfterItsLossIsRecorded) {
  std::vector<std::pair<DirectoryState, DirectoryEvent>> causes;
  for (const auto& [state, event, next_state, action] : list_transitions()) {
    EXPECT_EQ(next_state == kFormatting, action == kFormatStore);
    if (action == kFormatStore) causes.emplace_back(state, event);
  }
  EXPECT_THAT(causes, ElementsAre(Pair(kDamaged, kDiscarded), Pair(kDiscarding, kLossRecorded)));
}

TEST(DirectoryStateTest, DirectoryOfUnknownContentIsNeverDiscarded) {
  for (const DirectoryState state : {kOpening, kUnmounted, kUnusable}) {
    EXPECT_FALSE(find_transition(state, kDiscarded).has_value());
  }
}

TEST(DirectoryStateTest, ClosingIsFinal) {
  EXPECT_THAT(find_transition(kOpening, kHostStopping),
              testing::Optional(testing::Field(&DirectoryTransition::next_state, kClosed)));
  EXPECT_THAT(list_successors(kClosed), Each(Pair(testing::_, kClosed)));
}

}  // namespace
}  // namespace remora
