#pragma once

#include <sys/mman.h>

#include <climits>
#include <functional>

#include "base/check.h"
#include "frontend/vhost_user_blk/shared_memory.h"
#include "frontend/vhost_user_blk/testing/guest_ring.h"

namespace remora::vhost {

// A zeroed memory file and its mapping.
struct MemoryFile {
  explicit MemoryFile(uint64_t size_bytes) {
    REMORA_CHECK(ftruncate(descriptor->get(), size_bytes) == 0);
    mapping = SharedMemory::map_file(descriptor, {size_bytes}).value();
    bytes = mapping->get_bytes();
  }

  SharedDescriptor descriptor =
      share_descriptor(FileDescriptor(memfd_create("guest", MFD_CLOEXEC)));
  std::unique_ptr<SharedMemory> mapping;
  MutableBytes bytes;
};

inline bool is_page_logged(const MemoryFile& log, uint64_t page) {
  return (std::to_integer<int>(log.bytes[page / CHAR_BIT]) >> page % CHAR_BIT & 1) != 0;
}

// A vhost-user client with a guest's memory, which sends what QEMU 7.2 sends. It aborts if the
// server fails. The memory begins with the rings, and has two adjacent regions.
class TestClient {
 public:
  struct Options {
    uint32_t queue_count = 1;
    uint16_t ring_size = 128;
    uint64_t memory_bytes = 8 * kMiB;
  };

  // `wait_for_server` is called while a reply has not arrived.
  TestClient(Options options, std::function<void()> wait_for_server)
      : memory(options.memory_bytes), wait_for_server_(std::move(wait_for_server)) {
    while (rings.size() < options.queue_count) {
      rings.emplace_back(memory.bytes, get_data_address(), options.ring_size);
    }
  }

  // The first address after the rings.
  uint64_t get_data_address() const { return rings.size() * GuestRing::kSizeBytes; }

  // Keeps the in-flight region of an earlier connection.
  void connect(FileDescriptor socket) {
    socket_ = std::move(socket);
    features &= call<uint64_t>(make_message(RequestType::kGetFeatures));
    protocol_features_ =
        call<uint64_t>(make_message(RequestType::kGetProtocolFeatures)) & kOfferedProtocolFeatures;
    send(make_message(RequestType::kSetProtocolFeatures, protocol_features_));
    send(make_message(RequestType::kSetOwner));
  }
  void disconnect() { socket_ = {}; }
  // Makes this the client of a migration's destination.
  void discard_inflight_region() { inflight_region_.reset(); }

  // `log` is that of a migration in progress.
  void start_rings(const MemoryFile* log = nullptr) {
    request_start(log);
    synchronize();
  }
  void request_start(const MemoryFile* log = nullptr) {
    send(make_message(RequestType::kSetFeatures, features | (log != nullptr ? kFeatureLogAll : 0)));
    if ((protocol_features_ & kProtocolInflightRegion) != 0) send_inflight_region();
    send_memory_table();
    for (uint32_t index = 0; index < rings.size(); ++index) {
      const GuestRing& ring = rings[index];
      if (index % 16 == 15) synchronize();  // The socket's buffer is limited.
      send(make_message(RequestType::kSetRingSize, RingState{index, ring.get_size()}));
      send(make_message(RequestType::kSetRingBase, RingState{index, ring.get_used_index()}));
      send(make_message(RequestType::kSetRingAddresses,
                        ring.get_addresses(index, log != nullptr ? RingAddresses::kFlagLog : 0)));
      send(make_message(RequestType::kSetRingKick, uint64_t{index}), {ring.kick});
      send(make_message(RequestType::kSetRingCall, uint64_t{index}), {ring.call});
    }
    if (log != nullptr) send_log(*log);
    for (uint32_t index = 0; index < rings.size(); ++index) {
      if (index % 16 == 15) synchronize();
      send(make_message(RequestType::kSetRingEnable, RingState{index, 1}));
    }
  }

  // The reply is a RingState with the available index.
  void request_stop(uint32_t queue_index) {
    send(make_message(RequestType::kSetRingEnable, RingState{queue_index, 0}));
    send(make_message(RequestType::kGetRingBase, RingState{queue_index}));
  }
  void stop_rings() {
    for (uint32_t index = 0; index < rings.size(); ++index) {
      request_stop(index);
      REMORA_CHECK(receive().ok());
    }
  }

  void send_log(const MemoryFile& log) {
    send(make_message(RequestType::kSetLogBase, FileRange{log.bytes.size()}), {log.descriptor});
    REMORA_CHECK(receive().ok());
  }
  void start_logging(const MemoryFile& log) {
    send_log(log);
    send(make_message(RequestType::kSetFeatures, features | kFeatureLogAll));
    for (uint32_t index = 0; index < rings.size(); ++index) {
      send(make_message(RequestType::kSetRingAddresses,
                        rings[index].get_addresses(index, RingAddresses::kFlagLog)));
    }
    synchronize();
  }

  void send_memory_table() {
    const uint64_t half_bytes = memory.bytes.size() / 2;
    send(make_message(RequestType::kSetMemoryTable, MemoryTableHeader{2},
                      MemoryRegion{0, half_bytes, 0, 0},
                      MemoryRegion{half_bytes, half_bytes, half_bytes, half_bytes}),
         {memory.descriptor, memory.descriptor});
  }

  DeviceConfig read_config() {
    constexpr uint32_t kConfigBytes = 60;  // QEMU's struct virtio_blk_config.
    send(make_message(RequestType::kGetConfig, ConfigRange{.size_bytes = kConfigBytes},
                      std::array<uint8_t, kConfigBytes>{}));
    return receive().value().append(uint32_t{0}).parse<DeviceConfig>(sizeof(ConfigRange)).value();
  }

  template <class... Parts>
  static Message make_message(RequestType type, const Parts&... parts) {
    Message message{.header = {type}};
    (message.append(parts), ...);
    return message;
  }
  void send(Message message, std::vector<SharedDescriptor> descriptors = {}) {
    message.descriptors = std::move(descriptors);
    REMORA_CHECK(send_message(socket_.get(), message).ok());
  }
  absl::StatusOr<std::optional<Message>> try_receive() {
    return reader_.read_message(socket_.get());
  }
  // Fails if the server has closed the connection.
  absl::StatusOr<Message> receive() {
    for (;; wait_for_server_()) {
      absl::StatusOr<std::optional<Message>> message = try_receive();
      if (!message.ok()) return message.status();
      if (*message) return **std::move(message);
    }
  }
  // Returns once the server has handled every earlier message.
  void synchronize() { call<uint64_t>(make_message(RequestType::kGetFeatures)); }

  uint64_t features = kOfferedFeatures & ~kFeatureLogAll;
  MemoryFile memory;
  std::vector<GuestRing> rings;

 private:
  template <class Reply>
  Reply call(Message request) {
    send(std::move(request));
    return receive().value().parse<Reply>().value();
  }

  void send_inflight_region() {
    if (!inflight_region_) {
      send(make_message(RequestType::kGetInflightRegion,
                        InflightDescription{.queue_count = static_cast<uint16_t>(rings.size()),
                                            .ring_size = rings.front().get_size()}));
      inflight_region_ = receive().value();
      inflight_region_->header = {RequestType::kSetInflightRegion, kFlagVersion,
                                  sizeof(InflightDescription)};
    }
    send(*inflight_region_, inflight_region_->descriptors);
  }

  std::function<void()> wait_for_server_;
  FileDescriptor socket_;
  MessageReader reader_;
  uint64_t protocol_features_ = 0;
  std::optional<Message> inflight_region_;
};

}  // namespace remora::vhost
