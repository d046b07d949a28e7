#include "node/attachment_table.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "io/switchover_listener.h"
#include "metadata/keys.h"
#include "metadata/serials.h"
#include "node/absent_volume.h"
#include "node/statistics.h"

namespace remora {
namespace {

constexpr Duration kSweepInterval = 5s;

// The waiter of a prepared attachment also runs when a command expires.
void report_preparation_end(Attachment& attachment, SwitchoverListener& listener) {
  attachment.await_serving([&](const absl::Status& status) {
    if (status.ok() || attachment.is_ended()) return listener.handle_preparation_end();
    report_preparation_end(attachment, listener);
  });
}

void report_preparation(Attachment& attachment, Export& guest_export) {
  auto* listener = dynamic_cast<SwitchoverListener*>(&guest_export);
  if (listener == nullptr) return;
  listener->handle_preparation();
  report_preparation_end(attachment, *listener);
}

}  // namespace

proto::AttachmentRestartState parse_restart_state(const SuspendedAttachment& suspended) {
  proto::AttachmentRestartState state;
  if (!state.ParseFromString(suspended.state)) state.Clear();
  return state;
}

AttachmentTable::AttachmentTable(HostContext& host, Exporter& exporter, Callback<void()> on_loaded)
    : host_(host),
      exporter_(exporter),
      on_loaded_(std::move(on_loaded)),
      events_(host.loop, host.key_values),
      sweep_timer_(host.loop) {
  sweep_entries();
}

void AttachmentTable::handle_watch_update(const WatchUpdate& update) {
  if (update.is_snapshot) {
    for (const auto& [id, entry] : entries_) refresh_volume(entry.attachment->get_volume_id());
    for (const VolumeId id : omitted_volumes_) refresh_volume(id);
    for (const VolumeId id : snapshot_exports_.list_volumes()) refresh_volume(id);
  }
  for (const KeyValue& change : update.changes) {
    if (const auto id = metadata::parse_trailing_id(change.key)) refresh_volume(VolumeId(*id));
  }
  notify_if_loaded();
}

void AttachmentTable::notify_if_loaded() {
  if (on_loaded_ && refreshes_.empty()) std::exchange(on_loaded_, {})();
}

void AttachmentTable::refresh_volume(VolumeId id) {
  const auto [entry, is_new] = refreshes_.try_emplace(id);
  entry->second = true;
  if (is_new) start_refresh(id);
}

void AttachmentTable::start_refresh(VolumeId id) {
  refreshes_[id] = false;
  load_volume(id, [this, id](const absl::StatusOr<metadata::VersionedVolume>& volume) {
    if (absl::IsDataLoss(volume.status())) {
      spdlog::error("{}", volume.status().ToString());
    } else if (!volume.ok() && !absl::IsNotFound(volume.status())) {
      host_.loop.start_timer(host_.loop.get_time() + kRetryDelay,
                             lifetime_.guard([this, id] { start_refresh(id); }));
      return;
    }
    if (refreshes_[id]) return start_refresh(id);
    refreshes_.erase(id);
    notify_if_loaded();
  });
}

void AttachmentTable::load_volume(VolumeId id, ResultCallback<metadata::VersionedVolume> done) {
  metadata::read_volume(
      host_.key_values, id,
      lifetime_.guard([this, id, done = std::move(done)](
                          absl::StatusOr<metadata::VersionedVolume> volume) mutable {
        if (absl::IsNotFound(volume.status())) {
          return confirm_deletion(id, volume.status(), std::move(done));
        }
        reconcile_volume(id, volume);
        done(std::move(volume));
      }));
}

// The guest of an omitted volume waits for a recovery with the volume's hosts. The previous
// daemon's connections stay suspended, unless their attachments had ended.
void AttachmentTable::confirm_deletion(VolumeId id, const absl::Status& not_found,
                                       ResultCallback<metadata::VersionedVolume> done) {
  auto handle_absence = [=, this,
                         done = std::move(done)](const absl::StatusOr<Absence>& absence) mutable {
    if (!absence.ok()) return done(absence.status());
    if (*absence == Absence::kRestored) return load_volume(id, std::move(done));
    const bool is_deleted = *absence == Absence::kDeleted;
    const auto has_guest = [&] {
      return has_guest_export(id) || has_active_suspended_attachment(id);
    };
    if (is_deleted || !has_guest()) {
      open_deleted_attachments(id);
      reconcile_volume(id, not_found);
    } else {
      end_internal_attachments(id);
    }
    // Also for an ended attachment, because the guest of a migration's source may resume.
    if (!is_deleted && has_guest() && omitted_volumes_.insert(id).second)
      spdlog::warn("volume {:016x} has a guest here, but a recovery has omitted it", id);
    done(not_found);
  };
  explain_absence(host_.key_values, find_attached_volume(id),
                  lifetime_.guard(std::move(handle_absence)));
}

// Their heartbeats would keep the members from comparing their replicas with etcd.
void AttachmentTable::end_internal_attachments(VolumeId id) {
  for (auto& [attachment_id, entry] : entries_) {
    if (!entry.guest_export && entry.attachment->get_volume_id() == id)
      entry.attachment->handle_volume_deletion();
  }
}

// Returns the newest record that this daemon or the previous one has read.
proto::AttachedVolume AttachmentTable::find_attached_volume(VolumeId id) const {
  std::vector<proto::AttachedVolume> volumes = list_attached_volumes();
  for (const auto& [attachment_id, suspended] : exporter_.list_suspended_attachments()) {
    volumes.push_back(parse_restart_state(suspended).volume());
  }
  proto::AttachedVolume newest;
  newest.set_id(id.value());
  for (const proto::AttachedVolume& volume : volumes) {
    if (volume.id() == id.value() && volume.revision() > newest.revision()) newest = volume;
  }
  return newest;
}

std::vector<proto::AttachedVolume> AttachmentTable::list_attached_volumes() const {
  std::vector<proto::AttachedVolume> volumes;
  volumes.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) volumes.push_back(*entry.volume);
  return volumes;
}

