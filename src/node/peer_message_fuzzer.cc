// Sends arbitrary peer messages to a node that holds one replica. None may crash it.

#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "metadata/volume_records.h"
#include "node/node.h"
#include "replication/protocol/wire.h"
#include "rpc/channel.h"
#include "simulation/io/simulated_disk.h"
#include "simulation/io/simulated_key_value_store.h"
#include "simulation/io/simulated_network.h"
#include "store/log_store.h"
#include "store/simulated_map_database.h"

namespace remora {
namespace {

class RefusingExporter final : public Exporter {
 public:
  absl::StatusOr<std::unique_ptr<Export>> create_export(EventLoop& /*loop*/, const std::string&,
                                                        AttachmentId, BlockDevice&) override {
    return absl::UnimplementedError("this node has no guests");
  }
};

class NewDirectory final : public DataDirectory {
 public:
  explicit NewDirectory(sim::Process& process) : process_(process) {}

  EventLoop& get_loop() const override { return process_; }
  const std::string& get_path() const override { return path_; }
  void inspect(ResultCallback<State> done) override {
    process_.defer([done = std::move(done)]() mutable { done(State{.is_empty = true}); });
  }
  void write_label(DirectoryLabel /*label*/, StatusCallback done) override {
    done(absl::OkStatus());
  }
  void open_store(OpenMode /*mode*/, ResultCallback<Store*> done) override {
    store_ = remora::open_store(
        process_, disk_, create_simulated_map_database(process_, map_state_), {.host_name = "host"},
        [this, done = std::move(done)](const absl::Status&) mutable { done(store_.get()); });
  }

 private:
  sim::Process& process_;
  std::string path_ = "/data";
  sim::SimulatedDisk disk_{process_, 32 * kMiB};
  SimulatedMapState map_state_;
  std::unique_ptr<Store> store_;
};

class FuzzedNode {
 public:
  FuzzedNode() {
    const NodeThread thread{process_, network_};
    node_.emplace(NodeThreads{thread, {thread}, {thread}, {thread}}, key_values_,
                  std::array<DataDirectory*, 1>{&directory_}, exporter_,
                  NodeOptions{.host_name = "host", .listen_address = "host:1"});
    node_->start(Node::StartKind::kBoot, make_completion());
    await_completion();

    proto::VolumeRecord record;
    record.set_id(1);
    record.set_name("volume");
    record.set_size_bytes(3 * kChunkBytes);
    proto::Member& member = *record.add_members();
    member.set_replica_id(1);
    member.set_host("host");
    member.set_store_id(node_->get_stores().begin()->first.value());
    REMORA_CHECK(etcd_.execute(metadata::make_volume_transaction({}, &record)).ok());
    *addressed_request_.mutable_replica() = metadata::make_replica_address(VolumeId(1), member);
    send_request(rpc::kHeartbeat, addressed_request_.SerializeAsString(), {});
    REMORA_CHECK(status_->ok());
  }

  void send_fuzzed_request(FuzzedDataProvider& input) {
    const rpc::RawMethod method = input.PickValueInArray<rpc::RawMethod>(
        {rpc::kAppend, rpc::kRead, rpc::kHeartbeat, rpc::kReadTail, rpc::kFill,
         rpc::kPrepareHandover, rpc::kRelease, rpc::kForwardRead});
    // Most requests get the replica's address, so that they pass the identity check. It is field 1
    // of every message that has one.
    std::string body;
    if (input.ConsumeIntegral<uint8_t>() != 1) {
      const ReplicaAddress address = decode_address(addressed_request_.replica());
      body = method.id == rpc::kAppend.id || method.id == rpc::kRead.id
                 ? std::string(reinterpret_cast<const char*>(&address), sizeof address)
                 : addressed_request_.SerializeAsString();
    }
    body += input.ConsumeRandomLengthString();
    const std::vector<std::byte> data(input.ConsumeIntegralInRange(0, 2) * kBlockBytes);
    const uint32_t checksum = compute_checksum(std::vector<std::byte>(kBlockBytes));
    for (size_t offset = 0; offset < data.size(); offset += kBlockBytes) {
      body.append(reinterpret_cast<const char*>(&checksum), sizeof checksum);
    }
    send_request(method, body, data);
  }

 private:
  StatusCallback make_completion() {
    status_.reset();
    return [this](const absl::Status& status) { status_ = status; };
  }
  void await_completion() {
    REMORA_CHECK(scheduler_.run_until([&] { return status_.has_value(); }));
  }
  void send_request(const rpc::RawMethod& method, const std::string& body, Bytes data) {
    channel_.call_raw(method, {view_text(body), data}, rpc::kNoTimeout,
                      [done = make_completion()](const absl::Status& status, rpc::Payload) mutable {
                        done(status);
                      });
    await_completion();
  }

  sim::Scheduler scheduler_{1};
  sim::NetworkFabric fabric_{scheduler_};
  sim::KeyValueService etcd_{scheduler_};
  sim::Process process_{scheduler_, "host"};
  NewDirectory directory_{process_};
  sim::SimulatedNetwork network_{fabric_, process_, PeerRole::kHost};
  sim::SimulatedKeyValueStore key_values_{etcd_, process_};
  RefusingExporter exporter_;
  std::optional<Node> node_;
  rpc::Channel channel_{process_, "host", [this] { return network_.connect("host:1", "host"); }};
  proto::HeartbeatRequest addressed_request_;
  std::optional<absl::Status> status_;
};

}  // namespace
}  // namespace remora

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider input(data, size);
  remora::FuzzedNode node;
  while (input.remaining_bytes() > 0) node.send_fuzzed_request(input);
  return 0;
}
