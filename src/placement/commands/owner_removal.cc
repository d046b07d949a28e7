#include "placement/commands/owner_removal.h"

#include <limits>

#include "base/parallel.h"

namespace remora::placement {
namespace {

constexpr Duration kProbeTimeout = 500ms;

}  // namespace

void call_detach(Context context, const proto::VolumeRecord& record, CommandDeadline deadline,
                 Duration timeout, EmptyCallback done) {
  const std::string& host = record.attachment().host();
  auto request = bind_request(context, host, proto::HostDetachRequest(), record, deadline);
  request.set_attachment_id(record.attachment().id());
  context.monitor.call_host(host, rpc::kHostDetach, request, timeout, std::move(done));
}

void end_internal_attachment(Context context, const proto::VolumeRecord& record,
                             Callback<void()> done) {
  const proto::Attachment& attachment = record.attachment();
  if (!attachment.is_internal() || !context.hosts.get_host(attachment.host()).is_up) return done();
  call_detach(context, record, CommandDeadline(context.loop), kOptionalCallTimeout,
              [done = std::move(done)](const auto& /*result*/) mutable { done(); });
}

void probe_host(Context context, const std::string& host, const proto::VolumeRecord& record,
                EmptyCallback done) {
  proto::VolumeRequest request;
  request.set_volume_id(record.id());
  context.monitor.call_host(host, rpc::kAwaitSwitchover, request, kProbeTimeout, std::move(done));
}

void take_over_internally(Context context, const proto::VolumeRecord& record,
                          const proto::Fence& fence, CommandDeadline deadline,
                          StatusCallback done) {
  proto::HostAttachRequest request;
  request.set_is_internal(true);
  request.set_is_forced(fence.hosts().empty());
  request.set_is_deputy(!request.is_forced());
  if (request.is_deputy()) *request.mutable_fence() = fence;
  const std::string& fenced_host =
      request.is_forced() ? record.attachment().host() : fence.hosts(0);
  const auto failure_counts = std::make_shared<AttemptCounts>();
  (*failure_counts)[fenced_host] = std::numeric_limits<uint64_t>::max();
  if (fence.keeps_destination()) (*failure_counts)[record.successor().attachment().host()] = 1;
  const auto probe_member = [&](const proto::Member& member, const auto& finish) {
    const std::string& host = member.host();
    if (failure_counts->contains(host) || !context.hosts.get_host(host).is_up) return finish();
    probe_host(context, host, record, [failure_counts, host, finish](const auto& result) {
      if (!result.ok()) ++(*failure_counts)[host];
      finish();
    });
  };
  run_in_parallel(record.members(), probe_member, [=, done = std::move(done)]() mutable {
    const HostView* host = choose_internal_owner(record, context.hosts, *failure_counts);
    if (host == nullptr) {
      return done(absl::FailedPreconditionError(
          fmt::format("cannot fence host '{}': no other member of volume '{}' is up", fenced_host,
                      record.name())));
    }
    request_ownership(
        context, host->name, rpc::kHostAttach, request, record, deadline, TokenUse::kRequired,
        kAttachTimeout,
        [done = std::move(done)](const auto& result) mutable { done(result.status()); });
  });
}

}  // namespace remora::placement
