// For tests: two sources and a target of a fill, on one simulated store.
#pragma once

#include <gtest/gtest.h>

#include "replication/member/member.h"
#include "rpc/stream_pair.h"
#include "simulation/io/simulated_key_value_store.h"
#include "store/test_store.h"

namespace remora {

inline constexpr Sequence kOrderedSequence(10);

// The parameter is the chunk count.
class FillFixture : public testing::TestWithParam<uint64_t>, protected store::TestStore {
 protected:
  FillFixture() : TestStore(1, 1024) {}

  void SetUp() override {
    ASSERT_EQ(open(), absl::OkStatus());
    for (uint64_t id = 1; id <= 2; ++id) {
      sources.push_back(&create_replica(id));
      sources.back()->add_coverage({}, end_chunk, {Sequence(1), kOrderedSequence + 1});
      fill_sources.emplace_back(*sources.back(), send_throttle);
      proto::Member& member = *order.add_sources();
      member.set_host("host1");
      member.set_replica_id(id);
    }
    order.set_preferred_source_count(2);
    order.set_through_sequence(kOrderedSequence.value());
    target = &create_replica(3);
    fill.emplace(host, *store, *target, receive_throttle);
    server.add_handler(rpc::kFill, [this](const auto& request, rpc::Responder responder) {
      requests.push_back(request);
      on_request();
      const uint64_t index = request.source().replica_id() - 1;
      process.start_timer(
          process.get_time() + source_delays.at(index),
          [this, index, request = requests.back(), responder = std::move(responder)]() mutable {
            fill_sources.at(index).serve_slice(request, std::move(responder));
          });
    });
  }

  std::unique_ptr<Stream> open_stream() {
    auto [client_end, server_end] = rpc::create_stream_pair(process, {.role = PeerRole::kHost});
    server.accept(std::move(server_end));
    return std::move(client_end);
  }

  Replica& create_replica(uint64_t id) {
    return store->create_replica({ReplicaId(id), VolumeId(1), GetParam()}, Epoch(1));
  }

  void write_run(Replica& replica, const BlockRun& run) {
    store::TestBlocks blocks;
    blocks.add_blocks(target->get_info().id, run.first_block, run.block_count, run.version);
    ASSERT_EQ(run_operation([&](auto done) {
                replica.write_blocks(std::span(&run, 1), blocks.checksums,
                                     Buffer::copy_from(blocks.data), done);
              }),
              IoError::kNone);
  }

  // Also corrupts the copies that other replicas already have of this version.
  void write_corrupt_block(Replica& replica, BlockIndex block) {
    write_run(replica, {block, 1, kOrderedSequence});
    store::TestBlocks expected;
    expected.add_blocks(target->get_info().id, block, 1, kOrderedSequence);
    std::vector<std::byte> contents(kBlockBytes);
    for (const uint64_t offset : disk.get_image().list_allocated_offsets()) {
      disk.get_image().read(offset, contents);
      if (contents == expected.data) disk.get_image().flip_bit(offset);
    }
  }

  IoError read_target_block(uint64_t block) {
    std::vector<Sequence> versions;
    return read(*target, std::array{BlockIndex(block)}, versions, kOrderedSequence);
  }

  void write_to_sources(BlockIndex first_block, uint64_t block_count = 1) {
    for (Replica* source : sources)
      write_run(*source, {first_block, block_count, kOrderedSequence});
    for (uint64_t offset = 0; offset < block_count; ++offset)
      written_blocks.push_back(first_block + offset);
  }

  void wait_until_complete() {
    ASSERT_TRUE(scheduler.run_until(
        [&] { return target->get_coverage().get_complete_through() >= kOrderedSequence; }));
  }

  // Also checks that each written block is copied exactly once.
  void run_fill() {
    fill->set_order(order, proto::ROLE_FULL);
    ASSERT_NO_FATAL_FAILURE(wait_until_complete());
    EXPECT_EQ(fill->get_totals().byte_count, written_blocks.size() * kBlockBytes);
    std::vector<Sequence> versions;
    for (const BlockIndex block : written_blocks) {
      ASSERT_EQ(read(*target, std::array{block}, versions, kOrderedSequence), IoError::kNone);
    }
  }

  void miss_random_read() {
    fill->prioritize_chunk(ChunkIndex(scheduler.get_random().draw_index(GetParam())));
  }

  const ChunkIndex end_chunk{GetParam()};
  sim::KeyValueService etcd{scheduler};
  sim::SimulatedKeyValueStore key_values{etcd, process};
  metadata::HostDirectory directory{key_values, [] {}};
  rpc::Server server;
  rpc::HostChannels channels{
      process, [this](const std::string&, rpc::TrafficClass) { return open_stream(); }};
  HostContext host{
      .loop = process,
      .key_values = key_values,
      .channels = channels,
      .directory = directory,
  };
  CopyRateController controller{process, {kGiB, kGiB}};
  CopyThrottle send_throttle{process, controller};
  CopyThrottle receive_throttle{process, controller};
  std::vector<Replica*> sources;
  std::deque<FillSource> fill_sources;
  std::array<Duration, 2> source_delays{};
  Replica* target = nullptr;
  std::optional<FillTarget> fill;
  proto::FillOrder order;
  std::vector<BlockIndex> written_blocks;
  std::vector<proto::FillRequest> requests;
  Callback<void()> on_request = [] {};
};

}  // namespace remora
