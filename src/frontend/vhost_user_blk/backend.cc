#include "frontend/vhost_user_blk/backend.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "os/shared_eventfd.h"

namespace remora::vhost {
namespace {

// Any other kind of file could block the reactor, or could not be watched.
absl::StatusOr<SharedDescriptor> get_event_descriptor(const Message& message) {
  REMORA_ASSIGN_OR_RETURN(SharedDescriptor descriptor, message.get_descriptor());
  if (!is_eventfd(descriptor->get()))
    return absl::InvalidArgumentError("the descriptor is not an eventfd");
  REMORA_RETURN_IF_ERROR(prepare_eventfd_signals());
  return descriptor;
}

// A send to another kind of socket takes a lock that the client can hold.
absl::StatusOr<SharedDescriptor> get_unix_socket(const Message& message) {
  REMORA_ASSIGN_OR_RETURN(SharedDescriptor descriptor, message.get_descriptor());
  int domain = AF_UNSPEC;
  socklen_t size_bytes = sizeof domain;
  getsockopt(descriptor->get(), SOL_SOCKET, SO_DOMAIN, &domain, &size_bytes);
  if (domain == AF_UNIX) return descriptor;
  return absl::InvalidArgumentError("the descriptor is not a Unix socket");
}

absl::StatusOr<uint64_t> parse_features(const Message& message) {
  REMORA_ASSIGN_OR_RETURN(const auto features, message.parse<uint64_t>());
  // QEMU also passes on feature bits that it implements itself; only these change the ring format.
  constexpr uint64_t kFeatureIommu = uint64_t{1} << 33;
  constexpr uint64_t kFeaturePackedRing = uint64_t{1} << 34;
  if ((features & (kFeatureIommu | kFeaturePackedRing)) == 0) return features;
  return absl::InvalidArgumentError(
      fmt::format("features={:#x} select packed rings or an IOMMU", features));
}

}  // namespace

Backend::~Backend() {
  if (guest_state_ == GuestState::kNeverStarted) return;
  environment_.context.device.handle_guest_event(GuestEvent::kDisconnected);
}

absl::StatusOr<Backend::Outcome> Backend::handle_message(const Message& message, Message& reply) {
  if (is_guest_refused_) return Outcome::kDeferred;
  switch (message.header.type) {
    case RequestType::kGetFeatures:
      reply.append(kOfferedFeatures |
                   (environment_.context.device.is_read_only() ? kFeatureReadOnly : 0));
      break;
    case RequestType::kGetProtocolFeatures:
      reply.append(kOfferedProtocolFeatures);
      break;
    case RequestType::kGetQueueCount:
      reply.append(uint64_t{kMaxQueueCount});
      break;
    case RequestType::kGetConfig:
      REMORA_RETURN_IF_ERROR(read_config(message, reply));
      break;
    case RequestType::kGetInflightRegion: {
      REMORA_ASSIGN_OR_RETURN(auto description, message.parse<InflightDescription>());
      description.range = InflightRegion::kRange;
      reply.append(description);
      REMORA_ASSIGN_OR_RETURN(reply.descriptors.emplace_back(), InflightRegion::create_file());
      break;
    }
    case RequestType::kGetStatus:
      reply.append(status_);
      break;
    case RequestType::kSetLogBase:
      return set_log(message, reply);
    case RequestType::kGetRingBase:
      return stop_queue(message, reply);
    default: {
      const absl::Status status = apply_message(message);
      if (absl::IsDataLoss(status)) return refuse_guest(status);
      REMORA_RETURN_IF_ERROR(status);
      update_guest_state();
      return Outcome::kApplied;
    }
  }
  return Outcome::kAnswered;
}

absl::Status Backend::apply_message(const Message& message) {
  switch (message.header.type) {
    case RequestType::kSetOwner:
      is_new_connection_ = true;
      return absl::OkStatus();
    case RequestType::kSetProtocolFeatures:  // Each feature only permits further messages.
    case RequestType::kSetRingError:
    case RequestType::kSetConfig:  // From the guest. No offered feature has a writable field.
      return absl::OkStatus();
    case RequestType::kSetStatus: {
      REMORA_ASSIGN_OR_RETURN(status_, message.parse<uint64_t>());
      return absl::OkStatus();
    }
    case RequestType::kSetFeatures: {
      REMORA_ASSIGN_OR_RETURN(features_, parse_features(message));
      environment_.memory.set_logging((features_ & kFeatureLogAll) != 0);
      return absl::OkStatus();
    }
    case RequestType::kSetMemoryTable:
      return set_memory_table(message);
    case RequestType::kSetInflightRegion:
      return set_inflight_region(message);
    case RequestType::kSetBackendChannel: {
      REMORA_ASSIGN_OR_RETURN(backend_channel_, get_unix_socket(message));
      return absl::OkStatus();
    }
    case RequestType::kSetRingSize:
    case RequestType::kSetRingBase:
    case RequestType::kSetRingEnable: {
      REMORA_ASSIGN_OR_RETURN(const auto state, message.parse<RingState>());
      return apply_ring_state(message.header.type, state);
    }
    case RequestType::kSetRingAddresses: {
      REMORA_ASSIGN_OR_RETURN(const auto addresses, message.parse<RingAddresses>());
      REMORA_ASSIGN_OR_RETURN(Queue* const queue, open_queue(addresses.queue_index));
      return queue->set_addresses(addresses);
    }
    case RequestType::kSetRingKick:
    case RequestType::kSetRingCall:
      return apply_ring_descriptor(message);
    default:
      return absl::UnimplementedError("the request is not supported");
  }
}

absl::Status Backend::apply_ring_state(RequestType type, RingState state) {
  REMORA_ASSIGN_OR_RETURN(Queue* const queue, open_queue(state.queue_index));
  if (type == RequestType::kSetRingSize) return queue->set_size(state.value);
  if (type == RequestType::kSetRingBase) queue->set_base_index(state.value);
  if (type != RequestType::kSetRingEnable) return absl::OkStatus();
  REMORA_RETURN_IF_ERROR(check_driver_start());
  queue->set_enabled(state.value != 0);
  return absl::OkStatus();
}

absl::Status Backend::apply_ring_descriptor(const Message& message) {
  REMORA_ASSIGN_OR_RETURN(const uint32_t index, message.parse<uint8_t>());
  REMORA_ASSIGN_OR_RETURN(Queue* const queue, open_queue(index));
  const bool is_call = message.header.type == RequestType::kSetRingCall;
  SharedDescriptor descriptor;
  if (!is_call || !message.descriptors.empty()) {
    REMORA_ASSIGN_OR_RETURN(descriptor, get_event_descriptor(message));
  }
  if (is_call) {
    queue->set_call_descriptor(std::move(descriptor));
    return absl::OkStatus();
  }
  if ((features_ & kFeatureProtocolFeatures) == 0) queue->set_enabled(true);
  return queue->start(std::move(descriptor), inflight_region_->get_record(index),
                      {.has_event_index = (features_ & kFeatureEventIndex) != 0,
                       .is_reconnection = is_new_connection_});
}

absl::Status Backend::set_memory_table(const Message& message) {
  REMORA_ASSIGN_OR_RETURN(const auto header, message.parse<MemoryTableHeader>());
  if (header.region_count != message.descriptors.size()) {
    return absl::InvalidArgumentError(
        fmt::format("region_count={} differs from descriptor_count={}", header.region_count,
                    message.descriptors.size()));
  }
  std::vector<MemoryRegion> regions;
  while (regions.size() < header.region_count) {
    const size_t offset_bytes = sizeof header + regions.size() * sizeof(MemoryRegion);
    REMORA_ASSIGN_OR_RETURN(regions.emplace_back(), message.parse<MemoryRegion>(offset_bytes));
  }
  REMORA_RETURN_IF_ERROR(environment_.memory.set_regions(regions, message.descriptors));
  for (auto& [index, queue] : queues_) REMORA_RETURN_IF_ERROR(queue.remap_ring());
  return absl::OkStatus();
}

absl::Status Backend::set_inflight_region(const Message& message) {
  if (has_queue(&Queue::is_started)) return absl::FailedPreconditionError("a ring is started");
  REMORA_ASSIGN_OR_RETURN(const auto description, message.parse<InflightDescription>());
  REMORA_ASSIGN_OR_RETURN(auto file, message.get_descriptor());
  REMORA_ASSIGN_OR_RETURN(inflight_region_,
                          InflightRegion::map_file(std::move(file), description.range));
  return absl::OkStatus();
}

absl::Status Backend::read_config(const Message& message, Message& reply) {
  REMORA_ASSIGN_OR_RETURN(const auto range, message.parse<ConfigRange>());
  if (uint64_t{range.offset_bytes} + range.size_bytes > kMaxConfigBytes) {
    return absl::InvalidArgumentError(
        fmt::format("offset_bytes={} size_bytes={} exceeds the configuration's {} bytes",
                    range.offset_bytes, range.size_bytes, kMaxConfigBytes));
  }
  has_read_config_ = true;
  announced_size_bytes_ = get_size_to_announce();
  std::array<std::byte, kMaxConfigBytes> config{};
  copy_bytes(view_struct(make_device_config(announced_size_bytes_)), config.data());
  reply.append(range).append(Bytes(config).subspan(range.offset_bytes, range.size_bytes));
  // The guest may now learn this size, which outdates the marks.
  for (auto& [index, queue] : queues_) queue.take_size_mark(announced_size_bytes_);
  if (std::exchange(has_missed_resize_, false)) announce_size();
  return absl::OkStatus();
}

// Rings that first start during a migration follow a disconnection, at which QEMU discarded the
// log. QEMU cannot finish the migration while it waits for this reply.
absl::StatusOr<Backend::Outcome> Backend::set_log(const Message& message, Message& reply) {
  GuestMemory& memory = environment_.memory;
  if (!is_logging_all_pages_) {
    REMORA_ASSIGN_OR_RETURN(const auto range, message.parse<FileRange>());
    REMORA_ASSIGN_OR_RETURN(auto file, message.get_descriptor());
    REMORA_RETURN_IF_ERROR(memory.set_log(std::move(file), range));
  }
  is_logging_all_pages_ = guest_state_ == GuestState::kNeverStarted &&
                          has_queue(&Queue::is_started) && memory.log_next_slice();
  if (is_logging_all_pages_) {
    environment_.reactor.schedule_flush(Reactor::FlushPhase::kBulkOutput, lifetime_.guard([this] {
      environment_.context.schedule_update();
    }));
    return Outcome::kDeferred;
  }
  reply.append(uint64_t{0});
  return Outcome::kAnswered;
}

// A reset erases the log marks. A VIRTIO 1 driver adds no request before the device has started,
// so requests in rings that were never served show a reset without a daemon. That was on another
// host if this is QEMU's first connection, the only one on which it reads the configuration first.
absl::Status Backend::check_driver_start() const {
  const bool is_first_start = guest_state_ == GuestState::kNeverStarted && has_read_config_;
  const bool guest_awaits_start = status_ != 0 && (features_ & kFeatureVersion1) != 0;
  if (is_first_start && guest_awaits_start && has_queue(&Queue::has_chains) &&
      !has_queue(&Queue::was_served)) {
    return absl::DataLossError("its memory may be stale, and it has reset the device since");
  }
  return absl::OkStatus();
}

// QEMU runs the guest after an error or a disconnection, but not while it waits for a reply.
Backend::Outcome Backend::refuse_guest(const absl::Status& cause) {
  spdlog::error(
      "volume {}: refusing to start a guest that was migrated or saved while it was disconnected "
      "from its daemon: {}; kill this QEMU process, and resume the source",
      environment_.context.name, std::string(cause.message()));
  is_guest_refused_ = true;
  environment_.context.report_start(GuestStart::kRefused);
  return Outcome::kDeferred;
}

void Backend::clear_log_marks() {
  for (const auto& [index, queue] : queues_) {
    SplitRing::clear_log_mark(environment_.memory, inflight_region_->get_record(index));
  }
}

absl::StatusOr<Backend::Outcome> Backend::stop_queue(const Message& message, Message& reply) {
  REMORA_ASSIGN_OR_RETURN(const auto state, message.parse<RingState>());
  REMORA_ASSIGN_OR_RETURN(Queue* const queue, open_queue(state.queue_index));
  const uint64_t known_size_bytes =
      announced_size_bytes_ != 0 ? announced_size_bytes_ : get_size_to_announce();
  // The keeper's device has the size that the daemon last had.
  const std::optional<uint16_t> available_index =
      queue->try_stop(environment_.context.is_awaiting_switchover ? 0 : known_size_bytes);
  if (!available_index) return Outcome::kDeferred;
  update_guest_state();
  reply.append(RingState{state.queue_index, *available_index});
  const bool ends_logging =
      environment_.memory.is_logging() && has_inflight_region() && !has_queue(&Queue::is_started);
  return ends_logging ? Outcome::kStopped : Outcome::kAnswered;
}

absl::StatusOr<Queue*> Backend::open_queue(uint32_t index) {
  if (index >= kMaxQueueCount) {
    return absl::InvalidArgumentError(
        fmt::format("queue_index={} exceeds queue_count={}", index, kMaxQueueCount));
  }
  return &queues_.try_emplace(index, environment_, index).first->second;
}

bool Backend::has_queue(bool (Queue::*predicate)() const) const {
  return std::ranges::any_of(queues_,
                             [&](const auto& entry) { return (entry.second.*predicate)(); });
}

void Backend::update_guest_state() {
  BlockDevice& device = environment_.context.device;
  if (guest_state_ == GuestState::kRunning) {
    if (has_queue(&Queue::is_started)) return;
    guest_state_ = GuestState::kPaused;
    device.handle_guest_event(GuestEvent::kPaused);
  } else if (has_queue(&Queue::is_running)) {
    const bool was_paused =
        std::exchange(guest_state_, GuestState::kRunning) == GuestState::kPaused;
    was_paused ? report_resume() : device.handle_guest_event(GuestEvent::kStarted);
    is_new_connection_ = false;
    if (!was_paused) environment_.context.report_start(GuestStart::kAccepted);
    announce_size();
  }
}

void Backend::report_resume() {
  has_unreported_resume_ = !environment_.context.executes_requests;
  environment_.context.device.handle_guest_event(GuestEvent::kResumed);
}

void Backend::restore_started_guest(bool has_unreported_resume) {
  if (has_unreported_resume && guest_state_ == GuestState::kRunning) {
    // The keeper may have answered the pause too.
    environment_.context.device.handle_guest_event(GuestEvent::kPaused);
    report_resume();
  }
  if (has_started_guest()) return;
  guest_state_ = GuestState::kRunning;
  environment_.context.device.handle_guest_event(GuestEvent::kStarted);
  update_guest_state();
}

void Backend::resume_queues() {
  const auto first = queues_.upper_bound(first_resumed_index_);
  for (auto entry = first; entry != queues_.end(); ++entry) entry->second.resume_if_blocked();
  for (auto entry = queues_.begin(); entry != first; ++entry) entry->second.resume_if_blocked();
  if (!queues_.empty())
    first_resumed_index_ = (first == queues_.end() ? queues_.begin() : first)->first;
}

// Version 0.4.0 clears the marks only of the rings that it uses, so all marks must agree.
void Backend::check_size_marks() {
  std::optional<bool> is_outdated;
  for (auto& [index, queue] : queues_) {
    if (const auto differs = queue.take_size_mark(environment_.context.device.get_size_bytes()))
      is_outdated = *differs && is_outdated.value_or(true);
  }
  const bool has_current_copy =
      announced_size_bytes_ == 0 ||
      announced_size_bytes_ == environment_.context.device.get_size_bytes();
  if (!is_outdated.value_or(false) || !has_current_copy || !backend_channel_) return;
  has_missed_resize_ = true;
  reset_announced_size();
}

// QEMU interrupts the guest only if its own copy of the size changes. The intermediate size is not
// below the guest's, because volumes only grow.
uint64_t Backend::get_size_to_announce() const {
  return environment_.context.device.get_size_bytes() - (has_missed_resize_ ? kSectorBytes : 0);
}

// QEMU ignores the message while the rings are stopped, and reads no size when it reconnects.
void Backend::announce_size() {
  if (guest_state_ != GuestState::kRunning || !environment_.context.executes_requests) return;
  if (environment_.context.has_current_size()) check_size_marks();
  if (!backend_channel_ || announced_size_bytes_ == environment_.context.device.get_size_bytes()) {
    return;
  }
  const absl::Status status =
      send_message(backend_channel_->get(), {.header = {kBackendConfigChange}});
  if (!status.ok()) {
    spdlog::warn("volume {}: cannot announce its size to a vhost-user client: {}",
                 environment_.context.name, std::string(status.message()));
  }
}

}  // namespace remora::vhost
