#include "placement/commands/clone_transactions.h"

#include "base/status_macros.h"
#include "metadata/clones.h"
#include "metadata/generation_guard.h"
#include "metadata/keys.h"
#include "metadata/snapshots.h"
#include "metadata/volume_settings.h"
#include "placement/commands/change_confirmation.h"
#include "placement/commands/space_admission.h"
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
  CloneCreation(Context context, const Lifetime& lifetime, DependentsWriter& dependents,
                proto::CreateVolumeRequest request, proto::VolumeRecord record,
                CommandDeadline deadline, VolumeCallback done)
      : context_(context),
        lifetime_(lifetime),
        dependents_(dependents),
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
    flatten_hold_ = admit_initial_flatten(context_, clone_);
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

  void send_transaction(const std::vector<KeyValue>& siblings) {
    Transaction transaction = metadata::make_volume_transaction({}, &clone_);
    if (siblings.empty()) {
      proto::VolumeRecord next = parent_.record;
      next.set_snapshots_version(next.snapshots_version() + 1);
      Transaction swap = metadata::make_volume_transaction(parent_, &next);
      transaction.conditions.push_back(swap.conditions.at(0));
      std::ranges::move(swap.puts, std::back_inserter(transaction.puts));
    } else {
      transaction.conditions.push_back({siblings.front().key, siblings.front().revision});
    }
    context_.tokens.execute_transaction(
        deadline_, std::move(transaction),
        [self = shared_from_this()](const absl::StatusOr<TransactionResult>& result) {
          if (!result.ok()) {
            return self->done_(absl::UnknownError(
                fmt::format("volume '{}' may or may not have been created: {}", self->clone_.name(),
                            format_status(result.status()))));
          }
          if (result->is_applied) return self->confirm_clone(result->revision);
          result->current.at(1).revision == 0 ? self->read_parent() : self->fail_as_duplicate();
        });
  }

  void fail_as_duplicate() {
    done_(absl::AlreadyExistsError(fmt::format("volume '{}' already exists", record_.name())));
  }

  void confirm_clone(Revision revision) {
    const VersionedVolume clone{clone_, revision};
    context_.catalog.merge_volume(clone);
    confirm_change(context_, lifetime_, clone, ChangeKind::kSettings,
                   [self = shared_from_this(), clone](const absl::Status& status) {
                     status.ok() ? self->protect_parent(clone) : self->done_(status);
                   });
  }

  // The parent's volume is a dependent of the earlier ancestors already.
  void protect_parent(const VersionedVolume& clone) {
    dependents_.store_dependents(
        VolumeId(parent_.record.id()), clone.revision,
        [self = shared_from_this(), clone](const absl::Status& status) {
          if (status.ok()) return self->done_(clone);
          self->done_(absl::UnknownError(fmt::format(
              "volume '{}' was created, but the hosts of '{}' have not stored it as a clone: {}",
              clone.record.name(), self->parent_.record.name(), std::string(status.message()))));
        });
  }

  Context context_;
  const Lifetime& lifetime_;
  DependentsWriter& dependents_;
  const proto::CreateVolumeRequest request_;
  const proto::VolumeRecord record_;
  const CommandDeadline deadline_;
  VolumeCallback done_;
  absl::StatusOr<OvercommitLimit::Hold> hold_;
  GrowthAccount::Hold flatten_hold_;
  VersionedVolume parent_;
  proto::VolumeRecord clone_;
};

absl::Status make_dependent_error(const proto::Ancestor& snapshot, const std::string& clone_name) {
  return absl::FailedPreconditionError(
      fmt::format("snapshot '{}' has clones, such as '{}'; delete each, or flatten it and delete "
                  "its earlier snapshots",
                  snapshot.name(), clone_name));
}

// Reads the cached dependents above `previous_id`. Only a direct clone has a key, and a flatten of
// version 0.5.0 could release a parent that an indirect one needs.
void check_cached_dependents(Context context, const proto::Ancestor& snapshot, uint64_t previous_id,
                             StatusCallback done) {
  const uint64_t id =
      context.catalog.get_dependents().find_next_dependent(snapshot.snapshot_id(), previous_id);
  if (id == 0) return done(absl::OkStatus());
  context.catalog.read_volume(VolumeId(id), [=, done = std::move(done)](const auto& clone) mutable {
    if (!clone.ok() && !absl::IsNotFound(clone.status())) return done(clone.status());
    if (clone.ok() && metadata::find_required_parent(clone->record) != nullptr)
      return done(make_dependent_error(snapshot, clone->record.name()));
    check_cached_dependents(context, snapshot, id, std::move(done));
  });
}

