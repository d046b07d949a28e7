#include "frontend/vhost_user_blk/split_ring.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "frontend/vhost_user_blk/testing/test_client.h"

namespace remora::vhost {
namespace {

constexpr uint16_t kRingSize = 8;
constexpr uint16_t kNext = Descriptor::kFlagNext;
constexpr uint16_t kWritable = Descriptor::kFlagWritable;
constexpr uint16_t kIndirect = Descriptor::kFlagIndirect;

class SplitRingTest : public testing::Test {
 protected:
  SplitRingTest() {
    const MemoryRegion region{.size_bytes = file.bytes.size()};
    REMORA_CHECK(memory.set_regions({&region, 1}, {&file.descriptor, 1}).ok());
  }

  SplitRing map_ring(InflightRecord& ring_record, bool has_event_index) {
    SplitRing ring(memory, ring_record, kRingSize, has_event_index);
    REMORA_CHECK(ring.set_addresses(guest.get_addresses(0)).ok());
    return ring;
  }
  SplitRing start_ring(bool has_event_index = true, bool is_reconnection = false) {
    SplitRing ring = map_ring(record, has_event_index);
    ring.recover_state(is_reconnection);
    return ring;
  }
  static std::vector<uint16_t> take_heads(SplitRing& ring) {
    std::vector<uint16_t> heads;
    for (DescriptorChain chain; ring.has_chains() && ring.take_chain(chain).ok(); chain = {}) {
      heads.push_back(chain.head_index);
    }
    return heads;
  }
  // The table is at guest address 0, so an indirect descriptor can refer to its later entries.
  absl::Status parse_table(const std::vector<Descriptor>& table, DescriptorChain& chain) const {
    const Bytes bytes = std::as_bytes(std::span(table));
    copy_bytes(bytes, file.bytes.data());
    return parse_chain(memory, bytes, 0, chain);
  }

  MemoryFile file{GuestRing::kSizeBytes};
  GuestMemory memory;
  GuestRing guest{file.bytes, 0, kRingSize};
  InflightRecord record{};
};

TEST_F(SplitRingTest, ParsesDirectDescriptorsFollowedByAnIndirectTable) {
  DescriptorChain chain;
  ASSERT_TRUE(
      parse_table(
          {{1000, 10, kNext, 1}, {32, 32, kIndirect}, {2000, 6, kNext, 1}, {3000, 513, kWritable}},
          chain)
          .ok());
  EXPECT_EQ(chain.readable.get_size_bytes(), 16);
  EXPECT_EQ(chain.writable.get_size_bytes(), 513);
}

TEST_F(SplitRingTest, RejectsInvalidChains) {
  const std::vector<std::pair<std::vector<Descriptor>, std::string>> cases = {
      {{{0, 16, kNext, 0}}, "more than 1024 descriptors"},
      {{{0, 16, kNext, 1}}, "index=1 exceeds descriptor_count=1"},
      {{{0, 16}}, "no status byte"},
      {{{0, 1, kWritable | kNext, 1}, {0, 16}}, "follows a writable one"},
      {{{0, 16, kIndirect}}, "refers to another"},
      {{{0, 15, kIndirect}}, "index=0 exceeds descriptor_count=0"},
      {{{GuestRing::kSizeBytes - 8, 16, kIndirect}}, "not in guest memory"},
      {{{UINT64_MAX - 7, 16, kIndirect}}, "not in guest memory"},
  };
  for (const auto& [table, expected_message] : cases) {
    DescriptorChain chain;
    EXPECT_THAT(parse_table(table, chain).ToString(), testing::HasSubstr(expected_message));
  }
}

TEST_F(SplitRingTest, RejectsMoreChainsThanTheRingHolds) {
  SplitRing ring = start_ring();
  for (uint16_t slot = 0; slot < kRingSize; ++slot) guest.add_request(slot, {}, {});
  EXPECT_EQ(take_heads(ring).size(), kRingSize);
  guest.add_head(0);
  DescriptorChain chain;
  EXPECT_FALSE(ring.take_chain(chain).ok());
}

TEST_F(SplitRingTest, RecoversFromAnExitAtEachStepOfACompletion) {
  for (uint16_t slot = 0; slot < 3; ++slot) guest.add_request(slot, {}, {});
  SplitRing first_ring = start_ring();
  ASSERT_EQ(take_heads(first_ring).size(), 3);
  first_ring.complete_chain(1, 0);

  SplitRing second_ring = start_ring();
  ASSERT_THAT(take_heads(second_ring), testing::UnorderedElementsAre(0, 1, 2));
  second_ring.complete_chain(2, 0);
  const InflightRecord record_before_publication = record;
  second_ring.publish_chains();
  // The guest reuses the completed descriptor before the daemon is back.
  guest.add_request(2, {}, {});

  for (const InflightRecord& final_record : {record_before_publication, InflightRecord(record)}) {
    record = final_record;
    SplitRing ring = start_ring();
    EXPECT_EQ(ring.get_available_index(), 3);
    EXPECT_THAT(take_heads(ring), testing::UnorderedElementsAre(0, 1, 2));
  }
}

// The parameter is whether event indexes are negotiated.
class LostRecordTest : public SplitRingTest, public testing::WithParamInterface<bool> {
 protected:
  LostRecordTest() {
    for (uint16_t slot = 0; slot < 3; ++slot) guest.add_request(slot, {}, {});
  }

