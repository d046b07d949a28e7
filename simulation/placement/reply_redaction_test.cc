// A domain's UUID is the permission to take its volumes, so no reply may give it to other callers.
#include "proto/attachments.pb.h"
#include "proto/backup.pb.h"
#include "proto/events.pb.h"
#include "proto/maintenance.pb.h"
#include "proto/snapshots.pb.h"
#include "proto/statistics.pb.h"
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::string_view kUuid = "7c1f0a52-93be-4d06-8e41-5ab2c0d9e377";

class ReplyRedactionTest : public ServiceFixture {
 protected:
  void SetUp() override {
    add_hosts(6);
    add_guest("db", "host0");
    change_volume(get_record("db").id(), [](proto::VolumeRecord& record) {
      record.mutable_attachment()->mutable_vm()->set_uuid(std::string(kUuid));
    });
    scheduler.run_for(1s);
  }

  // Returns the names of the methods whose reply or error has the UUID in its bytes.
  std::vector<std::string> list_revealing_methods(const PeerIdentity& identity) {
    FakeCluster& cluster = *this;
    Daemon& caller =
        callers_.try_emplace(identity.name, cluster, "caller-" + identity.name, identity)
            .first->second;
    std::vector<std::string> names;
    const auto call_method = [&]<class Request, class Response>(
                                 const rpc::Method<Request, Response>& method) {
      Request request;
      if constexpr (requires { request.set_name("db"); }) request.set_name("db");
      if constexpr (requires {
                      request.set_is_forced(true);
                      request.set_host("");
                    })
        request.set_host("host5");
      if constexpr (requires { request.set_limit(1); }) request.set_limit(1000);
      if constexpr (requires { request.set_interval_ms(1); }) request.set_interval_ms(100);
      const absl::StatusOr<Response> reply = call(method, request, "placement0", &caller);
      if (method.roles == rpc::kReaders) EXPECT_EQ(reply.status(), absl::OkStatus()) << method.name;
      const std::string bytes = reply.ok() ? reply->SerializeAsString() : reply.status().ToString();
      if (bytes.find(kUuid) != std::string::npos) names.emplace_back(method.name);
    };
    std::apply([&](const auto&... methods) { (call_method(methods), ...); },
               std::tuple(rpc::kShowVolume, rpc::kListVolumes, rpc::kListAttachments,
                          rpc::kListSnapshots, rpc::kListHosts, rpc::kGetClusterStatus,
                          rpc::kPlanMaintenance, rpc::kRankVolumes, rpc::kListEvents,
                          rpc::kFindVolumeSources, rpc::kFindSalvageSources, rpc::kCreateVolume,
                          rpc::kAttachVolume, rpc::kMigrateVolume, rpc::kAbortMigration,
                          rpc::kDetachVolume, rpc::kDeleteVolume));
    return names;
  }

 private:
  std::map<std::string, Daemon> callers_;
};

TEST_F(ReplyRedactionTest, OtherHostsAndReadOnlyClientsReceiveNoUuid) {
  EXPECT_THAT(list_revealing_methods({"alice", PeerRole::kReadOnly}), IsEmpty());
  EXPECT_THAT(list_revealing_methods({"host5.hypervisor", PeerRole::kHypervisor}), IsEmpty());
}

TEST_F(ReplyRedactionTest, AdministratorReceivesTheUuid) {
  EXPECT_THAT(list_revealing_methods({"root", PeerRole::kAdministrator}),
              ElementsAre("volume show", "host plan", "volume export"));
}

}  // namespace
}  // namespace remora::placement
