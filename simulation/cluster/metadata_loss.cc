#include "simulation/cluster/metadata_loss.h"

#include "base/check.h"
#include "metadata/generation_guard.h"
#include "metadata/keys.h"

namespace remora::sim {
namespace {

constexpr Duration kRetryInterval = 200ms;
// A run that meets no fault surveys for a second, and then freezes, seals and writes.
constexpr Duration kMaxRunDuration = 1100ms;
constexpr const char* kUnusedAddress = "10.0.0.2:7000";

}  // namespace

MetadataLoss::MetadataLoss(Cluster& cluster)
    : cluster_(cluster),
      environment_(cluster.environment),
      process_(environment_.scheduler, "recovery"),
      network_(environment_.fabric, process_, PeerRole::kAdministrator),
      key_values_(environment_.etcd, process_),
      observer_id_(environment_.etcd.add_observer([this](const std::vector<KeyValue>& changes) {
        for (const KeyValue& change : changes) check_generation(change);
      })),
      timer_(process_) {}

MetadataLoss::~MetadataLoss() { environment_.etcd.remove_observer(observer_id_); }

void MetadataLoss::check_generation(const KeyValue& change) {
  if (change.key != metadata::kGenerationKey) return;
  const proto::Generation generation = metadata::decode_generation(change).record;
  spdlog::info("generation: {}", generation.ShortDebugString());
  if (!generation.is_frozen()) return cluster_.monitor.handle_recovery();
  if (is_pending_) return;
  environment_.report_violation("intact metadata frozen: cause={}", generation.cause());
}

void MetadataLoss::schedule_loss(Duration duration) {
  Random& random = environment_.get_random();
  const Duration loss_delay = random.draw_duration(0s, duration / 2);
  if (random.draw_boolean(0.7)) {
    process_.post(random.draw_duration(0s, loss_delay),
                  [this] { backup_ = environment_.etcd.take_backup(); });
  }
  process_.post(loss_delay, [this] { restore_backup(backup_); });
  process_.post(loss_delay + random.draw_duration(1ms, duration / 3),
                [this, is_killed = random.draw_boolean(0.3)] { start_recovery(is_killed); });
}

void MetadataLoss::restore_backup(const KeyValueService::Backup& backup) {
  spdlog::info("etcd returns from revision={} to {}", environment_.etcd.get_revision(),
               backup.revision);
  ++environment_.counters[backup.entries.empty() ? "fault: etcd loss" : "fault: etcd rollback"];
  is_pending_ = true;
  accepted_volumes_.clear();
  environment_.etcd.restore_backup(backup);
}

void MetadataLoss::start_recovery(bool is_killed) {
  is_pending_ = true;
  recovery::RecoveryOptions options;
  options.declarations.accepted_volumes = accepted_volumes_;
  for (const auto& host : cluster_.hosts) {
    if (host->is_lost()) options.declarations.lost_hosts.insert(host->get_name());
    // The backup has only the hosts' names, so that the recovery waits for all of them.
    proto::HostRecord record;
    record.set_name(host->get_name());
    record.set_address(kUnusedAddress);
    const std::string key = metadata::get_host_key(host->get_name());
    options.backup[key] = {key, metadata::encode_value(record), 1};
  }
  key_values_.get_options() = cluster_.placements.front()->get_key_values().get_options();
  recovery_.emplace(process_, network_, key_values_, std::move(options));
  recovery_->start([this](const auto& report) { finish_recovery(report); });
  if (!is_killed) return;
  timer_.start(environment_.get_random().draw_duration(1s, kMaxRunDuration), [this] {
    recovery_.reset();
    finish_recovery(absl::CancelledError("it was killed"));
  });
}

void MetadataLoss::resolve_unseen_stores(Operator& administrator) {
  if (is_pending_ || administrator.get_pending_count() > 0) return;
  for (const auto& host : cluster_.hosts) {
    const auto report = host->find_store_failure("etcd may not list its volumes");
    if (!report) continue;
    const bool is_damaged = report->failure().find("readmit-store") == std::string::npos;
    ++environment_.counters[is_damaged ? "host: unseen store discarded"
                                       : "host: store readmitted after a recovery"];
    has_readmitted_store_ |= !is_damaged;
    return administrator.send_store_command(is_damaged ? rpc::kDiscardStore : rpc::kReadmitStore,
                                            host->get_name(), report->path(),
                                            /*is_forced=*/true);
  }
  if (std::exchange(has_readmitted_store_, false)) return start_recovery();
  for (MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
    if (!volume->record.has_missing_proof()) continue;
    const Host& host = *environment_.get_random().draw_element(cluster_.hosts);
    if (host.is_lost() || host.get_name() == volume->record.attachment().host()) continue;
    administrator.send_command(Command::kForcedAttach, *volume, host.get_name());
  }
}

// The operator knows which attachments its commands have fenced.
bool MetadataLoss::accept_current_attachments(const proto::RecoveryReport& report) {
  const size_t previous_count = accepted_volumes_.size();
  for (const proto::RecoveryReport::UnprovenVolume& entry : report.unproven_volumes()) {
    const bool is_data_current = entry.missing_proof().is_data_current();
    ++environment_.counters[is_data_current ? "record: unproven attachment" : "record: unproven"];
    const MonitoredVolume& volume = cluster_.monitor.get_volume(entry.name());
    if (is_data_current &&
        !volume.ownership.is_fenced_by_command(AttachmentId(volume.record.attachment().id()))) {
      accepted_volumes_.insert(entry.name());
    }
  }
  return accepted_volumes_.size() > previous_count;
}

void MetadataLoss::finish_recovery(const absl::StatusOr<proto::RecoveryReport>& report) {
  spdlog::info("recovery returned {}",
               report.ok() ? report->ShortDebugString() : report.status().ToString());
  ++environment_.counters[report.ok() ? "command: recover" : "command: recover failed"];
  is_pending_ = !report.ok() || accept_current_attachments(*report);
  timer_.cancel();
  if (is_pending_) timer_.start(kRetryInterval, [this] { start_recovery(); });
}

}  // namespace remora::sim
