#pragma once

#include <map>
#include <memory>
#include <set>

#include "node/domain_write_gate.h"
#include "node/metered_device.h"
#include "node/ownership_reporter.h"
#include "node/snapshot_exports.h"
#include "node/throttled_device.h"
#include "replication/attachment/attachment.h"
#include "replication/snapshot/change_counter.h"
#include "replication/snapshot/rollback.h"

namespace remora {

// Returns an empty message if `suspended.state` is malformed.
proto::AttachmentRestartState parse_restart_state(const SuspendedAttachment& suspended);

// One thread's attachments and their sockets, kept in agreement with the volume records: one that a
// record names exists, also after a restart, and one that no record names ends.
class AttachmentTable {
 public:
  // `on_loaded` runs once every attachment that the records named at the start has its socket.
  AttachmentTable(HostContext& host, Exporter& exporter, Callback<void()> on_loaded);

  // `update` has the changes of this host's attachment keys that concern this table's volumes.
  void handle_watch_update(const WatchUpdate& update);
  // Reads the record, linearizably, and reconciles the volume's attachments with it.
  void load_volume(VolumeId id, ResultCallback<metadata::VersionedVolume> done);
  void refresh_volume(VolumeId id);
  // Returns the attachment with `identity`, which is created if it does not exist.
  absl::StatusOr<Attachment*> open_attachment(const proto::Attachment& identity,
                                              const proto::VolumeRecord& record);

  // For a planned restart: every owner stops serving, so that the next daemon's takeovers need not
  // wait for a lease. `done` runs once the records show that, which may be at once or never.
  void release_leases(Callback<void()> done);
  // Lets each owner find its member on a store of this host that has opened.
  void send_heartbeats();

  Attachment* find_attachment(AttachmentId id) const;
  // Returns an attachment of the volume for which `predicate` holds, or null.
  template <class Predicate>
  Attachment* find_attachment(VolumeId volume_id, Predicate predicate) const {
    for (const auto& [id, entry] : entries_) {
      Attachment& attachment = *entry.attachment;
      if (attachment.get_volume_id() == volume_id && predicate(attachment)) return &attachment;
    }
    return nullptr;
  }
  // A read that another host makes through the owner. The default stands for a snapshot or export.
  struct RemoteRead {
    uint64_t offset_bytes = 0;
    uint64_t size_bytes = kMaxVolumeBytes;
    bool is_charged = false;  // To the volume's I/O limits.
    // The writes of closed connections, which it waits for, pass ahead of those limits.
    bool expedites_writes = true;
  };
  // Runs `start`, possibly at once, when the guest's own read would reach the attachment's serving
  // owner. Drops it if there is none by then.
  void admit_read(const Attachment& attachment, const RemoteRead& read,
                  Callback<void(Owner&)> start);
  OwnershipReporter& get_reporter(AttachmentId id) const { return *entries_.at(id).reporter; }
  DomainWriteGate* find_write_gate(AttachmentId id) const {
    return entries_.contains(id) ? entries_.at(id).write_gate.get() : nullptr;
  }
  // These three are null until the caller starts one. It ends with the attachment.
  std::unique_ptr<Rollback>& get_rollback(AttachmentId id) { return entries_.at(id).rollback; }
  std::unique_ptr<Rollback>& get_rollback_verification(AttachmentId id) {
    return entries_.at(id).rollback_verification;
  }
  std::unique_ptr<ChangeCounter>& get_change_counter(AttachmentId id) {
    return entries_.at(id).change_counter;
  }
  const SnapshotExports& get_snapshot_exports() const { return snapshot_exports_; }
  // Empty for an internal attachment.
  ExportAddresses get_addresses(AttachmentId id) const;
  // Zero for an internal or unknown attachment.
  size_t get_connection_count(AttachmentId id) const;
  DomainState get_domain_state(AttachmentId id) const { return exporter_.get_domain_state(id); }
  void fill_report(proto::HostReport& report) const;
  std::vector<proto::AttachedVolume> list_attached_volumes() const;
  GuestCounters sum_counters() const;
  std::vector<proto::AttachmentStatistics> describe_owners() const;
  // Fails with kNotFound unless a guest's attachment here owns the volume.
  absl::StatusOr<proto::AttachmentStatistics> get_activity(const std::string& volume_name) const;

 private:
  struct Entry {
    std::unique_ptr<proto::AttachedVolume> volume;
    std::unique_ptr<Attachment> attachment;
    std::unique_ptr<OwnershipReporter> reporter;
    std::unique_ptr<DomainWriteGate> write_gate;  // Null unless the export is a SwitchoverListener.
    // These three are null for an internal attachment. Each passes requests to the one above.
    std::unique_ptr<ThrottledDevice> device;
    std::unique_ptr<MeteredDevice> meter;
    std::unique_ptr<Export> guest_export;
    std::unique_ptr<Rollback> rollback;
    std::unique_ptr<Rollback> rollback_verification;
    std::unique_ptr<ChangeCounter> change_counter;
    Revision settings_revision = 0;
    bool has_placeholder_name = false;  // And serial: it was opened without a record.
    bool was_unused = false;            // At the previous sweep.
  };

  // Returns the entries of guests' attachments that have an owner, by volume name.
  std::map<std::string_view, const Entry*> list_owning_entries() const;
  proto::AttachmentStatistics describe_entry(const Entry& entry,
                                             GuestCounters::Buckets buckets) const;
  void start_refresh(VolumeId id);
  void confirm_deletion(VolumeId id, const absl::Status& not_found,
                        ResultCallback<metadata::VersionedVolume> done);
  void end_internal_attachments(VolumeId id);
  proto::AttachedVolume find_attached_volume(VolumeId id) const;
  bool has_guest_export(VolumeId id) const;
  bool has_active_suspended_attachment(VolumeId id) const;
  void reconcile_volume(VolumeId id, const absl::StatusOr<metadata::VersionedVolume>& volume);
  // Opens those that `record` names, and those with connections from the previous daemon.
  void open_attachments(const proto::VolumeRecord& record);
  // Opens those of a deleted volume that have connections, so that their requests can fail.
  void open_deleted_attachments(VolumeId volume_id);
  static void apply_settings(Entry& entry, const metadata::VersionedVolume& volume);
  void notify_if_loaded();
  void sweep_entries();

  HostContext& host_;
  Exporter& exporter_;
  Callback<void()> on_loaded_;
  metadata::EventRecorder events_;
  std::set<VolumeId> omitted_volumes_;  // By a recovery, although they have a guest here.
  std::map<AttachmentId, Entry> entries_;
  SnapshotExports snapshot_exports_{host_, exporter_};
  GuestCounters erased_counters_;  // Of the entries that no longer exist.
  // Volumes whose record is being read, and whether it must then be read again.
  std::map<VolumeId, bool> refreshes_;
  std::set<VolumeId> volumes_to_refresh_;  // At the next sweep.
  Timer sweep_timer_;
  Lifetime lifetime_;
};

}  // namespace remora
