#include "reactor/stall_detector.h"

#include <cxxabi.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <mutex>

#include "base/thread_priority.h"
#include "reactor/loop_threads.h"

namespace remora {
namespace {

constexpr std::array kCauseNames{"cpu", "blocked", "descheduled"};

std::mutex totals_mutex;
std::vector<StallTotals> totals;  // Consecutive entries for each thread name, as in kCauseNames.

size_t register_thread_name(const std::string& thread_name) {
  const std::scoped_lock lock(totals_mutex);
  const size_t index =
      std::ranges::find(totals, thread_name, &StallTotals::thread_name) - totals.begin();
  if (index == totals.size()) {
    for (const char* cause : kCauseNames) totals.push_back({thread_name, cause});
  }
  return index;
}

// The name of a lambda's type includes the function that defines it.
std::string format_type_name(const std::type_info& type) {
  const std::unique_ptr<char, decltype(&std::free)> name(
      abi::__cxa_demangle(type.name(), nullptr, nullptr, nullptr), std::free);
  return name ? name.get() : type.name();
}

}  // namespace

std::vector<StallTotals> list_stall_totals() {
  const std::scoped_lock lock(totals_mutex);
  return totals;
}

StallDetector::StallDetector(EventLoop& loop, const std::string& thread_name, Duration threshold)
    : loop_(loop),
      thread_name_(thread_name),
      threshold_(thread_name.empty() ? Duration::max() : threshold),
      first_totals_index_(thread_name.empty() ? 0 : register_thread_name(thread_name)) {}

void StallDetector::start_run() {
  if (!thread_name_.empty()) register_loop_thread(thread_name_);
  skip_to(loop_.get_time());
  sample_usage();
}

void StallDetector::finish_handler(const std::type_info& handler) {
  const Instant now = loop_.get_time();
  const Duration duration = now - std::exchange(handler_start_time_, now);
  iteration_.duration += duration;
  if (account_ != nullptr) std::exchange(account_, nullptr)->add_duration(duration);
  ++iteration_.handler_count;
  if (duration <= iteration_.longest_duration) return;
  iteration_.longest_duration = duration;
  iteration_.longest_handler = &handler;
}

void StallDetector::finish_iteration() {
  const Iteration iteration = std::exchange(iteration_, {});
  busy_duration_.store(get_busy_duration() + iteration.duration, std::memory_order_relaxed);
  if (iteration.duration > threshold_) {
    report_stall(iteration);
  } else if (handler_start_time_ - usage_time_ > kUsageSampleInterval) {
    sample_usage();
  }
}

StallDetector::ThreadUsage StallDetector::sample_usage() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  const ThreadUsage previous = std::exchange(
      usage_, {get_processor_time(), usage.ru_nvcsw, usage.ru_minflt + usage.ru_majflt});
  usage_time_ = handler_start_time_;
  return {usage_.cpu_time - previous.cpu_time, usage_.sleep_count - previous.sleep_count,
          usage_.page_fault_count - previous.page_fault_count};
}

void StallDetector::report_stall(const Iteration& iteration) {
  const ThreadUsage usage = sample_usage();
  const Duration cpu_time = std::min(usage.cpu_time, iteration.duration);
  const Duration wait_time = iteration.duration - cpu_time;
  const Cause wait_cause = usage.sleep_count > 0 ? kBlocked : kDescheduled;
  const Cause cause = cpu_time >= wait_time ? kCpu : wait_cause;
  {
    const std::scoped_lock lock(totals_mutex);
    ++totals[first_totals_index_ + cause].stall_count;
    totals[first_totals_index_ + kCpu].duration += cpu_time;
    totals[first_totals_index_ + wait_cause].duration += wait_time;
  }

  LoggedStall& logged = logged_stalls_[cause];
  auto level = spdlog::level::debug;
  if (usage_time_ > logged.time + kLogInterval || iteration.duration > 2 * logged.duration) {
    logged = {usage_time_, iteration.duration};
    level = spdlog::level::info;
  }
  if (!spdlog::should_log(level)) return;
  spdlog::log(level,
              "event loop stall: thread={} duration_us={} cpu_us={} {}_us={} page_fault_count={} "
              "handler_count={} longest_handler_us={} longest_handler={}",
              thread_name_, iteration.duration / 1us, cpu_time / 1us, kCauseNames[wait_cause],
              wait_time / 1us, usage.page_fault_count, iteration.handler_count,
              iteration.longest_duration / 1us, format_type_name(*iteration.longest_handler));
}

}  // namespace remora
