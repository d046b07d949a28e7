// No command is answered from the caches of the previous generation.
#include "proto/recovery.pb.h"
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

constexpr Duration kWatchLag = 1s;

class GenerationChangeTest : public ServiceFixture {
 protected:
  // Writes what a recovery would: an unproven volume, and the next generation.
  void SetUp() override {
    add_hosts(3);
    ASSERT_TRUE(create_volume("db").ok());
    scheduler.run_for(3s);
    get_store().get_options().watch_lag = {kWatchLag, kWatchLag};
    proto::VolumeRecord record = get_record("db");
    record.set_id(record.id() + 1);
    record.set_name("recovered");
    record.mutable_missing_proof()->add_awaited_hosts("host3");
    Transaction transaction = metadata::make_volume_transaction({}, &record);
    proto::Generation generation;
    generation.set_number(1);
    transaction.puts.push_back({metadata::kGenerationKey, metadata::encode_value(generation)});
    ASSERT_TRUE(etcd.execute(transaction).ok());
  }

  // Retries like the command line.
  template <class Request, class Response>
  absl::StatusOr<Response> call_with_retries(const rpc::Method<Request, Response>& method,
                                             const Request& request) {
    absl::StatusOr<Response> response = call(method, request);
    for (int count = 0; count < 50 && absl::IsUnavailable(response.status()); ++count) {
      scheduler.run_for(kWatchLag / 10);
      response = call(method, request);
    }
    return response;
  }
};

TEST_F(GenerationChangeTest, VolumeListWaitsForTheSnapshot) {
  // Its read of etcd finds the generation.
  call_on_volume(rpc::kShowVolume, "db").IgnoreError();
  EXPECT_EQ(call_with_retries(rpc::kListVolumes, {}).value().volumes_size(), 2);
}

TEST_F(GenerationChangeTest, StatusWhoseProbeFindsTheGenerationWaitsForTheSnapshot) {
  proto::ClusterStatusRequest request;
  request.set_awaits_reports(true);
  EXPECT_EQ(call_with_retries(rpc::kGetClusterStatus, request).value().volume_count(), 2);
}

TEST_F(GenerationChangeTest, FenceCheckFindsAnUnprovenVolume) {
  proto::NamedHostRequest request;
  request.set_host("host0");
  EXPECT_EQ(call_with_retries(rpc::kCheckFence, request).status().code(),
            absl::StatusCode::kFailedPrecondition);
}

}  // namespace
}  // namespace remora::placement
