#include "bench/rig/floor_probe.h"

#include <fcntl.h>
#include <liburing.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <deque>
#include <iostream>
#include <random>
#include <thread>

#include "base/buffer.h"
#include "base/status_macros.h"
#include "base/types.h"
#include "bench/load/clock.h"
#include "bench/load/histogram.h"
#include "bench/load/json.h"
#include "network/sockets.h"
#include "os/files.h"
#include "os/system_error.h"

namespace remora::bench {
namespace {

constexpr uint64_t kLogBytes = 32 * kMiB;
constexpr uint64_t kMaxBatchBytes = kMiB;
constexpr int kConnectTimeoutMs = 60'000;

Buffer make_random_payload() {
  Buffer payload(kMaxBatchBytes);
  arc4random_buf(payload.data(), payload.size());
  return payload;
}

// Has one synced write in flight, of a header block and the records that have arrived.
class GroupCommitLog {
 public:
  GroupCommitLog() = default;
  GroupCommitLog(const GroupCommitLog&) = delete;
  GroupCommitLog& operator=(const GroupCommitLog&) = delete;
  ~GroupCommitLog() {
    if (file_.is_open()) io_uring_queue_exit(&ring_);
  }

  // Writes the whole file, so that no commit changes its metadata.
  absl::Status create_file(const std::string& path) {
    if (path.empty()) return absl::OkStatus();
    REMORA_ASSIGN_OR_RETURN(FileDescriptor file,
                            open_file(path, O_RDWR | O_CREAT | O_EXCL | O_DIRECT | O_DSYNC));
    unlink(path.c_str());
    for (uint64_t size_bytes = 0; size_bytes < kLogBytes; size_bytes += kMaxBatchBytes) {
      if (write(file.get(), payload_.data(), kMaxBatchBytes) != kMaxBatchBytes) {
        return make_errno_status("cannot write {}", path);
      }
    }
    const int result = io_uring_queue_init(/*entries=*/1, &ring_, /*flags=*/0);
    if (result < 0) return absl::ErrnoToStatus(-result, "cannot create an io_uring");
    file_ = std::move(file);
    return absl::OkStatus();
  }

  // Returns how many of the `received_count` records are durable.
  absl::StatusOr<uint64_t> poll_commit(uint64_t received_count) {
    if (!file_.is_open()) return received_count;
    if (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0) {
      if (completion->res < 0) return absl::ErrnoToStatus(-completion->res, "a commit failed");
      io_uring_cqe_seen(&ring_, completion);
      durable_count_ = submitted_count_;
    }
    if (durable_count_ == submitted_count_ && received_count > submitted_count_) {
      const uint64_t size_bytes =
          std::min((received_count - submitted_count_ + 1) * kBlockBytes, kMaxBatchBytes);
      if (offset_bytes_ + size_bytes > kLogBytes) offset_bytes_ = 0;
      io_uring_prep_write(io_uring_get_sqe(&ring_), file_.get(), payload_.data(), size_bytes,
                          offset_bytes_);
      const int result = io_uring_submit(&ring_);
      if (result < 0) return absl::ErrnoToStatus(-result, "cannot submit a commit");
      offset_bytes_ += size_bytes;
      submitted_count_ += (size_bytes / kBlockBytes) - 1;
    }
    return durable_count_;
  }

 private:
  const Buffer payload_ = make_random_payload();
  FileDescriptor file_;
  io_uring ring_ = {};
  uint64_t offset_bytes_ = 0;
  uint64_t submitted_count_ = 0;
  uint64_t durable_count_ = 0;
};

// A non-blocking connection that only counts bytes. A record is a block, and its acknowledgement a
// byte.
class Link {
 public:
  explicit Link(FileDescriptor socket) : socket_(std::move(socket)) {
    const int is_enabled = 1;
    setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
  }

  absl::Status send_up_to(uint64_t total_bytes) {
    if (total_bytes == sent_bytes_) return absl::OkStatus();
    const ssize_t result = send(socket_.get(), buffer_.data(),
                                std::min(total_bytes - sent_bytes_, kMaxBatchBytes), MSG_NOSIGNAL);
    if (result < 0 && errno != EAGAIN) return make_errno_status("cannot send");
    sent_bytes_ += std::max<ssize_t>(result, 0);
    return absl::OkStatus();
  }

  // Returns the total so far, or kCancelled once the peer has closed the connection.
  absl::StatusOr<uint64_t> receive_bytes() {
    const ssize_t result = recv(socket_.get(), buffer_.data(), buffer_.size(), 0);
    if (result == 0) return absl::CancelledError("the peer closed the connection");
    if (result < 0 && errno != EAGAIN) return make_errno_status("cannot receive");
    return received_bytes_ += std::max<ssize_t>(result, 0);
  }

