// The reads and host calls that the commands which change a volume's owner share.
#pragma once

#include "placement/commands/command_limits.h"
#include "placement/control/context.h"
#include "proto/admin.pb.h"

namespace remora::placement {

using AttachmentCallback = ResultCallback<proto::AttachmentInfo>;
using EmptyCallback = ResultCallback<proto::Empty>;

inline constexpr Duration kHandoverTimeout = 15s;
// For calls whose failure the command can tolerate.
inline constexpr Duration kOptionalCallTimeout = 1s;

// Reads a volume's record for a command, once no failed command can change it any more. A
// destination answers a migration before it updates the record, so if the record has a successor,
// this also waits for any switchover that has begun.
void read_current_volume(Context context, const std::string& name,
                         ResultCallback<VersionedVolume> done);

// Also fails unless the caller may run the command on that record.
void read_permitted_volume(Context context, const std::string& name, const CommandLimits& limits,
                           ResultCallback<VersionedVolume> done);

// Asks the owner in `record` to revoke its preparation. Fails with kAborted if it is too late.
void call_cancel(Context context, const proto::VolumeRecord& record, CommandDeadline deadline,
                 EmptyCallback done);

// Returns a callback that brings the cached record up to date, then calls `done`.
template <class Response>
ResultCallback<Response> reread_before(Context context, VolumeId volume,
                                       ResultCallback<Response> done) {
  return [context, volume, done = std::move(done)](absl::StatusOr<Response> result) mutable {
    context.catalog.read_volume(volume, [result = std::move(result), done = std::move(done)](
                                            const auto&) mutable { done(std::move(result)); });
  };
}

// Makes a request to `host` valid only until `deadline`, and only while the volume has the owner
// and the successor of `record`.
template <class Request>
Request bind_request(Context context, const std::string& host, Request request,
                     const proto::VolumeRecord& record, CommandDeadline deadline) {
  request.set_volume_id(record.id());
  *request.mutable_observed_ownership() = metadata::make_ownership(record);
  *request.mutable_deadline() = context.monitor.convert_deadline(host, deadline);
  return request;
}

template <class Request, class Response>
void call_with_token(Context context, const std::string& host,
                     const rpc::Method<Request, Response>& method, Request request,
                     CommandDeadline deadline, Duration timeout,
                     std::type_identity_t<ResultCallback<Response>> done) {
  auto send = [=](const proto::CommandToken& token, ResultCallback<Response> reply) mutable {
    *request.mutable_token() = token;
    context.monitor.call_host(host, method, request, timeout, std::move(reply));
  };
  context.tokens.call_with_token(deadline, std::move(send), std::move(done));
}

// A token costs a write to etcd. Without one, a host fails with kAborted instead of a swap.
enum class TokenUse : uint8_t { kRequired, kOmitted };

// The client repeats an unavailable command, which is then decided from the new record.
template <class Request>
void request_ownership(Context context, const std::string& host,
                       const rpc::Method<Request, proto::AttachmentInfo>& method, Request request,
                       const proto::VolumeRecord& observed_record, CommandDeadline deadline,
                       TokenUse token_use, Duration timeout,
                       ResultCallback<proto::AttachmentInfo> done) {
  request = bind_request(context, host, std::move(request), observed_record, deadline);
  auto reply = [done = std::move(done)](auto result) mutable {
    if (!absl::IsAborted(result.status())) return done(std::move(result));
    done(absl::UnavailableError(result.status().message()));
  };
  if (token_use == TokenUse::kOmitted)
    return context.monitor.call_host(host, method, request, timeout, std::move(reply));
  call_with_token(context, host, method, std::move(request), deadline, timeout, std::move(reply));
}

// `done` receives true if a member answers with a commit point above `sequence`.
void find_commit_above(Context context, const proto::VolumeRecord& record, uint64_t sequence,
                       Callback<void(bool)> done);
// The same, but also if a member has the record after `sequence`, which may have been acknowledged.
void find_write_above(Context context, const proto::VolumeRecord& record, uint64_t sequence,
                      Callback<void(bool)> done);

}  // namespace remora::placement
