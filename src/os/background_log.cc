#include "os/background_log.h"

#include <poll.h>
#include <spdlog/sinks/base_sink-inl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "base/priority_mutex.h"
#include "base/types.h"
#include "base/worker_pool.h"

namespace remora {
namespace {

constexpr size_t kMaxQueuedBytes = kMiB;
// Guests wait for a daemon that restarts.
constexpr int kFlushTimeoutMs = 250;

std::atomic<size_t> queued_bytes;
std::atomic<uint64_t> dropped_line_count;

// Returns false if stderr has failed.
bool write_to_stderr(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written_bytes = write(STDERR_FILENO, text.data(), text.size());
    if (written_bytes >= 0) {
      text.remove_prefix(written_bytes);
    } else if (errno == EAGAIN) {
      pollfd writability{.fd = STDERR_FILENO, .events = POLLOUT};
      poll(&writability, 1, -1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

// spdlog's asynchronous logger cannot be flushed with a timeout, or from a signal handler.
class BackgroundSink final : public spdlog::sinks::base_sink<PriorityMutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (queued_bytes >= kMaxQueuedBytes) {
      ++dropped_line_count;
      ++unreported_line_count_;
      return;
    }
    if (unreported_line_count_ > 0) {
      const std::string report = fmt::format("stderr was blocked: dropped_line_count={}",
                                             std::exchange(unreported_line_count_, 0));
      enqueue_line({message.time, {}, message.logger_name, spdlog::level::warn, report});
    }
    enqueue_line(message);
  }
  void flush_() override {}

  void enqueue_line(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t formatted;
    formatter_->format(message, formatted);
    queued_bytes += formatted.size();
    writer_.submit_task([line = fmt::to_string(formatted)] {
      if (!write_to_stderr(line)) ++dropped_line_count;
      queued_bytes -= line.size();
    });
  }

  uint64_t unreported_line_count_ = 0;
  WorkerPool writer_{"log-writer", 1};
};

}  // namespace

void start_background_log(const std::string& logger_name) {
  // Never destroyed, because its thread may be blocked when the process exits.
  static auto* sink = new spdlog::sink_ptr(std::make_shared<BackgroundSink>());
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(logger_name, *sink));
  std::atexit(flush_background_log);
  std::signal(SIGABRT, [](int signal_number) {
    flush_background_log();
    std::signal(signal_number, SIG_DFL);
    std::raise(signal_number);
  });
}

void flush_background_log() {
  for (int time_ms = 0; time_ms < kFlushTimeoutMs && queued_bytes > 0; ++time_ms) {
    poll(nullptr, 0, 1);
  }
}

uint64_t get_dropped_log_line_count() { return dropped_line_count; }

}  // namespace remora
