#include "base/thread_priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>
#include <utility>

#include "base/real_time_budget.h"
#include "base/thread_cores.h"

namespace remora {
namespace {

using std::chrono::nanoseconds;

constexpr nanoseconds kMinSampleInterval = std::chrono::microseconds(200);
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

RealTimeBudget process_budget;

bool try_set_attributes(SchedulingAttributes attributes) {
  attributes.nice = getpriority(PRIO_PROCESS, 0);
  return syscall(SYS_sched_setattr, 0, &attributes, 0) == 0;
}

int count_thread_cores() {
  cpu_set_t mask{};
  sched_getaffinity(0, sizeof mask, &mask);
  return std::max(CPU_COUNT(&mask), 1);
}

}  // namespace

nanoseconds get_processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + nanoseconds(time.tv_nsec);
}

void reset_thread_priority() {
  const int policy = sched_getscheduler(0);
  if (policy == SCHED_RR || policy == SCHED_OTHER) try_set_attributes({});
}

ElevatedPriority::ElevatedPriority() : is_real_time_permitted_(try_set_attributes(kRealTime)) {
  if (!is_real_time_permitted_) try_set_attributes(kShortSlice);
}

void ElevatedPriority::enforce_budget(bool has_work) {
  if (!is_real_time_permitted_) return;
  charge_processor_time();
  if (time_on_core_ < (has_work ? kMaxMigrationInterval : kMigrationInterval)) return;
  time_on_core_ = {};
  migrate_thread();
}

void ElevatedPriority::charge_processor_time() {
  const auto now = std::chrono::steady_clock::now();
  if (!has_budget_ && process_budget.is_full(now)) {
    has_budget_ = true;
    update_policy();
  }
  if (is_suspended_ || !has_budget_ || now < next_sample_time_) return;
  const nanoseconds used_time = get_processor_time() - charged_processor_time_;
  if (used_time < kMigrationInterval) {
    next_sample_time_ = now + std::max(kMigrationInterval - used_time, kMinSampleInterval);
    return;
  }
  charged_processor_time_ += used_time;
  has_budget_ = process_budget.consume_time(now, used_time, count_thread_cores());
  time_on_core_ += used_time;
  if (!has_budget_) update_policy();
}

void ElevatedPriority::set_suspended(bool is_suspended) {
  if (std::exchange(is_suspended_, is_suspended) != is_suspended && is_real_time_permitted_)
    update_policy();
}

void ElevatedPriority::update_policy() {
  charged_processor_time_ = get_processor_time();
  time_on_core_ = {};
  try_set_attributes(is_suspended_ || !has_budget_ ? kShortSlice : kRealTime);
}

}  // namespace remora
