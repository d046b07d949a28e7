#include "simulation/cluster/metadata_loss.h"

#include "base/check.h"
#include "metadata/generation_guard.h"
#include "metadata/keys.h"
#include "metadata/unproven_records.h"
#include "metadata/watermarks.h"
#include "replication/protocol/volume_markers.h"

namespace remora::sim {
namespace {

constexpr Duration kRetryInterval = 200ms;
// A run that meets no fault surveys for a second, and then freezes, seals and writes.
constexpr Duration kMaxRunDuration = 1100ms;
// Exceeds the delay of two checks of the orphan collector.
constexpr Duration kMaxOperatorDelay = 10s;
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
      backup_reader_(process_, key_values_),
      timer_(process_) {}

MetadataLoss::~MetadataLoss() { environment_.etcd.remove_observer(observer_id_); }

void MetadataLoss::check_generation(const KeyValue& change) {
  if (change.key != metadata::kGenerationKey) return;
  const proto::Generation generation = metadata::decode_generation(change).record;
  spdlog::info("generation: {}", generation.ShortDebugString());
  if (!generation.is_frozen()) return check_rebuilt_records(generation);
  freeze_time_ = environment_.scheduler.get_time();
  declared_lost_hosts_ = {generation.running_recovery().lost_hosts().begin(),
                          generation.running_recovery().lost_hosts().end()};
  permit_abandoning_lost_members();
  frozen_revisions_.clear();
  for (const MonitoredVolume* volume : cluster_.monitor.list_revived_volumes()) {
    const VolumeId id(volume->record.id());
    frozen_revisions_[id] = environment_.etcd.read(metadata::get_volume_key(id)).revision;
    // An unfinished recovery may have written the record.
    const Epoch epoch(cluster_.monitor.read_record(*volume).epoch());
    if (metadata::get_generation(epoch) > generation.number()) revived_ids_.insert(id);
  }
  is_partial_ = std::ranges::any_of(declared_lost_hosts_,
                                    [this](const std::string& host) {
                                      return !cluster_.get_host(host).is_lost();
                                    }) ||
                !absent_hosts_.empty();
  if (is_partial_) cluster_.monitor.clear_confirmed_changes();
  if (is_pending_) return;
  environment_.report_violation("intact metadata frozen: cause={}", generation.cause());
}

void MetadataLoss::check_rebuilt_records(const proto::Generation& generation) {
  bool lacks_store = false;
  for (const auto& host : cluster_.hosts) {
    for (const auto& device : host->get_devices()) {
      is_partial_ |= device->has_write_fault_since(freeze_time_);
      lacks_store |=
          host->is_lost() || device->is_damaged() || device->has_failed_since(freeze_time_);
    }
  }
  if (is_partial_ || lacks_store) cluster_.monitor.clear_confirmed_changes();
  cluster_.monitor.check_confirmed_changes();
  for (const MonitoredVolume* volume : cluster_.monitor.list_revived_volumes()) {
    const VolumeId id(volume->record.id());
    if (revived_ids_.insert(id).second && generation.lists_sealed_replicas() &&
        has_surveyed_marker(id))
      environment_.report_violation("recorded deletion undone: volume={}", volume->record.name());
  }
  // A host has failed during the seal.
  if (!generation.lists_sealed_replicas() && !std::exchange(is_partial_, true))
    environment_.record_exemption("recovery reports a failed seal");
  cluster_.monitor.handle_recovery(is_partial_);
  for (const MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
    if (!is_partial_ && volume->record.has_missing_proof() &&
        count_intact_hosts(volume->record) >= kCopyCount) {
      environment_.report_violation("unproven despite three intact members: volume={}",
                                    volume->record.name());
    }
  }
}

bool MetadataLoss::has_surveyed_marker(VolumeId id) const {
  // A rolled-back etcd reuses revisions, and an owner may have served since its change.
  const Revision revision = frozen_revisions_.contains(id) ? frozen_revisions_.at(id) : 0;
  for (const auto& host : cluster_.hosts) {
    if (declared_lost_hosts_.contains(host->get_name())) continue;
    for (const auto& device : host->get_devices()) {
      if (device->get_store() == nullptr || device->is_damaged() ||
          device->has_failed_since(freeze_time_))
        continue;
      for (const DeletedReplica& marker : device->get_store()->get_deleted_replicas()) {
        if (is_volume_marker_id(marker.id, id) && marker.revision > revision) return true;
      }
    }
  }
  return false;
}

void MetadataLoss::schedule_loss(Duration duration) {
  Random& random = environment_.get_random();
  const Duration loss_delay = random.draw_duration(0s, duration / 2);
  if (random.draw_boolean(0.7)) {
    process_.post(random.draw_duration(0s, loss_delay),
                  [this] { backup_ = environment_.etcd.take_backup(); });
  }
  if (random.draw_boolean()) {
    process_.post(random.draw_duration(0s, loss_delay), [this] { back_up_metadata(); });
  }
  if (random.draw_boolean(0.4)) schedule_absences(loss_delay);
  repetition_count_ = random.draw_element({0, 0, 0, 1, 2});
  process_.post(loss_delay, [this] { restore_backup(backup_); });
  process_.post(loss_delay + random.draw_duration(1ms, duration / 3),
                [this, is_killed = random.draw_boolean(0.3)] { start_recovery(is_killed); });
}

void MetadataLoss::back_up_metadata() {
  backup_reader_.read_snapshot([this](const absl::StatusOr<recovery::Snapshot>& snapshot) {
    if (!snapshot.ok() || !recovery::encode_backup(*snapshot).ok()) return;
    ++environment_.counters["command: metadata backup"];
    metadata_backup_ = *snapshot;
  });
}

// The hosts of the first recovery may have been down before the loss, and so have outdated records.
void MetadataLoss::schedule_absences(Duration loss_delay) {
  Random& random = environment_.get_random();
  const Host* present_host = random.draw_element(cluster_.hosts).get();
  for (const auto& entry : cluster_.hosts) {
    Host& host = *entry;
    if (&host != present_host && random.draw_boolean(0.6)) {
      absent_hosts_.insert(host.get_name());
      process_.post(loss_delay - std::min(loss_delay, random.draw_log_uniform(10us, 2s)),
                    [&host] { host.set_absent(true); });
    } else if (random.draw_boolean()) {
      process_.post(random.draw_duration(0s, loss_delay), [&host] { host.set_absent(true); });
      process_.post(loss_delay + 1ms, [&host] { host.set_absent(false); });
    }
  }
}

void MetadataLoss::end_absences() {
  const bool do_all_return = environment_.get_random().draw_boolean(0.7);
  do {
    cluster_.get_host(absent_hosts_.extract(absent_hosts_.begin()).value()).set_absent(false);
  } while (do_all_return && !absent_hosts_.empty());
  schedule_repetition();
}

void MetadataLoss::schedule_repetition() {
  timer_.start(environment_.get_random().draw_log_uniform(1ms, kMaxOperatorDelay),
               [this] { start_recovery(environment_.get_random().draw_boolean(0.2)); });
}

void MetadataLoss::restore_backup(const KeyValueService::Backup& backup) {
  spdlog::info("etcd returns from revision={} to {}", environment_.etcd.get_revision(),
               backup.revision);
  ++environment_.counters[backup.entries.empty() ? "fault: etcd loss" : "fault: etcd rollback"];
  is_pending_ = true;
  accepted_volumes_.clear();
  environment_.etcd.restore_backup(backup);
}

bool MetadataLoss::would_abandon_last_copy() {
  if (environment_.rolled_back_host.empty() || absent_hosts_.empty()) return false;
  std::set<std::string> lost_hosts = environment_.damaged_hosts;
  lost_hosts.insert(absent_hosts_.begin(), absent_hosts_.end());
  std::set<std::string> detectably_lost_hosts = lost_hosts;
  detectably_lost_hosts.erase(environment_.rolled_back_host);
  return std::ranges::any_of(cluster_.monitor.list_live_volumes(), [&](MonitoredVolume* volume) {
    return !volume->durability.has_copy_outside(lost_hosts) &&
           volume->durability.has_copy_outside(detectably_lost_hosts);
  });
}

void MetadataLoss::create_recovery() {
  is_pending_ = true;
  // `--lost` ends a takeover's wait, so it would be the third loss that docs/guarantees.md
  // excludes.
  if (would_abandon_last_copy()) {
    environment_.record_exemption("hosts started to keep a last copy");
    for (const std::string& host : std::exchange(absent_hosts_, {}))
      cluster_.get_host(host).set_absent(false);
  }
  recovery::RecoveryOptions options{.backup = metadata_backup_};
  options.declarations = {.lost_hosts = absent_hosts_, .accepted_volumes = accepted_volumes_};
  for (const auto& host : cluster_.hosts) {
    if (host->is_lost()) options.declarations.lost_hosts.insert(host->get_name());
    // The backup always has the hosts' names, so that the recovery waits for all of them.
    proto::HostRecord record;
    record.set_name(host->get_name());
    record.set_address(kUnusedAddress);
    const std::string key = metadata::get_host_key(host->get_name());
    options.backup.try_emplace(key, KeyValue{key, metadata::encode_value(record), 1});
  }
  if (!has_host_list_) options = {};
  key_values_.get_options() = cluster_.placements.front()->get_key_values().get_options();
  recovery_.emplace(process_, network_, key_values_, std::move(options));
}

bool MetadataLoss::run_partial_recovery(const std::set<std::string>& absent_hosts) {
  absent_hosts_ = absent_hosts;
  create_recovery();
  std::optional<bool> has_succeeded;
  recovery_->start([&](const auto& report) { has_succeeded = report.ok(); });
  std::ignore = cluster_.run_until([&] { return has_succeeded.has_value(); }, 60s);
  recovery_.reset();
  absent_hosts_.clear();
  return has_succeeded.value_or(false);
}

bool MetadataLoss::run_recovery_without_host_list(const std::set<std::string>& absent_hosts) {
  has_host_list_ = false;
  const bool has_succeeded = run_partial_recovery(absent_hosts);
  has_host_list_ = true;
  return has_succeeded;
}

void MetadataLoss::start_recovery(bool is_killed) {
  create_recovery();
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
    return administrator.send_store_command(
        is_damaged ? rpc::kDiscardStore : rpc::kReadmitStore, host->get_name(), report->path(),
        is_damaged || !is_store_verifiable(*host, report->path()));
  }
  // Data is accepted only once the lost stores have been replaced.
  const bool has_unproven_data = std::ranges::any_of(
      cluster_.monitor.list_live_volumes(), [this](const MonitoredVolume* volume) {
        return !metadata::is_data_proven(cluster_.monitor.read_record(*volume));
      });
  if (std::exchange(has_readmitted_store_, false) || has_unproven_data) return start_recovery();
  for (MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
    if (!volume->record.has_missing_proof()) continue;
    const Host& host = *environment_.get_random().draw_element(cluster_.hosts);
    if (host.is_lost() || host.get_name() == volume->record.attachment().host()) continue;
    administrator.send_command(Command::kForcedAttach, *volume, host.get_name());
  }
  // These may fail until the caller, which waits for pending commands, has replaced a lost owner.
  const auto is_due = [this] { return environment_.get_random().draw_boolean(); };
  for (const MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
    if (volume->record.size_bytes() < volume->max_size_bytes && is_due()) {
      administrator.repeat_resize(*volume);
    }
  }
  for (MonitoredVolume* volume : cluster_.monitor.list_revived_volumes()) {
    if (!is_due()) continue;
    const proto::VolumeRecord record = cluster_.monitor.read_record(*volume);
    // Its clones were deleted or flattened before it.
    if (std::ranges::any_of(record.snapshots(), &proto::Snapshot::missing_dependents_digest)) {
      ++environment_.counters["command: recover that gives up clones"];
      accept_volume(record.name());
      return start_recovery();
    }
    const proto::Attachment& attachment = record.attachment();
    if (attachment.id() != 0 && !attachment.is_internal() &&
        !cluster_.get_host(attachment.host()).is_lost()) {
      administrator.send_command(Command::kForcedDetach, *volume, "");
    }
    administrator.force_deletion(*volume);
  }
}

bool MetadataLoss::is_store_verifiable(const Host& host, const std::string& path) const {
  const auto watermark = metadata::decode_watermark(
      environment_.etcd.read(metadata::get_watermark_key(host.get_name())));
  return watermark.ok() && std::ranges::any_of(host.get_devices(), [&](const auto& device) {
           if (device->get_path() != path || device->is_damaged() ||
               device->get_store() == nullptr) {
             return false;
           }
           const uint64_t store_id = device->get_store()->get_watermark().store_id.value();
           const proto::StoreWatermark* entry = metadata::find_store(*watermark, store_id);
           if (entry == nullptr) entry = metadata::find_lost_store(*watermark, store_id);
           return entry != nullptr && entry->boot_count() != 0;
         });
}

size_t MetadataLoss::count_intact_hosts(const proto::VolumeRecord& record) const {
  std::set<std::string> hosts;
  for (const proto::Member& member : record.members()) {
    Device* device = cluster_.get_host(member.host()).find_device(StoreId(member.store_id()));
    if (!member.is_excluded() && device != nullptr && !device->is_damaged() &&
        !device->has_failed_since(freeze_time_) &&
        device->get_store()->find_replica(ReplicaId(member.replica_id())) != nullptr) {
      hosts.insert(member.host());
    }
  }
  return hosts.size();
}

void MetadataLoss::permit_abandoning_lost_members() {
  for (MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
    if (!accepted_volumes_.contains(volume->record.name())) continue;
    for (const proto::Member& member : volume->record.members()) {
      const Host& host = cluster_.get_host(member.host());
      if (host.is_lost() || host.is_storage_damaged()) volume->durability.permit_abandoning(member);
    }
  }
}

// The operator knows which attachments its commands have fenced, and that at most two stores
// are lost.
bool MetadataLoss::accept_current_attachments(const proto::RecoveryReport& report) {
  const size_t previous_count = accepted_volumes_.size();
  const bool may_find_data = std::ranges::any_of(
      report.unsurveyed_hosts(),
      [this](const std::string& host) { return !cluster_.get_host(host).is_lost(); });
  for (const proto::RecoveryReport::UnprovenVolume& entry : report.unproven_volumes()) {
    const bool is_data_current = entry.missing_proof().is_data_current();
    ++environment_.counters[is_data_current ? "record: unproven attachment" : "record: unproven"];
    const MonitoredVolume& volume = cluster_.monitor.get_volume(entry.name());
    if (is_partial_ || (!is_data_current && may_find_data)) continue;
    if (!volume.ownership.is_fenced_by_command(AttachmentId(volume.record.attachment().id()))) {
      accepted_volumes_.insert(entry.name());
    } else if (!is_data_current && !volume.is_unrecoverable) {
      environment_.record_exemption("unproven with a fenced attachment");
      cluster_.monitor.mark_unrecoverable(VolumeId(volume.record.id()));
    }
  }
  return accepted_volumes_.size() > previous_count;
}

void MetadataLoss::finish_recovery(const absl::StatusOr<proto::RecoveryReport>& report) {
  spdlog::info("recovery returned {}",
               report.ok() ? report->ShortDebugString() : report.status().ToString());
  ++environment_.counters[report.ok() ? "command: recover" : "command: recover failed"];
  timer_.cancel();
  const bool needs_retry = !report.ok() || accept_current_attachments(*report) || is_partial_;
  if (!absent_hosts_.empty()) {
    if (report.ok()) ++environment_.counters["command: recover without hosts that return"];
    timer_.start(environment_.get_random().draw_log_uniform(1ms, kMaxOperatorDelay),
                 [this] { end_absences(); });
  } else if (needs_retry) {
    timer_.start(kRetryInterval, [this] { start_recovery(); });
  } else if (repetition_count_ > 0) {
    --repetition_count_;
    schedule_repetition();
  } else {
    is_pending_ = false;
  }
}

}  // namespace remora::sim
