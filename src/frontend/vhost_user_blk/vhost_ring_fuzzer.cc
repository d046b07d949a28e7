// Corrupts a guest's rings, descriptors and request headers, interleaved with valid requests,
// device completions in any order, control messages, stops, restarts and reconnections. The device
// checks its contract.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "frontend/vhost_user_blk/testing/test_client.h"
#include "frontend/vhost_user_blk/testing/test_server.h"

namespace remora::vhost {
namespace {

constexpr uint16_t kRingSize = 8;
constexpr uint64_t kMemoryBytes = 2 * GuestRing::kSizeBytes;

class Scenario {
 public:
  explicit Scenario(FuzzedDataProvider& provider) : provider_(provider) {
    if (provider.ConsumeBool()) client_.features &= ~kFeatureEventIndex;
    server_.device.is_paused = true;
    connect_client();
  }

  void run_action() {
    switch (provider_.ConsumeIntegralInRange(0, 7)) {
      case 0:
        return add_request();
      case 1:
        return corrupt_memory();
      case 2:
        return ring_.add_head(provider_.ConsumeIntegralInRange<uint16_t>(0, kRingSize));
      case 3:
        eventfd_write(ring_.kick->get(), 1);
        return server_.run_iterations(2);
      case 4:
        return complete_request();
      case 5:
        return connect_client();
      case 6:
        return restart_rings();
      default:
        return send_message();
    }
  }

  // Whatever the guest did, no session or orphan outlives the connection and its requests.
  void finish() {
    client_.disconnect();
    complete_all_requests();
    REMORA_CHECK(server_.server->get_connection_count() == 0);
    REMORA_CHECK(server_.context.orphaned_mutation_count == 0);
  }

 private:
  void connect_client() {
    client_.disconnect();
    server_.run_iterations(2);
    client_.connect(server_.connect());
    client_.start_rings();
    client_.start_logging(log_);
  }

  void add_request() {
    const GuestRing::Segment segment{provider_.ConsumeIntegralInRange<uint64_t>(0, kMemoryBytes),
                                     provider_.ConsumeIntegralInRange<uint32_t>(0, 1024) * 16};
    const RequestHeader header{Command{provider_.ConsumeIntegralInRange<uint32_t>(0, 14)}, 0,
                               provider_.ConsumeIntegral<uint8_t>()};
    ring_.add_request(provider_.ConsumeIntegralInRange<uint16_t>(0, kRingSize - 1), header,
                      std::span(&segment, 1));
  }

  void corrupt_memory() {
    const RingAddresses addresses = ring_.get_addresses(0);
    const uint64_t base_address = provider_.PickValueInArray(
        {addresses.descriptor_user_address, addresses.available_user_address,
         addresses.used_user_address, ring_.get_status_address(0) - sizeof(RequestHeader),
         client_.get_data_address()});
    provider_.ConsumeData(
        &client_.memory.bytes[base_address + provider_.ConsumeIntegral<uint8_t>()],
        provider_.ConsumeIntegralInRange<size_t>(1, 32));
  }

  void complete_request() {
    if (const size_t count = server_.device.get_pending_count(); count > 0) {
      server_.device.complete_request(provider_.ConsumeIntegralInRange<size_t>(0, count - 1));
    }
  }

  void complete_all_requests() {
    server_.device.resume();
    server_.run_iterations(8);
    server_.device.is_paused = true;
  }

  void restart_rings() {
    server_.device.resume();
    client_.stop_rings();
    server_.device.is_paused = true;
    client_.start_rings();
  }

  void restart_server() {
    server_.restart_sessions();
    complete_all_requests();
  }

  // The server may close the connection, or stop the ring.
  void send_message() {
    Message message{.header = {RequestType{provider_.ConsumeIntegralInRange<uint32_t>(0, 33)}}};
    message.append(provider_.ConsumeBytes<std::byte>(provider_.ConsumeIntegralInRange(0, 80)));
    std::vector<SharedDescriptor> descriptors;
    while (descriptors.size() < 2 && provider_.ConsumeBool()) {
      descriptors.push_back(provider_.ConsumeBool() ? client_.memory.descriptor : ring_.call);
    }
    client_.send(message, descriptors);
    eventfd_write(ring_.kick->get(), 1);
    complete_all_requests();
    if (provider_.ConsumeBool()) restart_server();
    connect_client();
  }

  FuzzedDataProvider& provider_;
  TestServer server_{64 * kKiB};
  const MemoryFile log_{kMemoryBytes / kLogPageBytes / 8};
  TestClient client_{{.ring_size = kRingSize, .memory_bytes = kMemoryBytes}, [this] {
                       // Closed connections count toward the limit until their requests complete.
                       if (++wait_count_ % 3 == 0) complete_request();
                       server_.run_iterations(1);
                     }};
  GuestRing& ring_ = client_.rings.front();
  size_t wait_count_ = 0;
};

}  // namespace
}  // namespace remora::vhost

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider provider(data, size);
  remora::vhost::Scenario scenario(provider);
  while (provider.remaining_bytes() > 0) scenario.run_action();
  scenario.finish();
  return 0;
}
