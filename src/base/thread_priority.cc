#include "base/thread_priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>
#include <fstream>
#include <string>
#include <utility>

#include "base/thread_saturation.h"

namespace remora {
namespace {

using std::chrono::nanoseconds;

constexpr nanoseconds kSampleInterval = std::chrono::milliseconds(4);
constexpr int kSaturationPercent = 66;  // Of a core, during one sample.
constexpr nanoseconds kShortTimeSlice = std::chrono::microseconds(100);  // The kernel's minimum.

// struct sched_attr of sched_setattr(2), which glibc 2.36 does not declare.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t runtime_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

constexpr SchedulingAttributes kRealTime{.policy = SCHED_RR, .priority = 1};
constexpr SchedulingAttributes kShortSlice{.runtime_ns = kShortTimeSlice.count()};

// Experiment: REMORA_SCHEDULING has any of the words `normal`, `weight` and `offload`.
bool has_variant(const char* word) {
  const char* text = std::getenv("REMORA_SCHEDULING");
  return text != nullptr && std::string(text).find(word) != std::string::npos;
}

bool try_set_attributes(SchedulingAttributes attributes) {
  attributes.nice = getpriority(PRIO_PROCESS, 0);
  if (has_variant("normal") && attributes.policy == SCHED_RR) return false;
  if (has_variant("weight")) {
    static const bool kIsSet = [] {
      // The kernel accepts one such write in 100 ms.
      for (int attempt = 0; attempt < 100; ++attempt, usleep(50'000)) {
        if (std::ofstream("/proc/self/autogroup") << "-20" << std::flush) return true;
      }
      std::abort();
    }();
    (void)kIsSet;
    attributes.nice = attributes.runtime_ns != 0 ? -20 : 0;
  }
  return syscall(SYS_sched_setattr, 0, &attributes, 0) == 0;
}

}  // namespace

nanoseconds get_processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + nanoseconds(time.tv_nsec);
}

void reset_thread_priority() {
  is_thread_saturated = false;
  const int policy = sched_getscheduler(0);
  if (policy == SCHED_RR || policy == SCHED_OTHER) try_set_attributes({});
}

ElevatedPriority::ElevatedPriority() : is_real_time_permitted_(try_set_attributes(kRealTime)) {
  if (!is_real_time_permitted_) try_set_attributes(kShortSlice);
}

void ElevatedPriority::enforce_budget() {
  static const bool kOffloads = has_variant("offload");
  if (!(is_real_time_permitted_ || kOffloads) || is_suspended_) return;
  const auto now = std::chrono::steady_clock::now();
  if (now - sample_time_ < kSampleInterval) return;
  const nanoseconds processor_time = get_processor_time();
  const bool was_exhausted = budget_.is_exhausted();
  const nanoseconds elapsed_time = now - std::exchange(sample_time_, now);
  const nanoseconds used_time =
      processor_time - std::exchange(sampled_processor_time_, processor_time);
  if (is_real_time_permitted_) budget_.record_usage(elapsed_time, used_time);
  is_thread_saturated =
      !budget_.is_exhausted() && used_time >= elapsed_time / 100 * kSaturationPercent;
  if (budget_.is_exhausted() != was_exhausted)
    try_set_attributes(was_exhausted ? kRealTime : kShortSlice);
}

void ElevatedPriority::set_suspended(bool is_suspended) {
  if (std::exchange(is_suspended_, is_suspended) == is_suspended || !is_real_time_permitted_)
    return;
  is_thread_saturated = false;
  sampled_processor_time_ = get_processor_time();
  try_set_attributes(is_suspended || budget_.is_exhausted() ? kShortSlice : kRealTime);
}

}  // namespace remora
