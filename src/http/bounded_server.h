#pragma once

#include <httplib.h>
#include <netinet/tcp.h>

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <set>

namespace remora::http {

// An httplib::Server on which no client can hold much memory, many descriptors, or a thread for
// long. By itself, cpp-httplib queues any number of connections, and reads a header of any size,
// for as long as bytes keep arriving.
class BoundedServer final : public httplib::Server {
 public:
  explicit BoundedServer(int thread_count) {
    new_task_queue = [thread_count] { return new BoundedPool(thread_count); };
    set_read_timeout(kSocketTimeoutSeconds);
    set_write_timeout(kSocketTimeoutSeconds);
  }

  // Call this after the bind. The kernel then holds each connection until its first byte, so that
  // kRequestTimeout does not include a client's delay before it. That needs a backlog slot for each
  // of a browser's six connections, and cpp-httplib sets five.
  void defer_idle_connections() {
    const int timeout_seconds = kConnectionTimeout.count();
    setsockopt(svr_sock_, IPPROTO_TCP, TCP_DEFER_ACCEPT, &timeout_seconds, sizeof(timeout_seconds));
    ::listen(svr_sock_, kMaxConnectionCount);
  }

  // Ends the current connections, and all later ones, without waiting for their clients.
  void close_connections() {
    const std::scoped_lock lock(mutex_);
    is_closed_ = true;
    for (const int socket : active_sockets_) shutdown(socket, SHUT_RDWR);
  }

 private:
  static constexpr size_t kMaxConnectionCount = 64;
  static constexpr size_t kMaxRequestBytes = 32768;
  static constexpr std::chrono::seconds kRequestTimeout{1};
  static constexpr std::chrono::seconds kConnectionTimeout{20};
  static constexpr time_t kSocketTimeoutSeconds = 1;

  // Blocks the accepting thread at kMaxConnectionCount. Further clients wait in the listen backlog.
  class BoundedPool final : public httplib::ThreadPool {
   public:
    using ThreadPool::ThreadPool;

    void enqueue(std::function<void()> task) override {
      std::unique_lock lock(count_mutex_);
      has_free_slot_.wait(lock, [this] { return task_count_ < kMaxConnectionCount; });
      ++task_count_;
      ThreadPool::enqueue([this, task = std::move(task)] {
        task();
        const std::scoped_lock task_lock(count_mutex_);
        --task_count_;
        has_free_slot_.notify_one();
      });
    }

   private:
    std::mutex count_mutex_;
    std::condition_variable has_free_slot_;
    size_t task_count_ = 0;
  };

  class BoundedStream final : public httplib::Stream {
   public:
    explicit BoundedStream(httplib::Stream& stream) : stream_(stream) {}

    ssize_t read(char* data, size_t size_bytes) override {
      if (read_bytes_ >= kMaxRequestBytes || is_older_than(kRequestTimeout)) return -1;
      const ssize_t result = stream_.read(data, size_bytes);
      if (result > 0) read_bytes_ += result;
      return result;
    }
    ssize_t write(const char* data, size_t size_bytes) override {
      return is_older_than(kConnectionTimeout) ? -1 : stream_.write(data, size_bytes);
    }

    bool is_readable() const override { return stream_.is_readable(); }
    bool is_writable() const override { return stream_.is_writable(); }
    void get_remote_ip_and_port(std::string& ip, int& port) const override {
      stream_.get_remote_ip_and_port(ip, port);
    }
    void get_local_ip_and_port(std::string& ip, int& port) const override {
      stream_.get_local_ip_and_port(ip, port);
    }
    int socket() const override { return stream_.socket(); }

   private:
    bool is_older_than(std::chrono::seconds age) const {
      return std::chrono::steady_clock::now() - start_time_ > age;
    }

    httplib::Stream& stream_;
    const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
    size_t read_bytes_ = 0;
  };

  // Returns false after close_connections().
  bool register_socket(int socket) {
    const std::scoped_lock lock(mutex_);
    active_sockets_.insert(socket);
    return !is_closed_;
  }

  // Serves one request, because an idle connection would occupy a thread.
  bool process_and_close_socket(int socket) override {
    const bool is_served =
        register_socket(socket) &&
        httplib::detail::process_client_socket(
            socket, kSocketTimeoutSeconds, 0, kSocketTimeoutSeconds, 0,
            [this](httplib::Stream& stream) {
              BoundedStream bounded_stream(stream);
              bool is_closed = false;
              return process_request(bounded_stream, /*close_connection=*/true, is_closed, nullptr);
            });
    const std::scoped_lock lock(mutex_);
    active_sockets_.erase(socket);
    close(socket);
    return is_served;
  }

  std::mutex mutex_;
  std::set<int> active_sockets_;
  bool is_closed_ = false;
};

}  // namespace remora::http
