#include <fmt/core.h>
#include <sys/epoll.h>

#include <array>
#include <cerrno>

#include "base/check.h"
#include "base/status_macros.h"
#include "bench/load/transport.h"
#include "frontend/vhost_user_blk/testing/guest_ring.h"
#include "network/sockets.h"

namespace remora::bench {
namespace {

using vhost::GuestRing;
using vhost::Message;
using vhost::RequestType;
using vhost::RingState;

static_assert(kMaxDepth <= vhost::kMaxRingSize);

// The guest's address space: the ring, a ZeroRange per slot, the data of a probe, a RequestMemory.
constexpr uint64_t kZeroRangeAddress = GuestRing::kSizeBytes;
constexpr uint64_t kProbeAddress = kZeroRangeAddress + (kMaxDepth * sizeof(vhost::ZeroRange));
constexpr uint64_t kBufferAddress = kProbeAddress + kBlockBytes;

// In the order of Operation.
constexpr std::array kCommands = {vhost::Command::kRead, vhost::Command::kWrite,
                                  vhost::Command::kDiscard, vhost::Command::kFlush};

class VhostTransport final : public Transport {
 public:
  explicit VhostTransport(FileDescriptor socket) : socket_(std::move(socket)) {
    for (const int descriptor : {socket_.get(), ring_.call->get()}) {
      epoll_event event{.events = EPOLLIN};
      REMORA_CHECK_EQ(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), 0);
    }
  }

  absl::Status start_connecting() {
    send_message(RequestType::kGetFeatures);
    return status_;
  }

  uint64_t get_size_bytes() const override { return size_bytes_; }

  ConnectionState get_state() const override {
    if (!status_.ok()) return ConnectionState::kClosed;
    return inflight_file_ != nullptr ? ConnectionState::kReady : ConnectionState::kConnecting;
  }

  pollfd get_poll_request() const override { return {.fd = epoll_.get(), .events = POLLIN}; }

  absl::Status handle_events(int) override {
    eventfd_t interrupt_count = 0;
    const bool is_interrupt = eventfd_read(ring_.call->get(), &interrupt_count) == 0;
    status_.Update(is_interrupt ? take_completions() : receive_reply());
    return status_;
  }

  absl::Status send_request(BlockRequest& request) override {
    if (!std::exchange(is_ring_started_, true)) start_ring(request.memory);
    const GuestRing::Segment segment = prepare_segment(request);
    requests_[request.slot] = &request;
    ring_.add_request(request.slot,
                      {.command = kCommands[static_cast<size_t>(request.operation)],
                       .first_sector = request.data.empty() ? 0 : request.range.get_first_sector()},
                      std::span(&segment, segment.size_bytes == 0 ? 0 : 1));
    ring_.notify_device();
    return status_;
  }

 private:
  template <class... Parts>
  void send_message(RequestType type, const std::vector<SharedDescriptor>& descriptors = {},
                    const Parts&... parts) {
    Message message{.header = {type}, .descriptors = descriptors};
    (message.append(parts), ...);
    status_.Update(vhost::send_message(socket_.get(), message));
  }

  // Each reply of the handshake triggers its next request.
  absl::Status receive_reply() {
    REMORA_ASSIGN_OR_RETURN(const std::optional<Message> reply,
                            reader_.read_message(socket_.get()));
    if (!reply) return absl::OkStatus();
    if (reply->header.type == RequestType::kGetFeatures) {
      REMORA_ASSIGN_OR_RETURN(features_, reply->parse<uint64_t>());
      send_message(RequestType::kSetProtocolFeatures, {},
                   vhost::kProtocolConfig | vhost::kProtocolInflightRegion);
      send_message(RequestType::kSetOwner);
      send_message(RequestType::kGetConfig, {}, vhost::ConfigRange{.size_bytes = sizeof(uint64_t)},
                   uint64_t{0});
    } else if (reply->header.type == RequestType::kGetConfig) {
      REMORA_ASSIGN_OR_RETURN(const auto sector_count,
                              reply->parse<uint64_t>(sizeof(vhost::ConfigRange)));
      size_bytes_ = sector_count * kSectorBytes;
      send_message(RequestType::kGetInflightRegion, {}, inflight_description_);
    } else {
      REMORA_ASSIGN_OR_RETURN(inflight_description_, reply->parse<vhost::InflightDescription>());
      REMORA_ASSIGN_OR_RETURN(inflight_file_, reply->get_descriptor());
    }
    return absl::OkStatus();
  }

