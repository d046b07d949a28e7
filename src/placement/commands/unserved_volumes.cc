#include "placement/commands/unserved_volumes.h"

#include <set>

#include "placement/commands/attachment_commands.h"
#include "placement/commands/volume_sources.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

constexpr Duration kReportTimeout = 2s;

// `owner` counts, since it may be cut off only from the placement service.
bool may_have_quorum(Context context, const proto::VolumeRecord& record, const std::string& owner) {
  std::set<std::string> hosts;
  for (const proto::Member& member : record.members()) {
    if (member.host() == owner || context.hosts.get_host(member.host()).can_serve(member)) {
      hosts.insert(member.host());
    }
  }
  return std::ssize(hosts) >= kCopyCount;
}

void check_host(Context context, const proto::VolumeRecord& record, const std::string& host,
                StatusCallback done) {
  auto handle_report = [context, record, host, done = std::move(done)](
                           const absl::StatusOr<proto::HostReport>& report) mutable {
    if (!report.ok()) {
      if (!may_have_quorum(context, record, host)) return done(absl::OkStatus());
      return done(absl::FailedPreconditionError(fmt::format(
          "volume '{}' may be served by host '{}', which does not answer; fence it with `volume "
          "detach --force`",
          record.name(), host)));
    }
    for (const proto::OwnedVolumeReport& owned : report->owned_volumes()) {
      // The owner of an opened epoch only waits for earlier leases to expire.
      const bool is_serving = owned.has_read_counts() || owned.epoch() == record.opened_epoch();
      if (owned.volume_id() != record.id() || !is_serving) continue;
      return done(absl::FailedPreconditionError(
          fmt::format("volume '{}' is served by host '{}'; stop its guest and detach it",
                      record.name(), host)));
    }
    done(absl::OkStatus());
  };
  context.monitor.call_host(host, rpc::kGetHostReport, {}, kReportTimeout,
                            std::move(handle_report));
}

}  // namespace

void check_unserved(Context context, const proto::VolumeRecord& record, StatusCallback done) {
  // No host acts on an unproven record, and the claim that ends that state changes it.
  if (!has_guest(record) || record.has_missing_proof()) return done(absl::OkStatus());
  check_host(context, record, record.attachment().host(),
             [context, record, done = std::move(done)](const absl::Status& status) mutable {
               if (!status.ok() || !record.has_successor()) return done(status);
               // A successor serves before it updates the record.
               check_host(context, record, record.successor().attachment().host(), std::move(done));
             });
}

void find_salvage_sources(Context context, const std::string& name,
                          ResultCallback<proto::VolumeSources> done) {
  auto reply_if_unserved = [context](const proto::VolumeSources& sources, auto done) {
    check_unserved(context, sources.record(),
                   [sources, done = std::move(done)](const absl::Status& status) mutable {
                     status.ok() ? done(sources) : done(status);
                   });
  };
  find_volume_sources(context, name, on_success(std::move(done), reply_if_unserved));
}

}  // namespace remora::placement
