#include "replication/record/witnesses.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

namespace remora {
namespace {

// A member is its host's letter, then 'x' if it is excluded, and '?' if it is new.
proto::VolumeRecord make_record(const std::string& description) {
  proto::VolumeRecord record;
  const std::vector<std::string> words = absl::StrSplit(description, ' ');
  for (const std::string& word : words) {
    proto::Member& member = *record.add_members();
    member.set_replica_id(record.members_size());
    member.set_host(word.substr(0, 1));
    member.set_is_excluded(word.find('x') != std::string::npos);
    member.set_is_unannounced(word.ends_with('?'));
    member.set_is_witness(!member.is_unannounced());
  }
  record.set_witness_quorum(compute_witness_quorum(record));
  return record;
}

bool is_proven_by(const proto::VolumeRecord& record, const std::string& seen_hosts) {
  return is_record_proven(record, [&](const proto::Member& member) {
    return seen_hosts.find(member.host()) != std::string::npos;
  });
}

std::string list_hosts(const proto::VolumeRecord& record, MemberPredicate predicate) {
  std::string hosts;
  for (const proto::Member& member : record.members()) {
    if (predicate(member)) hosts += member.host();
  }
  return hosts;
}

TEST(WitnessesTest, ProofLacksFewerPossibleWitnessesThanAQuorum) {
  const std::vector<std::tuple<std::string, std::string, bool>> cases = {
      {"A B C D E", "ABC", true},     {"A B C D E", "AB", false},     {"A B C D Ex", "AB", false},
      {"A B C D E F?", "ABC", false}, {"A B C D E Fx?", "ABC", true}, {"A B C D", "AB", true},
      {"A B C", "AB", true},          {"A B C", "A", false},          {"A B C D D E", "ABC", true}};
  for (const auto& [members, seen_hosts, is_proven] : cases) {
    EXPECT_EQ(is_proven_by(make_record(members), seen_hosts), is_proven)
        << members << ": " << seen_hosts;
  }
}

TEST(WitnessesTest, ProofOfAShrinkingRecordNeedsThreeOfFourWitnesses) {
  proto::VolumeRecord record = make_record("A B C D");
  record.set_is_shrinking(true);
  EXPECT_FALSE(is_proven_by(record, "AB"));
  EXPECT_TRUE(is_proven_by(record, "ABD"));
}

TEST(WitnessesTest, RecordOfAnEarlierReleaseNeedsAllMembersUntilItsFirstSwap) {
  proto::VolumeRecord previous = make_record("A B C Dx");
  previous.clear_witness_quorum();
  for (proto::Member& member : *previous.mutable_members()) member.clear_is_witness();
  EXPECT_FALSE(is_proven_by(previous, "ABC"));
  EXPECT_TRUE(is_proven_by(previous, "ABCD"));
  proto::VolumeRecord next = previous;
  update_witnesses(previous, next);
  EXPECT_EQ(next.DebugString(), make_record("A B C Dx").DebugString());
}

TEST(WitnessesTest, AddedAndIncludedMembersAreUnannounced) {
  proto::VolumeRecord next = make_record("A B C D E");
  update_witnesses(make_record("A B C Dx"), next);
  EXPECT_EQ(list_hosts(next, &proto::Member::is_unannounced), "DE");
  EXPECT_EQ(list_hosts(next, &proto::Member::is_witness), "ABCD");
  EXPECT_GT(next.membership_version(), 0);
}

TEST(WitnessesTest, SurplusWitnessIsDismissedOneSwapAfterItsExclusion) {
  proto::VolumeRecord record = make_record("A B C Dx Ex F");
  update_witnesses(make_record("A B C D E F"), record);
  EXPECT_EQ(list_hosts(record, &proto::Member::is_witness), "ABCDEF");
  update_witnesses(proto::VolumeRecord(record), record);
  EXPECT_EQ(list_hosts(record, &proto::Member::is_witness), "ABCEF");
  EXPECT_EQ(record.membership_version(), 0);
}

TEST(WitnessesTest, WitnessOnTheSameHostReplacesAnExcludedOne) {
  const proto::VolumeRecord record = make_record("A B Cx C");
  EXPECT_TRUE(is_surplus_witness(record, record.members(2)));
}

TEST(WitnessesTest, ThreeWitnessesGainOneInEachSwap) {
  proto::VolumeRecord record = make_record("A B C D? E? F?");
  ASSERT_EQ(record.witness_quorum(), 2);
  for (const char* expected_hosts : {"ABCD", "ABCDEF"}) {
    record_announcements(record, [](const proto::Member&) { return true; });
    EXPECT_EQ(list_hosts(record, &proto::Member::is_witness), expected_hosts);
    EXPECT_EQ(record.witness_quorum(), 3);
  }
}

}  // namespace
}  // namespace remora
