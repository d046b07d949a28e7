// Drives two connections with a mix of valid messages and arbitrary bytes, reconnections and
// device completions in any order. The device checks its contract, and afterwards the export must
// still serve a new client.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include <array>
#include <optional>

#include "frontend/nbd/testing/test_client.h"

namespace remora::nbd {
namespace {

constexpr uint32_t kDeviceBytes = 16 * kKiB;

enum class Action : uint8_t {
  kReconnect,
  kSendBytes,
  kSendOption,
  kSendRequest,
  kRunSimulation,
  kCompleteRequest,
  kMaxValue = kCompleteRequest,
};

// Usually a multiple of the sector size, in or slightly past the device.
template <class T>
T consume_byte_count(FuzzedDataProvider& provider) {
  if (provider.ConsumeIntegralInRange(0, 7) == 0) return provider.ConsumeIntegral<T>();
  return provider.ConsumeIntegralInRange<T>(0, kDeviceBytes / kSectorBytes + 1) * kSectorBytes;
}

void send_request(FuzzedDataProvider& provider, TestClient& client) {
  const RequestHeader header{
      .flags = provider.ConsumeBool() ? provider.ConsumeIntegral<uint8_t>() : 0,
      .command = static_cast<Command>(provider.ConsumeIntegralInRange(0, 8)),
      .offset_bytes = consume_byte_count<uint64_t>(provider),
      .length_bytes = consume_byte_count<uint32_t>(provider)};
  client.send_bytes(encode_struct(header));
  if (header.command == Command::kWrite) {
    client.send_bytes(std::string(std::min<uint32_t>(header.length_bytes, kDeviceBytes), 'w'));
  }
}

void reconnect(FuzzedDataProvider& provider, TestExport& server,
               std::optional<TestClient>& client) {
  // Closed connections count toward the limit until their requests complete.
  while (server.device.get_pending_count() > Server::kMaxConnectionCount / 2) {
    server.device.complete_request(0);
  }
  if (provider.ConsumeBool()) {
    client.emplace(server).exchange_flags(provider.ConsumeIntegralInRange(0, 4));
  } else {
    client.emplace(server, static_cast<TestClient::ReplyMode>(provider.ConsumeBool()));
  }
}

void run_action(FuzzedDataProvider& provider, TestExport& server,
                std::optional<TestClient>& client) {
  MemoryDevice& device = server.device;
  switch (client ? provider.ConsumeEnum<Action>() : Action::kReconnect) {
    case Action::kReconnect:
      reconnect(provider, server, client);
      break;
    case Action::kSendBytes:
      client->send_bytes(provider.ConsumeRandomLengthString());
      break;
    case Action::kSendOption: {
      const auto option = static_cast<Option>(provider.ConsumeIntegralInRange(0, 11));
      client->send_option(option, provider.ConsumeRandomLengthString());
      break;
    }
    case Action::kSendRequest:
      send_request(provider, *client);
      break;
    case Action::kRunSimulation:
      server.scheduler.run_until_idle();
      break;
    case Action::kCompleteRequest:
      if (device.get_pending_count() == 0) break;
      device.error =
          provider.PickValueInArray({IoError::kNone, IoError::kNotOwner, IoError::kDamaged});
      device.complete_request(provider.ConsumeIntegral<uint8_t>() % device.get_pending_count());
  }
}

void run_sessions(FuzzedDataProvider provider) {
  TestExport server(kDeviceBytes);
  server.device.is_paused = true;
  {
    std::array<std::optional<TestClient>, 2> clients;
    while (provider.remaining_bytes() > 0) {
      run_action(provider, server, clients[provider.ConsumeBool() ? 1 : 0]);
    }
  }
  server.device.error = IoError::kNone;
  server.device.resume();
  server.scheduler.run_until_idle();
  REMORA_CHECK(server.volume->get_connection_count() == 0);
  TestClient client(server, TestClient::ReplyMode::kSimple);
  REMORA_CHECK(client.run_request(Command::kRead, 0, kDeviceBytes).payload ==
               server.device.contents);
}

}  // namespace
}  // namespace remora::nbd

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  remora::nbd::run_sessions({data, size});
  return 0;
}