bool AttachmentTable::has_guest_export(VolumeId id) const {
  return std::ranges::any_of(entries_, [id](const auto& entry) {
    return entry.second.guest_export && entry.second.attachment->get_volume_id() == id;
  });
}

bool AttachmentTable::has_active_suspended_attachment(VolumeId id) const {
  return std::ranges::any_of(exporter_.list_suspended_attachments(), [id](const auto& entry) {
    return entry.second.volume_id == id && parse_restart_state(entry.second).is_active();
  });
}

void AttachmentTable::reconcile_volume(VolumeId id,
                                       const absl::StatusOr<metadata::VersionedVolume>& volume) {
  if (volume.ok() || absl::IsNotFound(volume.status())) omitted_volumes_.erase(id);
  if (volume.ok()) {
    open_attachments(volume->record);
    const absl::StatusOr<bool> has_opened = snapshot_exports_.reconcile_volume(*volume);
    if (!has_opened.ok())
      spdlog::error("volume {}: {}", volume->record.name(), has_opened.status().ToString());
    if (has_opened.value_or(true)) volumes_to_refresh_.insert(id);
  } else if (absl::IsNotFound(volume.status())) {
    exporter_.close_suspended_connections(id);
    snapshot_exports_.close_exports(id);
  }
  for (auto& [attachment_id, entry] : entries_) {
    if (entry.attachment->get_volume_id() != id) continue;
    if (volume.ok()) {
      apply_settings(entry, *volume);
      entry.attachment->reconcile(*volume);
      entry.reporter->handle_record(volume->record);
    }
    if (absl::IsNotFound(volume.status())) entry.attachment->handle_volume_deletion();
  }
}

void AttachmentTable::open_attachments(const proto::VolumeRecord& record) {
  const VolumeId volume_id(record.id());
  const auto open_if_local = [&](const proto::Attachment& identity) {
    if (identity.host() != host_.host_name) return;
    if (const auto attachment = open_attachment(identity, record); !attachment.ok()) {
      spdlog::error("volume {}: {}", record.name(), attachment.status().ToString());
      volumes_to_refresh_.insert(volume_id);
    }
  };
  for (const proto::Attachment* named : metadata::list_attachments(record)) open_if_local(*named);
  for (const auto& [id, suspended] : exporter_.list_suspended_attachments()) {
    if (suspended.volume_id == volume_id) open_if_local(parse_restart_state(suspended).identity());
  }
}

void AttachmentTable::open_deleted_attachments(VolumeId volume_id) {
  for (const auto& [id, suspended] : exporter_.list_suspended_attachments()) {
    if (suspended.volume_id != volume_id) continue;
    proto::VolumeRecord record;
    record.set_id(volume_id.value());
    record.set_name(fmt::format("{:016x}", volume_id));
    record.set_size_bytes(suspended.size_bytes);
    open_attachments(record);
    if (entries_.contains(id)) entries_.at(id).has_placeholder_name = true;
  }
}

