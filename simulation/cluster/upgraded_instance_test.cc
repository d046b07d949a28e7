// The last writer's id, which decides whether a memory snapshot of version 0.5.0 may be restored.
#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "metadata/writer_ids.h"
#include "proto/admin.pb.h"
#include "proto/attachments.pb.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class UpgradedInstanceTest : public IdleClusterFixture {
 protected:
  // An upgraded instance writes, and a host of version 0.5.0 closes its epoch.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
    attachment_id = volume->record.attachment().id();
    ASSERT_NO_FATAL_FAILURE(start_and_upgrade_domain());
    ASSERT_TRUE(write_block(*owner));
    ASSERT_TRUE(run_command(Command::kForcedDetach, *owner));
    ASSERT_TRUE(simulation->run_for(5s));
    proto::VolumeRecord record = cluster->monitor.read_record(*volume);
    ASSERT_EQ(record.last_writer_id(),
              metadata::get_writer_id(attachment_id, metadata::kUnprovenSaveId));
    record.set_last_writer_id(attachment_id);
    const Transaction::Put put{metadata::get_volume_key(VolumeId(record.id())),
                               metadata::encode_value(record)};
    ASSERT_TRUE(cluster->environment.etcd.execute({.puts = {put}}).ok());
    ASSERT_TRUE(simulation->run_for(1s));
  }

  template <class Request, class Response>
  absl::StatusOr<Response> call_leader(const rpc::Method<Request, Response>& method,
                                       Request request) {
    request.set_name(volume->record.name());
    std::optional<absl::StatusOr<Response>> response;
    simulation->get_operator().get_leader_channel().call(
        method, request, 10s, [&](absl::StatusOr<Response> reply) { response = std::move(reply); });
    EXPECT_TRUE(cluster->run_until([&] { return response.has_value(); }, 20s));
    return response.value_or(absl::DeadlineExceededError(""));
  }

  void start_and_upgrade_domain() {
    proto::AttachVolumeRequest request;
    request.set_host(owner->get_name());
    request.mutable_vm()->set_uuid("domain");
    ASSERT_EQ(call_leader(rpc::kAttachVolume, request).status(), absl::OkStatus());
    request.mutable_vm()->set_memory_snapshot_id(metadata::kUnprovenSaveId);
    ASSERT_EQ(call_leader(rpc::kAttachVolume, request).status(), absl::OkStatus());
  }

  // An image of version 0.5.0 has the plain attachment id.
  void check_old_image_is_outdated() {
    const auto attachments = call_leader(rpc::kListAttachments, proto::NamedVolumeRequest());
    ASSERT_EQ(attachments.status(), absl::OkStatus());
    if (attachments->last_writer_id() == attachment_id)
      cluster->environment.report_violation("an outdated image matches the last writer");
  }

  uint64_t attachment_id = 0;
};

TEST_P(UpgradedInstanceTest, PlainIdOfAnUpgradedWriterMatchesNoImage) {
  check_old_image_is_outdated();
}

TEST_P(UpgradedInstanceTest, UpgradedWriterMatchesNoImageAfterAnotherUpgrade) {
  ASSERT_TRUE(run_command(Command::kAttach, *owner));
  ASSERT_NO_FATAL_FAILURE(start_and_upgrade_domain());
  check_old_image_is_outdated();
}

INSTANTIATE_TEST_SUITE_P(Seed, UpgradedInstanceTest, ::testing::Range<uint64_t>(1, 3));

}  // namespace
}  // namespace remora::sim
