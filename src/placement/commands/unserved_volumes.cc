#include "placement/commands/unserved_volumes.h"

#include <map>
#include <set>

#include "metadata/generation.h"
#include "metadata/unproven_records.h"
#include "metadata/volume_records.h"
#include "placement/commands/attachment_commands.h"
#include "placement/commands/volume_sources.h"
#include "placement/state/continuation.h"
#include "proto/peer.pb.h"
#include "replication/record/record_changes.h"

namespace remora::placement {
namespace {

constexpr Duration kReportTimeout = 2s;

using Reports = std::map<std::string, absl::StatusOr<proto::HostReport>>;  // By host.

bool may_have_guest(const proto::VolumeRecord& record) {
  // No sealed host acts on an unproven record, and the claim that ends that state changes it.
  if (record.has_missing_proof()) return false;
  const bool is_fencing = has_running_takeover(record) && !record.unfenced_hosts().empty();
  return !is_opened_epoch_closed(record) && (has_guest(record) || is_fencing);
}

class Survey {
 public:
  Survey(const HostTable& hosts, const proto::VolumeRecord& record, const Reports& reports,
         std::optional<Instant> salvage_time, size_t marker_host_count = 0)
      : hosts_(hosts),
        record_(record),
        reports_(reports),
        salvage_time_(salvage_time),
        marker_host_count_(marker_host_count) {}

  absl::Status check_unserved() const {
    const proto::OwnedVolumeReport* blocked_takeover = nullptr;
    for (const auto& [host, report] : reports_) {
      if (!report.ok()) continue;
      for (const proto::OwnedVolumeReport& owned : report->owned_volumes()) {
        if (owned.volume_id() != record_.id()) continue;
        if (!owned.awaited_replica_ids().empty()) blocked_takeover = &owned;
        // The owner of an opened epoch only waits for earlier leases to expire.
        if (!owned.has_read_counts() && owned.epoch() != record_.opened_epoch()) continue;
        if (host == record_.deputy().host()) continue;
        // An owner that has lost its members can neither commit nor detach.
        if (salvage_time_ && owned.is_stalled()) continue;
        return absl::FailedPreconditionError(
            fmt::format("volume '{}' is served by host '{}'; stop its guest and detach it",
                        record_.name(), host));
      }
    }
    // A recovery has sealed the opened epoch, and no later one can open.
    if (blocked_takeover != nullptr && marker_host_count_ >= kCopyCount) return absl::OkStatus();
    // A takeover that is not blocked is about to serve, so its seal is no evidence.
    std::set<std::string> writable_hosts;
    for (const proto::Member& member : record_.members()) {
      const auto* state = find_member_state(blocked_takeover, member);
      if (may_exist(member) && (state == nullptr || !state->has_promised_epoch()))
        writable_hosts.insert(member.host());
    }
    // Only one of a migration's two hosts is the owner.
    const auto given_up_count = std::ranges::count_if(writable_hosts, [this](const auto& host) {
      return !reports_.at(host).ok() && is_given_up(hosts_.get_host(host).report_time);
    });
    if (std::ssize(writable_hosts) - std::max<ptrdiff_t>(given_up_count - 1, 0) < kCopyCount) {
      return absl::OkStatus();
    }
    return absl::FailedPreconditionError(fmt::format(
        "volume '{}' may be served by host '{}', through its members on {}; fence it with `volume "
        "detach --force`. If that cannot finish because hosts are lost for good, first salvage the "
        "volume and then pass --force, or run `host remove` for them",
        record_.name(),
        record_.unfenced_hosts().empty() ? record_.attachment().host() : record_.unfenced_hosts(0),
        fmt::join(writable_hosts, ", ")));
  }

 private:
  bool is_given_up(Instant last_seen_time) const {
    return salvage_time_ && last_seen_time <= *salvage_time_;
  }

  bool may_exist(const proto::Member& member) const {
    const absl::StatusOr<proto::HostReport>& report = reports_.at(member.host());
    const HostView& host = hosts_.get_host(member.host());
    if (!report.ok()) {
      return !is_given_up(host.report_time)
                 ? !host.is_retiring && !host.has_lost(member)
                 : has_guest_on(record_,
                                member.host());  // It may be cut off only from this service.
    }
    const auto store =
        std::ranges::find(report->stores(), member.store_id(), &proto::StoreReport::id);
    const StoreView* view = host.find_store(member);
    const Instant missing_time =
        view == nullptr ? Instant::max() : view->missing_since.value_or(Instant::max());
    return store != report->stores().end() &&
           (store->failure().empty() || (store->is_missing() && !is_given_up(missing_time)));
  }

