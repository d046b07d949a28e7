#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "frontend/common/export_context.h"
#include "frontend/nbd/handshake.h"
#include "frontend/nbd/request.h"
#include "io/network.h"

namespace remora::nbd {

// One client connection: the handshake, then requests. A session outlives its connection until the
// device has completed its requests. Valid reads and writes allocate nothing in steady state.
// Input is paused while a request would exceed kMaxRequestsInFlight or kMaxBufferedBytes, which
// covers the buffers of requests in flight and unsent replies.
class Session final : private StreamHandler {
 public:
  Session(ExportContext& context, std::unique_ptr<Stream> stream);

  // Presents paused input again; the session pauses again if it still cannot proceed.
  void resume_input();

  bool is_connected() const { return stream_ != nullptr; }
  bool is_finished() const { return !is_connected() && count_requests_in_flight() == 0; }

 private:
  enum class Phase : uint8_t { kHandshake, kHeader, kPayload, kDisconnected };

  struct Request {
    RequestHeader header;
    Buffer data;
  };

  size_t handle_input(Bytes input) override;
  void handle_output_drained() override;
  void handle_close(absl::Status reason) override;

  // Each returns false if the session cannot proceed now.
  bool consume_input(Bytes& input);
  bool consume_handshake(Bytes& input);
  bool consume_header(Bytes& input);
  bool consume_payload(Bytes& input);
  bool pause_input();

  bool has_capacity(size_t buffer_bytes) const;
  bool must_wait_for_orphans() const;
  void execute_request();
  void submit_request(Request request);
  void complete_request(size_t slot_index, IoError error,
                        std::span<const AllocationExtent> extents = {});
  size_t count_requests_in_flight() const { return slots_.size() - free_slot_indexes_.size(); }

  void stop_reading();
  void close_if_drained();
  void close_with_error(std::string_view cause);
  void close_stream();

  ExportContext& context_;
  std::unique_ptr<Stream> stream_;
  Handshake handshake_;
  Phase phase_ = Phase::kHandshake;
  bool is_paused_ = false;

  // The request being received. If it is invalid, its payload is discarded.
  Request incoming_;
  std::optional<RequestError> incoming_error_;
  size_t missing_payload_bytes_ = 0;

  std::vector<Request> slots_;  // Requests at the device; too large for a completion to capture.
  std::vector<size_t> free_slot_indexes_;
  size_t bytes_in_flight_ = 0;
  size_t mutations_in_flight_ = 0;
  Lifetime lifetime_;
};

}  // namespace remora::nbd
