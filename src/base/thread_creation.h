#pragma once

namespace remora {

// While an instance exists, pthread_create() on its thread retries instead of failing with EAGAIN,
// as it does at a task limit. That covers calls in libraries: RocksDB and cpp-httplib abort after
// such a failure, and gRPC continues without the thread.
class ThreadCreationRetryScope {
 public:
  // The innermost instance decides. A caller that handles the failure passes false.
  explicit ThreadCreationRetryScope(bool is_enabled = true);
  ThreadCreationRetryScope(const ThreadCreationRetryScope&) = delete;
  ThreadCreationRetryScope& operator=(const ThreadCreationRetryScope&) = delete;
  ~ThreadCreationRetryScope();

 private:
  const bool was_enabled_;
};

}  // namespace remora
