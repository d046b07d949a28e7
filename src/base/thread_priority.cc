#include "base/thread_priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>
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

bool try_set_attributes(SchedulingAttributes attributes) {
  attributes.nice = getpriority(PRIO_PROCESS, 0);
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
  if (!is_real_time_permitted_ || is_suspended_) return;
  const auto now = std::chrono::steady_clock::now();
  if (now - sample_time_ < kSampleInterval) return;
  const nanoseconds processor_time = get_processor_time();
  const bool was_exhausted = budget_.is_exhausted();
  const nanoseconds elapsed_time = now - std::exchange(sample_time_, now);
  const nanoseconds used_time =
      processor_time - std::exchange(sampled_processor_time_, processor_time);
  budget_.record_usage(elapsed_time, used_time);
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
