// remora-vhost-load: a vhost-user-blk client that stands in for QEMU and a guest, so that software
// emulation does not limit a measurement (docs/vhost-user-blk.md). It overwrites the device.
#include <poll.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>

#include "bench/histogram.h"
#include "frontend/vhost_user_blk/testing/test_client.h"
#include "reactor/sockets.h"

namespace remora::bench {
namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

constexpr std::chrono::nanoseconds kConnectionCheckInterval = 1s;

struct LoadOptions {
  std::string socket_path;
  uint64_t size_mib = 256;
  uint16_t depth = 32;
  uint32_t read_percent = 0;
  double rate = 0;
  double duration_s = 10;
};

// Random 4 KiB requests on one queue. Checks every read against the block's last write.
class Load {
 public:
  Load(const LoadOptions& options, FileDescriptor socket)
      : options_(options),
        versions_(options.size_mib * kMiB / kBlockBytes),
        is_busy_(versions_.size()),
        requests_(options.depth),
        free_slots_(options.depth) {
    std::iota(free_slots_.begin(), free_slots_.end(), 0);
    std::ranges::generate(random_words_, std::ref(random_));
    client_.connect(std::move(socket));
    client_.start_rings();
  }

  void write_all_blocks() {
    for (uint64_t block = 0; block < versions_.size(); ++block) {
      while (free_slots_.empty()) exchange_requests(kConnectionCheckInterval);
      submit_request(block, /*is_read=*/false, Clock::now());
    }
    drain_requests();
    latencies_ = {};
  }

  // With a rate the load is open loop, and latency counts from the intended time.
  nlohmann::ordered_json run() {
    const Clock::time_point start = Clock::now();
    const auto get_time = [&](double elapsed_s) { return start + int64_t(elapsed_s * 1e9) * 1ns; };
    for (uint64_t count = 0;; ++count) {
      while (free_slots_.empty()) exchange_requests(kConnectionCheckInterval);
      const auto intended = options_.rate > 0 ? get_time(count / options_.rate) : Clock::now();
      if (intended >= get_time(options_.duration_s)) break;
      while (Clock::now() < intended) exchange_requests(intended - Clock::now());
      uint64_t block = random_() % versions_.size();
      while (is_busy_[block]) block = random_() % versions_.size();
      submit_request(block, random_() % 100 < options_.read_percent, intended);
    }
    drain_requests();
    return {{"iops", latencies_.get_count() * 1.0s / (Clock::now() - start)},
            {"p50_us", latencies_.get_percentile(50) / 1.0us},
            {"p99_us", latencies_.get_percentile(99) / 1.0us},
            {"p999_us", latencies_.get_percentile(99.9) / 1.0us},
            {"max_us", latencies_.get_maximum() / 1.0us},
            {"error_count", error_count_}};
  }

 private:
  using Content = std::array<uint64_t, kBlockBytes / sizeof(uint64_t)>;

  struct Request {
    uint64_t block = 0;
    bool is_read = false;
    Clock::time_point intended_time;
  };

  uint64_t get_address(uint16_t slot) const {
    return client_.get_data_address() + slot * kBlockBytes;
  }
  Content& get_buffer(uint16_t slot) const {
    return reinterpret_cast<Content&>(client_.memory.bytes[get_address(slot)]);
  }
  Content make_content(uint64_t block) const {
    const uint64_t mask =
        std::mt19937_64::initialization_multiplier * (block << 24 ^ versions_[block]);
    Content content;
    std::ranges::transform(random_words_, content.begin(),
                           [&](uint64_t word) { return word ^ mask; });
    return content;
  }

  void submit_request(uint64_t block, bool is_read, Clock::time_point intended_time) {
    const uint16_t slot = free_slots_.back();
    free_slots_.pop_back();
    requests_[slot] = {block, is_read, intended_time};
    is_busy_[block] = true;
    if (!is_read) {
      ++versions_[block];
      get_buffer(slot) = make_content(block);
    }
    const vhost::GuestRing::Segment segment{get_address(slot), kBlockBytes};
    ring_.add_request(slot,
                      {.command = is_read ? vhost::Command::kRead : vhost::Command::kWrite,
                       .first_sector = block * kBlockBytes / kSectorBytes},
                      std::span(&segment, 1));
  }

  // Like a guest, notifies the device and sleeps until an interrupt.
  void exchange_requests(std::chrono::nanoseconds timeout) {
    ring_.notify_device();
    ring_.request_interrupt();
    if (!ring_.has_completion()) {
      pollfd interrupt{.fd = ring_.call->get(), .events = POLLIN};
      const timespec timeout_spec{timeout / 1s, std::max(timeout % 1s, 0ns).count()};
      eventfd_t interrupt_count = 0;
      const int ready_count = ppoll(&interrupt, 1, &timeout_spec, nullptr);
      if (ready_count > 0) eventfd_read(interrupt.fd, &interrupt_count);
      if (ready_count == 0 && timeout == kConnectionCheckInterval && !client_.try_receive().ok()) {
        std::cerr << "the server has closed the connection\n";
        std::exit(EXIT_FAILURE);
      }
    }
    while (const auto completion = ring_.take_completion()) {
      const auto [block, is_read, intended_time] = requests_.at(completion->slot);
      latencies_.record(Clock::now() - intended_time);
      error_count_ += completion->status != vhost::RequestStatus::kOk || !is_busy_[block] ||
                      (is_read && get_buffer(completion->slot) != make_content(block));
      is_busy_[block] = false;
      free_slots_.push_back(completion->slot);
    }
  }

  void drain_requests() {
    while (free_slots_.size() < requests_.size()) exchange_requests(kConnectionCheckInterval);
  }

  const LoadOptions options_;
  vhost::TestClient client_{{.ring_size = vhost::kMaxRingSize}, [] { sched_yield(); }};
  vhost::GuestRing& ring_ = client_.rings.front();
  std::mt19937_64 random_{std::random_device()()};
  Content random_words_{};
  std::vector<uint32_t> versions_;
  std::vector<bool> is_busy_;
  std::vector<Request> requests_;
  std::vector<uint16_t> free_slots_;
  Histogram latencies_;
  uint64_t error_count_ = 0;
};

int run_load(const LoadOptions& options) {
  absl::StatusOr<FileDescriptor> socket = open_unix_connection(options.socket_path);
  if (!socket.ok()) {
    std::cerr << socket.status().message() << '\n';
    return EXIT_FAILURE;
  }
  prctl(PR_SET_TIMERSLACK, 1);
  Load load(options, *std::move(socket));
  load.write_all_blocks();
  std::cerr << "measuring\n";
  const nlohmann::ordered_json result = load.run();
  std::cout << result << '\n';
  return result["error_count"] == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace remora::bench

int main(int argument_count, char** arguments) {
  remora::bench::LoadOptions options;
  CLI::App application("Verifying 4 KiB load on a vhost-user-blk socket. Overwrites the device.");
  application.option_defaults()->always_capture_default();
  application.add_option("socket", options.socket_path)->required();
  application.add_option("--size-mib", options.size_mib, "Range that is written first, then used")
      ->check(CLI::Range(8, 1 << 20));
  application.add_option("--depth", options.depth, "Most requests in flight")
      ->check(CLI::Range(1U, remora::vhost::kMaxRingSize));
  application.add_option("--read-percent", options.read_percent)->check(CLI::Range(0, 100));
  application.add_option("--rate", options.rate, "Requests per second; 0 is closed loop")
      ->check(CLI::NonNegativeNumber);
  application.add_option("--duration", options.duration_s, "Seconds")->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  return remora::bench::run_load(options);
}
