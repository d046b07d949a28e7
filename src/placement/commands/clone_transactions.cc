#include "placement/commands/clone_transactions.h"

#include "base/status_macros.h"
#include "metadata/clones.h"
#include "metadata/generation_guard.h"
#include "metadata/keys.h"
#include "metadata/snapshots.h"
#include "metadata/volume_settings.h"
#include "placement/commands/change_confirmation.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

using VolumeCallback = ResultCallback<VersionedVolume>;

absl::StatusOr<proto::VolumeRecord> make_clone_record(proto::VolumeRecord record,
                                                      const proto::CreateVolumeRequest& request,
                                                      const proto::VolumeRecord& parent) {
  REMORA_ASSIGN_OR_RETURN(*record.mutable_lineage(),
                          metadata::make_lineage(parent, request.parent().name()));
  const proto::Ancestor& snapshot = record.lineage().ancestors(0);
  if (request.size_bytes() == 0) record.set_size_bytes(snapshot.size_bytes());
  REMORA_RETURN_IF_ERROR(metadata::validate_volume_size(record.size_bytes()));
  if (record.size_bytes() >= snapshot.size_bytes()) return record;
  return absl::InvalidArgumentError(
      fmt::format("size_bytes={} is below the {} bytes of snapshot '{}'", record.size_bytes(),
                  snapshot.size_bytes(), snapshot.name()));
}

class CloneCreation : public std::enable_shared_from_this<CloneCreation> {
 public:
  CloneCreation(Context context, const Lifetime& lifetime, proto::CreateVolumeRequest request,
                proto::VolumeRecord record, CommandDeadline deadline, VolumeCallback done)
      : context_(context),
        lifetime_(lifetime),
        request_(std::move(request)),
        record_(std::move(record)),
        deadline_(deadline),
        done_(std::move(done)) {}

  void read_parent() {
    context_.catalog.read_volume(
        request_.parent().volume(), [self = shared_from_this()](const auto& parent) {
          parent.ok() ? self->handle_parent(*parent) : self->done_(parent.status());
        });
  }

 private:
  // The command that created the snapshot may have failed before three hosts stored it.
  void handle_parent(const VersionedVolume& parent) {
    const auto clone = make_clone_record(record_, request_, parent.record);
    if (!clone.ok()) return done_(clone.status());
    if (absl::Status status = deadline_.check(); !status.ok()) return done_(status);
    hold_ = context_.overcommit.reserve_growth(*clone);
    if (!hold_.ok()) return done_(hold_.status());
    parent_ = parent;
    clone_ = *clone;
    confirm_change(context_, lifetime_, parent, ChangeKind::kSnapshotsBase,
                   [self = shared_from_this()](const absl::Status& status) {
                     status.ok() ? self->find_siblings() : self->done_(status);
                   });
  }

  void find_siblings() {
    const proto::Ancestor& snapshot = clone_.lineage().ancestors(0);
    const std::string prefix =
        metadata::get_clone_prefix(snapshot.volume_id(), snapshot.snapshot_id());
    context_.store.read_page(
        prefix, prefix, 1, lifetime_.guard([self = shared_from_this()](const auto& siblings) {
          siblings.ok() ? self->send_transaction(*siblings) : self->done_(siblings.status());
        }));
  }

  // The first clone raises the parent's `snapshots_version`. So a deletion cannot prove a record
  // from before it, which a rollback of etcd may bring back without the clone's key.
  void send_transaction(const std::vector<KeyValue>& siblings) {
    const bool is_first_clone = siblings.empty();
    Transaction transaction = metadata::make_volume_transaction({}, &clone_);
    transaction.conditions.push_back(
        {metadata::get_volume_key(VolumeId(parent_.record.id())), parent_.revision});
    if (is_first_clone) {
      proto::VolumeRecord next = parent_.record;
      next.set_snapshots_version(next.snapshots_version() + 1);
      std::ranges::move(metadata::make_volume_transaction(parent_, &next).puts,
                        std::back_inserter(transaction.puts));
      parent_.record = std::move(next);
    } else {
      transaction.conditions.push_back({siblings.front().key, siblings.front().revision});
    }
    context_.tokens.execute_transaction(
        deadline_, std::move(transaction),
        [self = shared_from_this(),
         is_first_clone](const absl::StatusOr<TransactionResult>& result) {
          if (!result.ok()) {
            return self->done_(absl::UnknownError(
                fmt::format("volume '{}' may or may not have been created: {}", self->clone_.name(),
                            format_status(result.status()))));
          }
          if (result->is_applied) {
            return is_first_clone ? self->confirm_parent(result->revision)
                                  : self->confirm_clone(result->revision);
          }
          result->current.at(1).revision == 0 ? self->read_parent() : self->fail_as_duplicate();
        });
  }

