#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulation/io/simulated_network.h"

namespace remora::sim {

// Both ends of one simulated stream, and the bytes between them. Internal to SimulatedNetwork.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  explicit Connection(NetworkFabric& fabric) : fabric_(fabric) {}

  std::unique_ptr<Stream> open_client(Process& process);
  // `client` and `server` are the identities that the opposite ends see.
  std::unique_ptr<Stream> open_server(Process& process, PeerIdentity client, PeerIdentity server);
  void refuse_client(absl::Status reason);
  bool is_client_open() const { return ends_[0].process != nullptr; }

  bool is_between(const std::string& first, const std::string& second) const;
  void reset_end(const std::string& process_name);
  void delay_input(const std::string& process_name, Duration delay);
  // Delivers what a blocked link held back.
  void retransmit();
  Duration get_last_arrival_time() const {
    return std::max(ends_[0].last_arrival_time, ends_[1].last_arrival_time);
  }
  void handle_crash(const Process& process, CrashKind kind);

 private:
  class EndStream;

  struct End {
    std::string process_name;
    Process* process = nullptr;  // Null unless this end is open.
    StreamHandler* handler = nullptr;
    PeerIdentity peer;

    std::vector<std::byte> output;
    size_t sent_output_bytes = 0;  // The rest of `output` is queued.
    bool is_flush_scheduled = false;

    // What the peer has sent, from stream position `input_position`. The positions that follow are
    // in ascending order.
    std::vector<std::byte> input;
    uint64_t input_position = 0;
    uint64_t consumed_position = 0;
    uint64_t presented_position = 0;
    uint64_t arrived_position = 0;
    Duration last_arrival_time{};
    bool is_input_paused = false;
    bool is_resume_pending = false;
    bool is_notification_scheduled = false;
    bool is_close_sent = false;  // By the peer.
    bool is_arrival_blocked = false;
    std::optional<Duration> loss_time;         // Of a segment that has not been resent.
    std::optional<absl::Status> close_reason;  // Set when the close has arrived.

    size_t get_queued_bytes() const { return output.size() - sent_output_bytes; }
    uint64_t get_sent_position() const { return input_position + input.size(); }
  };

  End& get_end(const std::string& name) { return ends_[ends_[0].process_name == name ? 0 : 1]; }
  End& get_opposite(const End& end) { return ends_[&end == ends_.data() ? 1 : 0]; }
  bool is_established() const { return !ends_[1].process_name.empty(); }
  void schedule_flush(End& sender);
  void flush_output(End& sender);
  void transmit_output(End& sender);
  void schedule_arrival(End& receiver, uint64_t position, bool is_close);
  void lose_segment(End& receiver);
  void resend_lost_segment(End& receiver);
  void handle_arrival(End& receiver, uint64_t position, bool is_close);
  void schedule_notification(End& receiver);
  void notify_handler(End& receiver);
  void present_input(End& receiver);
  void send_close(End& sender);
  void close_end(End& end);
  void fail_end(End& end, absl::Status reason);

  NetworkFabric& fabric_;
  std::array<End, 2> ends_;  // The client, then the server.
};

}  // namespace remora::sim
