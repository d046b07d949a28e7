// Recoveries of records that exceed the limits of etcd's requests and of RPC frames.
#include "recovery/metadata_recovery.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "replication/protocol/inventory_transfer.h"
#include "replication/record/witnesses.h"
#include "simulation/io/simulated_key_value_store.h"
#include "simulation/io/simulated_network.h"

namespace remora::recovery {
namespace {

using testing::HasSubstr;

// Answers as a daemon does, with a given inventory.
struct InventoryHost {
  InventoryHost(sim::NetworkFabric& fabric, int index)
      : process(fabric.get_scheduler(), fmt::format("host{}", index)),
        network(fabric, process, PeerRole::kHost),
        listener(*network.listen(fmt::format("10.0.0.{}:7000", index),
                                 [this](auto stream) { server.accept(std::move(stream)); })) {
    inventory.add_store_ids(index + 1);
    inventory.mutable_host()->set_name(process.get_name());
    inventory.mutable_host()->set_address(listener->get_address());
    server.add_handler(rpc::kGetInventory, [this](const auto& request, rpc::Responder responder) {
      seal_count += request.next_generation().number() != 0 ? 1 : 0;
      if (!supports_pages) return responder.reply(inventory);
      if (request.transfer_id() == 0)
        return sender->start_transfer(request, inventory, std::move(responder));
      if (seal_count > 0 && std::exchange(restarts_in_seal, false)) sender.emplace(process);
      sender->send_page(request.transfer_id(), request.offset(), std::move(responder));
    });
  }

  sim::Process process;
  sim::SimulatedNetwork network;
  rpc::Server server;
  std::unique_ptr<Listener> listener;
  std::optional<InventorySender> sender{std::in_place, process};
  proto::Inventory inventory;
  bool supports_pages = true;
  bool restarts_in_seal = false;
  int seal_count = 0;
};

class MetadataRecoveryTest : public testing::Test {
 protected:
  MetadataRecoveryTest() {
    for (int index = 0; index < kCopyCount; ++index) {
      const proto::HostRecord& host = hosts.emplace_back(fabric, index).inventory.host();
      EXPECT_TRUE(etcd.execute({.puts = {{metadata::get_address_key(host.name()),
                                          metadata::encode_value(host)}}})
                      .ok());
    }
  }

  // Each record has 128 snapshots with names of `name_bytes`.
  void add_volumes(uint64_t volume_count, size_t name_bytes = 120) {
    for (uint64_t id = 1; id <= volume_count; ++id) {
      proto::VolumeRecord record;
      record.set_id(id);
      record.set_name(fmt::format("volume{}", id));
      record.set_epoch(1);
      record.set_opened_epoch(1);
      while (record.snapshots_size() < 128)
        record.add_snapshots()->set_name(std::string(name_bytes, 's'));
      for (const InventoryHost& host : hosts) {
        proto::Member& member = *record.add_members();
        member.set_host(host.inventory.host().name());
        member.set_store_id(host.inventory.store_ids(0));
        member.set_replica_id((id * 10) + member.store_id());
        member.set_role(proto::ROLE_FULL);
      }
      initialize_witnesses(record);
      for (InventoryHost& host : hosts) {
        proto::Inventory::Replica& replica = *host.inventory.add_replicas();
        replica.set_id((id * 10) + host.inventory.store_ids(0));
        replica.set_volume_id(id);
        replica.mutable_record()->set_revision(1);
        *replica.mutable_record()->mutable_record() = record;
      }
    }
  }

  absl::Status run_recovery() {
    MetadataRecovery recovery(process, network, client, {});
    absl::Status status = absl::DeadlineExceededError("the recovery has not finished");
    recovery.start([&](const auto& report) { status = report.status(); });
    scheduler.run_for(60s);
    return status;
  }
  size_t count_volumes() const { return etcd.read_prefix(metadata::kVolumePrefix).size(); }

  sim::Scheduler scheduler{1};
  sim::NetworkFabric fabric{scheduler};
  sim::KeyValueService etcd{scheduler};
  sim::Process process{scheduler, "administrator"};
  sim::SimulatedNetwork network{fabric, process, PeerRole::kAdministrator};
  sim::SimulatedKeyValueStore client{etcd, process};
  std::deque<InventoryHost> hosts;
};

TEST_F(MetadataRecoveryTest, WritesRecordsThatExceedOneRequest) {
  add_volumes(256);
  EXPECT_EQ(run_recovery(), absl::OkStatus());
  EXPECT_EQ(count_volumes(), 256);
}

TEST_F(MetadataRecoveryTest, ReadsInventoriesThatExceedOneFrame) {
  add_volumes(1100);
  ASSERT_GT(hosts[0].inventory.ByteSizeLong(), rpc::kMaxFrameBytes);
  EXPECT_EQ(run_recovery(), absl::OkStatus());
  EXPECT_EQ(count_volumes(), 1100);
  EXPECT_EQ(hosts[0].seal_count, 1);
}

TEST_F(MetadataRecoveryTest, AcceptsAHostWithoutPagesAndRepeatsAnInterruptedTransfer) {
  add_volumes(100);
  hosts[0].supports_pages = false;
  hosts[1].restarts_in_seal = true;
  EXPECT_EQ(run_recovery(), absl::OkStatus());
  EXPECT_EQ(count_volumes(), 100);
  EXPECT_EQ(hosts[0].seal_count, 1);
  EXPECT_EQ(hosts[1].seal_count, 2);
}

// Known issue G90: the survey does not know the quota, above which transactions are unavailable.
TEST_F(MetadataRecoveryTest, SealsNothingIfTheRecordsExceedTheQuotaOfEtcd) {
  constexpr size_t kQuotaBytes = kMiB;
  size_t used_bytes = 0;
  etcd.add_observer([&](const std::vector<KeyValue>& changes) {
    for (const KeyValue& change : changes) used_bytes += change.value.size();
    if (used_bytes > kQuotaBytes) etcd.set_available(false);
  });
  add_volumes(256);
  ASSERT_FALSE(run_recovery().ok());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(hosts[0].seal_count, 0) << "G90", "G90");
}

TEST_F(MetadataRecoveryTest, SealsNothingIfEtcdCannotStoreARecord) {
  add_volumes(1, 13 * kKiB);
  EXPECT_THAT(std::string(run_recovery().message()), HasSubstr("etcd cannot store key"));
  EXPECT_EQ(etcd.read(metadata::kGenerationKey).revision, 0);
  EXPECT_EQ(hosts[0].seal_count, 0);
}

}  // namespace
}  // namespace remora::recovery