  bool is_refused(std::optional<uint16_t> base_index = {}) {
    InflightRecord new_record{};
    return absl::IsDataLoss(map_ring(new_record, GetParam()).check_migrated_state(base_index));
  }
  void set_logging(SplitRing& ring, bool is_enabled) {
    const uint32_t flags = is_enabled ? RingAddresses::kFlagLog : 0;
    REMORA_CHECK(ring.set_addresses(guest.get_addresses(0, flags)).ok());
    ring.update_log_mark();
  }
  static void publish_heads(SplitRing& ring, const std::vector<uint16_t>& heads) {
    for (const uint16_t head_index : heads) {
      ring.complete_chain(head_index, 0);
      ring.publish_chains();
    }
  }
};

TEST_P(LostRecordTest, ContinuesIfThePublishedChainsAreAPrefix) {
  SplitRing source = start_ring(GetParam());
  ASSERT_EQ(take_heads(source).size(), 3);
  publish_heads(source, {1, 0});
  EXPECT_FALSE(is_refused(/*base_index=*/2));
  record = {};
  SplitRing destination = start_ring(GetParam());
  EXPECT_THAT(take_heads(destination), testing::ElementsAre(2));
}

TEST_P(LostRecordTest, RefusesTheRingIfAnEarlierChainIsUnfinished) {
  SplitRing source = start_ring(GetParam());
  ASSERT_EQ(take_heads(source).size(), 3);
  publish_heads(source, {1});
  // The order of recovered chains is unknown.
  SplitRing restarted_source = start_ring(GetParam());
  ASSERT_EQ(take_heads(restarted_source).size(), 2);
  publish_heads(restarted_source, {2});
  EXPECT_TRUE(is_refused());
}

TEST_P(LostRecordTest, RefusesAUsedIndexThatIsBehindTheBaseIndex) {
  EXPECT_TRUE(is_refused(/*base_index=*/1));
}

TEST_P(LostRecordTest, RefusesTheRingUntilItsLoggingHasEnded) {
  SplitRing source = start_ring(GetParam());
  set_logging(source, true);
  EXPECT_TRUE(is_refused());
  publish_heads(source, take_heads(source));
  EXPECT_TRUE(is_refused());
  set_logging(source, false);
  EXPECT_FALSE(is_refused());
}

TEST_P(LostRecordTest, AcceptsAGuestThatAddedNoChainSinceItsReconnection) {
  start_ring(GetParam());
  SplitRing source = start_ring(GetParam(), /*is_reconnection=*/true);
  publish_heads(source, take_heads(source));
  set_logging(source, true);
  EXPECT_FALSE(is_refused());
  guest.add_request(0, {}, {});
  ASSERT_EQ(take_heads(source).size(), 1);
  EXPECT_TRUE(is_refused());
}

TEST_P(LostRecordTest, RefusesAfterAChainFromBeforeTheReconnectionCompletedWhileLogging) {
  start_ring(GetParam());
  SplitRing source = start_ring(GetParam(), /*is_reconnection=*/true);
  set_logging(source, true);
  publish_heads(source, take_heads(source));
  EXPECT_TRUE(is_refused());
  set_logging(source, false);
  EXPECT_FALSE(is_refused());
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutEventIndexes, LostRecordTest, testing::Bool());

// SeaBIOS has other data in place of the event index.
TEST_F(SplitRingTest, WritesNothingAfterTheUsedElementsWithoutEventIndexes) {
  const RingAddresses addresses = guest.get_addresses(0, RingAddresses::kFlagLog);
  const MutableBytes following_bytes = file.bytes.subspan(
      addresses.used_user_address + sizeof(RingHeader) + kRingSize * sizeof(UsedElement), 2);
  std::ranges::fill(following_bytes, std::byte{0xff});
  EXPECT_TRUE(map_ring(record, /*has_event_index=*/false).check_migrated_state(0).ok());
  SplitRing ring = start_ring(/*has_event_index=*/false);
  ASSERT_TRUE(ring.set_addresses(addresses).ok());
  ring.update_log_mark();
  for (uint16_t slot = 0; slot < 2; ++slot) guest.add_request(slot, {}, {});
  ring.complete_chain(take_heads(ring).back(), 0);
  ring.publish_chains();
  ring.enable_notifications();
  EXPECT_THAT(following_bytes, testing::ElementsAre(std::byte{0xff}, std::byte{0xff}));
  InflightRecord new_record{};
  EXPECT_THAT(map_ring(new_record, /*has_event_index=*/false).check_migrated_state(1).message(),
              testing::HasSubstr("dirty log"));
}

TEST_F(SplitRingTest, UsesFlagsWithoutEventIndexes) {
  const RingAddresses addresses = guest.get_addresses(0);
  auto& used = reinterpret_cast<RingHeader&>(file.bytes[addresses.used_user_address]);
  auto& available = reinterpret_cast<RingHeader&>(file.bytes[addresses.available_user_address]);
  SplitRing ring = start_ring(/*has_event_index=*/false);
  ring.disable_notifications();
  EXPECT_EQ(used.flags, RingHeader::kFlagNoNotification);
  ring.enable_notifications();
  EXPECT_EQ(used.flags, 0);
  for (const uint16_t flags : {uint16_t{0}, RingHeader::kFlagNoNotification}) {
    available.flags = flags;
    ring.complete_chain(0, 0);
    EXPECT_EQ(ring.publish_chains(), flags == 0);
  }
}

}  // namespace
}  // namespace remora::vhost
