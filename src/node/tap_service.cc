#include "node/tap_service.h"

#include "node/commit_tap.h"

namespace remora {
namespace {

constexpr Duration kSweepInterval = 1s;

class TapService {
 public:
  TapService(EventLoop& loop, AttachmentTable& attachments)
      : loop_(loop), attachments_(attachments), sweep_timer_(loop) {}

  void read_tap(const proto::ReadTapRequest& request, rpc::Responder responder) {
    Attachment* attachment = attachments_.find_attachment(
        VolumeId(request.volume_id()), [epoch = Epoch(request.epoch())](Attachment& candidate) {
          const Owner* owner = candidate.get_owner();
          return owner != nullptr && owner->is_serving() &&
                 (epoch == Epoch() || epoch == owner->get_epoch());
        });
    if (attachment == nullptr) {
      return responder.fail(absl::AbortedError("the volume's owner has changed or does not serve"));
    }
    if (request.epoch() != 0)
      return send_records(*attachment->get_owner(), request, std::move(responder));
    // An export shows no state before the opening of its tap.
    attachments_.admit_read(
        *attachment, {}, [this, request, responder = std::move(responder)](Owner& owner) mutable {
          send_records(owner, request, std::move(responder));
        });
  }

 private:
  void send_records(Owner& owner, const proto::ReadTapRequest& request, rpc::Responder responder) {
    CommitTap& tap = open_tap(owner);
    const Sequence commit_point = owner.get_stream().get_commit_point();
    proto::ReadTapResponse response;
    response.set_epoch(owner.get_epoch().value());
    response.set_commit_point(commit_point.value());
    response.set_size_bytes(owner.get_record().size_bytes());
    response.set_is_importing(owner.get_record().is_importing());
    response.set_time_ns(loop_.get_time().time_since_epoch().count());
    if (request.epoch() == 0) {
      tap.add_reader(request.reader_id(), commit_point);
      return responder.reply(response);
    }
    const auto data = tap.read_records(request, response);
    if (!data.ok()) return responder.fail(data.status());
    responder.reply({.body = view_text(response.SerializeAsString()), .data_buffers = *data});
  }

  CommitTap& open_tap(Owner& owner) {
    std::shared_ptr<CommitTap>& tap = taps_[{VolumeId(owner.get_record().id()), owner.get_epoch()}];
    if (tap) return *tap;
    tap = std::make_shared<CommitTap>(loop_);
    owner.set_commit_observer(
        [weak_tap = std::weak_ptr(tap)](const RecordDescriptor& record, const Buffer& data) {
          if (const auto live_tap = weak_tap.lock()) live_tap->add_record(record, data);
        });
    if (!sweep_timer_.is_running()) schedule_sweep();
    return *tap;
  }

  void schedule_sweep() {
    sweep_timer_.start(kSweepInterval, [this] {
      for (const auto& [key, tap] : taps_) tap->drop_idle_readers();
      std::erase_if(taps_, [](const auto& entry) { return !entry.second->has_readers(); });
      if (!taps_.empty()) schedule_sweep();
    });
  }

  EventLoop& loop_;
  AttachmentTable& attachments_;
  std::map<std::pair<VolumeId, Epoch>, std::shared_ptr<CommitTap>> taps_;
  Timer sweep_timer_;
};

}  // namespace

void add_tap_handler(EventLoop& loop, AttachmentTable& attachments, rpc::Server& server) {
  server.add_handler(
      rpc::kReadTap,
      std::bind_front(&TapService::read_tap, std::make_unique<TapService>(loop, attachments)));
}

}  // namespace remora