void AttachmentTable::apply_settings(Entry& entry, const metadata::VersionedVolume& volume) {
  if (volume.revision > entry.volume->revision())
    *entry.volume = describe_attached_volume(volume.record, volume.revision);
  if (!entry.guest_export || volume.revision <= entry.settings_revision) return;
  if (std::exchange(entry.has_placeholder_name, false)) {
    entry.guest_export->set_name(volume.record.name());
    entry.guest_export->set_serial(metadata::get_serial(volume.record));
    entry.attachment->set_volume_name(volume.record.name());
  }
  // The members learn of a resize from the owner, whose swap may still await etcd's reply.
  const Owner* owner = entry.attachment->get_owner();
  if (owner != nullptr && owner->is_serving() &&
      owner->get_epoch() == Epoch(volume.record.epoch()) &&
      owner->get_record().size_bytes() < volume.record.size_bytes()) {
    return;
  }
  entry.settings_revision = volume.revision;
  entry.device->set_limits(volume.record.limits());
  for (const proto::Attachment* named : metadata::list_attachments(volume.record)) {
    if (named->id() == entry.attachment->get_identity().id() && named->has_vm()) {
      entry.guest_export->restrict_to_domain();
    }
  }
  if (volume.record.size_bytes() <= entry.attachment->get_size_bytes()) return;
  entry.attachment->set_size_bytes(volume.record.size_bytes());
  entry.guest_export->handle_resize();
}

absl::StatusOr<Attachment*> AttachmentTable::open_attachment(const proto::Attachment& identity,
                                                             const proto::VolumeRecord& record) {
  const AttachmentId id(identity.id());
  if (Attachment* attachment = find_attachment(id)) return attachment;
  // An export's destruction reports disconnections, also in this table's destructor.
  auto request_record =
      lifetime_.guard([this, volume_id = VolumeId(record.id())] { refresh_volume(volume_id); });
  Entry entry{
      .volume = std::make_unique<proto::AttachedVolume>(describe_attached_volume(record, 0)),
      .attachment = std::make_unique<Attachment>(
          host_, identity, record, std::move(request_record),
          [this, id](const auto& volume) { apply_settings(entries_.at(id), volume); })};
  entry.reporter = std::make_unique<OwnershipReporter>(*entry.attachment, events_, record);
  if (!identity.is_internal()) {
    entry.device = std::make_unique<ThrottledDevice>(
        host_.loop, *entry.attachment,
        std::bind_front(&Attachment::has_started, entry.attachment.get()));
    entry.device->set_limits(record.limits());
    entry.meter = std::make_unique<MeteredDevice>(host_.loop, *entry.device);
    const auto suspended = exporter_.list_suspended_attachments();
    auto guest_export = exporter_.create_export(host_.loop, record.name(), id, *entry.meter);
    if (!guest_export.ok()) return guest_export.status();
    entry.guest_export = *std::move(guest_export);
    if (auto* listener = dynamic_cast<SwitchoverListener*>(entry.guest_export.get())) {
      entry.write_gate =
          std::make_unique<DomainWriteGate>(host_.loop, *entry.attachment, *listener);
      entry.device->set_pause_query(
          std::bind_front(&DomainWriteGate::get_migration_pause, entry.write_gate.get()));
    }
    entry.guest_export->set_attachment_reader(
        [&attachment = *entry.attachment, &volume = *entry.volume] {
          proto::AttachmentRestartState state = attachment.make_restart_state();
          *state.mutable_volume() = volume;
          return SuspendedAttachment{attachment.get_volume_id(), state.SerializeAsString()};
        });
    entry.guest_export->set_serial(metadata::get_serial(record));
    if (identity.has_vm()) entry.guest_export->restrict_to_domain();
    if (record.attachment().id() != identity.id())
      report_preparation(*entry.attachment, *entry.guest_export);
    if (suspended.contains(id))
      entry.attachment->restore_state(parse_restart_state(suspended.at(id)));
    entry.attachment->set_restart_state_listener(entry.guest_export->create_attachment_listener());
  }
  return entries_.emplace(id, std::move(entry)).first->second.attachment.get();
}

void AttachmentTable::release_leases(Callback<void()> done) {
  const auto release_lease = [](const auto& entry, const auto& finish) {
    Owner* owner = entry.second.attachment->get_owner();
    if (owner == nullptr) return finish();
    owner->release_lease([finish](const absl::Status&) { finish(); });
  };
  run_in_parallel(entries_, release_lease, std::move(done));
}

void AttachmentTable::send_heartbeats() {
  for (const auto& [id, entry] : entries_) {
    Owner* owner = entry.attachment->get_owner();
    if (owner != nullptr && owner->get_epoch() != Epoch()) owner->send_heartbeats();
  }
}

Attachment* AttachmentTable::find_attachment(AttachmentId id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : entry->second.attachment.get();
}

