#include "placement/commands/resumable_guests.h"

#include "base/parallel.h"
#include "placement/commands/attachment_listing.h"
#include "placement/health/volume_reasons.h"

namespace remora::placement {
namespace {

constexpr Duration kInspectionTimeout = 2s;

// A host that is down is exempt. Otherwise an idle volume would block its removal forever.
bool may_resume(const HostView& host, const proto::VolumeAttachments& attachments) {
  if (!attachments.has_source() || attachments.owner().domain().has_written()) return false;
  const proto::VolumeAttachments::Entry& source = attachments.source();
  return source.domain().is_running() ||
         (source.has_connection_count() ? source.connection_count() != 0 : host.is_up);
}

void check_source(Context context, const HostView& host, const proto::VolumeRecord& record,
                  Callback<void(bool)> done) {
  describe_attachments(context, record,
                       [&host, done = std::move(done)](const auto& attachments) mutable {
                         done(!attachments.ok() || may_resume(host, *attachments));
                       });
}

void check_self_resuming_source(Context context, const HostView& host,
                                const proto::VolumeRecord& record, Callback<void(bool)> done) {
  if (!host.is_up && !host.is_awaiting_poll) return done(false);
  proto::CountConnectionsRequest request;
  request.set_volume_id(record.id());
  request.set_attachment_id(record.predecessor().attachment().id());
  context.monitor.call_host(
      host.name, rpc::kInspectDomain, request, kInspectionTimeout,
      [context, &host, record, done = std::move(done)](const auto& report) mutable {
        if (report.ok() && !report->is_running() && !report->has_started_guest())
          return done(false);
        check_source(context, host, record, std::move(done));
      });
}

void check_sources(Context context, const HostView& host, decltype(check_source)* check,
                   Callback<void(const proto::HostReadiness&)> done) {
  const auto readiness = std::make_shared<proto::HostReadiness>();
  const auto check_volume = [&](const auto& entry, const auto& finish) {
    check(context, host, *entry.second,
          [readiness, name = entry.second->name(), finish](bool can_resume) {
            if (can_resume) {
              add_blocking_volume(*readiness, name,
                                  "its migration's source can still resume on this host");
            }
            finish();
          });
  };
  run_in_parallel(context.catalog.get_volumes_migrated_from(host.name), check_volume,
                  [readiness, done = std::move(done)]() mutable {
                    readiness->set_is_ready(readiness->blocking_volume_count() == 0);
                    done(*readiness);
                  });
}

}  // namespace

void check_resumable_guests(Context context, const HostView& host,
                            Callback<void(const proto::HostReadiness&)> done) {
  check_sources(context, host, check_source, std::move(done));
}

void check_self_resuming_guests(Context context, const HostView& host,
                                Callback<void(const proto::HostReadiness&)> done) {
  check_sources(context, host, check_self_resuming_source, std::move(done));
}

}  // namespace remora::placement
