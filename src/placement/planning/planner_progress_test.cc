// The planner restores three copies while the faults last, if three domains have room.
#include <gmock/gmock.h>

#include "placement/planning/initial_members.h"
#include "replication/record/record_changes.h"
#include "simulation/io/random.h"

namespace remora::placement {
namespace {

constexpr uint64_t kStoreBytes = 100 * kGiB;
constexpr uint64_t kCopyBytes = 30 * kGiB;

// One volume, whose owner refuses what the real one does. Other volumes fill the stores.
class ProgressModel {
 public:
  explicit ProgressModel(uint64_t seed) : random_(seed) {
    const uint64_t domain_count = random_.draw_integer(3, 8);
    const uint64_t zone_count = random_.draw_element<uint64_t>({1, 1, 2, 3});
    for (uint64_t index = random_.draw_integer(domain_count, 12); index-- > 0;) {
      hosts_.update_host(names_.emplace_back(1, 'A' + index), [&](HostView& host) {
        host.domain = std::to_string(index % domain_count);
        if (zone_count > 1) host.zone = std::to_string(index % domain_count % zone_count);
        host.is_up = true;
        for (uint64_t count = random_.draw_integer(1, 3); count > 0; --count)
          host.stores.push_back({.id = StoreId(++last_id_), .capacity_bytes = kStoreBytes});
      });
    }
    record_.mutable_attachment()->set_host("A");
    record_.set_spreads_over_zones(random_.draw_boolean());
    const auto additions = plan_initial_members(hosts_, nullptr, record_.spreads_over_zones());
    for (const Addition& addition : *additions)
      *record_.add_members() = make_member(addition, ReplicaId(++last_id_));
    finish_copies();
  }

  void apply_random_event() {
    const std::string& name = random_.draw_element(names_);
    switch (random_.draw_index(12)) {
      case 0:
        return migrate_guest(hosts_.get_host(name));
      case 1:
      case 2:
        return hosts_.update_host(name, [](HostView& host) { host.is_draining ^= true; });
      case 3:
        return hosts_.update_host(name, [this](HostView& host) {
          host.maintenance = static_cast<proto::MaintenanceState>(random_.draw_index(3));
        });
      case 4:
        if (name == record_.attachment().host()) return;
        return hosts_.update_host(name, [](HostView& host) {
          host.is_up ^= true;
          host.is_absent = false;
        });
      case 5:
        is_owner_isolated_ = !is_owner_isolated_ && random_.draw_boolean();
        return;
      case 6:
      case 7:
      case 8:
        return hosts_.update_host(name, [this](HostView& host) { change_random_store(host); });
      case 9:
        return expire_replacement_delay();
      case 10:
        move_ = {ReplicaId(record_.members(random_.draw_index(kCopyCount)).replica_id()),
                 &hosts_.get_host(name)};
        return;
      default:
        finish_copies();
    }
  }

  // Draws from its own generator, so the other events of a seed do not depend on it.
  void change_drain_preferences(sim::Random& random) {
    admission_.set_expected_bytes(VolumeId(1), random.draw_index(4) * kCopyBytes);
    hosts_.update_host(random.draw_element(names_), [&](HostView& host) {
      host.slowness = host.slowness ? std::nullopt : std::optional(Slowness{10, kCopyBytes});
    });
  }

  // Returns false if the owner changes nothing.
  bool apply_step() {
    const proto::OwnedVolumeReport report = make_report();
    const Plan plan = plan_members({record_, hosts_, &report, make_history()}, hosts_, admission_,
                                   std::exchange(move_, {}));
    wait_reason_ = plan.wait_reason;
    for (const Addition& addition : plan.additions)
      EXPECT_TRUE(add_member(record_, make_member(addition, ReplicaId(++last_id_))).ok());
    if (!plan.removal) return plan.has_step();
    const int remaining_count = count_member_hosts(record_, [&](const proto::Member& member) {
      return ReplicaId(member.replica_id()) != *plan.removal && is_complete(member);
    });
    if (remaining_count < kCopyCount) return false;
    remove_member(record_, *plan.removal);
    return true;
  }

  // Maintenances and partitions end. Dead hosts, drains and full stores stay.
  bool converge() {
    is_owner_isolated_ = false;
    for (const std::string& name : names_)
      hosts_.update_host(name, [](HostView& host) { host.maintenance = {}; });
    for (int step_count = 0; step_count < 60; ++step_count) {
      finish_copies();
      expire_replacement_delay();
      if (!apply_step()) return true;
    }
    return false;
  }

  bool is_repairable() const {
    DomainSet domains;
    for (const auto& [name, host] : hosts_.get_hosts()) {
      if (has_room(host)) domains.insert(host.domain);
    }
    return has_source() && std::ssize(domains) >= kCopyCount;
  }

  void expect_three_copies() const {
    const HostView& guest_host = hosts_.get_host(record_.attachment().host());
    DomainSet domains;
    bool has_local_copy = false;
    for (const proto::Member& member : record_.members()) {
      const HostView& host = hosts_.get_host(member.host());
      if (!is_complete(member) || (host.is_draining && &host != &guest_host)) continue;
      domains.insert(host.domain);
      has_local_copy |= &host == &guest_host;
    }
    EXPECT_EQ(domains.size(), kCopyCount) << describe_state();
    EXPECT_TRUE(has_local_copy || !has_room(guest_host)) << describe_state();
    EXPECT_LE(record_.members_size(), kWitnessHostCount) << describe_state();
  }

