#include "base/thread_creation.h"

#include <dlfcn.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <thread>
#include <utility>

// A sanitizer's runtime is part of the program, so RTLD_NEXT would skip its interceptor.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak]] decltype(pthread_create) __interceptor_pthread_create;

namespace remora {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{20};

thread_local bool is_retry_enabled = false;

auto* find_original_pthread_create() {
  if (&__interceptor_pthread_create != nullptr) return &__interceptor_pthread_create;
  return reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, "pthread_create"));
}

}  // namespace

ThreadCreationRetryScope::ThreadCreationRetryScope(bool is_enabled)
    : was_enabled_(std::exchange(is_retry_enabled, is_enabled)) {}
ThreadCreationRetryScope::~ThreadCreationRetryScope() { is_retry_enabled = was_enabled_; }

}  // namespace remora

// Interposes glibc's function.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes,
                              void* (*run_thread)(void*), void* argument) noexcept {
  auto* const create_thread = remora::find_original_pthread_create();
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const int error_number = create_thread(thread, attributes, run_thread, argument);
    if (error_number != EAGAIN || !remora::is_retry_enabled) return error_number;
    if (is_first_attempt)
      spdlog::error("cannot create a thread; retrying. Check TasksMax= and RLIMIT_NPROC");
    std::this_thread::sleep_for(remora::kRetryInterval);
  }
}
