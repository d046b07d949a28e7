#include "proto/peer.pb.h"
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

class ConcurrentVerificationTest : public ServiceFixture {
 protected:
  std::vector<std::unique_ptr<Listener>> replace_hosts(rpc::Server& server) {
    std::vector<std::unique_ptr<Listener>> listeners;
    for (auto& [name, host] : hosts) {
      stop_host(name);
      host.process.restart();
      const auto accept_stream = [&](std::unique_ptr<Stream> stream) {
        server.accept(std::move(stream));
      };
      listeners.push_back(host.network.listen(name + ":1", accept_stream).value());
    }
    return listeners;
  }
};

// Reads of hosts that answer nothing all stay in flight.
TEST_F(ConcurrentVerificationTest, ReadsInFlightAreBoundedAndAHungReadFreesItsSlot) {
  add_hosts(3);
  constexpr int kVolumeCount = 30;
  for (int index = 0; index < kVolumeCount; ++index) add_guest(fmt::format("db{}", index), "host0");
  std::vector<rpc::Responder> pending_reads;
  rpc::Server server;
  server.add_handler(rpc::kFill, [&](const auto&, rpc::Responder responder) {
    pending_reads.push_back(std::move(responder));
  });
  const auto listeners = replace_hosts(server);
  rpc::Channel channel(client.process, "placement",
                       [this] { return client.network.connect("placement0:1", "placement"); });
  proto::NamedVolumeRequest request;
  for (int index = 0; index < kVolumeCount; ++index) {
    request.set_name(fmt::format("db{}", index));
    channel.call(rpc::kVerifyVolume, request, 50s, [](const auto&) {});
  }
  scheduler.run_for(200ms);
  const size_t read_count = pending_reads.size();
  EXPECT_LT(read_count, 100);
  scheduler.run_for(1s);
  EXPECT_GT(pending_reads.size(), read_count);
}

TEST_F(ConcurrentVerificationTest, HungReadTimesOutWhileItsHostAnswersOtherVerifications) {
  add_hosts(3);
  for (const char* name : {"hung", "other"}) add_guest(name, "host0");
  std::vector<rpc::Responder> pending_reads;
  rpc::Server server;
  server.add_handler(rpc::kFill, [&, hung_id = get_record("hung").id()](const auto& request,
                                                                        rpc::Responder responder) {
    if (request.source().volume_id() == hung_id)
      return pending_reads.push_back(std::move(responder));
    responder.reply(proto::FillResponse());
  });
  const auto listeners = replace_hosts(server);
  rpc::Channel channel(client.process, "placement",
                       [this] { return client.network.connect("placement0:1", "placement"); });
  proto::NamedVolumeRequest request;
  request.set_name("hung");
  bool has_ended = false;
  channel.call(rpc::kVerifyVolume, request, rpc::kNoTimeout,
               [&](const auto&) { has_ended = true; });
  request.set_name("other");
  for (int count = 0; count < 10; ++count) {
    channel.call(rpc::kVerifyVolume, request, 5s, [](const auto&) {});
    scheduler.run_for(10s);
  }
  EXPECT_FALSE(pending_reads.empty());
  EXPECT_TRUE(has_ended);
}

// The hosts answer each read after `read_latency`. The first `data_block_count` blocks of each
// volume need a slice for each kMaxTransferBlocks.
class VerificationLoadTest : public ConcurrentVerificationTest {
 protected:
  void start_verifications(int volume_count) {
    add_hosts(3, 1000 * kMaxVolumeBytes);
    for (int index = 0; index < volume_count; ++index)
      add_guest(std::to_string(index), "host0", 100 * kGiB);
    server.add_handler(rpc::kFill, std::bind_front(&VerificationLoadTest::serve_read, this));
    listeners = replace_hosts(server);
    channel.emplace(client.process, "placement",
                    [this] { return client.network.connect("placement0:1", "placement"); });
    for (int index = 0; index < volume_count; ++index) {
      proto::NamedVolumeRequest request;
      request.set_name(std::to_string(index));
      channel->call(rpc::kVerifyVolume, request, rpc::kNoTimeout, [this](const auto& response) {
        success_count += response.ok() && response->hosts_size() == kCopyCount ? 1 : 0;
      });
    }
  }