// The read does not enter the guest's queue, where it would outlive the epoch, and pass for a
// request of a guest that has resumed after its migration.
void AttachmentTable::admit_read(const Attachment& attachment, const RemoteRead& read,
                                 Callback<void(Owner&)> start) {
  Entry& entry = entries_.at(AttachmentId(attachment.get_identity().id()));
  auto await_writes = [&entry, read, start = std::move(start)]() mutable {
    entry.attachment->await_repeated_writes(
        read.offset_bytes, read.size_bytes,
        [&entry, start = std::move(start)]() mutable { start(*entry.attachment->get_owner()); });
  };
  if (!entry.guest_export) return await_writes();
  if (read.expedites_writes) entry.device->start_expediting();
  entry.guest_export->await_barriers([&entry, read, next = std::move(await_writes)]() mutable {
    if (read.expedites_writes) entry.device->stop_expediting();
    read.is_charged ? entry.device->admit_read(read.size_bytes, std::move(next)) : next();
  });
}

ExportAddresses AttachmentTable::get_addresses(AttachmentId id) const {
  const Entry& entry = entries_.at(id);
  return entry.guest_export ? entry.guest_export->get_addresses() : ExportAddresses();
}

size_t AttachmentTable::get_connection_count(AttachmentId id) const {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || !entry->second.guest_export) return 0;
  return entry->second.guest_export->get_connection_count();
}

void AttachmentTable::fill_report(proto::HostReport& report) const {
  for (const auto& [id, entry] : entries_) {
    const Owner* owner = entry.attachment->get_owner();
    if (owner != nullptr && owner->get_epoch() != Epoch()) {
      *report.add_owned_volumes() = owner->make_report();
    }
    if (entry.meter && entry.meter->poll_blocked_request(entry.device->has_waiting_request())) {
      report.add_blocked_volume_ids(entry.attachment->get_volume_id().value());
    }
    if (const std::string& host = entry.attachment->get_unrecorded_destination(); !host.empty()) {
      proto::UnrecordedRelease& release = *report.add_unrecorded_releases();
      release.set_volume_id(entry.attachment->get_volume_id().value());
      release.set_destination(host);
    }
  }
  // A suspended guest blocks this host's maintenance too.
  for (const VolumeId id : omitted_volumes_) {
    if (!has_guest_export(id) && has_active_suspended_attachment(id))
      report.add_owned_volumes()->set_volume_id(id.value());
  }
}

GuestCounters AttachmentTable::sum_counters() const {
  GuestCounters total = erased_counters_;
  for (const auto& [id, entry] : entries_) {
    if (entry.meter) total.add_counters(entry.meter->get_counters());
  }
  return total;
}

std::vector<proto::AttachmentStatistics> AttachmentTable::describe_owners() const {
  std::vector<proto::AttachmentStatistics> owners;
  for (const auto& [name, entry] : list_owning_entries()) {
    owners.push_back(describe_entry(*entry, GuestCounters::Buckets::kOmitted));
  }
  return owners;
}

absl::StatusOr<proto::AttachmentStatistics> AttachmentTable::get_activity(
    const std::string& volume_name) const {
  const auto entries = list_owning_entries();
  if (entries.contains(volume_name)) {
    return describe_entry(*entries.at(volume_name), GuestCounters::Buckets::kIncluded);
  }
  return absl::NotFoundError(
      fmt::format("host {} does not own volume '{}'", host_.host_name, volume_name));
}

std::map<std::string_view, const AttachmentTable::Entry*> AttachmentTable::list_owning_entries()
    const {
  std::map<std::string_view, const Entry*> entries;
  for (const auto& [id, entry] : entries_) {
    const Owner* owner = entry.attachment->get_owner();
    if (entry.meter && owner != nullptr) entries[owner->get_record().name()] = &entry;
  }
  return entries;
}

proto::AttachmentStatistics AttachmentTable::describe_entry(const Entry& entry,
                                                            GuestCounters::Buckets buckets) const {
  auto statistics = describe_owner(*entry.attachment->get_owner(), entry.attachment->get_identity(),
                                   host_.loop.get_time());
  *statistics.mutable_guest() = entry.meter->get_counters().make_statistics(buckets);
  return statistics;
}

// A former owner keeps its socket while its guest is connected: QEMU's source flushes after the
// switchover, and an abort resumes the guest on the same connection.
void AttachmentTable::sweep_entries() {
  for (auto iterator = entries_.begin(); iterator != entries_.end();) {
    Entry& entry = iterator->second;
    const bool is_unused = entry.attachment->is_obsolete() &&
                           (!entry.guest_export || entry.guest_export->get_connection_count() == 0);
    const bool is_expired = std::exchange(entry.was_unused, is_unused) && is_unused;
    if (is_expired && entry.meter) erased_counters_.add_counters(entry.meter->get_counters());
    iterator = is_expired ? entries_.erase(iterator) : std::next(iterator);
  }
  snapshot_exports_.erase_unused_exports();
  for (const VolumeId id : std::exchange(volumes_to_refresh_, {})) refresh_volume(id);
  sweep_timer_.start(kSweepInterval, [this] { sweep_entries(); });
}

}  // namespace remora
