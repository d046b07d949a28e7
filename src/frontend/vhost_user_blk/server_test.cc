#include "frontend/vhost_user_blk/server.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <climits>
#include <random>
#include <set>

#include "frontend/common/request_limits.h"
#include "frontend/vhost_user_blk/testing/test_client.h"
#include "frontend/vhost_user_blk/testing/test_server.h"

namespace remora::vhost {
namespace {

using testing::ElementsAre;
using Segments = std::vector<GuestRing::Segment>;

constexpr uint64_t kDataAddress = 2 * kMiB;
constexpr uint64_t kRegionBoundary = 4 * kMiB;

class VhostServerTest : public testing::Test {
 protected:
  explicit VhostServerTest(uint64_t device_bytes = 4 * kMiB)
      : server(device_bytes),
        client({.queue_count = 2, .ring_size = 1024, .memory_bytes = 2 * device_bytes},
               [this] { server.run_iterations(1); }) {
    connect_client();
  }

  void connect_client() {
    client.connect(server.connect());
    client.start_rings();
  }

  void submit_request(uint16_t slot, Command command, uint64_t sector, const Segments& segments,
                      size_t queue_index = 0) {
    client.rings[queue_index].add_request(slot, {command, 0, sector}, segments);
    client.rings[queue_index].notify_device();
  }
  RequestStatus run_request(Command command, uint64_t sector, const Segments& segments) {
    submit_request(0, command, sector, segments);
    server.run_iterations();
    return ring.take_completion().value().status;
  }
  RequestStatus run_zero_request(Command command, ZeroRange range) {
    copy_bytes(view_struct(range), &client.memory.bytes[kDataAddress]);
    return run_request(command, 0, {{kDataAddress, sizeof range}});
  }
  void submit_sector_write(uint16_t slot, char value) {
    const uint64_t address = kDataAddress + slot * kSectorBytes;
    fill_memory(address, kSectorBytes, value);
    submit_request(slot, Command::kWrite, slot, {{address, kSectorBytes}});
  }
  std::vector<uint16_t> take_completed_slots() {
    server.run_iterations();
    std::vector<uint16_t> slots;
    while (const auto completion = ring.take_completion()) slots.push_back(completion->slot);
    return slots;
  }

  void fill_memory(uint64_t address, size_t size_bytes, char value) {
    std::memset(&client.memory.bytes[address], value, size_bytes);
  }
  std::string read_memory(uint64_t address, size_t size_bytes) {
    return {reinterpret_cast<char*>(&client.memory.bytes[address]), size_bytes};
  }
  uint64_t take_interrupt_count() {
    eventfd_t count = 0;
    eventfd_read(ring.call->get(), &count);
    return count;
  }
  // Returns the sizes that a new client is told after its first one.
  std::vector<uint64_t> resume_in_new_client() {
    client.connect(server.connect());
    auto [channel, server_channel] = open_socket_pair().value();
    client.send(TestClient::make_message(RequestType::kSetBackendChannel),
                {share_descriptor(std::move(server_channel))});
    EXPECT_EQ(uint64_t{client.read_config().sector_count}, device.contents.size() / kSectorBytes);
    client.start_rings();
    std::vector<uint64_t> announced_counts;
    while (MessageReader().read_message(channel.get()).value())
      announced_counts.push_back(uint64_t{client.read_config().sector_count});
    return announced_counts;
  }
  bool is_closed() {
    server.run_iterations();
    return !client.try_receive().ok();
  }

