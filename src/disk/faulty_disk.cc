#include "disk/faulty_disk.h"

#include <absl/strings/ascii.h>

#include <deque>

#include "os/files.h"

namespace remora {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kSlowLatency = 200ms;
constexpr Duration kThrottledInterval = 50ms;

class FaultyDisk final : public Disk {
 public:
  FaultyDisk(EventLoop& loop, std::unique_ptr<Disk> disk, std::string fault_path)
      : loop_(loop), disk_(std::move(disk)), fault_path_(std::move(fault_path)), timer_(loop) {
    poll_fault();
  }

  uint64_t get_size_bytes() const override { return disk_->get_size_bytes(); }
  void read(uint64_t offset_bytes, Buffer buffer, Completion done) override {
    submit_request(std::bind_front(&Disk::read, disk_.get(), offset_bytes, std::move(buffer)),
                   /*needs_space=*/false, std::move(done));
  }
  void write(uint64_t offset_bytes, Buffer buffer, Durability durability,
             Completion done) override {
    submit_request(
        std::bind_front(&Disk::write, disk_.get(), offset_bytes, std::move(buffer), durability),
        /*needs_space=*/true, std::move(done));
  }
  void transfer_in_bulk(BulkTransfer transfer, Completion done) override {
    fault_.empty() ? disk_->transfer_in_bulk(std::move(transfer), std::move(done))
                   : Disk::transfer_in_bulk(std::move(transfer), std::move(done));
  }
  void sync(Completion done) override {
    submit_request(std::bind_front(&Disk::sync, disk_.get()), /*needs_space=*/false,
                   std::move(done));
  }
  void allocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override {
    submit_request(std::bind_front(&Disk::allocate, disk_.get(), offset_bytes, size_bytes),
                   /*needs_space=*/true, std::move(done));
  }
  void deallocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override {
    submit_request(std::bind_front(&Disk::deallocate, disk_.get(), offset_bytes, size_bytes),
                   /*needs_space=*/false, std::move(done));
  }
  void discard(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override {
    submit_request(std::bind_front(&Disk::discard, disk_.get(), offset_bytes, size_bytes),
                   /*needs_space=*/false, std::move(done));
  }

 private:
  struct Request {
    Instant arrival_time;
    Callback<void(Completion)> start;
    bool needs_space = false;
    Completion done;
  };

  template <class Start>
  void submit_request(Start start, bool needs_space, Completion done) {
    if (fault_.empty() || (fault_ == "full" && !needs_space)) return start(std::move(done));
    held_requests_.push_back({loop_.get_time(), std::move(start), needs_space, std::move(done)});
  }

  void poll_fault() {
    fault_ = read_file(fault_path_).value_or("");
    absl::StripAsciiWhitespace(&fault_);
    release_request();
  }

  // One at a time, because a completion may destroy the disk.
  void release_request() {
    const Instant now = loop_.get_time();
    if (held_requests_.empty() || fault_ == "hung" ||
        (fault_ == "slow" && now < held_requests_.front().arrival_time + kSlowLatency) ||
        (fault_ == "throttled" && now < release_time_ + kThrottledInterval)) {
      return timer_.start(kPollInterval, [this] { poll_fault(); });
    }
    timer_.start(Duration::zero(), [this] { release_request(); });
    release_time_ = now;
    Request request = std::move(held_requests_.front());
    held_requests_.pop_front();
    if (fault_ == "failed") return request.done(IoError::kDeviceFailed);
    if (fault_ == "full" && request.needs_space) return request.done(IoError::kNoSpace);
    request.start(std::move(request.done));
  }

  EventLoop& loop_;
  const std::unique_ptr<Disk> disk_;
  const std::string fault_path_;
  std::string fault_;
  std::deque<Request> held_requests_;
  Instant release_time_;
  Timer timer_;
};

}  // namespace

std::unique_ptr<Disk> inject_disk_faults(EventLoop& loop, std::unique_ptr<Disk> disk,
                                         std::string fault_path) {
  return std::make_unique<FaultyDisk>(loop, std::move(disk), std::move(fault_path));
}

}  // namespace remora
