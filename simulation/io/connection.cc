#include "simulation/io/connection.h"

#include "base/check.h"

namespace remora::sim {
namespace {

constexpr Duration kRetransmissionTimeout = 200ms;

void erase_prefix(std::vector<std::byte>& bytes, size_t count) {
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<ptrdiff_t>(count));
}

}  // namespace

class Connection::EndStream final : public Stream {
 public:
  EndStream(std::shared_ptr<Connection> connection, End& end)
      : connection_(std::move(connection)), end_(end) {}
  EndStream(const EndStream&) = delete;
  EndStream& operator=(const EndStream&) = delete;
  ~EndStream() override { connection_->close_end(end_); }

  void start(StreamHandler& handler) override {
    end_.handler = &handler;
    connection_->schedule_notification(end_);
  }
  void write(Bytes bytes) override {
    if (end_.process == nullptr) return;
    end_.output.insert(end_.output.end(), bytes.begin(), bytes.end());
    if (!is_output_held_) connection_->schedule_flush(end_);
  }
  void hold_output(bool is_held) override {
    is_output_held_ = is_held;
    if (!is_held) connection_->schedule_flush(end_);
  }
  size_t get_queued_bytes() const override { return end_.get_queued_bytes(); }
  void pause_input() override { end_.is_input_paused = true; }
  void resume_input() override {
    end_.is_input_paused = false;
    end_.is_resume_pending = true;
    connection_->schedule_notification(end_);
  }
  const PeerIdentity& get_peer() const override { return end_.peer; }
  void detach() override { end_.handler = nullptr; }
  void attach(EventLoop& /*loop*/) override {}

 private:
  std::shared_ptr<Connection> connection_;
  End& end_;
  bool is_output_held_ = false;
};

std::unique_ptr<Stream> Connection::open_client(Process& process) {
  ends_[0].process_name = process.get_name();
  if (!process.is_crashed()) ends_[0].process = &process;
  return std::make_unique<EndStream>(shared_from_this(), ends_[0]);
}

std::unique_ptr<Stream> Connection::open_server(Process& process, PeerIdentity client,
                                                PeerIdentity server) {
  ends_[1].process_name = process.get_name();
  ends_[1].process = &process;
  ends_[1].peer = std::move(client);
  ends_[0].peer = std::move(server);
  schedule_flush(ends_[0]);
  return std::make_unique<EndStream>(shared_from_this(), ends_[1]);
}

void Connection::refuse_client(absl::Status reason) { fail_end(ends_[0], std::move(reason)); }

bool Connection::is_between(const std::string& first, const std::string& second) const {
  return std::minmax(first, second) == std::minmax(ends_[0].process_name, ends_[1].process_name);
}

void Connection::reset_end(const std::string& process_name) {
  fail_end(get_end(process_name), absl::UnavailableError("connection reset"));
}

void Connection::delay_input(const std::string& process_name, Duration delay) {
  Duration& time = get_end(process_name).last_arrival_time;
  time = std::max(time, fabric_.get_scheduler().get_time() + delay);
}

void Connection::retransmit() {
  for (End& end : ends_) {
    if (std::exchange(end.is_arrival_blocked, false)) {
      schedule_arrival(end, end.get_sent_position(), end.is_close_sent);
    }
  }
}

void Connection::handle_crash(const Process& process, CrashKind kind) {
  for (End& end : ends_) {
    if (end.process != &process) continue;
    end.process = nullptr;
    if (kind == CrashKind::kProcess) send_close(end);
  }
}

void Connection::schedule_flush(End& sender) {
  if (sender.process == nullptr || sender.output.empty() || !is_established()) return;
  if (std::exchange(sender.is_flush_scheduled, true)) return;
  sender.process->defer_flush([self = shared_from_this(), &sender] { self->flush_output(sender); });
}

void Connection::flush_output(End& sender) {
  sender.is_flush_scheduled = false;
  if (sender.process == nullptr) return;
  transmit_output(sender);
  if (sender.output.empty() && sender.handler != nullptr) sender.handler->handle_output_drained();
}

void Connection::transmit_output(End& sender) {
  End& receiver = get_opposite(sender);
  const NetworkOptions& options = fabric_.get_options();
  uint64_t position = receiver.get_sent_position();
  const uint64_t end_position = std::min(position + sender.get_queued_bytes(),
                                         receiver.presented_position + options.window_bytes);
  // As in TCP, a sender that does not fit waits for a large part of the window.
  if (end_position < position + std::min(sender.get_queued_bytes(), options.window_bytes / 2) ||
      end_position <= position) {
    return;
  }

  const Bytes bytes =
      Bytes(sender.output).subspan(sender.sent_output_bytes, end_position - position);
  fabric_.get_scheduler().add_to_trace(bytes);
  receiver.input.insert(receiver.input.end(), bytes.begin(), bytes.end());
  sender.sent_output_bytes += bytes.size();
  if (2 * sender.sent_output_bytes >= sender.output.size()) {
    erase_prefix(sender.output, std::exchange(sender.sent_output_bytes, 0));
  }

  const Duration queue_delay = fabric_.enqueue_bytes(sender.process_name, end_position - position);
  if (queue_delay > 0s) delay_input(receiver.process_name, queue_delay);
  Random& random = fabric_.get_scheduler().get_random();
  while (position < end_position) {
    position = random.draw_boolean(options.split_probability)
                   ? position + random.draw_log_uniform(1, end_position - position)
                   : end_position;
    schedule_arrival(receiver, position, false);
  }
}

