#include "rpc/stream_pair.h"

#include <atomic>
#include <mutex>

#include "base/priority_mutex.h"
#include "base/ring_buffer.h"

namespace remora::rpc {
namespace {

class PipeStream;

struct Segment {
  Buffer bytes;
  size_t total_bytes = 0;  // Includes the attached buffers.
};

struct AttachedBuffer {
  uint64_t position = 0;  // The number of bytes that had been written to the stream.
  Buffer buffer;
};

template <class T>
void move_elements(RingBuffer<T>& source, RingBuffer<T>& destination) {
  while (!source.empty()) destination.push_back(source.pop_front());
}

// What one end receives from the other. Shared by both, and by a pending notification.
struct Inbox {
  PriorityMutex mutex;
  RingBuffer<Segment> segments;
  RingBuffer<AttachedBuffer> buffers;
  bool is_peer_closed = false;
  bool is_output_drained = false;
  bool has_long_queue = false;  // Since `segments` was last empty.
  bool is_notification_pending = false;
  // These two are null unless the end is started. Only `loop` may use `stream`.
  EventLoop* loop = nullptr;
  PipeStream* stream = nullptr;
  std::atomic<size_t> queued_bytes = 0;  // Of `segments`. May be read without the mutex.
};

class PipeStream final : public Stream {
 public:
  PipeStream(EventLoop& loop, std::shared_ptr<Inbox> inbox, std::shared_ptr<Inbox> peer_inbox,
             PeerIdentity peer)
      : loop_(&loop),
        inbox_(std::move(inbox)),
        peer_inbox_(std::move(peer_inbox)),
        peer_(std::move(peer)) {}
  PipeStream(const PipeStream&) = delete;
  PipeStream& operator=(const PipeStream&) = delete;

  ~PipeStream() override {
    PipeStream::detach();
    const std::scoped_lock lock(peer_inbox_->mutex);
    peer_inbox_->is_peer_closed = true;
    notify_reader(peer_inbox_);
  }

  void start(StreamHandler& handler) override {
    handler_ = &handler;
    const std::scoped_lock lock(inbox_->mutex);
    inbox_->loop = loop_;
    inbox_->stream = this;
    notify_reader(inbox_);
  }

  void reserve_output(size_t size_bytes) override {
    if (output_.size() - output_end_ >= size_bytes) return;
    flush_output();
    output_ = Buffer(std::max(size_bytes, kPipeSegmentBytes));
    output_begin_ = output_end_ = 0;
  }

  void write(Bytes bytes) override {
    if (bytes.empty()) return;
    reserve_output(bytes.size());
    copy_bytes(bytes, output_.data() + output_end_);
    output_end_ += bytes.size();
    output_position_ += bytes.size();
    unflushed_bytes_ += bytes.size();
    if (std::exchange(is_flush_scheduled_, true)) return;
    loop_->defer(lifetime_.guard([this] {
      is_flush_scheduled_ = false;
      flush_output();
    }));
  }

  bool can_attach_buffers() const override { return true; }

  void attach_buffers(std::span<const Buffer> buffers) override {
    for (const Buffer& buffer : buffers) {
      output_buffers_.push_back({output_position_, buffer});
      unflushed_bytes_ += buffer.size();
    }
    if (unflushed_bytes_ >= kPipeSegmentBytes / 2) flush_output();
  }

  void take_attached_buffers(size_t unconsumed_bytes, std::vector<Buffer>& buffers) override {
    while (!input_buffers_.empty() &&
           input_buffers_.front().position <= input_position_ - unconsumed_bytes) {
      buffers.push_back(input_buffers_.pop_front().buffer);
    }
  }

  size_t get_queued_bytes() const override {
    return unflushed_bytes_ + peer_inbox_->queued_bytes.load(std::memory_order_relaxed);
  }

  void pause_input() override { is_paused_ = true; }

  void resume_input() override {
    is_paused_ = false;
    is_resumed_ = true;
    const std::scoped_lock lock(inbox_->mutex);
    notify_reader(inbox_);
  }

  const PeerIdentity& get_peer() const override { return peer_; }

  void detach() override {
    flush_output();
    is_flush_scheduled_ = false;
    lifetime_.reset();
    loop_ = nullptr;
    const std::scoped_lock lock(inbox_->mutex);
    inbox_->loop = nullptr;
    inbox_->stream = nullptr;
    inbox_->is_notification_pending = false;
  }

  void attach(EventLoop& loop) override { loop_ = &loop; }

 private:
  // The caller holds the mutex. A deferred call is earlier, and a posted one lets other events run.
  void notify_reader(const std::shared_ptr<Inbox>& inbox, bool may_defer = true) {
    EventLoop* const loop = inbox->loop;
    if (loop == nullptr || std::exchange(inbox->is_notification_pending, true)) return;
    auto deliver = [inbox, loop] {
      std::unique_lock lock(inbox->mutex);
      if (inbox->loop != loop) return;
      inbox->is_notification_pending = false;
      inbox->stream->deliver_events(std::move(lock));
    };
    if (!may_defer) return loop->post(std::move(deliver));
    loop == loop_ ? loop->defer(std::move(deliver)) : loop->dispatch(std::move(deliver));
  }