 private:
  FileDescriptor socket_;
  Buffer buffer_ = make_random_payload();
  uint64_t sent_bytes_ = 0;
  uint64_t received_bytes_ = 0;
};

absl::Status wait_for_connection(const FileDescriptor& socket, const std::string& address) {
  pollfd request{.fd = socket.get(), .events = POLLIN | POLLOUT};
  if (poll(&request, 1, kConnectTimeoutMs) == 1 && (request.revents & POLLERR) == 0) {
    return absl::OkStatus();
  }
  return absl::UnavailableError("no connection was established with address=" + address);
}

// Returns how many of the `issued_count` records are durable in every log.
absl::StatusOr<uint64_t> replicate_records(uint64_t issued_count, GroupCommitLog& log,
                                           std::vector<Link>& links) {
  for (Link& link : links) REMORA_RETURN_IF_ERROR(link.send_up_to(issued_count * kBlockBytes));
  REMORA_ASSIGN_OR_RETURN(uint64_t durable_count, log.poll_commit(issued_count));
  for (Link& link : links) {
    REMORA_ASSIGN_OR_RETURN(const uint64_t acknowledged_count, link.receive_bytes());
    durable_count = std::min(durable_count, acknowledged_count);
  }
  return durable_count;
}

}  // namespace

absl::Status run_floor_member(const FloorOptions& options) {
  GroupCommitLog log;
  REMORA_RETURN_IF_ERROR(log.create_file(options.log_path));
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor listener, open_tcp_listener(options.listen_address));
  std::cout << "ok\n" << std::flush;
  REMORA_RETURN_IF_ERROR(wait_for_connection(listener, options.listen_address));
  Link link{FileDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK))};
  while (true) {
    const absl::StatusOr<uint64_t> received_bytes = link.receive_bytes();
    if (absl::IsCancelled(received_bytes.status())) return absl::OkStatus();
    REMORA_RETURN_IF_ERROR(received_bytes.status());
    REMORA_ASSIGN_OR_RETURN(const uint64_t durable_count,
                            log.poll_commit(*received_bytes / kBlockBytes));
    REMORA_RETURN_IF_ERROR(link.send_up_to(durable_count));
    std::this_thread::yield();  // A small rig has fewer cores than members.
  }
}

absl::Status run_floor_owner(const FloorOptions& options) {
  GroupCommitLog log;
  REMORA_RETURN_IF_ERROR(log.create_file(options.log_path));
  std::vector<Link> links;
  for (const std::string& address : options.member_addresses) {
    REMORA_ASSIGN_OR_RETURN(FileDescriptor socket, start_tcp_connection(address));
    REMORA_RETURN_IF_ERROR(wait_for_connection(socket, address));
    links.emplace_back(std::move(socket));
  }

  constexpr Seconds kWarmUp{0.2};
  std::mt19937_64 random;
  std::exponential_distribution<double> draw_gap_s(options.write_rate);
  std::deque<Clock::time_point> intended_times;
  Histogram latencies;
  uint64_t completed_count = 0;
  Clock::time_point next_time = Clock::now();
  const Clock::time_point start_time = add_seconds(next_time, kWarmUp);
  const Clock::time_point end_time = add_seconds(start_time, Seconds(options.duration_s));
  while (next_time < end_time || !intended_times.empty()) {
    for (const Clock::time_point limit = std::min(Clock::now(), end_time); next_time < limit;
         next_time = add_seconds(next_time, Seconds(draw_gap_s(random)))) {
      intended_times.push_back(next_time);
    }
    REMORA_ASSIGN_OR_RETURN(const uint64_t durable_count,
                            replicate_records(completed_count + intended_times.size(), log, links));
    for (; completed_count < durable_count; ++completed_count, intended_times.pop_front()) {
      const Clock::time_point intended_time = intended_times.front();
      if (intended_time >= start_time) latencies.record(Clock::now() - intended_time);
    }
    std::this_thread::yield();
  }
  std::cout << Json{{"p50_ms", to_milliseconds(latencies.get_percentile(50))},
                    {"p99_ms", to_milliseconds(latencies.get_percentile(99))},
                    {"p999_ms", to_milliseconds(latencies.get_percentile(99.9))},
                    {"max_ms", to_milliseconds(latencies.get_maximum())}}
            << '\n';
  return absl::OkStatus();
}

}  // namespace remora::bench