  TestServer server;
  MemoryDevice& device = server.device;
  TestClient client;
  GuestRing& ring = client.rings[0];
};

TEST_F(VhostServerTest, TransfersScatteredDataAcrossRegions) {
  fill_memory(kDataAddress, 100, 'a');
  fill_memory(kRegionBoundary - 400, 924, 'b');
  ASSERT_EQ(run_request(Command::kWrite, 3, {{kDataAddress, 100}, {kRegionBoundary - 400, 924}}),
            RequestStatus::kOk);
  const std::string expected = std::string(100, 'a') + std::string(924, 'b');
  EXPECT_EQ(device.contents.substr(3 * kSectorBytes, 1024), expected);

  submit_request(7, Command::kRead, 3, {{kRegionBoundary - 1, 1024}}, /*queue_index=*/1);
  server.run_iterations();
  EXPECT_EQ(client.rings[1].take_completion(), GuestRing::Completion(7, RequestStatus::kOk, 1025));
  EXPECT_EQ(read_memory(kRegionBoundary - 1, 1024), expected);
}

TEST_F(VhostServerTest, WriteUsesTheDataAtItsSubmission) {
  device.is_paused = true;
  submit_sector_write(0, 'a');
  server.run_iterations();
  fill_memory(kDataAddress, kSectorBytes, 'b');
  device.resume();
  EXPECT_EQ(device.contents.substr(0, kSectorBytes), std::string(kSectorBytes, 'a'));
}

TEST_F(VhostServerTest, ZeroesRangesAndAnswersFlushAndSerial) {
  std::ranges::fill(device.contents, 'x');
  EXPECT_EQ(run_zero_request(Command::kDiscard, {1, 1}), RequestStatus::kOk);
  EXPECT_EQ(run_zero_request(Command::kWriteZeroes, {2, 2, ZeroRange::kFlagUnmap}),
            RequestStatus::kOk);
  EXPECT_EQ(device.contents.substr(511, 1538), "x" + std::string(1536, '\0') + "x");

  device.error = IoError::kNotOwner;
  EXPECT_EQ(run_request(Command::kFlush, 0, {}), RequestStatus::kOk);
  EXPECT_EQ(run_request(Command::kGetSerial, 0, {{kDataAddress, 20}}), RequestStatus::kOk);
  EXPECT_EQ(read_memory(kDataAddress, 20), "db" + std::string(18, '\0'));
}

TEST_F(VhostServerTest, RejectsInvalidRequestsBeforeTheDevice) {
  constexpr auto kError = RequestStatus::kIoError;
  const uint64_t sector_count = client.read_config().sector_count;
  EXPECT_EQ(sector_count, device.contents.size() / kSectorBytes);
  EXPECT_EQ(run_request(Command::kWrite, sector_count, {{kDataAddress, 512}}), kError);
  EXPECT_EQ(run_request(Command::kWrite, uint64_t{1} << 55, {{kDataAddress, 512}}), kError);
  EXPECT_EQ(run_request(Command::kWrite, 0, {{kDataAddress, 511}}), kError);
  EXPECT_EQ(run_request(Command::kWrite, 0, {{client.memory.bytes.size() - 1, 512}}), kError);
  EXPECT_EQ(run_request(Command::kRead, 0, {}), kError);
  EXPECT_EQ(run_request(Command::kRead, 0, {{0, kMaxPayloadBytes + 512}}), kError);
  EXPECT_EQ(run_zero_request(Command::kDiscard, {sector_count - 1, 2}), kError);
  EXPECT_EQ(run_request(Command::kDiscard, 0, {{kDataAddress, 32}}), kError);
  EXPECT_EQ(run_zero_request(Command::kDiscard, {0, 1, 1}), RequestStatus::kUnsupported);
  EXPECT_EQ(run_request(Command{99}, 0, {}), RequestStatus::kUnsupported);
  EXPECT_EQ(device.request_count, 0);
}

TEST_F(VhostServerTest, FailedReadLeavesGuestMemoryUnchanged) {
  device.error = IoError::kDamaged;
  fill_memory(kDataAddress, 512, 'g');
  EXPECT_EQ(run_request(Command::kRead, 0, {{kDataAddress, 512}}), RequestStatus::kIoError);
  EXPECT_EQ(read_memory(kDataAddress, 512), std::string(512, 'g'));
}

TEST_F(VhostServerTest, SendsOneInterruptPerBatchAndOnlyOnRequest) {
  take_interrupt_count();
  ring.request_interrupt();
  for (uint16_t slot = 0; slot < 8; ++slot) submit_sector_write(slot, 'a');
  EXPECT_EQ(take_completed_slots().size(), 8);
  EXPECT_EQ(take_interrupt_count(), 1);
  EXPECT_EQ(run_request(Command::kFlush, 0, {}), RequestStatus::kOk);
  EXPECT_EQ(take_interrupt_count(), 0);
}

TEST_F(VhostServerTest, PolledRingNeedsNoNotification) {
  submit_sector_write(0, 'a');
  server.run_iterations(1);
  ring.add_request(1, {Command::kFlush}, {});
  EXPECT_FALSE(ring.notify_device());
  EXPECT_THAT(take_completed_slots(), ElementsAre(0, 1));
  ring.add_request(1, {Command::kFlush}, {});
  EXPECT_TRUE(ring.notify_device());
}

TEST_F(VhostServerTest, IndexesWrapAround) {
  for (size_t round = 0; round < 70; ++round) {
    for (uint16_t slot = 0; slot < 1000; ++slot) submit_request(slot, Command::kFlush, 0, {});
    ASSERT_EQ(take_completed_slots().size(), 1000);
  }
}

TEST_F(VhostServerTest, LimitsRequestsAndBytesInFlight) {
  device.is_paused = true;
  for (uint16_t slot = 0; slot < 1000; ++slot) submit_sector_write(slot, 'a');
  server.run_iterations();
  EXPECT_EQ(device.get_pending_count(), kMaxRequestsInFlight);
  device.resume();
  EXPECT_EQ(take_completed_slots().size(), 1000);

  device.is_paused = true;
  for (uint16_t slot = 0; slot < 20; ++slot) {
    submit_request(slot, Command::kRead, 0, {{kDataAddress, 4 * kMiB}});
  }
  server.run_iterations();
  EXPECT_EQ(device.get_pending_count(), kMaxBufferedBytes / RequestExecutor::kMaxPartBytes);
  device.resume();
  EXPECT_EQ(take_completed_slots().size(), 20);
}

// A takeover may have adopted them, so they must reach the device before it serves.
TEST_F(VhostServerTest, RestartRepeatsWritesAheadOfAnotherQueuesBacklog) {
  constexpr uint16_t kRepeatedCount = 400;
  device.is_paused = true;
  for (uint16_t slot = 0; slot < kRepeatedCount; ++slot)
    submit_request(slot, Command::kWrite, slot, {{kDataAddress, kSectorBytes}}, 1);
  server.run_iterations();
  for (uint16_t slot = 0; slot < 1000; ++slot) submit_sector_write(slot, 'a');
  auto records = server.server->suspend_sessions();
  device.resume();
  device.is_paused = true;
  server.server->resume_session(std::move(records.at(0)));
  server.run_iterations();

  while (device.get_pending_count() > 0) device.complete_request(0);
  server.run_iterations();
  uint16_t completed_count = 0;
  while (client.rings[1].take_completion()) ++completed_count;
  EXPECT_EQ(completed_count, kRepeatedCount);
}

class VhostLargeRequestTest : public VhostServerTest {
 protected:
  static constexpr uint32_t kLengthBytes = 36 * kMiB + kSectorBytes;

