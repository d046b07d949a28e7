#pragma once

#include <httplib.h>

#include <chrono>

namespace remora::http {

// An httplib::Server on which no client can hold much memory, or a thread for long. By itself,
// cpp-httplib reads a header of any size, for as long as bytes keep arriving.
class BoundedServer final : public httplib::Server {
 public:
  BoundedServer() {
    set_read_timeout(kSocketTimeoutSeconds);
    set_write_timeout(kSocketTimeoutSeconds);
  }

 private:
  static constexpr size_t kMaxRequestBytes = 32768;
  static constexpr std::chrono::seconds kRequestTimeout{1};
  static constexpr std::chrono::seconds kConnectionTimeout{20};
  static constexpr time_t kSocketTimeoutSeconds = 1;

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

  // Serves one request, because an idle connection would occupy a thread.
  bool process_and_close_socket(int socket) override {
    const bool is_served = httplib::detail::process_client_socket(
        socket, kSocketTimeoutSeconds, 0, kSocketTimeoutSeconds, 0,
        [this](httplib::Stream& stream) {
          BoundedStream bounded_stream(stream);
          bool is_closed = false;
          return process_request(bounded_stream, /*close_connection=*/true, is_closed, nullptr);
        });
    close(socket);
    return is_served;
  }
};

}  // namespace remora::http
