#include <gmock/gmock.h>

#include "metadata/volume_records.h"
#include "placement/planning/initial_members.h"
#include "placement/planning/planner.h"
#include "simulation/io/random.h"

namespace remora::placement {
namespace {

// An owner whose copies finish only when the test says so.
class ConvergenceModel {
 public:
  ConvergenceModel(uint64_t seed, uint64_t zone_count) : random_(seed) {
    const uint64_t domain_count = random_.draw_integer(3, 6 * zone_count);
    for (uint64_t index = random_.draw_integer(domain_count, 9 * zone_count); index-- > 0;) {
      names_.emplace_back(1, 'A' + index);
      hosts_.update_host(names_.back(), [&](HostView& host) {
        host.domain = std::to_string(index % domain_count);
        if (zone_count > 1) host.zone = std::to_string(index % domain_count % zone_count);
        host.is_up = true;
        host.stores = {{.id = StoreId(1), .capacity_bytes = 100 * kGiB}};
        if (index % 2 == 0)
          host.stores.push_back({.id = StoreId(1000), .capacity_bytes = 100 * kGiB});
      });
    }
    record_.mutable_attachment()->set_host("A");
    add_members(*plan_initial_members(hosts_, nullptr));
  }

  void apply_random_event() {
    const std::string& name = random_.draw_element(names_);
    switch (random_.draw_index(10)) {
      case 0:
        return record_.mutable_attachment()->set_host(name);
      case 1:
        return hosts_.update_host(name, [](HostView& host) { host.is_draining ^= true; });
      case 2:
        return hosts_.update_host(name, [this](HostView& host) {
          host.is_up ^= true;
          host.is_absent = !host.is_up && random_.draw_boolean();
        });
      case 3:
        return hosts_.update_host(name, [](HostView& host) { ++host.stores[0].id; });
      case 4:
        return hosts_.update_host(name, [this](HostView& host) {
          host.stores[0].live_bytes = random_.draw_index(100) * kGiB;
        });
      case 5:
        return hosts_.update_host(name, [this](HostView& host) {
          host.maintenance = static_cast<proto::MaintenanceState>(random_.draw_index(3));
        });
      case 6:
        move_ = {ReplicaId(record_.members(random_.draw_index(kCopyCount)).replica_id()),
                 &hosts_.get_host(name)};
        return;
      default:
        finish_copies();
    }
  }

  void restore_hosts() {
    for (const std::string& name : names_) {
      hosts_.update_host(name, [](HostView& host) {
        host.is_up = true;
        host.is_absent = host.is_draining = false;
        host.stores[0].live_bytes /= 2;
        host.maintenance = proto::MAINTENANCE_STATE_NONE;
      });
    }
  }

  // Returns false if there is no step.
  bool apply_step() {
    proto::OwnedVolumeReport report;
    for (const proto::Member& member : record_.members()) {
      auto& state = *report.add_members();
      state.set_replica_id(member.replica_id());
      state.set_is_accepting_writes(is_reachable(member));
      state.set_is_complete(member.role() == proto::ROLE_FULL);
    }
    report.set_is_stalled(std::ranges::count_if(record_.members(), [this](const auto& member) {
                            return is_reachable(member);
                          }) < kCopyCount);
    const Plan plan =
        plan_members({record_, hosts_, &report}, hosts_, admission_, std::exchange(move_, {}));
    add_members(plan.additions);
    if (plan.removal) {
      auto& members = *record_.mutable_members();
      members.erase(std::ranges::find(members, plan.removal->value(), &proto::Member::replica_id));
      EXPECT_GE(std::ranges::count_if(members,
                                      [this](const proto::Member& member) {
                                        return member.role() == proto::ROLE_FULL &&
                                               is_reachable(member);
                                      }),
                kCopyCount);
    }
    EXPECT_LT(record_.members_size(), metadata::kMaxMembers);
    return plan.has_step();
  }

  bool converge() {
    for (int step_count = 0; step_count < 40; ++step_count) {
      finish_copies();
      if (!apply_step()) return true;
    }
    return false;
  }

