// The block driver of one simulated VM: sends a workload's requests, checks and times the replies,
// and resends after a lost connection. Never blocks.
// Thread ownership: only its I/O thread, except for has_failed().
#pragma once

#include <absl/status/status.h>

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "bench/load/connection.h"
#include "bench/load/statistics.h"
#include "bench/load/volume_model.h"
#include "bench/load/workload.h"

namespace remora::bench {

struct GuestCounters {
  uint64_t wrong_read_count = 0;
  uint64_t io_error_count = 0;
  uint64_t reconnect_count = 0;
  uint64_t read_bytes = 0;
};

class Guest {
 public:
  // The guest fails if it has pending requests and none completes for `timeout`.
  Guest(Connection connection, VolumeModel& model, Seconds timeout, uint64_t request_memory_bytes);

  void set_workload(std::optional<Workload> workload) { workload_ = std::move(workload); }
  // A paused guest completes its pending requests and takes no arrival, so they accumulate.
  void set_paused(bool is_paused);
  // Adds a write ahead of the workload's arrivals.
  void insert_write();
  // Pending requests are resent on `connection`. Returns the previous connection if it is open and
  // had no request in flight.
  std::optional<Connection> replace_connection(Connection connection);

  // True if no request is pending and none will be sent until one of the setters is called.
  bool is_idle() const { return get_pending_count() == 0 && !is_taking_arrivals(); }
  // After a wrong read, an error reply or a timeout, the guest takes no more arrivals.
  bool has_failed() const { return has_failed_; }
  const absl::Status& get_failure() const { return failure_; }
  const GuestCounters& get_counters() const { return counters_; }
  // When the first write completed on the newest connection.
  std::optional<Clock::time_point> get_first_write_time() const { return first_write_time_; }

  // Exchanges the statistics being recorded with `statistics`.
  void swap_statistics(std::unique_ptr<Statistics>& statistics) { statistics_.swap(statistics); }
  // Later writes set the elements of `changed_blocks` (one per kBlockBytes). Null stops that.
  void set_changed_blocks(std::vector<bool>* changed_blocks) { changed_blocks_ = changed_blocks; }

  // One iteration of the I/O thread calls these in order. A negative descriptor requests no events.
  void send_due_requests(Clock::time_point now);
  Clock::time_point get_next_send_time() const;
  pollfd get_poll_request() const;
  void handle_events(int events);

 private:
  struct Request : BlockRequest {
    Clock::time_point intended_time;
    std::optional<Tick> start;  // Set while the request is in flight.
  };

  int get_pending_count() const { return kMaxDepth - static_cast<int>(free_requests_.size()); }
  bool is_taking_arrivals() const;
  Clock::time_point get_next_arrival_time() const;
  void take_arrivals(Clock::time_point now);
  void send_request(Request& request);
  Tick begin_request(const Request& request);
  // `is_successful` is false after an error reply, or without a reply.
  void end_request(Request& request, bool is_successful);
  void handle_reply(Request& request, int error_number);
  void record_success(const Request& request, Clock::time_point now);
  void reconnect(Clock::time_point now);
  void update_connection_state(const absl::Status& status);
  void close_connection();
  void fail_request(const absl::Status& status);
  void record_failure(const absl::Status& status);

  VolumeModel& model_;
  Seconds timeout_;
  std::optional<Workload> workload_;
  bool is_paused_ = false;
  // Until then, a pause, the connection or a full queue kept arrivals from being sent.
  Clock::time_point last_blocked_time_;
  // When the first write after the last pause completed.
  Clock::time_point switchover_end_time_;

  // Each request is free, unsent or in flight. The last two are the pending ones.
  std::array<Request, kMaxDepth> requests_;
  RequestMemory memory_;
  std::vector<Request*> free_requests_;
  std::vector<Request*> unsent_requests_;
  Clock::time_point last_progress_time_;

  std::string uri_;
  std::optional<Connection> connection_;  // Destroyed before the buffers that it refers to.
  bool is_reconnecting_ = false;
  Clock::time_point next_connect_time_;
  absl::Status last_connection_error_;
  std::optional<Clock::time_point> first_write_time_;

  std::unique_ptr<Statistics> statistics_ = std::make_unique<Statistics>();
  std::vector<bool>* changed_blocks_ = nullptr;
  GuestCounters counters_;
  absl::Status failure_;
  std::atomic<bool> has_failed_ = false;
};

}  // namespace remora::bench
