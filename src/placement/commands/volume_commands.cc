#include "placement/commands/volume_commands.h"

#include "base/status_macros.h"
#include "metadata/dependents.h"
#include "metadata/generation.h"
#include "metadata/generation_guard.h"
#include "metadata/keys.h"
#include "metadata/labels.h"
#include "metadata/names.h"
#include "metadata/read_transaction.h"
#include "metadata/serials.h"
#include "metadata/snapshots.h"
#include "metadata/unproven_records.h"
#include "metadata/volume_settings.h"
#include "placement/commands/attachment_commands.h"
#include "placement/commands/change_confirmation.h"
#include "placement/commands/clone_transactions.h"
#include "placement/commands/unserved_volumes.h"
#include "placement/commands/volume_fence.h"
#include "placement/commands/volume_inspection.h"
#include "placement/commands/volume_listing.h"
#include "placement/commands/volume_sources.h"
#include "placement/commands/volume_update.h"
#include "placement/commands/volume_verification.h"
#include "placement/health/volume_diagnosis.h"
#include "placement/health/volume_health.h"
#include "placement/planning/initial_members.h"
#include "placement/state/continuation.h"
#include "replication/record/record_changes.h"

namespace remora::placement {
namespace {

constexpr int kMaxCreationAttempts = 3;
// An internal owner can change the record between the read and the deletion.
constexpr int kMaxDeletionAttempts = 8;

absl::Status validate_request(Context context, const proto::CreateVolumeRequest& request) {
  REMORA_RETURN_IF_ERROR(metadata::validate_io_limits(request.limits()));
  REMORA_RETURN_IF_ERROR(metadata::change_labels({}, request.labels(), {}).status());
  if (context.catalog.get_volumes_by_name().size() >= metadata::kMaxVolumeCount) {
    return absl::ResourceExhaustedError(
        fmt::format("the cluster has reached its limit of {} volumes", metadata::kMaxVolumeCount));
  }
  return metadata::validate_volume_name(request.name());
}

// Only a volume without a stored serial can have another's name as its serial. No such volume is
// created any more, so the cache has them all.
bool is_name_a_serial(const VolumeCatalog& catalog, const std::string& name) {
  if (name.size() != metadata::kMaxSerialBytes) return false;
  const auto& volumes = catalog.get_volumes_by_name();
  for (auto entry = volumes.upper_bound(name);
       entry != volumes.end() && entry->first.starts_with(name); ++entry) {
    if (catalog.find_volume(entry->second)->record.serial().empty()) return true;
  }
  return false;
}

proto::VolumeRecord make_record(Context context, const proto::CreateVolumeRequest& request,
                                const std::vector<Addition>& members) {
  proto::VolumeRecord record;
  record.set_id(context.draw_id());
  record.set_name(request.name());
  record.set_serial(
      metadata::make_serial(record, is_name_a_serial(context.catalog, request.name())));
  record.set_size_bytes(request.size_bytes());
  if (request.has_limits()) *record.mutable_limits() = request.limits();
  *record.mutable_labels() = *metadata::change_labels({}, request.labels(), {});
  record.set_is_importing(request.is_importing());
  record.set_reserved_copy_bytes(request.data_bytes());
  record.set_spreads_over_zones(request.spreads_over_zones());
  for (const Addition& addition : members) {
    *record.add_members() = make_member(addition, ReplicaId(context.draw_id()));
  }
  initialize_witnesses(record);
  return record;
}

// Returns the last sequence up to which `salvage` has the content of `record`. The release that
// ends a repair's epoch changes no block, and the deletion itself may have caused one.
uint64_t get_last_salvaged_sequence(const proto::VolumeRecord& salvage,
                                    const proto::VolumeRecord& record) {
  const uint64_t end = salvage.committed_sequence();
  return record.last_write_sequence() > end ? end : std::max(end, record.last_end());
}

bool has_member_on(const proto::VolumeRecord& record, const std::string& host) {
  return std::ranges::count(record.members(), host, &proto::Member::host) != 0;
}

// Any write of a member on the awaited hosts of `salvage` may be one that it lacks, and so may any
// member's if it `is_outdated`. A host's removal or a recovery may have abandoned a silent member
// with writes whose sequences the releases have reused.
void add_salvaged_end(const HostTable& hosts, const proto::VolumeRecord& salvage, bool is_outdated,
                      const proto::VolumeRecord& record, Transaction& transaction) {
  const bool is_recovered = metadata::get_generation(Epoch(salvage.opened_epoch())) !=
                            metadata::get_generation(Epoch(record.opened_epoch()));
  const auto& awaited_hosts = salvage.missing_proof().awaited_hosts();
  for (auto& put : transaction.puts) {
    if (!metadata::is_tombstone_key(put.key)) continue;
    auto tombstone = *metadata::decode_value<proto::Tombstone>({put.key, put.value, 1});
    tombstone.mutable_salvaged_end()->set_epoch(salvage.opened_epoch());
    const std::string host(metadata::get_order_host(put.key));
    const bool is_awaited = is_outdated || std::ranges::count(awaited_hosts, host) != 0;
    const HostView& view = hosts.get_host(host);
    const bool may_be_abandoned = !view.is_up && (view.is_retiring || is_recovered);
    const uint64_t sequence = may_be_abandoned ? salvage.committed_sequence()
                                               : get_last_salvaged_sequence(salvage, record);
    tombstone.mutable_salvaged_end()->set_sequence(is_awaited ? 0 : sequence);
    put.value = metadata::encode_value(tombstone);
  }
}

// Returns a callback for two checks. After the second, `done` receives the first failure.
auto join_checks(StatusCallback done) {
  struct State {
    StatusCallback done;
    std::optional<absl::Status> first_status{};
  };
  return [state = std::make_shared<State>(State{std::move(done)})](const absl::Status& status) {
    if (state->first_status)
      return state->done(state->first_status->ok() ? status : *state->first_status);
    state->first_status = status;
  };
}

}  // namespace

void VolumeCommands::create_volume(const proto::CreateVolumeRequest& request,
                                   const CommandLimits& limits, StatusReply done) {
  absl::Status status = metadata::validate_volume_size(request.size_bytes());
  status.Update(validate_request(context_, request));
  if (!status.ok()) return done(status);
  choose_members(request, on_success(std::move(done), [this, request, deadline = limits.deadline](
                                                          const std::vector<Addition>& members,
                                                          StatusReply done) {
                   execute_creation(request, deadline, members, {}, std::move(done));
                 }));
}

void VolumeCommands::choose_members(const proto::CreateVolumeRequest& request,
                                    MembersCallback done) {
  if (request.host().empty()) return choose_hosts(request, nullptr, std::move(done));
  context_.monitor.refresh_host(
      request.host(),
      on_success(std::move(done), std::bind_front(&VolumeCommands::choose_hosts, this, request)));
}

// Hosts that have only just started matter only if the known ones do not suffice.
void VolumeCommands::choose_hosts(const proto::CreateVolumeRequest& request,
                                  const HostView* first_host, MembersCallback done) {
  const auto members = plan_initial_members(context_.hosts, first_host,
                                            request.spreads_over_zones(), request.data_bytes());
  if (members.ok() && std::ssize(*members) > kCopyCount) return done(members);
  context_.monitor.refresh_all_hosts([this, request, first_host, done = std::move(done)]() mutable {
    done(plan_initial_members(context_.hosts, first_host, request.spreads_over_zones(),
                              request.data_bytes()));
  });
}

void VolumeCommands::clone_volume(const proto::CreateVolumeRequest& request,
                                  const CommandLimits& limits, StatusReply done) {
  absl::Status status = validate_request(context_, request);
  status.Update(metadata::validate_volume_name(request.parent().volume()));
  if (!status.ok()) return done(status);
  const auto create = [this, request, deadline = limits.deadline](
                          const std::vector<Addition>& members, StatusReply done) {
    const proto::VolumeRecord record = make_record(context_, request, members);
    context_.hosts.count_members(record, 1);  // So that concurrent creations choose other hosts.
    create_clone(context_, lifetime_, dependents_, request, record, deadline,
                 [this, record, done = std::move(done)](const auto& clone) mutable {
                   context_.hosts.count_members(record, -1);
                   clone.ok() ? reply_to_creation(*clone, std::move(done)) : done(clone.status());
                 });
  };
  choose_members(request, on_success(std::move(done), create));
}

// An attempt that timed out may still be applied. It must not bring back a deleted volume, so each
// requires that no volume has been deleted since it was sent.
void VolumeCommands::execute_creation(const proto::CreateVolumeRequest& request,
                                      CommandDeadline deadline,
                                      const std::vector<Addition>& members,
                                      std::set<VolumeId> attempted_ids, StatusReply done) {
  const proto::VolumeRecord record = make_record(context_, request, members);
  // A salvage replaces a volume that must not be deleted first, and follows a loss of capacity.
  auto hold =
      request.is_salvage() ? OvercommitLimit::Hold() : context_.overcommit.reserve_growth(record);
  // After an unknown outcome, the catalog may already count an earlier attempt.
  if (!hold.ok() && attempted_ids.empty()) return done(hold.status());
  attempted_ids.emplace(record.id());
  context_.hosts.count_members(record, 1);  // So that concurrent creations choose other hosts.
  auto handle_result = [this, request, deadline, members, record, attempted_ids, hold,
                        done = std::move(done)](
                           const absl::StatusOr<TransactionResult>& result) mutable {
    context_.hosts.count_members(record, -1);
    hold = OvercommitLimit::Hold();
    if (!result.ok() && std::ssize(attempted_ids) < kMaxCreationAttempts) {
      return execute_creation(request, deadline, members, attempted_ids, std::move(done));
    }
    if (!result.ok()) {
      return done(absl::UnknownError(fmt::format("volume '{}' may or may not have been created: {}",
                                                 record.name(), result.status().ToString())));
    }
    if (result->is_applied) return reply_to_creation({record, result->revision}, std::move(done));
    if (result->current.at(1).revision == 0) {
      last_deletion_revision_ = result->current.at(2).revision;
      attempted_ids.erase(VolumeId(record.id()));
      return execute_creation(request, deadline, members, attempted_ids, std::move(done));
    }
    const auto name = metadata::decode_value<proto::VolumeName>(result->current.at(1));
    if (!name.ok() || !attempted_ids.contains(VolumeId(name->volume_id()))) {
      return done(
          absl::AlreadyExistsError(fmt::format("volume '{}' already exists", record.name())));
    }
    context_.catalog.read_volume(
        VolumeId(name->volume_id()),
        on_success(std::move(done), std::bind_front(&VolumeCommands::reply_to_creation, this)));
  };
  Transaction transaction = metadata::make_volume_transaction({}, &record);
  transaction.conditions.push_back({metadata::kLastDeletionKey, last_deletion_revision_});
  context_.tokens.execute_transaction(deadline, std::move(transaction), std::move(handle_result));
}

void VolumeCommands::reply_to_creation(const VersionedVolume& volume, StatusReply done) {
  context_.catalog.merge_volume(volume);
  Inspections inspections;
  for (const proto::Member& member : volume.record.members()) {
    inspections[ReplicaId(member.replica_id())] = {};
  }
  done(compute_volume_status(volume.record, inspections, Sequence()));
}

void VolumeCommands::delete_volume(const proto::NamedVolumeRequest& request,
                                   const CommandLimits& limits, EmptyCallback done) {
  auto start_deletion = [this, request, deadline = limits.deadline](const VersionedVolume& volume,
                                                                    EmptyCallback done) {
    if (absl::Status status = check_volume_id(volume.record, request.volume_id()); !status.ok()) {
      return done(status);
    }
    const VolumeId id(volume.record.id());
    end_internal_attachment(
        context_, volume.record,
        [this, id,
         deletion = Deletion{deadline, volume, request.is_forced(), request.requires_importing()},
         done = reconciler_.suspend_until_done(id, std::move(done))]() mutable {
          attempt_deletion(id, deletion, std::move(done));
        });
  };
  read_permitted_volume(context_, request.name(), limits,
                        on_success(std::move(done), start_deletion));
}

// The host of a remaining attachment ends it when it sees its key disappear.
void VolumeCommands::attempt_deletion(VolumeId volume, Deletion deletion, EmptyCallback done) {
  context_.catalog.read_volume(volume, [this, deletion = std::move(deletion),
                                        done = std::move(done)](
                                           const absl::StatusOr<VersionedVolume>& current) mutable {
    if (absl::IsNotFound(current.status())) return confirm_deletion(deletion, std::move(done));
    if (!current.ok()) return done(current.status());
    deletion.last_volume = *current;
    const proto::VolumeRecord& record = current->record;
    if (deletion.requires_importing && !record.is_importing()) {
      return done(absl::FailedPreconditionError(
          fmt::format("an import or restore has completed volume '{}'", record.name())));
    }
    // A later receive may have completed the volume, and yet another one may have failed.
    if (deletion.requires_importing && !record.snapshots().empty()) {
      return done(
          absl::FailedPreconditionError(fmt::format("volume '{}' has snapshots", record.name())));
    }
    if (record.has_missing_proof() && !deletion.is_forced) {
      return done(metadata::check_record_is_proven(record));
    }
    if (is_host_being_fenced(record, record.attachment().host()) && !deletion.is_forced) {
      return done(absl::FailedPreconditionError(
          fmt::format("volume '{}' may be served by host '{}' or by its migration's "
                      "destination until the fence has finished",
                      record.name(), record.attachment().host())));
    }
    if (has_guest(record) && !deletion.is_forced) {
      return done(absl::FailedPreconditionError(
          fmt::format("volume '{}' is attached to host '{}'; detach it first, or pass --force if "
                      "its takeover cannot finish",
                      record.name(), record.attachment().host())));
    }
    for (const proto::Snapshot& snapshot : record.snapshots()) {
      const absl::Status status = metadata::check_snapshot_is_detached(record, snapshot);
      const auto is_up = [this](const auto& host) { return context_.hosts.get_host(host).is_up; };
      const bool is_detachable =
          !record.has_missing_proof() && std::ranges::any_of(snapshot.attached_hosts(), is_up);
      if (!status.ok() && (!deletion.is_forced || is_detachable)) return done(status);
    }
    if (deletion.attempt_count++ == kMaxDeletionAttempts) {
      return done(
          absl::AbortedError(fmt::format("volume '{}' still exists after {} attempts to delete it",
                                         record.name(), kMaxDeletionAttempts)));
    }
    const auto attempt = std::make_shared<Deletion>(deletion);
    // Both checks may wait for silent hosts, so they run concurrently.
    auto delete_if_unserved = join_checks(
        [this, current, attempt, done = std::move(done)](const absl::Status& status) mutable {
          if (!status.ok()) return done(status);
          execute_deletion(*current, *attempt, std::move(done));
        });
    check_for_lost_snapshots(context_, *current, deletion.is_forced, delete_if_unserved);
    if (!deletion.is_forced)
      return check_unserved(context_, record, std::nullopt, std::move(delete_if_unserved));
    auto check_salvage = [this, attempt](KeyValue entry, StatusCallback done) {
      attempt->salvage = std::move(entry);
      check_forced_deletion(*attempt, std::move(done));
    };
    context_.store.read(metadata::get_salvage_key(VolumeId(record.id())),
                        lifetime_.guard(on_success(std::move(delete_if_unserved), check_salvage)));
  });
}

// An incomplete salvage identifies the members that may have the writes that it lacks. That holds
// only until an owner can copy those writes: in a later epoch, or from an awaited host.
bool VolumeCommands::is_salvage_outdated(const proto::VolumeRecord& salvage,
                                         const proto::VolumeRecord& record) const {
  if (!salvage.has_missing_proof()) return false;
  if (salvage.opened_epoch() != record.opened_epoch()) return true;
  const auto found = salvages_.find(VolumeId(record.id()));
  if (found == salvages_.end()) return !salvage.missing_proof().awaited_hosts().empty();
  return std::ranges::any_of(found->second.awaited_hosts, [&](const auto& entry) {
    const HostView& host = context_.hosts.get_host(entry.first);
    // A host that stays up is awaited for another cause, such as a failed store.
    const AwaitedHost& awaited = entry.second;
    return (host.report_time > found->second.time && !(awaited.was_up && host.is_up)) ||
           (awaited.had_member && !has_member_on(record, entry.first));
  });
}

void VolumeCommands::check_forced_deletion(Deletion& deletion, StatusCallback done) {
  const proto::VolumeRecord& record = deletion.last_volume.record;
  deletion.is_salvage_outdated = false;
  if (deletion.salvage.revision == 0)
    return check_unserved(context_, record, std::nullopt, std::move(done));
  const auto salvage = metadata::decode_value<proto::VolumeRecord>(deletion.salvage);
  if (!salvage.ok()) return done(salvage.status());
  deletion.is_salvage_outdated = is_salvage_outdated(*salvage, record);
  // Only the leader that has recorded the salvage knows which hosts have been silent ever since.
  std::optional<Instant> salvage_time;
  const auto found = salvages_.find(VolumeId(record.id()));
  if (found != salvages_.end() && salvage->opened_epoch() == record.opened_epoch())
    salvage_time = found->second.time;
  // The silent hosts may have returned to the owner only, or to a deputy in a later epoch. An
  // outdated salvage may lack any write, and can be repeated if a member answers.
  find_write_above(
      context_, record,
      deletion.is_salvage_outdated ? 0 : get_last_salvaged_sequence(*salvage, record),
      [this, record, salvage_time, done = std::move(done)](bool has_later_commit) mutable {
        if (!has_later_commit)
          return check_unserved(context_, record, salvage_time, std::move(done));
        check_unserved(context_, record, std::nullopt,
                       [name = record.name(), done = std::move(done)](absl::Status status) mutable {
                         status.Update(absl::FailedPreconditionError(fmt::format(
                             "a member of volume '{}' has writes that its salvage may lack; "
                             "repeat the salvage, or delete it without --force",
                             name)));
                         done(status);
                       });
      });
}

// A takeover changes the record before it serves, which fails the transaction.
void VolumeCommands::execute_deletion(const VersionedVolume& volume, Deletion deletion,
                                      EmptyCallback done) {
  const CommandDeadline deadline = deletion.deadline;
  const bool is_forced = deletion.is_forced;
  if (absl::Status status = deadline.check(); !status.ok()) return done(status);
  auto send_transaction = [this, deadline, id = VolumeId(volume.record.id()),
                           revision = volume.revision, deletion = std::move(deletion)](
                              Transaction transaction, EmptyCallback done) {
    const std::string salvage_key = metadata::get_salvage_key(id);
    // A salvage may have finished during the checks.
    if (deletion.is_forced)
      transaction.conditions.push_back({salvage_key, deletion.salvage.revision});
    if (deletion.salvage.revision != 0) {
      add_salvaged_end(context_.hosts,
                       *metadata::decode_value<proto::VolumeRecord>(deletion.salvage),
                       deletion.is_salvage_outdated, deletion.last_volume.record, transaction);
    }
    transaction.deletes.push_back(salvage_key);
    transaction.puts.push_back({.key = metadata::kLastDeletionKey});
    transaction.puts.push_back(metadata::make_deletion_put(
        id, revision + 1, metadata::get_checked_version(deletion.last_volume.record, revision)));
    auto handle_result = [this, id, deletion, done = std::move(done)](const auto& result) mutable {
      if (result.ok() && result->is_applied) return confirm_deletion(deletion, std::move(done));
      attempt_deletion(id, deletion, std::move(done));
    };
    context_.tokens.execute_transaction(deadline, std::move(transaction), std::move(handle_result));
  };
  auto check_clones = [this, volume,
                       done = on_success(std::move(done), std::move(send_transaction))](
                          const absl::Status& base_status) mutable {
    if (!base_status.ok()) return done(absl::StatusOr<Transaction>(base_status));
    make_clone_safe_transaction(context_, lifetime_, volume, nullptr, std::move(done));
  };
  if (is_forced || volume.record.snapshots().empty()) return check_clones(absl::OkStatus());
  confirm_change(context_, lifetime_, volume, ChangeKind::kSnapshotsBase, std::move(check_clones));
}

void VolumeCommands::confirm_deletion(const Deletion& deletion, EmptyCallback done) {
  salvages_.erase(VolumeId(deletion.last_volume.record.id()));
  confirm_change(context_, lifetime_, deletion.last_volume,
                 deletion.is_forced ? ChangeKind::kForcedDeletion : ChangeKind::kDeletion,
                 [done = std::move(done)](const absl::Status& status) mutable {
                   status.ok() ? done(proto::Empty()) : done(status);
                 });
}

void VolumeCommands::update_volume(const proto::VolumeUpdate& update, const CommandLimits& limits,
                                   ResultCallback<proto::VolumeSummary> done) {
  auto add_health = [this](proto::VolumeSummary summary, auto done) {
    add_volume_health(context_, reconciler_, summary);
    done(std::move(summary));
  };
  placement::update_volume(context_, lifetime_, update, limits,
                           on_success(std::move(done), add_health));
}

void VolumeCommands::list_volumes(const proto::ListVolumesRequest& request,
                                  ResultCallback<proto::ListVolumesResponse> done) {
  // An empty list for a mistyped name would suggest that the host has no volumes.
  for (const std::string& host : {request.owner(), request.member_host(), request.related_host()}) {
    if (host.empty() || context_.monitor.is_registered(host)) continue;
    return done(make_unknown_host_error(host));
  }
  reconciler_.call_when_current([this, request, done = std::move(done)]() mutable {
    placement::list_volumes(context_, reconciler_, lifetime_, request, std::move(done));
  });
}

void VolumeCommands::show_volume(const proto::NamedVolumeRequest& request, StatusReply done) {
  auto add_wait_reason = [this](proto::VolumeStatus status, StatusReply done) {
    const VolumeId id(status.volume_id());
    std::string reason = reconciler_.get_wait_reason(id);
    if (const VersionedVolume* volume = context_.catalog.find_volume(id)) {
      reason = add_down_owner(context_, volume->record, reason);
      if (reason.empty()) reason = describe_missing_local_copy(context_, volume->record);
    }
    const char* separator = status.wait_reason().empty() || reason.empty() ? "" : "; ";
    status.set_wait_reason(status.wait_reason() + separator + reason);
    done(std::move(status));
  };
  inspect_layers(context_, request.name(), on_success(std::move(done), add_wait_reason));
}

void VolumeCommands::verify_volume(const proto::NamedVolumeRequest& request,
                                   const CommandLimits& limits,
                                   ResultCallback<proto::VerifyVolumeResponse> done) {
  auto verify = [this, deadline = limits.deadline](const VersionedVolume& volume, auto done) {
    verify_copies(context_, verification_limiter_, slice_reader_, verifications_, volume, deadline,
                  std::move(done));
  };
  read_current_volume(context_, request.name(), on_success(std::move(done), verify));
}

void VolumeCommands::find_volume_sources(const proto::VolumeSourcesRequest& request,
                                         ResultCallback<proto::VolumeSources> done) {
  // A request by id reads a known snapshot, whose content no later record can change.
  const bool accepts_unproven =
      request.volume_id() != 0 || request.command() == proto::VolumeSourcesRequest::COMMAND_SALVAGE;
  auto reply_if_proven = [accepts_unproven](const proto::VolumeSources& sources, auto done) {
    const absl::Status status = metadata::check_record_is_proven(sources.record());
    status.ok() || accepts_unproven ? done(sources) : done(status);
  };
  const VersionedVolume* volume = context_.catalog.find_volume(VolumeId(request.volume_id()));
  placement::find_volume_sources(context_, volume ? volume->record.name() : request.name(),
                                 on_success(std::move(done), reply_if_proven));
}

void VolumeCommands::find_salvage_sources(const proto::NamedVolumeRequest& request,
                                          ResultCallback<proto::VolumeSources> done) {
  placement::find_salvage_sources(context_, request.name(), std::move(done));
}

// A daemon that has restarted knows only the attachments that etcd lists. So any host may have a
// guest of an omitted volume, which would write again once a recovery restores its record.
void VolumeCommands::check_fence(const proto::NamedHostRequest& request, EmptyCallback done) {
  auto check_volumes = [this, host = request.host()](const TransactionResult& result,
                                                     EmptyCallback done) {
    for (const auto& [name, id] : context_.catalog.get_volumes_by_name()) {
      const absl::Status status =
          metadata::check_record_is_proven(context_.catalog.find_volume(id)->record);
      if (!status.ok()) return done(status);
    }
    const bool is_marked = result.current.at(0).revision != 0;
    if (is_marked || metadata::decode_generation(result.current.at(1)).record.may_lack_volumes()) {
      return done(absl::FailedPreconditionError(fmt::format(
          "the last `remora metadata recover` lacked hosts, so {} host may serve volumes that "
          "etcd does not list; start or remove those hosts, and repeat the recovery",
          is_marked ? "this" : "any")));
    }
    check_host_has_no_guest(context_, lifetime_, host, std::move(done));
  };
  context_.store.execute(
      metadata::make_read_transaction(
          {metadata::get_omitted_volumes_key(request.host()), metadata::kGenerationKey}),
      lifetime_.guard(on_success(std::move(done), check_volumes)));
}

// The transaction requires the volume's record, so that the key cannot outlive the volume.
void VolumeCommands::finish_salvage(const proto::VolumeRecord& record, const CommandLimits& limits,
                                    EmptyCallback done) {
  const VolumeId id(record.id());
  proto::VolumeRecord salvage;
  salvage.set_id(record.id());
  salvage.set_opened_epoch(record.opened_epoch());
  salvage.set_committed_sequence(record.committed_sequence());
  if (record.has_missing_proof()) *salvage.mutable_missing_proof() = record.missing_proof();
  auto handle_result = [this, id, record, limits](const TransactionResult& result,
                                                  EmptyCallback done) {
    if (!result.is_applied) return finish_salvage(record, limits, std::move(done));
    SalvageObservation& observation = salvages_[id] = {context_.loop.get_time(), {}};
    for (const std::string& host : record.missing_proof().awaited_hosts())
      observation.awaited_hosts[host] = {context_.hosts.get_host(host).is_up,
                                         has_member_on(record, host)};
    done(proto::Empty());
  };
  context_.catalog.read_volume(
      id, [this, id, salvage, handle_result, deadline = limits.deadline,
           done = std::move(done)](const absl::StatusOr<VersionedVolume>& volume) mutable {
        if (absl::IsNotFound(volume.status())) return done(proto::Empty());
        if (!volume.ok()) return done(volume.status());
        context_.tokens.execute_transaction(
            deadline,
            {.conditions = {{metadata::get_volume_key(id), volume->revision}},
             .puts = {{metadata::get_salvage_key(id), metadata::encode_value(salvage)}}},
            on_success(std::move(done), handle_result));
      });
}

}  // namespace remora::placement
