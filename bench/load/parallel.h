// Runs blocking steps on several threads.
#pragma once

#include <absl/status/status.h>

#include <algorithm>
#include <atomic>
#include <functional>
#include <future>
#include <latch>
#include <vector>

namespace remora::bench {

// Calls step(item) for each of `items`, on at most `max_thread_count` threads that begin at the
// same moment. After a failure, no further step begins. Returns a failure if there was one.
template <class Items, class Step>
absl::Status run_in_parallel(Items& items, size_t max_thread_count, Step step) {
  std::vector<std::future<absl::Status>> results(std::min(items.size(), max_thread_count));
  std::latch start(std::ssize(results));
  std::atomic<size_t> next_index = 0;
  for (auto& result : results) {
    result = std::async(std::launch::async, [&] {
      start.arrive_and_wait();
      absl::Status status;
      for (size_t index = next_index++; index < items.size(); index = next_index++) {
        status = std::invoke(step, items[index]);
        if (!status.ok()) next_index = items.size();
      }
      return status;
    });
  }
  absl::Status status;
  for (auto& result : results) status.Update(result.get());
  return status;
}

}  // namespace remora::bench