void Connection::schedule_arrival(End& receiver, uint64_t position, bool is_close) {
  Scheduler& scheduler = fabric_.get_scheduler();
  const Duration delay = fabric_.get_options().latency.draw_delay(scheduler.get_random());
  receiver.last_arrival_time =
      std::max(receiver.last_arrival_time + 1ns, scheduler.get_time() + delay);
  scheduler.schedule(receiver.last_arrival_time - scheduler.get_time(),
                     [self = shared_from_this(), &receiver, position, is_close] {
                       self->handle_arrival(receiver, position, is_close);
                     });
}

void Connection::lose_segment(End& receiver) {
  if (receiver.loss_time) return;
  receiver.loss_time = fabric_.get_scheduler().get_time();
  fabric_.get_scheduler().schedule(
      kRetransmissionTimeout, [self = shared_from_this(), &receiver, time = receiver.loss_time] {
        if (receiver.loss_time == time) self->resend_lost_segment(receiver);
      });
}

void Connection::resend_lost_segment(End& receiver) {
  receiver.loss_time.reset();
  schedule_arrival(receiver, receiver.get_sent_position(), receiver.is_close_sent);
}

void Connection::handle_arrival(End& receiver, uint64_t position, bool is_close) {
  if (receiver.close_reason && receiver.process != nullptr) return;
  if (fabric_.is_blocked(get_opposite(receiver).process_name, receiver.process_name)) {
    receiver.is_arrival_blocked = true;
  } else if (receiver.process == nullptr) {
    send_close(receiver);  // The kernel answers a segment for a closed socket with a reset.
  } else if (fabric_.draw_loss(get_opposite(receiver).process_name, receiver.process_name)) {
    lose_segment(receiver);
  } else if (receiver.loss_time) {
    resend_lost_segment(receiver);
  } else {
    receiver.arrived_position = position;
    if (is_close) receiver.close_reason = absl::UnavailableError("connection closed by peer");
    schedule_notification(receiver);
  }
}

void Connection::schedule_notification(End& receiver) {
  if (receiver.process == nullptr || std::exchange(receiver.is_notification_scheduled, true))
    return;
  receiver.process->post(0s, [self = shared_from_this(), &receiver] {
    receiver.is_notification_scheduled = false;
    self->notify_handler(receiver);
  });
}

void Connection::notify_handler(End& receiver) {
  if (receiver.process == nullptr || receiver.handler == nullptr) return;
  if (!receiver.is_input_paused) present_input(receiver);
  if (receiver.process == nullptr || !receiver.close_reason) return;
  receiver.process = nullptr;
  receiver.handler->handle_close(*receiver.close_reason);
}

void Connection::present_input(End& receiver) {
  const uint64_t seen_position = std::exchange(receiver.is_resume_pending, false)
                                     ? receiver.consumed_position
                                     : receiver.presented_position;
  if (receiver.arrived_position == seen_position) return;
  receiver.presented_position = receiver.arrived_position;
  schedule_flush(get_opposite(receiver));

  const Bytes input = Bytes(receiver.input)
                          .subspan(receiver.consumed_position - receiver.input_position,
                                   receiver.arrived_position - receiver.consumed_position);
  const size_t consumed_bytes = receiver.handler->handle_input(input);
  REMORA_CHECK_LE(consumed_bytes, input.size());
  receiver.consumed_position += consumed_bytes;

  const uint64_t obsolete_bytes = receiver.consumed_position - receiver.input_position;
  if (2 * obsolete_bytes < receiver.input.size()) return;
  erase_prefix(receiver.input, obsolete_bytes);
  receiver.input_position = receiver.consumed_position;
}

void Connection::send_close(End& sender) {
  End& receiver = get_opposite(sender);
  if (receiver.process == nullptr || std::exchange(receiver.is_close_sent, true)) return;
  schedule_arrival(receiver, receiver.get_sent_position(), true);
}

void Connection::close_end(End& end) {
  if (end.process == nullptr) return;
  if (is_established()) transmit_output(end);
  end.process = nullptr;
  send_close(end);
}

void Connection::fail_end(End& end, absl::Status reason) {
  if (end.close_reason) return;
  end.close_reason = std::move(reason);
  schedule_notification(end);
}

}  // namespace remora::sim