  void expect_goal() const {
    std::multiset<std::string> member_domains;
    DomainSet copy_domains;
    std::vector<std::string> full_hosts;
    for (const proto::Member& member : record_.members()) {
      EXPECT_TRUE(is_reachable(member));
      const std::string& domain = *member_domains.insert(hosts_.get_host(member.host()).domain);
      EXPECT_LE(member_domains.count(domain), 2);
      if (member.role() != proto::ROLE_FULL) continue;
      EXPECT_TRUE(copy_domains.insert(domain).second);
      full_hosts.push_back(member.host());
    }
    EXPECT_EQ(full_hosts.size(), kCopyCount);
    EXPECT_THAT(full_hosts, ::testing::Contains(record_.attachment().host()));
    DomainUsage capacity;
    for (const std::string& name : names_) capacity.add_member(hosts_.get_host(name));
    EXPECT_EQ(member_domains.size(),
              std::min<size_t>(capacity.used.size() + capacity.full.size(), kWitnessHostCount));
    if (hosts_.has_zones()) return expect_zone_goal();
    EXPECT_EQ(DomainSet(member_domains.begin(), member_domains.end()).size(),
              std::min<size_t>(capacity.used.size(), kWitnessHostCount));
  }

  void draw_zone_policy() { record_.set_spreads_over_zones(random_.draw_boolean()); }

 private:
  void expect_zone_goal() const {
    struct Zone {
      DomainUsage domains;
      size_t copy_count = 0;
      size_t member_count = 0;

      size_t get_max_member_count() const { return domains.used.size() + domains.full.size(); }
    };
    std::map<std::string, Zone> zones;
    for (const auto& [name, host] : hosts_.get_hosts()) zones[host.zone].domains.add_member(host);
    for (const proto::Member& member : record_.members()) {
      Zone& zone = zones.at(hosts_.get_host(member.host()).zone);
      ++zone.member_count;
      zone.copy_count += member.role() == proto::ROLE_FULL ? 1 : 0;
    }
    if (!record_.spreads_over_zones()) {
      const Zone& home = zones.at(hosts_.get_host(record_.attachment().host()).zone);
      EXPECT_EQ(home.copy_count, std::min<size_t>(home.domains.used.size(), kCopyCount));
      EXPECT_EQ(home.member_count,
                std::min<size_t>(home.get_max_member_count(), kWitnessHostCount));
      return;
    }
    const Zone& home = zones.at(hosts_.get_host(record_.attachment().host()).zone);
    for (const auto& [name, zone] : zones) {
      EXPECT_TRUE(zone.member_count < kCopyCount || home.member_count >= kCopyCount ||
                  home.member_count == home.get_max_member_count());
      for (const auto& [other_name, other] : zones) {
        EXPECT_TRUE(zone.copy_count <= other.copy_count + 1 ||
                    other.copy_count == other.domains.used.size());
        EXPECT_TRUE(zone.member_count <= other.member_count + 1 ||
                    other.member_count == other.get_max_member_count());
      }
    }
  }

  bool is_reachable(const proto::Member& member) const {
    return hosts_.get_host(member.host()).is_up && !hosts_.get_host(member.host()).has_lost(member);
  }

  void finish_copies() {
    for (proto::Member& member : *record_.mutable_members()) {
      if (member.role() == proto::ROLE_INCOMING && is_reachable(member))
        member.set_role(proto::ROLE_FULL);
    }
  }

  void add_members(const std::vector<Addition>& additions) {
    for (const Addition& addition : additions) {
      const HostView* host = addition.host;
      const proto::Role role = addition.role;
      EXPECT_TRUE(role == proto::ROLE_SPARE ? host->is_healthy() : host->is_in_service());
      auto& members = *record_.mutable_members();
      const auto existing = std::ranges::find_if(members, [&](const proto::Member& member) {
        return member.host() == host->name && StoreId(member.store_id()) == addition.store;
      });
      if (existing == members.end()) {
        *members.Add() = make_member(addition, ReplicaId(random_.draw_bits()));
        continue;
      }
      EXPECT_TRUE(existing->role() == proto::ROLE_SPARE && role == proto::ROLE_INCOMING);
      existing->set_role(role);
    }
  }

  sim::Random random_;
  HostTable hosts_;
  CopyAdmission admission_{hosts_};
  std::optional<BalanceMove> move_;
  std::vector<std::string> names_;
  proto::VolumeRecord record_;
};

// The parameter is the number of zones.
using PlannerConvergenceTest = ::testing::TestWithParam<uint64_t>;

TEST_P(PlannerConvergenceTest, ConvergesAfterRandomEvents) {
  for (uint64_t seed = 1; seed <= 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ConvergenceModel model(seed, GetParam());
    for (uint64_t event_count = 0; event_count < seed % 30; ++event_count) {
      if (GetParam() > 1 && event_count % 8 == 0) model.draw_zone_policy();
      model.apply_random_event();
      model.apply_step();
    }
    ASSERT_TRUE(model.converge()) << "steps continue while hosts are degraded";
    model.restore_hosts();
    ASSERT_TRUE(model.converge());
    model.expect_goal();
  }
}

INSTANTIATE_TEST_SUITE_P(Zones, PlannerConvergenceTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::placement