  void serve_read(const proto::FillRequest& request, rpc::Responder responder) {
    ++read_count;
    max_pending_count = std::max(max_pending_count, ++pending_count);
    proto::FillResponse response;
    response.set_end_block(
        request.first_block() < data_block_count
            ? std::min(request.first_block() + kMaxTransferBlocks, request.end_block())
            : request.end_block());
    if (request.first_block() < data_block_count) {
      proto::BlockRun& run = *response.add_runs();
      run.set_first_block(request.first_block());
      run.set_block_count(1);
      run.set_version(1);
      response.add_checksums(0);
    }
    blocks_by_replica[request.source().replica_id()].add(BlockIndex(request.first_block()),
                                                         BlockIndex(response.end_block()));
    Instant& queue_end_time = queue_end_times[request.source().store_id()];
    queue_end_time = std::max(queue_end_time, client.process.get_time()) + service_time;
    client.process.start_timer(queue_end_time + read_latency,
                               [this, response, responder = std::move(responder)]() mutable {
                                 --pending_count;
                                 responder.reply(response);
                               });
  }

  uint64_t data_block_count = 0;
  Duration read_latency{};
  Duration service_time{};                      // For which a read occupies its store.
  std::map<uint64_t, Instant> queue_end_times;  // By store.
  int read_count = 0;
  int pending_count = 0;
  int max_pending_count = 0;
  int success_count = 0;
  std::map<uint64_t, BlockSet> blocks_by_replica;
  rpc::Server server;
  std::vector<std::unique_ptr<Listener>> listeners;
  std::optional<rpc::Channel> channel;
};

TEST_F(VerificationLoadTest, EmptyVolumeNeedsOneReadOfEachCopy) {
  start_verifications(300);
  scheduler.run_for(60s);
  EXPECT_EQ(success_count, 300);
  EXPECT_EQ(read_count, 300 * kCopyCount);
}

TEST_F(VerificationLoadTest, DataAtTheStartOfAThinVolumeIsReadInParallelAndCompletely) {
  data_block_count = 64 * kBlocksPerChunk;
  read_latency = 10ms;
  start_verifications(1);
  scheduler.run_for(60s);
  EXPECT_EQ(success_count, 1);
  EXPECT_EQ(max_pending_count, 8 * kCopyCount);
  EXPECT_EQ(blocks_by_replica.size(), kCopyCount);
  for (const auto& [id, blocks] : blocks_by_replica)
    EXPECT_EQ(blocks, BlockSet(BlockIndex(), BlockIndex(100 * kGiB / kBlockBytes)));
}

TEST_F(VerificationLoadTest, FastHostsDoNotDetermineTheReadRate) {
  data_block_count = 100 * kGiB / kBlockBytes;
  start_verifications(30);
  scheduler.run_for(1s);
  EXPECT_GT(read_count, 4000 * kCopyCount);
  EXPECT_LT(read_count, 8100 * kCopyCount);
}

TEST_F(VerificationLoadTest, ReadsDoNotTimeOutInTheQueueOfSlowHosts) {
  data_block_count = 4 * kMaxTransferBlocks;
  service_time = 1s;
  start_verifications(100);
  scheduler.run_for(1h);
  EXPECT_EQ(success_count, 100);
  EXPECT_LE(max_pending_count, 64 * kCopyCount);
}

TEST_F(VerificationLoadTest, VerificationEndsWhenItsClientDisconnects) {
  data_block_count = 100 * kGiB / kBlockBytes;
  read_latency = 10ms;
  start_verifications(30);
  scheduler.run_for(1s);
  channel.reset();
  scheduler.run_for(1s);
  EXPECT_GT(std::exchange(read_count, 0), 0);
  scheduler.run_for(1s);
  EXPECT_EQ(read_count, 0);
}

}  // namespace
}  // namespace remora::placement