  VhostLargeRequestTest() : VhostServerTest(40 * kMiB) {}
};

TEST_F(VhostLargeRequestTest, TransfersAnUnalignedScatteredRange) {
  EXPECT_GE(client.read_config().max_segment_bytes, kMiB);
  std::string data(kLengthBytes, '\0');
  std::ranges::generate(data, std::minstd_rand());
  copy_bytes(view_text(data), &client.memory.bytes[kDataAddress]);
  ASSERT_EQ(run_request(Command::kWrite, 3, {{kDataAddress, kLengthBytes}}), RequestStatus::kOk);
  EXPECT_TRUE(device.contents.substr(3 * kSectorBytes, kLengthBytes) == data);
  constexpr uint64_t kAddress = 39 * kMiB;
  submit_request(0, Command::kRead, 3, {{kAddress, 100}, {kAddress + 200, kLengthBytes - 100}});
  server.run_iterations();
  EXPECT_EQ(ring.take_completion(), GuestRing::Completion(0, RequestStatus::kOk, kLengthBytes + 1));
  EXPECT_TRUE(read_memory(kAddress, 100) + read_memory(kAddress + 200, kLengthBytes - 100) == data);
}

TEST_F(VhostLargeRequestTest, RecoveredWritesBlockReadsUntilTheyCompleteOrTheirConnectionCloses) {
  device.is_paused = true;
  submit_request(0, Command::kWrite, 0, {{kDataAddress, kLengthBytes}});
  submit_request(0, Command::kWrite, 0, {{kDataAddress, kLengthBytes}}, /*queue_index=*/1);
  server.run_iterations(100);
  auto records = server.server->suspend_sessions();
  device.resume();
  device.is_paused = true;
  server.server->resume_session(std::move(records.at(0)));
  server.run_iterations(100);
  EXPECT_EQ(device.blocked_bytes, 2 * kLengthBytes);
  EXPECT_LE(device.get_pending_count(), 2 * kMaxBufferedBytes / RequestExecutor::kMaxPartBytes + 1);

  while (device.get_pending_count() > 0) device.complete_request(0);
  EXPECT_EQ(device.blocked_bytes, kLengthBytes);
  client.disconnect();
  server.run_iterations();
  EXPECT_EQ(device.blocked_bytes, 0);
  device.resume();
}

TEST_F(VhostLargeRequestTest, LimitsTheDiscardedBytesInFlight) {
  const ZeroRange range{0, 32 * kMiB / kSectorBytes};
  copy_bytes(view_struct(range), &client.memory.bytes[kDataAddress]);
  device.is_paused = true;
  for (uint16_t slot = 0; slot < 200; ++slot)
    submit_request(slot, Command::kDiscard, 0, {{kDataAddress, sizeof range}});
  server.run_iterations();
  EXPECT_EQ(device.get_pending_count(), 4 * kGiB / (32 * kMiB));
  device.error = IoError::kNotOwner;  // Skips the zeroing.
  device.resume();
  EXPECT_EQ(take_completed_slots().size(), 200);
}

// The reads may wait for that write.
TEST_F(VhostLargeRequestTest, ClosedConnectionsWithReadsDelayNoPartOfAWrite) {
  device.is_paused = true;
  submit_request(0, Command::kWrite, 0, {{kDataAddress, kLengthBytes}});
  server.run_iterations();
  for (size_t count = 0; count < Server::kMaxConnectionCount; ++count) {
    TestClient reader({}, [this] { server.run_iterations(1); });
    reader.connect(server.connect());
    reader.rings[0].add_request(0, {Command::kRead}, Segments{{kDataAddress, kSectorBytes}});
    reader.start_rings();
    server.run_iterations();
  }
  server.run_iterations();
  const size_t request_count = device.request_count;
  device.complete_request(0);
  server.run_iterations();
  EXPECT_EQ(device.request_count, request_count + 1);
}

TEST_F(VhostServerTest, HaltedQueueCompletesTheRecoveredWritesThatBlockReads) {
  device.is_paused = true;
  for (uint16_t slot = 0; slot < 2; ++slot) submit_sector_write(slot, 'a');
  server.run_iterations();
  client.disconnect();
  server.run_iterations();
  device.resume();
  copy_bytes(view_struct(Descriptor{.flags = Descriptor::kFlagNext, .next_index = UINT16_MAX}),
             &client.memory.bytes[ring.get_addresses(0).descriptor_user_address]);
  connect_client();
  EXPECT_THAT(take_completed_slots(), ElementsAre(1));
  EXPECT_EQ(device.blocked_bytes, 0);
}

TEST_F(VhostLargeRequestTest, BoundsWorkAndMemoryAndFinishesBeforeAStop) {
  device.is_paused = true;
  submit_request(0, Command::kWrite, 0, {{kDataAddress, kLengthBytes}});
  server.run_iterations(1);
  EXPECT_THAT(device.request_count, testing::AllOf(testing::Ge(1), testing::Le(3)));
  client.request_stop(0);
  server.run_iterations();
  EXPECT_EQ(device.request_count, kMaxBufferedBytes / RequestExecutor::kMaxPartBytes);
  device.resume();
  EXPECT_EQ(client.receive().value().parse<RingState>()->value, 1);
  EXPECT_EQ(ring.take_completion().value().status, RequestStatus::kOk);
  EXPECT_EQ(device.request_count, 37);
}

TEST_F(VhostLargeRequestTest, OnlyAStopExpeditesRequestsAndTheirLaterParts) {
  device.is_paused = true;
  submit_request(0, Command::kWrite, 0, {{kDataAddress, kLengthBytes}});
  server.run_iterations();
  EXPECT_EQ(device.expedited_count, 0);
  client.request_stop(0);
  server.run_iterations();
  EXPECT_EQ(device.expedited_count, 32);
  device.complete_request(0);
  server.run_iterations();
  EXPECT_EQ(device.expedited_count, 33);
}

TEST_F(VhostLargeRequestTest, FailedPartEndsTheRequestAfterThePartsInFlight) {
  device.is_paused = true;
  submit_request(0, Command::kRead, 0, {{kDataAddress, kLengthBytes}});
  server.run_iterations();
  device.error = IoError::kDamaged;
  device.complete_request(5);
  device.error = IoError::kNone;
  EXPECT_THAT(take_completed_slots(), ElementsAre());
  device.resume();
  server.run_iterations();
  EXPECT_EQ(ring.take_completion(), GuestRing::Completion(0, RequestStatus::kIoError, 1));
  EXPECT_EQ(device.request_count, 32);
  EXPECT_EQ(run_request(Command::kWrite, 0, {{70 * kMiB, kLengthBytes}}), RequestStatus::kIoError);
}

TEST_F(VhostLargeRequestTest, ReconnectionRepeatsAPartlySubmittedRequest) {
  device.is_paused = true;
  fill_memory(kDataAddress, kLengthBytes, 'a');
  submit_request(0, Command::kWrite, 0, {{kDataAddress, kLengthBytes}});
  server.run_iterations();
  connect_client();
  device.resume();
  EXPECT_THAT(take_completed_slots(), ElementsAre(0));
  EXPECT_EQ(device.contents.find_first_not_of('a'), kLengthBytes);
}

TEST_F(VhostLargeRequestTest, RestartAndReconnectionRepeatNoCompletedPartOfAWrite) {
  constexpr size_t kOffsetBytes = 3 * kSectorBytes;
  for (const bool is_planned_restart : {true, false}) {
    SCOPED_TRACE(is_planned_restart);
    std::ranges::fill(device.contents, '\0');
    device.is_paused = true;
    fill_memory(kDataAddress, kLengthBytes, 'a');
    submit_request(0, Command::kWrite, 3, {{kDataAddress, kLengthBytes}});
    server.run_iterations();
    for (const size_t index : {5, 1, 0}) device.complete_request(index);
    std::fill_n(device.contents.begin(), 2 * kMiB, 'b');  // By another connection.

    auto records = server.server->suspend_sessions();
    device.error = IoError::kNotOwner;
    device.resume();
    device.error = IoError::kNone;
    is_planned_restart ? server.server->resume_session(std::move(records.at(0))) : connect_client();
    server.run_iterations();
    EXPECT_EQ(ring.take_completion(), GuestRing::Completion(0, RequestStatus::kOk, 1));
    EXPECT_EQ(device.contents.find_first_not_of('b'), 2 * kMiB);
    EXPECT_EQ(device.contents.find_first_not_of('a', 2 * kMiB), kOffsetBytes + kLengthBytes);
  }
}

class VhostCommittedBlocksTest : public VhostServerTest {
 protected:
  VhostCommittedBlocksTest() {
    device.is_paused = true;
    submit_write();
    for (const uint64_t block : {3, 4, 0})
      device.last_write_progress->add_range(BlockIndex(block), BlockIndex(block + 1));
  }

