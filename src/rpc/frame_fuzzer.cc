// Sends a mix of valid frames and arbitrary bytes to a server and to a channel. Each of the
// channel's calls must complete exactly once, and the server must send only valid frames.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include <array>

#include "base/check.h"
#include "proto/peer.pb.h"
#include "rpc/channel.h"
#include "rpc/server.h"
#include "rpc/stream_pair.h"
#include "rpc/testing/raw_peer.h"
#include "simulation/io/process.h"

namespace remora::rpc {
namespace {

constexpr size_t kCallCount = 4;

// Most frames get a correct checksum, which mutation alone would rarely produce.
void write_fuzzed_message(FuzzedDataProvider& provider, Stream& stream) {
  const std::string body = provider.ConsumeRandomLengthString();
  if (provider.ConsumeIntegralInRange(0, 7) == 0) {
    stream.write(view_text(body));
    return;
  }
  const std::string data = provider.ConsumeRandomLengthString();
  write_frame(stream, {static_cast<FrameKind>(provider.ConsumeIntegralInRange(0, 5)),
                       provider.ConsumeIntegral<uint8_t>(),
                       RequestId(provider.ConsumeIntegralInRange<size_t>(0, kCallCount + 1)),
                       {view_text(body), view_text(data)}});
}

void run_connections(FuzzedDataProvider provider) {
  sim::Scheduler scheduler(1);
  sim::Process process(scheduler, "host0");
  const PeerIdentity identity{"host0", PeerRole::kHost};

  Server server(process);
  server.add_raw_handler(kRead, [](Payload body, Responder responder) { responder.reply(body); });
  server.add_handler(kFill, [](const proto::FillRequest&, Responder) {});
  server.add_raw_handler(kDeleteVolume, [](Payload, Responder) { REMORA_CHECK(false); });
  auto server_streams = create_stream_pair(process, identity);
  server.accept(std::move(server_streams.first));
  RawPeer caller(std::move(server_streams.second));

  auto channel_streams = create_stream_pair(process, identity);
  Channel channel(process, "host0", [&] { return std::move(channel_streams.first); });
  RawPeer callee(std::move(channel_streams.second));
  std::array<int, kCallCount> completion_counts{};
  for (int& completion_count : completion_counts) {
    channel.call(kFill, proto::FillRequest(), kNoTimeout,
                 [&](const absl::StatusOr<proto::FillResponse>&) { ++completion_count; });
  }

  while (provider.remaining_bytes() > 0) {
    write_fuzzed_message(provider, *(provider.ConsumeBool() ? caller : callee).stream);
    if (provider.ConsumeBool()) scheduler.run_for(1ms);
  }
  scheduler.run_for(1min);
  for (const int completion_count : completion_counts) REMORA_CHECK_EQ(completion_count, 1);
  for (const Frame& frame : caller.parse_frames()) REMORA_CHECK(frame.kind != FrameKind::kRequest);
}

}  // namespace
}  // namespace remora::rpc

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  remora::rpc::run_connections({data, size});
  return 0;
}