// `snapshots` are of one volume, by descending id. `next_clone` is the key that the last read has
// found. That read covers every snapshot up to the key, so a volume without clones needs only one.
void check_have_no_clones(Context context, const Lifetime& lifetime,
                          std::vector<proto::Ancestor> snapshots, const KeyValue& next_clone,
                          StatusCallback done) {
  if (snapshots.empty()) return done(absl::OkStatus());
  const proto::Ancestor snapshot = snapshots.back();
  const std::string prefix =
      metadata::get_clone_prefix(snapshot.volume_id(), snapshot.snapshot_id());
  if (next_clone.key < prefix) {
    const std::string volume_prefix = prefix.substr(0, prefix.rfind('/', prefix.size() - 2) + 1);
    auto check_page = [=, &lifetime, snapshots = std::move(snapshots)](
                          const std::vector<KeyValue>& page, StatusCallback done) mutable {
      const KeyValue end{.key = volume_prefix + '\xff'};
      check_have_no_clones(context, lifetime, std::move(snapshots),
                           page.empty() ? end : page.front(), std::move(done));
    };
    return context.store.read_page(
        volume_prefix, prefix, 1,
        lifetime.guard(on_success(std::move(done), std::move(check_page))));
  }
  if (next_clone.key.starts_with(prefix))
    return done(make_dependent_error(snapshot, next_clone.value));
  snapshots.pop_back();
  auto check_others = [context, &lifetime, snapshots = std::move(snapshots), next_clone,
                       done = std::move(done)](const absl::Status& status) mutable {
    if (!status.ok()) return done(status);
    check_have_no_clones(context, lifetime, std::move(snapshots), next_clone, std::move(done));
  };
  check_cached_dependents(context, snapshot, 0, std::move(check_others));
}

absl::Status make_missing_dependents_error(const proto::VolumeRecord& record,
                                           const proto::Snapshot& snapshot) {
  return absl::FailedPreconditionError(fmt::format(
      "snapshot '{}' had clones that the last `remora metadata recover` did not find; start all "
      "hosts and repeat the recovery, with `--accept-unproven {}` if those clones are gone for "
      "good",
      metadata::format_snapshot_name(record.name(), snapshot.name()), record.name()));
}

}  // namespace

void create_clone(Context context, const Lifetime& lifetime, DependentsWriter& dependents,
                  const proto::CreateVolumeRequest& request, const proto::VolumeRecord& record,
                  CommandDeadline deadline, VolumeCallback done) {
  std::make_shared<CloneCreation>(context, lifetime, dependents, request, record, deadline,
                                  std::move(done))
      ->read_parent();
}

void make_clone_safe_transaction(Context context, const Lifetime& lifetime,
                                 const VersionedVolume& volume, const proto::VolumeRecord* next,
                                 ResultCallback<Transaction> done) {
  Transaction transaction = metadata::make_volume_transaction(volume, next);
  std::vector<proto::Ancestor> snapshots;
  for (const proto::Snapshot& snapshot : volume.record.snapshots()) {
    const auto* kept = next != nullptr ? metadata::find_snapshot(*next, snapshot.id()) : nullptr;
    if (snapshot.deletion_id() != 0 || (kept != nullptr && kept->deletion_id() == 0)) continue;
    if (snapshot.missing_dependents_digest() != 0)
      return done(make_missing_dependents_error(volume.record, snapshot));
    snapshots.push_back(metadata::make_ancestor(volume.record, snapshot));
  }
  if (snapshots.empty()) return done(std::move(transaction));
  std::ranges::sort(snapshots, std::greater(), &proto::Ancestor::snapshot_id);
  auto check_clones = [=, &lifetime](const KeyValue& generation,
                                     ResultCallback<Transaction> done) mutable {
    if (metadata::decode_generation(generation).record.may_lack_volumes()) {
      return done(absl::FailedPreconditionError(
          fmt::format("snapshot '{}' may have clones that the last `remora metadata recover` could "
                      "not find; start or remove the hosts that it lacked, and repeat the recovery",
                      snapshots.front().name())));
    }
    check_have_no_clones(context, lifetime, snapshots, {},
                         [transaction, done = std::move(done)](const absl::Status& status) mutable {
                           status.ok() ? done(std::move(transaction)) : done(status);
                         });
  };
  context.store.read(metadata::kGenerationKey,
                     lifetime.guard(on_success(std::move(done), std::move(check_clones))));
}

}  // namespace remora::placement