  void submit_write() {
    submit_request(0, Command::kWrite, 0, {{kDataAddress, kMiB}});
    server.run_iterations();
  }
};

TEST_F(VhostCommittedBlocksTest, RepeatedWriteSkipsThem) {
  const BlockSet expected = std::exchange(device.last_write_progress, nullptr)->blocks;
  server.restart_sessions();
  server.run_iterations();
  EXPECT_TRUE(device.last_write_progress->blocks == expected);
}

TEST_F(VhostCommittedBlocksTest, NextWriteWithTheSameHeadSkipsNone) {
  device.resume();
  EXPECT_THAT(take_completed_slots(), ElementsAre(0));
  submit_write();
  EXPECT_TRUE(device.last_write_progress->blocks == BlockSet());
}

TEST_F(VhostCommittedBlocksTest, WriteAfterAResetInTheKeeperSkipsNone) {
  server.context.executes_requests = false;
  server.restart_sessions();
  client.stop_rings();
  client.discard_inflight_region();  // The ring's chain now counts as a new request.
  client.start_rings();
  server.context.executes_requests = true;
  server.restart_sessions();
  server.run_iterations();
  EXPECT_TRUE(device.last_write_progress->blocks == BlockSet());
}

TEST(VhostRequestDecodingTest, AcceptsUpToOneGibibyte) {
  const MemoryFile file(kLogPageBytes);  // A zeroed header is a read.
  const MemoryRegion region{.size_bytes = kLogPageBytes};
  GuestMemory memory;
  ASSERT_TRUE(memory.set_regions({&region, 1}, {&file.descriptor, 1}).ok());
  DescriptorChain chain;
  chain.readable.append_range(0, sizeof(RequestHeader));
  chain.writable.append_range(0, kGiB + sizeof(RequestStatus));
  EXPECT_TRUE(decode_request(memory, chain, 2 * kGiB).ok());
  chain.writable.append_range(0, kSectorBytes);
  EXPECT_FALSE(decode_request(memory, chain, 2 * kGiB).ok());
}

TEST_F(VhostServerTest, RequestsStayInTheRingWhileTheLimitsAreExceeded) {
  device.is_above_limits = true;
  submit_sector_write(0, 'a');
  server.run_iterations();
  client.stop_rings();
  client.start_rings();
  server.run_iterations();
  EXPECT_EQ(device.request_count, 0);
  device.is_above_limits = false;
  while (device.request_count == 0) server.run_iterations(1);
  EXPECT_THAT(take_completed_slots(), ElementsAre(0));
}

TEST_F(VhostServerTest, StopWaitsForRequestsInFlightAndTakesNoOther) {
  device.is_paused = true;
  submit_sector_write(0, 'a');
  server.run_iterations();
  client.request_stop(0);
  server.run_iterations();
  submit_sector_write(1, 'b');
  server.run_iterations();
  EXPECT_EQ(client.try_receive().value(), std::nullopt);
  device.resume();
  EXPECT_EQ(client.receive().value().parse<RingState>()->value, 1);
  EXPECT_EQ(ring.get_used_index(), 1);

  client.stop_rings();
  client.start_rings();
  EXPECT_THAT(take_completed_slots(), ElementsAre(0, 1));
  EXPECT_THAT(device.guest_events,
              ElementsAre(GuestEvent::kStarted, GuestEvent::kPaused, GuestEvent::kResumed));
}

TEST_F(VhostServerTest, ReconnectionRepeatsExactlyTheUnfinishedRequestsAfterItsOrphans) {
  device.is_paused = true;
  for (uint16_t slot = 0; slot < 3; ++slot) submit_sector_write(slot, 'a');
  server.run_iterations();
  device.complete_request(1);
  EXPECT_THAT(take_completed_slots(), ElementsAre(1));

  client.disconnect();
  server.run_iterations();
  submit_sector_write(3, 'b');
  connect_client();
  server.run_iterations();
  EXPECT_EQ(device.request_count, 3);
  device.resume();
  EXPECT_THAT(take_completed_slots(), testing::UnorderedElementsAre(0, 2, 3));
  EXPECT_EQ(device.request_count, 6);
  EXPECT_THAT(device.guest_events,
              ElementsAre(GuestEvent::kStarted, GuestEvent::kDisconnected, GuestEvent::kStarted));
}

TEST_F(VhostServerTest, ClosedConnectionsWithReadsDelayANewOneAndDoNotCloseIt) {
  device.is_paused = true;
  submit_request(0, Command::kRead, 0, {{kDataAddress, 512}});
  for (size_t count = 0; count < 2 * Server::kMaxConnectionCount; ++count) {
    server.run_iterations();
    client.disconnect();
    server.run_iterations();
    FileDescriptor socket = server.connect();
    ASSERT_EQ(server.server->get_connection_count(), 1);
    client.connect(std::move(socket));
    client.start_rings();
  }
  EXPECT_EQ(device.get_pending_count(), Server::kMaxConnectionCount);
  device.resume();
  EXPECT_THAT(take_completed_slots(), ElementsAre(0));
}

TEST_F(VhostServerTest, LogsEveryChangedPage) {
  const MemoryFile log(client.memory.bytes.size() / kLogPageBytes / CHAR_BIT);
  client.start_logging(log);
  std::ranges::fill(log.bytes, std::byte{0});
  ASSERT_EQ(run_request(Command::kWrite, 0, {{kDataAddress, 4096}}), RequestStatus::kOk);
  ASSERT_EQ(run_request(Command::kRead, 0, {{kRegionBoundary - 1, 4608}}), RequestStatus::kOk);
  std::set<uint64_t> pages;
  for (uint64_t page = 0; page < log.bytes.size() * CHAR_BIT; ++page) {
    if (is_page_logged(log, page)) {
      pages.insert(page * kLogPageBytes);
    }
  }
  const uint64_t used_address = ring.get_addresses(0).used_log_address;
  const uint64_t event_index_page = used_address + ring.get_size() * sizeof(UsedElement);
  EXPECT_THAT(pages, ElementsAre(used_address, event_index_page,
                                 ring.get_status_address(0) / kLogPageBytes * kLogPageBytes,
                                 kRegionBoundary - 4096, kRegionBoundary, kRegionBoundary + 4096));
}

class VhostMigrationTest : public VhostServerTest {
 protected:
  VhostMigrationTest() {
    server.context.report_start = [this](GuestStart start) { starts.push_back(start); };
    client.start_logging(log);
  }