  void start_ring(const RequestMemory* memory) {
    send_message(RequestType::kSetFeatures, {},
                 features_ & vhost::kOfferedFeatures & ~vhost::kFeatureLogAll);
    send_message(RequestType::kSetInflightRegion, {inflight_file_}, inflight_description_);
    // A probe does not use the second region.
    const ResidentFile& buffers = memory != nullptr ? memory->get_file() : ring_memory_;
    send_message(RequestType::kSetMemoryTable, {ring_memory_.descriptor, buffers.descriptor},
                 vhost::MemoryTableHeader{2}, vhost::MemoryRegion{0, kBufferAddress, 0, 0},
                 vhost::MemoryRegion{kBufferAddress, buffers.bytes.size(), kBufferAddress, 0});
    send_message(RequestType::kSetRingSize, {}, RingState{0, kMaxDepth});
    send_message(RequestType::kSetRingBase, {}, RingState{0, 0});
    send_message(RequestType::kSetRingAddresses, {}, ring_.get_addresses(0));
    send_message(RequestType::kSetRingCall, {ring_.call}, uint64_t{0});
    send_message(RequestType::kSetRingKick, {ring_.kick}, uint64_t{0});
    send_message(RequestType::kSetRingEnable, {}, RingState{0, 1});
  }

  GuestRing::Segment prepare_segment(const BlockRequest& request) const {
    if (request.operation == Operation::kDiscard) {
      const vhost::ZeroRange range{
          request.range.get_first_sector(),
          static_cast<uint32_t>(request.range.length_bytes / kSectorBytes)};
      const uint64_t address = kZeroRangeAddress + (request.slot * sizeof(range));
      copy_bytes(view_struct(range), &ring_memory_.bytes[address]);
      return {address, sizeof(range)};
    }
    const auto size_bytes = static_cast<uint32_t>(request.data.size());
    if (request.memory != nullptr)
      return {kBufferAddress + request.memory->get_offset(request.data), size_bytes};
    copy_bytes(request.data, &ring_memory_.bytes[kProbeAddress]);
    return {kProbeAddress, size_bytes};
  }

  absl::Status take_completions() {
    while (const std::optional<GuestRing::Completion> completion = ring_.take_completion()) {
      const BlockRequest* request = std::exchange(requests_.at(completion->slot), nullptr);
      if (request == nullptr) {
        return absl::DataLossError(fmt::format(
            "the server completed slot={}, which has no request in flight", completion->slot));
      }
      request->handle_reply(completion->status == vhost::RequestStatus::kOk ? 0 : EIO);
      if (!ring_.has_completion()) ring_.request_interrupt();
    }
    return absl::OkStatus();
  }

  const FileDescriptor socket_;
  const FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};  // Of the socket and the interrupt.
  vhost::MessageReader reader_;
  absl::Status status_;

  uint64_t features_ = 0;
  uint64_t size_bytes_ = 0;
  vhost::InflightDescription inflight_description_{.queue_count = 1, .ring_size = kMaxDepth};
  SharedDescriptor inflight_file_;

  ResidentFile ring_memory_{kBufferAddress};
  GuestRing ring_{ring_memory_.bytes, 0, kMaxDepth};
  bool is_ring_started_ = false;
  std::array<const BlockRequest*, kMaxDepth> requests_ = {};  // By slot.
};

}  // namespace

absl::StatusOr<std::unique_ptr<Transport>> open_vhost_transport(const std::string& socket_path) {
  REMORA_ASSIGN_OR_RETURN(FileDescriptor socket, open_unix_connection(socket_path));
  auto transport = std::make_unique<VhostTransport>(std::move(socket));
  REMORA_RETURN_IF_ERROR(transport->start_connecting());
  return transport;
}

}  // namespace remora::bench
