#include "rpc/stream_pair.h"

#include <vector>

namespace remora::rpc {
namespace {

// One direction of a pair. Shared by both ends and by a deferred delivery.
class Pipe : public std::enable_shared_from_this<Pipe> {
 public:
  explicit Pipe(EventLoop& loop) : loop_(loop) {}

  void attach_writer(StreamHandler& handler) { writer_ = &handler; }
  void attach_reader(StreamHandler& handler) {
    reader_ = &handler;
    schedule_delivery();
  }
  void close_writer() {
    writer_ = nullptr;
    is_writer_closed_ = true;
    schedule_delivery();
  }
  void close_reader() { reader_ = nullptr; }

  void write(Bytes bytes) {
    output_.insert(output_.end(), bytes.begin(), bytes.end());
    schedule_delivery();
  }
  size_t get_queued_bytes() const { return output_.size(); }
  bool is_writer_closed() const { return is_writer_closed_; }

  void pause_input() { is_paused_ = true; }
  void resume_input() {
    is_paused_ = false;
    schedule_delivery();
  }

 private:
  void schedule_delivery() {
    if (std::exchange(is_scheduled_, true)) return;
    loop_.defer([self = shared_from_this()] { self->deliver(); });
  }

  void deliver() {
    is_scheduled_ = false;
    // Read first: bytes that the writer adds during this delivery need another before the close.
    const bool is_last_delivery = is_writer_closed_;
    if (reader_ != nullptr && !is_paused_) present_input();
    if (reader_ != nullptr && is_last_delivery) {
      std::exchange(reader_, nullptr)->handle_close(absl::UnavailableError("connection closed"));
    }
  }

  // The reader's view is a separate vector because its handler may cause writes to this pipe.
  void present_input() {
    const bool had_output = !output_.empty();
    if (input_.empty()) {
      input_.swap(output_);
    } else {
      input_.insert(input_.end(), output_.begin(), output_.end());
      output_.clear();
    }
    if (!input_.empty()) {
      const auto consumed_bytes = static_cast<ptrdiff_t>(reader_->handle_input(input_));
      input_.erase(input_.begin(), input_.begin() + consumed_bytes);
    }
    if (had_output && output_.empty() && writer_ != nullptr) writer_->handle_output_drained();
  }

  EventLoop& loop_;
  StreamHandler* writer_ = nullptr;
  StreamHandler* reader_ = nullptr;
  std::vector<std::byte> output_;
  std::vector<std::byte> input_;
  bool is_scheduled_ = false;
  bool is_paused_ = false;
  bool is_writer_closed_ = false;
};

class PipeStream final : public Stream {
 public:
  PipeStream(std::shared_ptr<Pipe> incoming, std::shared_ptr<Pipe> outgoing, PeerIdentity peer)
      : incoming_(std::move(incoming)), outgoing_(std::move(outgoing)), peer_(std::move(peer)) {}
  ~PipeStream() override {
    incoming_->close_reader();
    outgoing_->close_writer();
  }

  void start(StreamHandler& handler) override {
    incoming_->attach_reader(handler);
    outgoing_->attach_writer(handler);
  }
  void write(Bytes bytes) override {
    if (!incoming_->is_writer_closed()) outgoing_->write(bytes);
  }
  size_t get_queued_bytes() const override { return outgoing_->get_queued_bytes(); }
  void pause_input() override { incoming_->pause_input(); }
  void resume_input() override { incoming_->resume_input(); }
  const PeerIdentity& get_peer() const override { return peer_; }

 private:
  std::shared_ptr<Pipe> incoming_;
  std::shared_ptr<Pipe> outgoing_;
  PeerIdentity peer_;
};

}  // namespace

std::pair<std::unique_ptr<Stream>, std::unique_ptr<Stream>> create_stream_pair(
    EventLoop& loop, const PeerIdentity& peer) {
  const auto forward = std::make_shared<Pipe>(loop);
  const auto backward = std::make_shared<Pipe>(loop);
  return {std::make_unique<PipeStream>(backward, forward, peer),
          std::make_unique<PipeStream>(forward, backward, peer)};
}

}  // namespace remora::rpc
