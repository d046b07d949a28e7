#include "client/waiting.h"

#include <algorithm>
#include <thread>

#include "os/command_output.h"

namespace remora {
namespace {

// A poll costs the leader milliseconds, and dozens of commands may wait for hours. So the interval
// is a tenth of the time that has passed, within these bounds.
constexpr Duration kMinPollInterval = 200ms;
constexpr Duration kMaxPollInterval = 2s;
constexpr Duration kMinPrintInterval = 1s;

}  // namespace

Duration get_poll_interval(Duration elapsed_time) {
  return std::clamp(elapsed_time / 10, kMinPollInterval, kMaxPollInterval);
}

absl::Status poll_until_done(std::optional<Duration> timeout,
                             absl::FunctionRef<absl::StatusOr<std::string>()> poll) {
  const Instant start = std::chrono::steady_clock::now();
  Instant next_print_time = start;
  std::string printed_progress;
  while (true) {
    absl::StatusOr<std::string> progress = poll();
    if (absl::IsUnavailable(progress.status()) || absl::IsDeadlineExceeded(progress.status())) {
      progress = "waiting for the placement service: " + std::string(progress.status().message());
      next_print_time = start;
    }
    if (!progress.ok() || progress->empty()) return progress.status();
    const Instant now = std::chrono::steady_clock::now();
    if (timeout && now - start >= *timeout) {
      return absl::DeadlineExceededError("timed out: " + *progress);
    }
    if (*progress != printed_progress && now >= next_print_time) {
      print_diagnostic(*progress);
      printed_progress = *progress;
      next_print_time = now + kMinPrintInterval;
    }
    const Duration interval = get_poll_interval(now - start);
    std::this_thread::sleep_for(timeout ? std::min(interval, start + *timeout - now) : interval);
  }
}

}  // namespace remora
