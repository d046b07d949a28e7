#include "placement/planning/copy_admission.h"

#include <gtest/gtest.h>

namespace remora::placement {
namespace {

class CopyAdmissionTest : public ::testing::Test {
 protected:
  // A new host for each call. An empty `domain` is a new one too.
  const HostView* add_host(const std::string& domain = "") {
    const std::string name = std::to_string(hosts.get_hosts().size());
    hosts.update_host(name, [&](HostView& host) { host.domain = domain.empty() ? name : domain; });
    return &hosts.get_host(name);
  }

  // Starts copies until one is refused, and returns their number.
  int count_admitted(absl::FunctionRef<Copy()> make_copy) {
    int count = 0;
    for (Copy copy = make_copy(); admission.admits_copy(copy); copy = make_copy(), ++count) {
      admission.set_copies(++last_volume, {copy});
    }
    return count;
  }

  static constexpr proto::CopyPurpose kPurpose = proto::COPY_PURPOSE_DRAIN;
  const CopyLimits limits = get_copy_limits(kPurpose);
  HostTable hosts;
  CopyAdmission admission{hosts};
  VolumeId last_volume;
};

TEST_F(CopyAdmissionTest, LimitsEachDirectionOfADomain) {
  EXPECT_EQ(count_admitted([&] { return Copy{kPurpose, {add_host()}, add_host("rack")}; }),
            limits.per_domain);
  EXPECT_EQ(count_admitted([&] { return Copy{kPurpose, {add_host("rack")}, add_host()}; }),
            limits.per_domain);
}

TEST_F(CopyAdmissionTest, SourcesShareACopy) {
  const HostView* source = add_host();
  EXPECT_EQ(count_admitted([&] { return Copy{kPurpose, {source, add_host()}, add_host()}; }),
            2 * limits.per_source_host);
}

TEST_F(CopyAdmissionTest, CountsOnlyCopiesOfTheSameOrAMoreUrgentPurpose) {
  const HostView* target = add_host();
  const auto count_for = [&](proto::CopyPurpose purpose) {
    return count_admitted([&] { return Copy{purpose, {add_host()}, target}; });
  };
  EXPECT_EQ(count_for(kPurpose), limits.per_target_host);
  EXPECT_EQ(count_for(proto::COPY_PURPOSE_REPAIR),
            get_copy_limits(proto::COPY_PURPOSE_REPAIR).per_target_host);
  admission.set_copies(VolumeId(1), {});
  EXPECT_EQ(count_for(kPurpose), 0);
}

TEST_F(CopyAdmissionTest, ReservesWhatACopyHasYetToWrite) {
  const HostView* target = add_host();
  hosts.update_host(target->name, [](HostView& host) {
    host.stores = {{.id = StoreId(1), .live_bytes = 30}};
    host.replicas = {{ReplicaId(7), VolumeId(1), 30}};
  });
  admission.set_copies(VolumeId(1), {{kPurpose, {}, target, {StoreId(1), ReplicaId(7), 100}}});
  EXPECT_EQ(target->get_bytes_after_copies(), 100);
  admission.set_copies(VolumeId(1), {});
  // Only the next report tells how much the copy has written.
  EXPECT_EQ(target->get_bytes_after_copies(), 100);
  proto::HostReport report;
  report.add_stores()->set_id(1);
  report.mutable_stores(0)->set_live_bytes(30);
  hosts.update_host(target->name, [&](HostView& host) { host.apply_report(report, {}, 10min); });
  EXPECT_EQ(target->get_bytes_after_copies(), 30);
}

}  // namespace
}  // namespace remora::placement