  std::string describe_state() const {
    std::string text = fmt::format("guest={} {}", record_.attachment().host(), wait_reason_);
    for (const auto& [name, host] : hosts_.get_hosts()) {
      text += fmt::format("\n{} domain={} zone={} is_up={} is_draining={}", name, host.domain,
                          host.zone, host.is_up, host.is_draining);
      for (const StoreView& store : host.stores) {
        text += fmt::format(" {}%", store.live_bytes * 100 / kStoreBytes);
        for (const proto::Member& member : record_.members()) {
          if (StoreId(member.store_id()) == store.id) text += proto::Role_Name(member.role());
        }
      }
    }
    return fmt::format("member_count={} {}", record_.members_size(), text);
  }

 private:
  void change_random_store(HostView& host) {
    StoreView& store = host.stores[random_.draw_index(host.stores.size())];
    if (random_.draw_boolean(0.15)) store.id = StoreId(++last_id_);  // The device is replaced.
    store.live_bytes = random_.draw_element<uint64_t>({0, 55, 70, 85, 100}) * kGiB;
    store.is_nearly_full = store.is_copy_blocked = store.live_bytes == kStoreBytes;
  }

  void migrate_guest(const HostView& host) {
    if (!host.is_in_service()) return;
    const VolumeLayout layout(record_, hosts_, nullptr);
    if (const StoreView* store = choose_copy_store(layout, host, kAdmissionPercent)) {
      const Addition addition{&host, store->id, proto::ROLE_INCOMING};
      EXPECT_TRUE(add_member(record_, make_member(addition, ReplicaId(++last_id_))).ok());
    }
    record_.mutable_attachment()->set_host(host.name);
  }

  void expire_replacement_delay() {
    for (const std::string& name : names_)
      hosts_.update_host(name, [](HostView& host) { host.is_absent = !host.is_up; });
    for (const proto::Member& member : record_.members()) {
      if (!is_accepting(member)) expired_members_.emplace(member.replica_id());
    }
  }

  void finish_copies() {
    if (!has_source()) return;
    for (proto::Member& member : *record_.mutable_members()) {
      if (member.role() == proto::ROLE_SPARE || !is_accepting(member)) continue;
      member.set_role(proto::ROLE_FULL);
      const ReplicaId id(member.replica_id());
      complete_members_.insert(id);
      hosts_.update_host(member.host(), [&](HostView& host) {
        if (host.get_replica_bytes(id) == 0) host.replicas.push_back({id, {}, kCopyBytes});
        std::ranges::sort(host.replicas, {}, &ReplicaView::id);
      });
    }
  }

  bool has_source() const {
    return std::ranges::any_of(record_.members(), [this](const proto::Member& member) {
      return member.role() == proto::ROLE_FULL && hosts_.get_host(member.host()).can_serve(member);
    });
  }

  bool has_room(const HostView& host) const {
    const auto is_local_copy = [&](const proto::Member& member) {
      return member.host() == host.name && member.role() != proto::ROLE_SPARE &&
             is_accepting(member);
    };
    return host.is_in_service() && (host.choose_store(kCopyBytes) != nullptr ||
                                    std::ranges::any_of(record_.members(), is_local_copy));
  }

  bool is_accepting(const proto::Member& member) const {
    const HostView& host = hosts_.get_host(member.host());
    return host.can_serve(member) && !host.find_store(member)->is_nearly_full &&
           (!is_owner_isolated_ || host.name == record_.attachment().host());
  }

  bool is_complete(const proto::Member& member) const {
    return is_accepting(member) && complete_members_.contains(ReplicaId(member.replica_id()));
  }

  // The guest writes all the time, so a member that accepts no writes falls behind.
  proto::OwnedVolumeReport make_report() {
    proto::OwnedVolumeReport report;
    for (const proto::Member& member : record_.members()) {
      (is_accepting(member) ? expired_members_ : complete_members_)
          .erase(ReplicaId(member.replica_id()));
      auto& state = *report.add_members();
      state.set_replica_id(member.replica_id());
      state.set_is_accepting_writes(is_accepting(member));
      state.set_is_complete(is_complete(member));
    }
    report.set_is_stalled(count_member_hosts(record_, std::bind_front(&ProgressModel::is_accepting,
                                                                      this)) < kCopyCount);
    return report;
  }

  MemberHistory make_history() const {
    MemberHistory history{.unwritable_members = expired_members_};
    for (const proto::Member& member : record_.members()) {
      const HostView& host = hosts_.get_host(member.host());
      if (member.role() == proto::ROLE_SPARE && !host.can_serve(member) && !host.has_grant())
        history.offline_spares.emplace(member.replica_id());
    }
    return history;
  }

  sim::Random random_;
  HostTable hosts_;
  CopyAdmission admission_{hosts_};
  std::vector<std::string> names_;
  uint64_t last_id_ = 0;
  proto::VolumeRecord record_;
  std::optional<BalanceMove> move_;
  bool is_owner_isolated_ = false;
  std::set<ReplicaId> complete_members_;
  std::set<ReplicaId> expired_members_;  // Have accepted no writes for the replacement delay.
  std::string wait_reason_;
};

TEST(PlannerProgressTest, ReachesThreeCopiesIfThreeDomainsHaveRoom) {
  constexpr uint64_t kSeedCount = 8000;
  uint64_t repairable_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ProgressModel model(seed);
    sim::Random random(~seed);
    for (uint64_t event_count = 0; event_count < seed % 60; ++event_count) {
      if (seed > kSeedCount / 2) model.change_drain_preferences(random);
      model.apply_random_event();
      model.apply_step();
    }
    ASSERT_TRUE(model.converge()) << "the steps do not end: " << model.describe_state();
    if (!model.is_repairable()) continue;
    ++repairable_count;
    model.expect_three_copies();
  }
  EXPECT_GT(repairable_count, kSeedCount / 2);
}

}  // namespace
}  // namespace remora::placement
