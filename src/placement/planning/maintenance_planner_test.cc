#include "placement/planning/maintenance_planner.h"

#include <gmock/gmock.h>

#include "placement/planning/planner.h"
#include "simulation/io/random.h"

namespace remora::placement {
namespace {

constexpr uint64_t kVolumeBytes = 200 * kGiB;

// A fleet whose far copies are placed at random. Checks each plan by carrying it out.
class MaintenancePlannerTest : public ::testing::Test {
 protected:
  void add_fleet(int host_count, int domain_count, int guests_per_host) {
    for (int index = 0; index < host_count; ++index) {
      const std::string name = fmt::format("host{}", index);
      hosts.update_host(name, [&](HostView& host) {
        host.domain = std::to_string(index % domain_count);
        host.is_up = true;
        host.stores = {{.id = StoreId(1), .capacity_bytes = 1000 * kVolumeBytes}};
      });
      views.push_back(&hosts.get_host(name));
    }
    for (const HostView* owner : views) {
      for (int index = 0; index < guests_per_host; ++index) add_volume(owner);
    }
  }

  void add_volume(const HostView* host) {
    const std::string name = std::to_string(records.size());
    proto::VolumeRecord& record = records[name];
    record.set_name(name);
    record.mutable_attachment()->set_host(host->name);
    for (DomainSet domains; domains.size() <= kCopyCount; host = random.draw_element(views)) {
      if (!domains.insert(host->domain).second) continue;
      const proto::Role role = domains.size() <= kCopyCount ? proto::ROLE_FULL : proto::ROLE_SPARE;
      const ReplicaId replica(records.size());
      *record.add_members() = make_member({host, StoreId(1), role}, replica);
      hosts.update_host(host->name, [&](HostView& view) {
        view.replicas.push_back({replica, {}, kVolumeBytes});
      });
    }
  }

  void run_plan(const proto::PlanMaintenanceRequest& request) {
    MaintenancePlanner planner(views, request);
    for (const auto& [name, record] : records) planner.add_volume({record, hosts, nullptr});
    for (const MaintenancePlanner::Batch& batch : planner.form_batches()) {
      run_batch(planner.plan_moves(batch));
    }
  }

  void run_batch(const proto::MaintenancePlan::Batch& batch) {
    ++batch_count;
    const std::set<std::string> down_hosts(batch.hosts().begin(), batch.hosts().end());
    patched_hosts.insert(down_hosts.begin(), down_hosts.end());
    for (const auto& move : batch.moves()) run_move(move);
    std::map<std::string, int> guest_counts;
    const auto is_down = [&](const proto::Member& member) {
      return down_hosts.contains(member.host());
    };
    for (const auto& [name, record] : records) {
      ASSERT_FALSE(down_hosts.contains(record.attachment().host()));
      ASSERT_LE(std::ranges::count_if(record.members(), is_down), 1);
      max_guest_count = std::max(max_guest_count, ++guest_counts[record.attachment().host()]);
    }
    for (const auto& move : batch.return_moves()) run_move(move);
  }

  void run_move(const proto::MaintenancePlan::Move& move) {
    proto::Attachment& attachment = *records.at(move.volume()).mutable_attachment();
    EXPECT_EQ(attachment.host(), move.source());
    attachment.set_host(move.destination());
    copy_bytes += move.copy_bytes();
    ++move_count;
    if (hosts.get_host(move.source()).zone != hosts.get_host(move.destination()).zone)
      ++zone_change_count;
  }

