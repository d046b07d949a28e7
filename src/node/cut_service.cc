#include "node/cut_service.h"

#include "base/parallel.h"
#include "proto/snapshots.pb.h"

namespace remora {
namespace {

using Step = proto::CutStepRequest;

constexpr Duration kStepTimeout = 2s;

// Cuts several streams at one instant. No stream acknowledges a write after its cut until all have
// been cut, so no write inside the cuts can depend on one outside. The check opens the connections
// beforehand, so a hold lasts one round trip.
class GroupCut : public std::enable_shared_from_this<GroupCut> {
 public:
  GroupCut(HostContext& host, proto::CutStreamsRequest request, rpc::Responder responder)
      : host_(host), request_(std::move(request)), responder_(std::move(responder)) {}

  void run_step(Step::Step step) {
    response_.Clear();
    const auto call_owner = [&](const proto::CutStreamsRequest::Stream& stream,
                                const auto& finish) {
      Step request;
      request.set_volume_id(stream.volume_id());
      request.set_step(step);
      request.set_cut_id(cut_id_);
      request.set_hold_timeout_ms(request_.hold_timeout_ms());
      const auto route = rpc::Route::to_volume(VolumeId(stream.volume_id()));
      host_.channels.share_channel(stream.host(), route)
          ->call(rpc::kRunCutStep, request, kStepTimeout,
                 [this, cut = response_.add_cuts(), finish](const auto& result) {
                   status_.Update(result.status());
                   if (result.ok()) *cut = *result;
                   finish();
                 });
    };
    run_in_parallel(request_.streams(), call_owner,
                    [self = shared_from_this(), step] { self->finish_step(step); });
  }

 private:
  void finish_step(Step::Step step) {
    if (step == Step::STEP_HOLD) return run_step(Step::STEP_FINISH);
    if (!status_.ok()) return responder_.fail(status_);
    step == Step::STEP_CHECK ? run_step(Step::STEP_HOLD) : responder_.reply(response_);
  }

  HostContext& host_;
  const proto::CutStreamsRequest request_;
  rpc::Responder responder_;
  const uint64_t cut_id_ = host_.loop.draw_random();
  proto::CutStreamsResponse response_;
  absl::Status status_;
};

}  // namespace

void add_cut_handlers(HostContext& host, AttachmentTable& attachments, rpc::Server& server) {
  server.add_handler(rpc::kCutStreams, [&host](const auto& request, rpc::Responder responder) {
    std::make_shared<GroupCut>(host, request, std::move(responder))
        ->run_step(request.streams_size() == 1 ? Step::STEP_CUT : Step::STEP_CHECK);
  });
  server.add_handler(rpc::kRunCutStep, [&](const Step& request, rpc::Responder responder) {
    Attachment* attachment = attachments.find_attachment(
        VolumeId(request.volume_id()),
        [](Attachment& other) { return other.get_serving_owner({}).ok(); });
    if (attachment == nullptr) {
      return responder.fail(absl::AbortedError(fmt::format("host {} does not serve volume {:016x}",
                                                           host.host_name, request.volume_id())));
    }
    auto run_step = [request, responder = std::move(responder)](Owner& owner) mutable {
      owner.get_cutter().run_step(request,
                                  [responder = std::move(responder)](const auto& cut) mutable {
                                    cut.ok() ? responder.reply(*cut) : responder.fail(cut.status());
                                  });
    };
    // The hold has chosen the cut, and delays the writes that a barrier would wait for.
    if (request.step() == Step::STEP_FINISH) return run_step(*attachment->get_owner());
    attachments.admit_read(*attachment, {}, std::move(run_step));
  });
}

}  // namespace remora
