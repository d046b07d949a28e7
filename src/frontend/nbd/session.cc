#include "frontend/nbd/session.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "frontend/nbd/reply.h"

namespace remora::nbd {
namespace {

// A block status request can occupy its I/O thread for a millisecond, and no I/O limit counts it.
constexpr size_t kBlockStatusCostBytes = 4 * kMiB;
static_assert(kBlockStatusCostBytes >= kMaxReplyExtents * sizeof(ExtentDescriptor));

// The memory that a valid request is charged for until its reply is sent.
size_t get_buffer_bytes(const RequestHeader& header) {
  if (header.command == Command::kBlockStatus) return kBlockStatusCostBytes;
  return transfers_data(header.command) ? uint32_t{header.length_bytes} : 0;
}

}  // namespace

Session::Session(ExportContext& context, VolumeBudget& budget, std::unique_ptr<Stream> stream,
                 std::optional<Features> features, RepeatedRequests repeated_requests)
    : context_(context),
      account_(budget),
      stream_(std::move(stream)),
      repeated_requests_(std::move(repeated_requests)) {
  stream_->start(*this);
  if (features && !features->is_incomplete) {
    features_ = *features;
    phase_ = Phase::kHeader;
  } else {
    handshake_.emplace(*stream_, context.name, context.device.get_size_bytes(), features);
    handshake_->set_read_only(context.device.is_read_only());
  }
  if (features) stream_->resume_input();
}

std::optional<Session::State> Session::extract_state() {
  if (!is_connected()) return std::nullopt;
  // NBD_CMD_DISC and a partial option remain in the stream's input.
  State state{.stream = std::move(stream_),
              .features = handshake_ ? handshake_->get_features() : features_};
  state.features.is_incomplete = phase_ == Phase::kHandshake;
  const auto append_request = [&](const Request& request, size_t missing_bytes) {
    append_bytes(view_struct(request.header), state.unanswered_input);
    if (request.header.command != Command::kWrite) return;
    append_bytes(request.data.bytes().first(request.data.size() - missing_bytes),
                 state.unanswered_input);
  };
  auto& [request_count, committed_blocks] = state.repeated_requests;
  for (const auto slot : requests_.list_slots()) {
    const Request& request = requests_[slot];
    append_request(request, 0);
    if (request.progress) committed_blocks[request_count] = request.progress->blocks;
    ++request_count;
  }
  for (const auto& [index, blocks] : repeated_requests_.committed_blocks)
    committed_blocks[request_count + index - incoming_index_] = blocks;
  if (is_repeated_request()) request_count += repeated_requests_.request_count - incoming_index_;
  if (phase_ != Phase::kPayload) return state;
  if (incoming_error_) {
    // The received payload was discarded. Invalid flags make the next session discard the rest.
    incoming_.header.flags = UINT16_MAX;
    incoming_.header.length_bytes = static_cast<uint32_t>(missing_payload_bytes_);
    append_bytes(view_struct(incoming_.header), state.unanswered_input);
  } else {
    append_request(incoming_, missing_payload_bytes_);
  }
  return state;
}

void Session::resume_input() {
  if (std::exchange(is_paused_, false) && stream_) stream_->resume_input();
}

const Stream* Session::get_request_stream() const {
  return phase_ == Phase::kHeader || phase_ == Phase::kPayload ? stream_.get() : nullptr;
}

size_t Session::handle_input(Bytes input) {
  has_checked_closes_ = false;
  Bytes remaining = input;
  while (!remaining.empty() && consume_input(remaining)) {
  }
  update_usage();
  return input.size() - remaining.size();
}

void Session::handle_output_drained() {
  update_usage();
  if (is_paused_) context_.schedule_update();
  close_if_drained();
}

void Session::handle_close(absl::Status /*reason*/) { close_stream(); }

bool Session::consume_input(Bytes& input) {
  switch (phase_) {
    case Phase::kHandshake:
      return consume_handshake(input);
    case Phase::kHeader:
      return consume_header(input);
    case Phase::kPayload:
      return consume_payload(input);
    case Phase::kDisconnected:
      break;
  }
  return false;
}

bool Session::consume_handshake(Bytes& input) {
  if (!admit_request(0)) return pause_input();
  const absl::StatusOr<Handshake::Progress> progress = handshake_->consume_message(input);
  if (!progress.ok()) {
    close_with_error(std::string(progress.status().message()));
    return false;
  }
  if (*progress == Handshake::Progress::kAborted) close_stream();
  if (*progress == Handshake::Progress::kFinished) {
    features_ = handshake_->get_features();
    phase_ = Phase::kHeader;
  }
  return *progress != Handshake::Progress::kNeedsInput;
}

bool Session::consume_header(Bytes& input) {
  Bytes remaining = input;
  const std::optional<RequestHeader> header = consume_struct<RequestHeader>(remaining);
  if (!header) return false;
  if (header->magic != kRequestMagic) {
    close_with_error(fmt::format("request has magic={:#x}, expected {:#x}", uint32_t{header->magic},
                                 kRequestMagic));
    return false;
  }
  if (header->command == Command::kDisconnect) {
    // libnbd now shuts down its sending side and waits for the outstanding replies. Reading that
    // end of input would close the stream.
    stream_->pause_input();
    stop_reading(/*may_await_replies=*/true);
    close_if_drained();
    return false;
  }

  incoming_.header = *header;
  incoming_error_ = validate_request(*header, features_, context_.device.get_size_bytes());
  const size_t buffer_bytes = incoming_error_ ? 0 : get_buffer_bytes(*header);
  if (!incoming_error_ && is_mutation(header->command)) context_.announce_mutation();
  if (must_wait_for_orphans() || !admit_request(buffer_bytes)) return pause_input();

  input = remaining;
  if (!incoming_error_ && transfers_data(header->command)) incoming_.data = Buffer(buffer_bytes);
  if (header->command == Command::kWrite && header->length_bytes > 0) {
    missing_payload_bytes_ = header->length_bytes;
    phase_ = Phase::kPayload;
  } else {
    execute_request();
  }
  return true;
}

// Consumes each fragment as it arrives, so that a large write does not grow the stream's buffer.
bool Session::consume_payload(Bytes& input) {
  if (must_wait_for_orphans()) return pause_input();
  const Bytes fragment = input.first(std::min(input.size(), missing_payload_bytes_));
  if (!incoming_error_) {
    std::copy(fragment.begin(), fragment.end(),
              incoming_.data.bytes().last(missing_payload_bytes_).begin());
  }
  input = input.subspan(fragment.size());
  missing_payload_bytes_ -= fragment.size();
  if (missing_payload_bytes_ == 0) {
    phase_ = Phase::kHeader;
    execute_request();
  }
  return true;
}

bool Session::pause_input() {
  is_paused_ = true;
  stream_->pause_input();
  return false;
}

bool Session::admit_request(size_t buffer_bytes) {
  const auto [request_count, size_bytes] = update_usage();
  if (is_repeated_request()) return true;
  if (request_count < kMaxRequestsInFlight && size_bytes + buffer_bytes <= kMaxBufferedBytes) {
    return account_.admit_request(buffer_bytes);
  }
  account_.stop_waiting();
  return false;
}

VolumeBudget::Usage Session::update_usage() {
  const size_t queued_bytes = stream_ ? stream_->get_queued_bytes() : 0;
  while (!reply_sizes_.empty() && reply_bytes_ - reply_sizes_.front() >= queued_bytes) {
    reply_bytes_ -= reply_sizes_.pop_front();
  }
  const VolumeBudget::Usage usage{requests_.size(), incoming_.data.size() + bytes_in_flight_ +
                                                        std::max(reply_bytes_, queued_bytes)};
  // The headers of replies may exceed the limit.
  account_.set_usage({usage.request_count, std::min(usage.size_bytes, kMaxBufferedBytes)});
  return usage;
}

bool Session::must_wait_for_orphans() {
  if (incoming_.header.command == Command::kFlush || is_repeated_request()) return false;
  if (context_.read_barrier_count > 0 && !is_mutation(incoming_.header.command)) return true;
  return context_.orphaned_mutation_count > 0 ||
         (!std::exchange(has_checked_closes_, true) && context_.has_unhandled_close());
}

void Session::execute_request() {
  incoming_.progress = take_write_progress(repeated_requests_.committed_blocks, incoming_index_++);
  if (incoming_error_) {
    send_error(*stream_, features_, incoming_.header, *incoming_error_);
  } else if (incoming_.header.command == Command::kFlush) {
    // Completed writes are durable. QEMU's source flushes after it has lost ownership, and fails
    // the migration if that fails.
    send_success(*stream_, features_, incoming_.header);
  } else {
    submit_request(std::exchange(incoming_, {}));
  }
}

void Session::submit_request(Request request) {
  const size_t slot_index = requests_.insert(std::move(request));
  auto& [header, data, progress] = requests_[slot_index];
  bytes_in_flight_ += get_buffer_bytes(header);
  if (is_mutation(header.command)) ++mutations_in_flight_;

  auto done = lifetime_.guard([this, slot_index](IoError error, const auto&... extents) {
    complete_request(slot_index, error, extents...);
  });
  BlockDevice& device = context_.device;
  switch (header.command) {
    case Command::kRead:
      device.read(header.offset_bytes, data, std::move(done));
      break;
    case Command::kBlockStatus:
      device.get_extents(header.offset_bytes, header.length_bytes, std::move(done));
      break;
    default:  // WRITE, TRIM or WRITE_ZEROES.
      if (!progress) progress = create_write_progress(header.offset_bytes, header.length_bytes);
      submit_write(device, {header.offset_bytes, header.length_bytes, data, progress},
                   std::move(done));
  }
}

void Session::complete_request(size_t slot_index, IoError error,
                               std::span<const AllocationExtent> extents) {
  const auto [header, data, progress] = requests_.remove(slot_index);
  bytes_in_flight_ -= get_buffer_bytes(header);
  if (is_mutation(header.command)) {
    --mutations_in_flight_;
    if (phase_ == Phase::kDisconnected) --context_.orphaned_mutation_count;
  }
  if (is_paused_ || phase_ == Phase::kDisconnected) context_.schedule_update();
  if (stream_) send_reply(header, data, error, extents);
  update_usage();
}

void Session::send_reply(const RequestHeader& header, const Buffer& data, IoError error,
                         std::span<const AllocationExtent> extents) {
  if (error != IoError::kNone) {
    send_error(*stream_, features_, header, describe_device_error(error));
  } else if (header.command == Command::kBlockStatus) {
    send_extents(*stream_, header, extents);
  } else if (header.command == Command::kRead) {
    reply_bytes_ += reply_sizes_.push_back(data.size());
    send_success(*stream_, features_, header, data);
  } else {
    send_success(*stream_, features_, header);
  }
}

// Requests that have not reached the device are dropped; mutations that have become orphans.
void Session::stop_reading(bool may_await_replies) {
  const bool is_repeated = std::exchange(phase_, Phase::kDisconnected) == Phase::kDisconnected;
  incoming_ = {};
  if (!is_repeated) context_.orphaned_mutation_count += mutations_in_flight_;
  for (const auto slot : requests_.list_slots()) {
    const Request& request = requests_[slot];
    if (is_mutation(request.header.command))
      context_.device.abandon_write({request.data, may_await_replies, is_repeated});
  }
}

void Session::close_if_drained() {
  if (phase_ == Phase::kDisconnected && requests_.size() == 0 && stream_->get_queued_bytes() == 0) {
    close_stream();
  }
}

void Session::close_with_error(std::string_view cause) {
  spdlog::warn("closing an NBD connection of volume {}: {}", context_.name, cause);
  close_stream();
}

void Session::close_stream() {
  stop_reading(/*may_await_replies=*/false);
  stream_.reset();
  account_.stop_waiting();
  update_usage();
  context_.schedule_update();
}

}  // namespace remora::nbd