  const HostTable& hosts_;
  const proto::VolumeRecord& record_;
  const Reports& reports_;
  std::optional<Instant> salvage_time_;
  size_t marker_host_count_;  // See count_marker_hosts().
};

// Counts the hosts on which a member that a takeover needs has a deletion marker. A recovery that
// restores a deleted volume lists such members.
void count_marker_hosts(Context context, const proto::VolumeRecord& record, const Reports& reports,
                        Callback<void(size_t)> done) {
  std::vector<const proto::Member*> members;
  for (const proto::Member& member : record.members()) {
    if (!member.is_excluded() && reports.at(member.host()).ok()) members.push_back(&member);
  }
  if (std::ssize(members) < kCopyCount) return done(0);
  const auto hosts = std::make_shared<std::set<std::string>>();
  const auto inspect_member = [&](const proto::Member* member, const auto& finish) {
    proto::InspectReplicaRequest request;
    *request.mutable_replica() = metadata::make_replica_address(VolumeId(record.id()), *member);
    request.set_reports_deletion(true);
    context.monitor.call_host(member->host(), rpc::kInspectReplica, request, kReportTimeout,
                              [hosts, host = member->host(), finish](const auto& response) {
                                if (response.ok() && response->is_deleted()) hosts->insert(host);
                                finish();
                              });
  };
  run_in_parallel(members, inspect_member,
                  [hosts, done = std::move(done)]() mutable { done(hosts->size()); });
}

}  // namespace

void check_unserved(Context context, const proto::VolumeRecord& record,
                    std::optional<Instant> salvage_time, StatusCallback done) {
  for (const std::string& name : record.missing_proof().awaited_hosts()) {
    const HostView& host = context.hosts.get_host(name);
    if (salvage_time || metadata::is_data_proven(record) || host.is_up || host.is_retiring)
      continue;
    return done(absl::FailedPreconditionError(fmt::format(
        "the recovery did not reach host '{}', so volume '{}' may still be served; first salvage "
        "the volume, or run `host remove` for the hosts that cannot return",
        name, record.name())));
  }
  if (!may_have_guest(record)) return done(absl::OkStatus());
  const auto reports = std::make_shared<Reports>();
  const auto request_report = [&](const std::string& host, const auto& finish) {
    (*reports)[host] = make_unknown_host_error(host);
    if (!context.monitor.is_registered(host)) return finish();
    context.monitor.call_host(host, rpc::kGetHostReport, {}, kReportTimeout,
                              [reports, host, finish](absl::StatusOr<proto::HostReport> report) {
                                (*reports)[host] = std::move(report);
                                finish();
                              });
  };
  auto check_reports = [=, done = std::move(done)]() mutable {
    const absl::Status status =
        Survey(context.hosts, record, *reports, salvage_time).check_unserved();
    const bool is_sealed_by_recovery = metadata::get_generation(Epoch(record.opened_epoch())) <
                                       metadata::get_generation(Epoch(record.epoch()));
    if (status.ok() || !is_sealed_by_recovery) return done(status);
    count_marker_hosts(
        context, record, *reports, [=, done = std::move(done)](size_t count) mutable {
          done(Survey(context.hosts, record, *reports, salvage_time, count).check_unserved());
        });
  };
  run_in_parallel(context.catalog.collect_hosts(record), request_report, std::move(check_reports));
}

void find_salvage_sources(Context context, const std::string& name,
                          ResultCallback<proto::VolumeSources> done) {
  auto reply_if_unserved = [context](const proto::VolumeSources& sources, auto done) {
    check_unserved(context, sources.record(), Instant::max(),
                   [sources, done = std::move(done)](const absl::Status& status) mutable {
                     status.ok() ? done(sources) : done(status);
                   });
  };
  find_volume_sources(context, name, on_success(std::move(done), reply_if_unserved));
}

}  // namespace remora::placement
