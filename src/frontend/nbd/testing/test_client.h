#pragma once

#include <string>
#include <vector>

#include "base/check.h"
#include "frontend/common/testing/memory_device.h"
#include "frontend/nbd/protocol.h"
#include "frontend/nbd/server.h"
#include "simulation/io/simulated_network.h"

namespace remora::nbd {

template <PackedStruct T>
std::string encode_struct(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(T)};
}
inline std::string encode_integer(uint32_t value) { return encode_struct(BigEndian(value)); }
inline std::string encode_string(const std::string& text) {
  return encode_integer(text.size()) + text;
}
// The data of an INFO or GO option with no information requests.
inline std::string encode_info_request(const std::string& name) {
  return encode_string(name) + std::string(2, '\0');
}
// The data of a LIST_META_CONTEXT or SET_META_CONTEXT option for the default export.
inline std::string encode_queries(const std::vector<std::string>& queries) {
  std::string data = encode_string("") + encode_integer(queries.size());
  for (const std::string& query : queries) data += encode_string(query);
  return data;
}

// Volume "db", exported in a simulated process.
struct TestExport {
  explicit TestExport(size_t size_bytes = kMiB) : device(process, size_bytes) {}

  sim::Scheduler scheduler{1};
  sim::NetworkFabric fabric{scheduler};
  sim::Process process{scheduler, "host0"};
  sim::SimulatedNetwork network{fabric, process, PeerRole::kHost};
  MemoryDevice device;
  ExportContext context{"db", device, [this] {
                          process.defer([this] {
                            if (volume) volume->update_sessions();
                          });
                        }};
  std::unique_ptr<Server> volume = std::make_unique<Server>(context);
  std::unique_ptr<Listener> listener = *network.listen_unix(
      "/run/0000000000000001.sock",
      [this](std::unique_ptr<Stream> stream) { volume->accept(std::move(stream)); });
};

// A client that sends any bytes. Its receive methods run the simulation, and abort on a timeout.
class TestClient final : private StreamHandler {
 public:
  struct OptionResult {
    OptionReply type;
    std::string data;
    bool operator==(const OptionResult&) const = default;
  };
  struct Reply {
    uint64_t cookie = 0;
    ErrorCode error = ErrorCode::kNone;
    std::string payload;  // A read's data, an error's message or a block status chunk.
  };
  enum class ReplyMode : uint8_t { kSimple, kStructured };

  explicit TestClient(TestExport& server)
      : scheduler_(server.scheduler),
        stream_(server.network.connect_unix("/run/0000000000000001.sock")) {
    stream_->start(*this);
  }
  // Also completes the handshake. kStructured selects base:allocation.
  TestClient(TestExport& server, ReplyMode mode) : TestClient(server) {
    exchange_flags();
    if (mode == ReplyMode::kStructured) {
      run_option(Option::kStructuredReply);
      run_option(Option::kSetMetaContext, encode_queries({"base:allocation"}));
    }
    REMORA_CHECK(run_option(Option::kGo, encode_info_request("db")).back().type ==
                 OptionReply::kAck);
  }

  Stream& get_stream() { return *stream_; }
  size_t get_unread_bytes() const { return received_.size(); }
  bool wait_for_close() {
    return scheduler_.run_until([this] { return is_closed_; });
  }

  void send_bytes(std::string_view bytes) { stream_->write(std::as_bytes(std::span(bytes))); }
  std::string receive_bytes(size_t size_bytes) {
    REMORA_CHECK(scheduler_.run_until([&] { return received_.size() >= size_bytes; }));
    std::string bytes = received_.substr(0, size_bytes);
    received_.erase(0, size_bytes);
    return bytes;
  }