  void start_destination(bool restarts_server = false) {
    client.discard_inflight_region();
    client.connect(server.connect());
    client.read_config();
    if (restarts_server) {
      server.restart_sessions();
    }
    client.send(TestClient::make_message(RequestType::kSetStatus, uint64_t{8}));
    device.guest_events.clear();
    submit_sector_write(0, 'a');
    client.request_start();
    client.send(TestClient::make_message(RequestType::kGetStatus));
    server.run_iterations();
  }
  size_t count_full_log_bytes() const { return std::ranges::count(log.bytes, std::byte{0xff}); }

  const MemoryFile log{client.memory.bytes.size() / kLogPageBytes / CHAR_BIT};
  std::vector<GuestStart> starts;
};

TEST_F(VhostMigrationTest, DestinationRunsAfterAllRingsWereStopped) {
  ASSERT_EQ(run_request(Command::kFlush, 0, {}), RequestStatus::kOk);
  client.stop_rings();
  start_destination();
  EXPECT_NE(client.try_receive().value(), std::nullopt);
  EXPECT_THAT(starts, ElementsAre(GuestStart::kAccepted));
  EXPECT_EQ(device.request_count, 1);
}

TEST_F(VhostMigrationTest, DestinationGetsNoReplyAfterADisconnectionBeforeTheLastStop) {
  ASSERT_EQ(run_request(Command::kFlush, 0, {}), RequestStatus::kOk);
  client.request_stop(0);
  ASSERT_TRUE(client.receive().ok());
  start_destination();
  EXPECT_EQ(client.try_receive().value(), std::nullopt);
  EXPECT_THAT(starts, ElementsAre(GuestStart::kRefused));
  EXPECT_THAT(device.guest_events, ElementsAre());
  EXPECT_EQ(device.request_count, 0);
}

TEST_F(VhostMigrationTest, GuestThatWasResetWhileDisconnectedRunsOnlyOnItsSource) {
  client.disconnect();
  server.run_iterations();
  std::memset(client.memory.bytes.data(), 0, client.get_data_address());
  start_destination();
  EXPECT_EQ(device.request_count, 0);
  client.discard_inflight_region();
  connect_client();
  EXPECT_THAT(starts, ElementsAre(GuestStart::kRefused, GuestStart::kAccepted));
}

// A known issue, the rest of L13.
TEST_F(VhostMigrationTest, ResetGuestWithoutARequestIsRefused) {
  client.disconnect();
  server.run_iterations();
  std::memset(client.memory.bytes.data(), 0, client.get_data_address());
  client.discard_inflight_region();
  client.connect(server.connect());
  client.read_config();
  client.request_start();
  server.run_iterations();
  ASSERT_EQ(starts.size(), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(starts[0], GuestStart::kRefused) << "L13", "L13");
}

TEST_F(VhostMigrationTest, GuestWhoseRingsOnlyTheKeeperHasStartedIsAccepted) {
  server.context.executes_requests = false;
  client.stop_rings();
  std::memset(client.memory.bytes.data(), 0, client.get_data_address());
  client.discard_inflight_region();
  client.start_rings(&log);
  client.stop_rings();
  server.context.executes_requests = true;
  start_destination();
  EXPECT_THAT(starts, ElementsAre(GuestStart::kAccepted));
}

TEST_F(VhostMigrationTest, ResetGuestIsRefusedAfterARestartOfTheDestination) {
  client.disconnect();
  server.run_iterations();
  std::memset(client.memory.bytes.data(), 0, client.get_data_address());
  start_destination(/*restarts_server=*/true);
  EXPECT_THAT(starts, ElementsAre(GuestStart::kRefused));
}

// The parameter says whether the guest continues in another client.
class VhostKeeperStopTest : public VhostMigrationTest, public testing::WithParamInterface<bool> {};

TEST_P(VhostKeeperStopTest, ExactlyTheUnfinishedRequestsRunAfterward) {
  device.is_paused = true;
  for (const size_t queue_index : {0, 1}) {
    for (uint16_t slot = 0; slot < 2; ++slot) {
      submit_request(slot, Command::kRead, 0, {{kDataAddress, 512}}, queue_index);
    }
    server.run_iterations();
  }
  for (const size_t index : {3, 0}) device.complete_request(index);  // Queue 1 is out of order.
  server.run_iterations();
  server.context.executes_requests = false;
  server.restart_sessions();
  device.resume();
  for (const uint32_t queue_index : {0, 1}) {
    submit_request(2, Command::kRead, 0, {{kDataAddress, 512}}, queue_index);
    client.request_stop(queue_index);
    EXPECT_EQ(client.receive().value().parse<RingState>()->value, 1);
  }
  EXPECT_EQ(device.request_count, 4);
  const uint64_t page = client.rings[1].get_addresses(1).available_user_address / kLogPageBytes;
  EXPECT_TRUE(is_page_logged(log, page));

  server.context.executes_requests = true;
  if (GetParam()) {
    client.discard_inflight_region();
    client.connect(server.connect());
  }
  client.request_start();
  server.run_iterations();
  EXPECT_EQ(device.request_count, 8);
  for (GuestRing& guest_ring : client.rings) {
    std::vector<uint16_t> slots;
    while (const auto completion = guest_ring.take_completion()) slots.push_back(completion->slot);
    EXPECT_THAT(slots, testing::UnorderedElementsAre(0, 1, 2));
  }
}

INSTANTIATE_TEST_SUITE_P(Clients, VhostKeeperStopTest, testing::Bool());

TEST_F(VhostMigrationTest, StopLogsAUsedRingWhoseServerWasKilledBeforeLoggingIt) {
  ASSERT_EQ(run_request(Command::kFlush, 0, {}), RequestStatus::kOk);
  client.send(TestClient::make_message(RequestType::kSetRingEnable, RingState{0, 0}));
  client.synchronize();
  std::ranges::fill(log.bytes, std::byte{0});
  server.context.executes_requests = false;
  server.restart_sessions();
  client.stop_rings();
  const uint64_t event_index_page =
      (ring.get_addresses(0).used_log_address + (ring.get_size() * sizeof(UsedElement))) /
      kLogPageBytes;
  EXPECT_TRUE(is_page_logged(log, event_index_page));
}

TEST_F(VhostMigrationTest, OnlyAReconnectionLogsAllPages) {
  client.stop_rings();
  client.start_rings(&log);
  server.restart_sessions();
  client.synchronize();
  EXPECT_EQ(count_full_log_bytes(), 0);
  client.connect(server.connect());
  client.start_rings(&log);
  EXPECT_EQ(count_full_log_bytes(), log.bytes.size());
}

TEST_F(VhostMigrationTest, LastStopHoldsTheConnectionUntilTheStatusReset) {
  client.send(TestClient::make_message(RequestType::kSetStatus, uint64_t{15}));
  client.request_stop(0);
  ASSERT_THAT(client.receive().value().descriptors, ElementsAre());
  client.request_stop(1);
  const SharedDescriptor hold = client.receive().value().get_descriptor().value();
  char unused = 0;
  EXPECT_EQ(recv(hold->get(), &unused, 1, MSG_PEEK), 1);
  client.send(TestClient::make_message(RequestType::kSetStatus, uint64_t{0}));
  server.run_iterations();
  EXPECT_EQ(recv(hold->get(), &unused, 1, MSG_PEEK), 0);
}

TEST_F(VhostServerTest, PageOutsideTheLogClosesTheConnection) {
  const MemoryFile log(16);
  client.start_logging(log);
  submit_request(0, Command::kRead, 0, {{kDataAddress, 512}});
  EXPECT_TRUE(is_closed());
  EXPECT_FALSE(ring.has_completion());
}

TEST_F(VhostServerTest, TruncatedMemoryClosesTheConnectionAndWritesNothing) {
  ring.add_request(0, {Command::kWrite}, Segments{{kRegionBoundary, 512}});
  ASSERT_EQ(ftruncate(client.memory.descriptor->get(), kRegionBoundary), 0);
  ring.notify_device();
  EXPECT_TRUE(is_closed());
  EXPECT_EQ(device.request_count, 0);
}

TEST_F(VhostServerTest, InvalidChainHaltsOnlyItsQueue) {
  ring.add_head(ring.get_size());
  submit_sector_write(0, 'a');
  submit_request(0, Command::kFlush, 0, {}, /*queue_index=*/1);
  EXPECT_THAT(take_completed_slots(), ElementsAre());
  EXPECT_TRUE(client.rings[1].has_completion());
  client.stop_rings();
  std::memset(client.memory.bytes.data(), 0, client.get_data_address());
  GuestRing reset_ring(client.memory.bytes, 0, ring.get_size());
  reset_ring.add_request(0, {Command::kFlush}, {});
  client.start_rings();
  server.run_iterations();
  EXPECT_TRUE(reset_ring.has_completion());
}

TEST_F(VhostServerTest, MemoryTableMayChangeWithRequestsInFlight) {
  device.contents[0] = 'x';
  device.is_paused = true;
  submit_request(0, Command::kRead, 0, {{kRegionBoundary, 512}});
  server.run_iterations();
  const uint64_t size_bytes = client.memory.bytes.size();
  client.send(TestClient::make_message(RequestType::kSetMemoryTable, MemoryTableHeader{1},
                                       MemoryRegion{.size_bytes = size_bytes}),
              {client.memory.descriptor});
  client.synchronize();
  device.resume();
  EXPECT_THAT(take_completed_slots(), ElementsAre(0));
  EXPECT_EQ(read_memory(kRegionBoundary, 1), "x");
}

TEST_F(VhostServerTest, AnnouncesGrowthOnceTheRingsRun) {
  auto [channel, server_channel] = open_socket_pair().value();
  client.send(TestClient::make_message(RequestType::kSetBackendChannel),
              {share_descriptor(std::move(server_channel))});
  const uint64_t sector_count = client.read_config().sector_count;
  client.stop_rings();
  device.contents.resize(device.contents.size() + kMiB);
  server.server->announce_size();
  EXPECT_EQ(MessageReader().read_message(channel.get()).value(), std::nullopt);
  client.start_rings();
  EXPECT_EQ(MessageReader().read_message(channel.get()).value().value().header.type,
            kBackendConfigChange);
  EXPECT_EQ(client.read_config().sector_count, sector_count + kMiB / kSectorBytes);
  EXPECT_EQ(run_request(Command::kRead, sector_count, {{kDataAddress, 512}}), RequestStatus::kOk);
}

TEST_F(VhostServerTest, ChangesTheSizeTwiceOnlyForAGuestThatMissedAResizeInAnotherClient) {
  for (const uint64_t growth_bytes : {uint64_t{0}, kMiB, /*W140*/ 8191 * kSectorBytes}) {
    ASSERT_EQ(run_request(Command::kRead, 0, {{kDataAddress, 512}}), RequestStatus::kOk);
    client.stop_rings();
    device.contents.resize(device.contents.size() + growth_bytes);
    const uint64_t sector_count = device.contents.size() / kSectorBytes;
    const std::vector<uint64_t> announced_counts = resume_in_new_client();
    if (growth_bytes == 0) {
      EXPECT_THAT(announced_counts, ElementsAre());
    } else {
      EXPECT_THAT(announced_counts, ElementsAre(sector_count - 1, sector_count));
    }
  }
}

TEST_F(VhostServerTest, GuestThatTheKeeperHasStoppedSeesALaterResize) {
  ASSERT_EQ(run_request(Command::kRead, 0, {{kDataAddress, 512}}), RequestStatus::kOk);
  server.context.executes_requests = false;
  client.stop_rings();
  server.context.executes_requests = true;
  device.contents.resize(5 * kMiB);
  EXPECT_THAT(resume_in_new_client(), testing::Contains(5 * kMiB / kSectorBytes));
}

TEST_F(VhostServerTest, GuestWhoseUsedIndexHasWrappedSeesALaterResize) {
  constexpr int kBatchSize = 128;
  for (int count = 0; count < 1 << 16; count += kBatchSize) {
    for (uint16_t slot = 0; slot < kBatchSize; ++slot) submit_request(slot, Command::kFlush, 0, {});
    ASSERT_EQ(take_completed_slots().size(), kBatchSize);
  }
  client.stop_rings();
  device.contents.resize(5 * kMiB);
  EXPECT_THAT(resume_in_new_client(), testing::Contains(5 * kMiB / kSectorBytes));
}

TEST_F(VhostServerTest, IgnoresAWriteToTheConfiguration) {
  const ConfigRange range{offsetof(DeviceConfig, has_write_cache), /*size_bytes=*/1};
  client.send(TestClient::make_message(RequestType::kSetConfig, range, uint8_t{1}));
  EXPECT_EQ(run_request(Command::kRead, 0, {{kDataAddress, 512}}), RequestStatus::kOk);
  EXPECT_EQ(uint16_t{client.read_config().has_write_cache}, 0);
}

TEST_F(VhostServerTest, InvalidMessageClosesTheConnection) {
  using enum RequestType;
  const auto make = [](RequestType type, const auto&... parts) {
    return TestClient::make_message(type, parts...);
  };
  const SharedDescriptor file = client.memory.descriptor;
  const std::vector<std::pair<Message, std::vector<SharedDescriptor>>> cases = {
      {make(RequestType{999}), {}},
      {Message{.header = {kGetFeatures, /*flags=*/2}}, {}},
      {Message{.header = {kGetFeatures, kFlagVersion, /*payload_bytes=*/1 << 30}}, {}},
      {make(kSetFeatures, uint8_t{0}), {}},
      {make(kSetRingSize, RingState{5, 100}), {}},
      {make(kSetRingSize, RingState{0, 8}), {}},
      {make(kSetRingEnable, RingState{kMaxQueueCount, 1}), {}},
      {make(kSetRingKick, uint64_t{0}), {file}},
      {make(kSetRingKick, uint64_t{5}), {ring.kick}},
      {make(kSetRingAddresses, RingAddresses{.used_user_address = 8 * kMiB - 4}), {}},
      {make(kSetRingAddresses, RingAddresses{.used_user_address = 2}), {}},
      {make(kSetMemoryTable, MemoryTableHeader{1}, MemoryRegion{.size_bytes = kGiB}), {file}},
      {make(kSetMemoryTable, MemoryTableHeader{1}, MemoryRegion{.size_bytes = kKiB}), {file}},
      {make(kSetMemoryTable, MemoryTableHeader{2}), {file}},
      {make(kSetInflightRegion, InflightDescription{InflightRegion::kRange}), {file}},
      {make(kGetConfig, ConfigRange{UINT32_MAX, 2}), {}},
  };
  for (const auto& [message, descriptors] : cases) {
    SCOPED_TRACE(static_cast<uint32_t>(message.header.type));
    client.send(message, descriptors);
    ASSERT_TRUE(is_closed());
    EXPECT_EQ(server.server->get_connection_count(), 0);
    connect_client();
  }
  EXPECT_EQ(run_request(Command::kRead, 0, {{kDataAddress, 512}}), RequestStatus::kOk);
}

}  // namespace
}  // namespace remora::vhost