  void fail_as_duplicate() {
    done_(absl::AlreadyExistsError(fmt::format("volume '{}' already exists", record_.name())));
  }

  void confirm_parent(Revision revision) {
    confirm_change(context_, lifetime_, {parent_.record, revision}, ChangeKind::kSnapshots,
                   [self = shared_from_this(), revision](const absl::Status& status) {
                     status.ok() ? self->confirm_clone(revision) : self->done_(status);
                   });
  }

  void confirm_clone(Revision revision) {
    const VersionedVolume clone{clone_, revision};
    context_.catalog.merge_volume(clone);
    confirm_change(context_, lifetime_, clone, ChangeKind::kSettings,
                   [self = shared_from_this(), clone](const absl::Status& status) {
                     status.ok() ? self->done_(clone) : self->done_(status);
                   });
  }

  Context context_;
  const Lifetime& lifetime_;
  const proto::CreateVolumeRequest request_;
  const proto::VolumeRecord record_;
  const CommandDeadline deadline_;
  VolumeCallback done_;
  absl::StatusOr<OvercommitLimit::Hold> hold_;
  VersionedVolume parent_;
  proto::VolumeRecord clone_;
};

// Checks the last of `snapshots` first.
void check_have_no_clones(Context context, const Lifetime& lifetime,
                          std::vector<proto::Ancestor> snapshots, StatusCallback done) {
  if (snapshots.empty()) return done(absl::OkStatus());
  const std::string prefix =
      metadata::get_clone_prefix(snapshots.back().volume_id(), snapshots.back().snapshot_id());
  auto check_keys = [context, &lifetime, snapshots = std::move(snapshots)](
                        const std::vector<KeyValue>& clones, StatusCallback done) mutable {
    if (!clones.empty()) {
      return done(absl::FailedPreconditionError(
          fmt::format("snapshot '{}' has clones, such as '{}'; delete each, or flatten it and "
                      "delete its earlier snapshots",
                      snapshots.back().name(), clones.front().value)));
    }
    snapshots.pop_back();
    check_have_no_clones(context, lifetime, std::move(snapshots), std::move(done));
  };
  context.store.read_page(prefix, prefix, 1,
                          lifetime.guard(on_success(std::move(done), std::move(check_keys))));
}

}  // namespace

void create_clone(Context context, const Lifetime& lifetime,
                  const proto::CreateVolumeRequest& request, const proto::VolumeRecord& record,
                  CommandDeadline deadline, VolumeCallback done) {
  std::make_shared<CloneCreation>(context, lifetime, request, record, deadline, std::move(done))
      ->read_parent();
}

void make_clone_safe_transaction(Context context, const Lifetime& lifetime,
                                 const VersionedVolume& volume, const proto::VolumeRecord* next,
                                 ResultCallback<Transaction> done) {
  Transaction transaction = metadata::make_volume_transaction(volume, next);
  std::vector<proto::Ancestor> snapshots;
  for (const proto::Snapshot& snapshot : volume.record.snapshots()) {
    const auto* kept = next != nullptr ? metadata::find_snapshot(*next, snapshot.id()) : nullptr;
    if (snapshot.deletion_id() == 0 && (kept == nullptr || kept->deletion_id() != 0))
      snapshots.push_back(metadata::make_ancestor(volume.record, snapshot));
  }
  if (snapshots.empty()) return done(std::move(transaction));
  auto check_clones = [=, &lifetime](const KeyValue& generation,
                                     ResultCallback<Transaction> done) mutable {
    if (metadata::decode_generation(generation).record.may_lack_volumes()) {
      return done(absl::FailedPreconditionError(
          fmt::format("snapshot '{}' may have clones that the last `remora metadata recover` could "
                      "not find; start or remove the hosts that it lacked, and repeat the recovery",
                      snapshots.front().name())));
    }
    check_have_no_clones(context, lifetime, snapshots,
                         [transaction, done = std::move(done)](const absl::Status& status) mutable {
                           status.ok() ? done(std::move(transaction)) : done(status);
                         });
  };
  context.store.read(metadata::kGenerationKey,
                     lifetime.guard(on_success(std::move(done), std::move(check_clones))));
}

}  // namespace remora::placement
