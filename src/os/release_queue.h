// Releases an untrusted client's resources on other threads.
//
// close() can block for as long as the client chooses: on a socket with SO_LINGER, on a Unix socket
// whose queue holds such a socket, or on a FUSE file. The last close of a memory file frees its
// pages.
#pragma once

#include <chrono>
#include <ctime>
#include <deque>
#include <memory>
#include <optional>

#include "base/callback.h"
#include "base/priority_mutex.h"
#include "os/file_descriptor.h"

namespace remora {

// Interrupts the calling thread's system calls once in each millisecond, which ends the wait of a
// lingering socket. Other calls restart.
class LingerInterrupter {
 public:
  LingerInterrupter();
  LingerInterrupter(const LingerInterrupter&) = delete;
  LingerInterrupter& operator=(const LingerInterrupter&) = delete;
  ~LingerInterrupter();

 private:
  std::optional<timer_t> timer_;
};

// Runs its tasks in order and on one thread at a time, so a task that blocks delays no other queue.
// Pending tasks keep the queue alive. Thread-safe.
class ReleaseQueue final : public DescriptorCloser,
                           public std::enable_shared_from_this<ReleaseQueue> {
 public:
  // The queue accepts more, but is_full() tells its users to acquire no further resource.
  static constexpr size_t kMaxTaskCount = 512;

  static std::shared_ptr<ReleaseQueue> create() {
    return std::shared_ptr<ReleaseQueue>(new ReleaseQueue);
  }
  // Waits for the descriptors of all queues, which exec() would otherwise close on its own thread.
  static void wait_for_closes(std::chrono::milliseconds timeout);

  void submit_task(Callback<void()> task);
  void close_descriptor(int descriptor) override;
  bool is_full() const override;

 private:
  ReleaseQueue() = default;
  void run_tasks();

  mutable PriorityMutex mutex_;
  std::deque<Callback<void()>> tasks_;  // The first one is running.
};

// Makes `closer` close the socket of a client, and with it the descriptors that were not received.
void set_client_socket_closer(FileDescriptor& socket, std::shared_ptr<DescriptorCloser> closer);

}  // namespace remora