  sim::Random random{1};
  HostTable hosts;
  std::vector<const HostView*> views;
  std::map<std::string, proto::VolumeRecord> records;
  std::multiset<std::string> patched_hosts;
  int batch_count = 0;
  int max_guest_count = 0;
  uint64_t move_count = 0;
  uint64_t zone_change_count = 0;
  uint64_t copy_bytes = 0;
};

TEST_F(MaintenancePlannerTest, PatchesAFleetByDomainAndCopiesNothing) {
  add_fleet(600, 15, 48);
  run_plan({});
  EXPECT_EQ(batch_count, 15);
  EXPECT_EQ(patched_hosts.size(), 600);
  EXPECT_LE(max_guest_count, 55);
  EXPECT_EQ(copy_bytes, 0);
  RecordProperty("max_guest_count", max_guest_count);
  RecordProperty("move_count", std::to_string(move_count));
  RecordProperty("copied_volume_count", std::to_string(copy_bytes / kVolumeBytes));
}

TEST_F(MaintenancePlannerTest, KeepsGuestsInTheirZoneAlthoughTheirCopiesAreElsewhere) {
  add_fleet(60, 15, 8);
  for (size_t index = 0; index < views.size(); ++index) {
    hosts.update_host(views[index]->name,
                      [&](HostView& host) { host.zone = std::to_string(index % 2); });
  }
  run_plan({});
  EXPECT_GE(move_count, records.size());
  EXPECT_EQ(zone_change_count, 0);
}

TEST_F(MaintenancePlannerTest, SendsBusyGuestsToDifferentHosts) {
  add_fleet(4, 4, 0);
  for (int index = 0; index < 9; ++index) add_volume(views[index < 2 ? 0 : 1]);
  for (auto& [name, record] : records) {
    record.set_id(std::stoi(name) + 1);
    if (record.attachment().host() != "host0") continue;
    for (proto::Member& member : *record.mutable_members())
      member.set_role(member.host() == "host3" ? proto::ROLE_SPARE : proto::ROLE_FULL);
    hosts.update_host("host0", [id = VolumeId(record.id())](HostView& host) {
      host.busy_replicas[id] = {StoreId(1), 20'000};
    });
  }
  proto::PlanMaintenanceRequest request;
  request.add_hosts("host0");
  request.set_max_volumes_per_host(20);
  MaintenancePlanner planner(views, request);
  for (const auto& [name, record] : records) planner.add_volume({record, hosts, nullptr});
  const proto::MaintenancePlan::Batch plan = planner.plan_moves(planner.form_batches().at(0));
  ASSERT_EQ(plan.moves_size(), 2);
  EXPECT_NE(plan.moves(0).destination(), plan.moves(1).destination());
}

TEST_F(MaintenancePlannerTest, SpreadsTheCopiesOfABatchAndReturnsNoGuestAfterDrains) {
  add_fleet(60, 15, 48);
  proto::PlanMaintenanceRequest request;
  request.set_assumes_drains(true);
  MaintenancePlanner planner(views, request);
  for (const auto& [name, record] : records) planner.add_volume({record, hosts, nullptr});
  int max_copy_count = 0;
  for (const MaintenancePlanner::Batch& batch : planner.form_batches()) {
    const proto::MaintenancePlan::Batch plan = planner.plan_moves(batch);
    EXPECT_EQ(plan.return_moves_size(), 0);
    std::map<std::string, int> copy_counts;
    for (const auto& move : plan.moves()) {
      if (!move.has_copy())
        max_copy_count = std::max(max_copy_count, ++copy_counts[move.destination()]);
    }
  }
  EXPECT_GT(max_copy_count, 0);
  EXPECT_LE(max_copy_count, 16);
}

TEST_F(MaintenancePlannerTest, CopiesInsteadOfExceedingTheGuestLimit) {
  add_fleet(600, 15, 48);
  proto::PlanMaintenanceRequest request;
  request.set_max_volumes_per_host(52);
  run_plan(request);
  EXPECT_EQ(max_guest_count, 52);
  EXPECT_GT(copy_bytes, 0);
  RecordProperty("move_count", std::to_string(move_count));
  RecordProperty("copied_volume_count", std::to_string(copy_bytes / kVolumeBytes));
}

TEST_F(MaintenancePlannerTest, MovesNoTransfer) {
  add_fleet(40, 10, 2);
  MaintenancePlanner planner(views, {});
  for (auto& [name, record] : records) {
    record.mutable_attachment()->set_transfer_id(1);
    planner.add_volume({record, hosts, nullptr});
  }
  EXPECT_EQ(planner.plan_moves(planner.form_batches().front()).moves_size(), 0);
}

TEST_F(MaintenancePlannerTest, MovesTheDisksOfAVmToOneHostThatHasACopy) {
  add_fleet(40, 10, 2);
  MaintenancePlanner planner(views, {});
  for (auto& [name, record] : records) {
    record.mutable_attachment()->mutable_vm()->set_uuid(record.attachment().host());
    planner.add_volume({record, hosts, nullptr});
  }
  const auto batch = planner.plan_moves(planner.form_batches().front());
  std::map<std::string, std::set<std::string>> destinations_by_vm;
  for (const auto& move : batch.moves()) {
    destinations_by_vm[move.source()].insert(move.destination());
    run_move(move);
  }
  ASSERT_EQ(destinations_by_vm.size(), 4);
  for (const auto& [vm, destinations] : destinations_by_vm) {
    EXPECT_THAT(destinations, ::testing::ElementsAre(::testing::StartsWith("host")));
  }
  EXPECT_LE(copy_bytes, 4 * kVolumeBytes);
}

TEST_F(MaintenancePlannerTest, GroupsHostsWithoutDomainsThatShareNoVolume) {
  add_fleet(60, 60, 1);
  run_plan({});
  EXPECT_EQ(patched_hosts.size(), 60);
  EXPECT_LT(batch_count, 20);
}

TEST_F(MaintenancePlannerTest, PlansOnlyTheGivenHostsInBatchesOfTheGivenSize) {
  add_fleet(20, 4, 4);
  proto::PlanMaintenanceRequest request;
  for (const char* name : {"host0", "host4", "host8"}) request.add_hosts(name);
  request.set_max_batch_size(2);
  run_plan(request);
  EXPECT_THAT(patched_hosts, ::testing::ElementsAre("host0", "host4", "host8"));
  EXPECT_EQ(batch_count, 2);
}

TEST_F(MaintenancePlannerTest, LeavesDrainTargetsInThreeDomains) {
  add_fleet(12, 3, 0);
  proto::PlanMaintenanceRequest request;
  const auto get_first_batch_size = [&] {
    return MaintenancePlanner(views, request).form_batches().front().size();
  };
  for (const char* name : {"host0", "host3", "host6", "host9"}) request.add_hosts(name);
  EXPECT_EQ(get_first_batch_size(), 4);
  request.set_assumes_drains(true);
  EXPECT_EQ(get_first_batch_size(), 3);
  for (const HostView* view : views) {
    hosts.update_host(view->name,
                      [](HostView& host) { host.stores[0].live_bytes = 300 * kVolumeBytes; });
  }
  EXPECT_EQ(get_first_batch_size(), 2);
}

TEST_F(MaintenancePlannerTest, DrainsOneOfFourDomainsAtATime) {
  add_fleet(8, 4, 0);
  proto::PlanMaintenanceRequest request;
  request.set_assumes_drains(true);
  request.set_max_batch_size(4);
  EXPECT_THAT(MaintenancePlanner(views, request).form_batches(),
              ::testing::Each(::testing::SizeIs(2)));
}

TEST_F(MaintenancePlannerTest, DefaultVolumeLimitAdmitsAVmWithManyDisks) {
  add_fleet(5, 5, 3);
  for (auto& [name, record] : records) {
    record.mutable_attachment()->mutable_vm()->set_uuid(record.attachment().host());
  }
  MaintenancePlanner planner(views, {});
  for (const auto& [name, record] : records) planner.add_volume({record, hosts, nullptr});
  for (const MaintenancePlanner::Batch& batch : planner.form_batches()) {
    const proto::MaintenancePlan::Batch plan = planner.plan_moves(batch);
    EXPECT_GE(plan.moves_size(), 3);
    for (const auto& move : plan.moves()) EXPECT_NE(move.destination(), "");
  }
}

}  // namespace
}  // namespace remora::placement