  // Returns the greeting.
  std::string exchange_flags(uint32_t client_flags = kFlagFixedNewstyle | kFlagNoZeroes) {
    std::string greeting = receive_bytes(sizeof(Greeting));
    send_bytes(encode_integer(client_flags));
    return greeting;
  }
  void send_option(Option option, const std::string& data = {}) {
    send_bytes(encode_struct(OptionHeader{.option = option, .length_bytes = data.size()}) + data);
  }
  // Returns the replies up to the acknowledgement or error.
  std::vector<OptionResult> run_option(Option option, const std::string& data = {}) {
    send_option(option, data);
    std::vector<OptionResult> results;
    while (results.empty() || (results.back().type > OptionReply::kAck &&
                               results.back().type < OptionReply::kErrorUnsupported)) {
      const auto header = receive_struct<OptionReplyHeader>();
      REMORA_CHECK(header.magic == kOptionReplyMagic && header.option == option);
      results.push_back({header.type, receive_bytes(header.length_bytes)});
    }
    return results;
  }

  // Returns the cookie. Sends `length_bytes` copies of `fill` as the payload of a write.
  uint64_t send_request(Command command, uint64_t offset_bytes = 0, uint32_t length_bytes = 0,
                        char fill = 'w', uint16_t flags = 0) {
    requests_.push_back(
        {kRequestMagic, flags, command, requests_.size(), offset_bytes, length_bytes});
    send_bytes(encode_struct(requests_.back()));
    if (command == Command::kWrite) send_bytes(std::string(length_bytes, fill));
    return requests_.back().cookie;
  }
  Reply receive_reply() {
    REMORA_CHECK(scheduler_.run_until([&] { return received_.size() >= sizeof(uint32_t); }));
    if (received_.starts_with(encode_integer(kStructuredReplyMagic))) return receive_chunk();
    const auto header = receive_struct<SimpleReplyHeader>();
    REMORA_CHECK(header.magic == kSimpleReplyMagic);
    const RequestHeader& request = requests_.at(header.cookie);
    const bool has_data = request.command == Command::kRead && header.error == ErrorCode::kNone;
    return {header.cookie, header.error, has_data ? receive_bytes(request.length_bytes) : ""};
  }
  Reply run_request(Command command, uint64_t offset_bytes = 0, uint32_t length_bytes = 0,
                    char fill = 'w', uint16_t flags = 0) {
    const uint64_t cookie = send_request(command, offset_bytes, length_bytes, fill, flags);
    Reply reply = receive_reply();
    REMORA_CHECK_EQ(reply.cookie, cookie);
    return reply;
  }

 private:
  template <PackedStruct T>
  T receive_struct() {
    const std::string encoded = receive_bytes(sizeof(T));
    Bytes bytes = std::as_bytes(std::span(encoded));
    return *consume_struct<T>(bytes);
  }

  Reply receive_chunk() {
    const auto header = receive_struct<ChunkHeader>();
    REMORA_CHECK(header.flags == kChunkFlagDone);
    Reply reply{.cookie = header.cookie};
    size_t payload_bytes = header.length_bytes;
    if (header.type == ChunkType::kError) {
      const auto prefix = receive_struct<ErrorPrefix>();
      payload_bytes -= sizeof(prefix);
      REMORA_CHECK(prefix.message_bytes == payload_bytes);
      reply.error = prefix.error;
    } else if (header.type == ChunkType::kOffsetData) {
      const uint64_t offset_bytes = receive_struct<BigEndian<uint64_t>>();
      payload_bytes -= sizeof(offset_bytes);
      REMORA_CHECK(offset_bytes == requests_.at(reply.cookie).offset_bytes);
    }
    reply.payload = receive_bytes(payload_bytes);
    return reply;
  }

  size_t handle_input(Bytes input) override {
    received_.append(reinterpret_cast<const char*>(input.data()), input.size());
    return input.size();
  }
  void handle_close(absl::Status /*reason*/) override { is_closed_ = true; }

  sim::Scheduler& scheduler_;
  std::unique_ptr<Stream> stream_;
  std::vector<RequestHeader> requests_;  // Indexed by cookie.
  std::string received_;
  bool is_closed_ = false;
};

}  // namespace remora::nbd