  void flush_output() {
    const size_t size_bytes = output_end_ - output_begin_;
    if (size_bytes == 0) return;
    const size_t total_bytes = std::exchange(unflushed_bytes_, 0);
    Segment segment{output_.slice(std::exchange(output_begin_, output_end_), size_bytes),
                    total_bytes};
    const std::scoped_lock lock(peer_inbox_->mutex);
    peer_inbox_->segments.push_back(std::move(segment));
    move_elements(output_buffers_, peer_inbox_->buffers);
    peer_inbox_->has_long_queue |= (peer_inbox_->queued_bytes += total_bytes) >= kPipeSegmentBytes;
    notify_reader(peer_inbox_);
  }

  // Any call of the handler may destroy this stream, but not the inbox.
  void deliver_events(std::unique_lock<PriorityMutex> lock) {
    bool is_alive = true;
    auto confirm_alive = lifetime_.guard([&] { is_alive = true; });
    const auto run_unlocked = [&](const auto& function) {
      lock.unlock();
      function();
      is_alive = false;
      confirm_alive();
      lock.lock();
      return is_alive;
    };
    if (std::exchange(inbox_->is_output_drained, false) &&
        !run_unlocked([this] { handler_->handle_output_drained(); })) {
      return;
    }
    if (!is_paused_ && std::exchange(is_resumed_, false) && unconsumed_.size() > 0 &&
        !run_unlocked([this] { present_input(std::exchange(unconsumed_, {})); })) {
      return;
    }
    for (size_t delivered_bytes = 0; !is_paused_ && !inbox_->segments.empty();) {
      if (delivered_bytes >= kPipeSegmentBytes / 2)
        return notify_reader(inbox_, /*may_defer=*/false);
      Segment segment = inbox_->segments.pop_front();
      move_elements(inbox_->buffers, input_buffers_);
      inbox_->queued_bytes -= segment.total_bytes;
      delivered_bytes += segment.total_bytes;
      input_position_ += segment.bytes.size();
      const bool is_drained =
          inbox_->segments.empty() && std::exchange(inbox_->has_long_queue, false);
      if (!run_unlocked([&] {
            if (is_drained) report_drain();
            present_input(std::move(segment.bytes));
          })) {
        return;
      }
    }
    if (!std::exchange(inbox_->is_peer_closed, false)) return;
    inbox_->loop = nullptr;
    lock.unlock();
    handler_->handle_close(absl::UnavailableError("connection closed"));
  }

  void report_drain() {
    const std::scoped_lock lock(peer_inbox_->mutex);
    peer_inbox_->is_output_drained = true;
    notify_reader(peer_inbox_);
  }

  void present_input(Buffer input) {
    if (unconsumed_.size() > 0) {
      Buffer joined(unconsumed_.size() + input.size());
      copy_bytes(unconsumed_.bytes(), joined.data());
      copy_bytes(input.bytes(), joined.data() + unconsumed_.size());
      input = std::move(joined);
    }
    auto keep_rest = lifetime_.guard([&](size_t consumed_bytes) {
      const size_t size_bytes = input.size() - consumed_bytes;
      unconsumed_ = size_bytes == 0 ? Buffer() : input.slice(consumed_bytes, size_bytes);
    });
    keep_rest(handler_->handle_input(input.bytes()));
  }

  EventLoop* loop_;
  const std::shared_ptr<Inbox> inbox_;
  const std::shared_ptr<Inbox> peer_inbox_;
  const PeerIdentity peer_;
  StreamHandler* handler_ = nullptr;
  Buffer unconsumed_;
  uint64_t input_position_ = 0;  // Of the end of the presented input.
  RingBuffer<AttachedBuffer> input_buffers_;
  bool is_paused_ = false;
  bool is_resumed_ = false;
  Buffer output_;  // The peer may be reading the bytes before `output_begin_`.
  size_t output_begin_ = 0;
  size_t output_end_ = 0;
  uint64_t output_position_ = 0;
  RingBuffer<AttachedBuffer> output_buffers_;
  size_t unflushed_bytes_ = 0;  // Includes `output_buffers_`.
  bool is_flush_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace

std::pair<std::unique_ptr<Stream>, std::unique_ptr<Stream>> create_stream_pair(
    EventLoop& loop, const PeerIdentity& peer) {
  const auto first = std::make_shared<Inbox>();
  const auto second = std::make_shared<Inbox>();
  return {std::make_unique<PipeStream>(loop, first, second, peer),
          std::make_unique<PipeStream>(loop, second, first, peer)};
}

std::unique_ptr<Stream> connect_to_loop(EventLoop& loop, EventLoop& peer_loop,
                                        const PeerIdentity& peer, Network::AcceptCallback accept) {
  auto [near_end, far_end] = create_stream_pair(loop, peer);
  far_end->detach();
  peer_loop.post([accept = std::move(accept), stream = std::move(far_end)]() mutable {
    accept(std::move(stream));
  });
  return std::move(near_end);
}

}  // namespace remora::rpc
