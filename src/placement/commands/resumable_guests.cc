#include "placement/commands/resumable_guests.h"

#include "base/parallel.h"
#include "placement/commands/attachment_listing.h"
#include "placement/health/volume_reasons.h"

namespace remora::placement {
namespace {

// A host that is down is exempt. Otherwise an idle volume would block its removal forever.
bool may_resume(const HostView& host, const proto::VolumeAttachments& attachments) {
  if (!attachments.has_source() || attachments.owner().domain().has_written()) return false;
  const proto::VolumeAttachments::Entry& source = attachments.source();
  return source.domain().is_running() ||
         (source.has_connection_count() ? source.connection_count() != 0 : host.is_up);
}

}  // namespace

void check_resumable_guests(Context context, const HostView& host,
                            Callback<void(const proto::HostReadiness&)> done) {
  const auto readiness = std::make_shared<proto::HostReadiness>();
  const auto check_volume = [context, &host, readiness](const auto& entry, const auto& finish) {
    describe_attachments(
        context, *entry.second,
        [&host, readiness, name = entry.second->name(), finish](const auto& attachments) {
          if (!attachments.ok() || may_resume(host, *attachments)) {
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

}  // namespace remora::placement
