#include "placement/expiring_stream.h"

#include "metadata/names.h"
#include "placement/state/command_deadline.h"

namespace remora::placement {
namespace {

class ExpiringStream final : public Stream, private StreamHandler {
 public:
  ExpiringStream(EventLoop& loop, std::unique_ptr<Stream> stream)
      : loop_(loop), stream_(std::move(stream)), timer_(loop) {}

  void start(StreamHandler& handler) override {
    handler_ = &handler;
    restart_timeout();
    stream_->start(*this);
  }
  void write(Bytes bytes) override { stream_->write(bytes); }
  size_t get_queued_bytes() const override { return stream_->get_queued_bytes(); }
  void pause_input() override { stream_->pause_input(); }
  void resume_input() override { stream_->resume_input(); }
  const PeerIdentity& get_peer() const override { return stream_->get_peer(); }
  void detach() override { stream_->detach(); }
  void attach(EventLoop& loop) override { stream_->attach(loop); }

 private:
  size_t handle_input(Bytes input) override {
    if (get_peer().name == metadata::kPlacementName) {
      timer_.cancel();
    } else if (loop_.get_time() < expiry_time_) {
      restart_timeout();
    } else {
      return input.size();  // After a pause, input can precede the timer.
    }
    return handler_->handle_input(input);
  }
  void handle_output_drained() override { handler_->handle_output_drained(); }
  void handle_close(absl::Status reason) override {
    timer_.cancel();
    handler_->handle_close(std::move(reason));
  }

  void restart_timeout() {
    expiry_time_ = loop_.get_time() + kClientTimeout;
    timer_.start(kClientTimeout, [this] {
      handler_->handle_close(absl::DeadlineExceededError("the connection was idle"));
    });
  }

  EventLoop& loop_;
  std::unique_ptr<Stream> stream_;
  StreamHandler* handler_ = nullptr;
  Instant expiry_time_;
  Timer timer_;
};

}  // namespace

std::unique_ptr<Stream> make_expiring_stream(EventLoop& loop, std::unique_ptr<Stream> stream) {
  return std::make_unique<ExpiringStream>(loop, std::move(stream));
}

}  // namespace remora::placement
