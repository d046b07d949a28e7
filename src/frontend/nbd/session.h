#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/ring_buffer.h"
#include "base/slot_pool.h"
#include "frontend/common/export_context.h"
#include "frontend/common/write_progress.h"
#include "frontend/nbd/handshake.h"
#include "frontend/nbd/request.h"
#include "frontend/nbd/volume_budget.h"
#include "io/network.h"

namespace remora::nbd {

// The requests that a suspended session had submitted to the device. Its input begins with them.
struct RepeatedRequests {
  uint64_t request_count = 0;
  CommittedBlocksByRequest committed_blocks;  // By the index of the request in the input.
};

// One client connection: the handshake, then requests. A session outlives its connection until the
// device has completed its requests. Reads and atomic writes allocate nothing in steady state.
// Input is paused while a request would exceed kMaxRequestsInFlight or kMaxBufferedBytes, which
// covers the buffers of requests in flight and unsent replies, or the volume's budget.
class Session final : private StreamHandler {
 public:
  struct State {
    std::unique_ptr<Stream> stream;
    Features features;
    // The consumed input that has no reply yet. The stream's unconsumed input continues it.
    std::string unanswered_input;
    RepeatedRequests repeated_requests;
  };

  // With `features`, continues a suspended connection.
  Session(ExportContext& context, VolumeBudget& budget, std::unique_ptr<Stream> stream,
          std::optional<Features> features, RepeatedRequests repeated_requests = {});

  // Returns nothing if the connection is closed. Only destruction may follow.
  std::optional<State> extract_state();

  // Presents paused input again; the session pauses again if it still cannot proceed.
  void resume_input();

  bool is_connected() const { return stream_ != nullptr; }
  // Null unless the connection can deliver requests.
  const Stream* get_request_stream() const;
  bool is_finished() const { return !is_connected() && requests_.size() == 0; }

 private:
  enum class Phase : uint8_t { kHandshake, kHeader, kPayload, kDisconnected };

  struct Request {
    RequestHeader header;
    Buffer data;
    WriteProgress progress;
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

  // A takeover may adopt the first execution of such a request. It must reach the device before
  // that serves, or a client could read and overwrite its data in between.
  bool is_repeated_request() const { return incoming_index_ < repeated_requests_.request_count; }
  bool admit_request(size_t buffer_bytes);
  // Reports the usage to the volume's budget, and returns it.
  VolumeBudget::Usage update_usage();
  bool must_wait_for_orphans();
  void execute_request();
  void submit_request(Request request);
  void complete_request(size_t slot_index, IoError error,
                        std::span<const AllocationExtent> extents = {});
  void send_reply(const RequestHeader& header, const Buffer& data, IoError error,
                  std::span<const AllocationExtent> extents);

  void stop_reading(bool may_await_replies);
  void close_if_drained();
  void close_with_error(std::string_view cause);
  void close_stream();

  ExportContext& context_;
  VolumeBudget::Account account_;
  std::unique_ptr<Stream> stream_;
  std::optional<Handshake> handshake_;
  Features features_;
  Phase phase_ = Phase::kHandshake;
  bool is_paused_ = false;
  bool has_checked_closes_ = false;  // Since the stream presented the current input.

  // The request being received. If it is invalid, its payload is discarded.
  Request incoming_;
  std::optional<RequestError> incoming_error_;
  size_t missing_payload_bytes_ = 0;
  uint64_t incoming_index_ = 0;  // The number of requests that have been received completely.
  RepeatedRequests repeated_requests_;  // Has the blocks of those from `incoming_index_` on.

  SlotPool<Request> requests_;  // Those at the device; too large for a completion to capture.
  size_t bytes_in_flight_ = 0;
  size_t mutations_in_flight_ = 0;
  // The buffers of read replies, each of which the stream holds until its last byte is sent.
  RingBuffer<size_t> reply_sizes_;
  size_t reply_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace remora::nbd
