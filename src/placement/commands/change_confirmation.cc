#include "placement/commands/change_confirmation.h"

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "io/backoff.h"
#include "metadata/dependents.h"
#include "metadata/generation.h"
#include "placement/commands/ownership_calls.h"
#include "proto/peer.pb.h"
#include "replication/record/witnesses.h"
#include "rpc/peer_errors.h"

namespace remora::placement {
namespace {

constexpr Duration kConfirmationTimeout = 10s;
constexpr Duration kBaseTimeout = 3s;  // The change must begin before the command's deadline.
constexpr Duration kCallTimeout = 3s;
constexpr Backoff kRetryBackoff(2ms, 500ms);
constexpr int kMinHostCount = kCopyCount - 1;  // etcd has the third copy.

// Addresses differ between runs, and the first member's error is reported.
struct ByReplicaId {
  bool operator()(const proto::Member* left, const proto::Member* right) const {
    return left->replica_id() < right->replica_id();
  }
};

class ChangeConfirmation : public std::enable_shared_from_this<ChangeConfirmation> {
 public:
  ChangeConfirmation(Context context, const Lifetime& lifetime, VersionedVolume volume,
                     ChangeKind kind, StatusCallback done)
      : context_(context),
        lifetime_(lifetime),
        volume_(std::move(volume)),
        kind_(kind),
        deadline_(context.loop.get_time() +
                  (kind == ChangeKind::kSnapshotsBase ? kBaseTimeout : kConfirmationTimeout)),
        done_(std::move(done)) {}

  void call_members() {
    for (const proto::Member& member : volume_.record.members()) {
      unconfirmed_members_[&member] =
          rpc::make_aborted_error(rpc::kConfirmationPending, member.host() + " has not answered");
    }
    for (const proto::Member& member : volume_.record.members()) {
      call_member(member, kRetryBackoff);
    }
  }

 private:
  bool is_deletion() const {
    return kind_ == ChangeKind::kDeletion || kind_ == ChangeKind::kForcedDeletion;
  }

  void request_confirmation(const proto::Member& member, StatusCallback done) {
    proto::InspectReplicaRequest request;
    *request.mutable_replica() =
        metadata::make_replica_address(VolumeId(volume_.record.id()), member);
    request.set_reports_deletion(is_deletion());
    request.set_required_revision(volume_.revision + (is_deletion() ? 1 : 0));
    if (is_deletion()) {
      request.set_checked_snapshots_version(
          metadata::get_checked_version(volume_.record, volume_.revision));
    }
    context_.monitor.call_host(
        member.host(), rpc::kInspectReplica, request, kCallTimeout,
        [done = std::move(done)](const auto& response) mutable { done(response.status()); });
  }

  void call_member(const proto::Member& member, Backoff backoff) {
    called_hosts_.insert(member.host());
    request_confirmation(member,
                         [self = shared_from_this(), &member, backoff](const absl::Status& status) {
                           self->handle_reply(member, status, backoff);
                         });
  }

  // Returns the address of the volume's marker in a store of a host that has not been called.
  std::optional<proto::Member> choose_substitute() const {
    for (const auto& [name, host] : context_.hosts.get_hosts()) {
      const auto store = std::ranges::find_if(host.stores, &StoreView::is_in_service);
      if (!host.is_up || store == host.stores.end() || called_hosts_.contains(name)) continue;
      proto::Member substitute;
      substitute.set_host(name);
      substitute.set_store_id(store->id.value());
      substitute.set_replica_id(volume_.record.id());
      return substitute;
    }
    return std::nullopt;
  }

  // Any store can hold a volume marker, so other hosts replace the members that do not answer.
  void call_substitute() {
    const bool is_needed = is_deletion() && std::ssize(confirmed_hosts_) < kCopyCount &&
                           failed_substitute_count_ < kCopyCount;
    const std::optional<proto::Member> substitute = is_needed ? choose_substitute() : std::nullopt;
    if (!substitute) {
      if (has_quorum() && (kind_ != ChangeKind::kDeletion || is_in_every_proof()))
        return check_metadata();
      return std::exchange(done_, {})(make_error(unconfirmed_members_.begin()->second));
    }
    called_hosts_.insert(substitute->host());
    request_confirmation(*substitute, [self = shared_from_this(),
                                       host = substitute->host()](const absl::Status& status) {
      if (status.ok()) {
        self->confirmed_hosts_.insert(host);
      } else {
        ++self->failed_substitute_count_;
      }
      self->call_substitute();
    });
  }

  void handle_reply(const proto::Member& member, const absl::Status& status, Backoff backoff) {
    if (!done_ || !is_calling_members_) return;
    if (status.ok()) {
      unconfirmed_members_.erase(&member);
      confirmed_hosts_.insert(member.host());
    } else {
      unconfirmed_members_[&member] = status;
    }
    const bool has_expired = context_.loop.get_time() >= deadline_;
    const bool expects_confirmation =
        std::ssize(confirmed_hosts_) < kCopyCount &&
        std::ranges::any_of(
            unconfirmed_members_,
            [](const auto& entry) { return has_reason(entry.second, rpc::kConfirmationPending); });
    if (has_expired || (has_quorum() && !expects_confirmation)) {
      is_calling_members_ = false;
      return call_substitute();
    }
    if (status.ok()) return;
    if (!is_deletion()) fail_if_deleted();
    const Instant retry_time = context_.loop.get_time() + backoff.take_delay();
    context_.loop.start_timer(retry_time,
                              lifetime_.guard([self = shared_from_this(), &member, backoff] {
                                self->call_member(member, backoff);
                              }));
  }

  // No host can confirm the settings of a deleted volume.
  void fail_if_deleted() {
    const VolumeId id(volume_.record.id());
    if (context_.catalog.find_volume(id) != nullptr) return;
    context_.catalog.read_volume(id, [self = shared_from_this()](const auto& current) {
      if (!self->done_ || !absl::IsNotFound(current.status())) return;
      std::exchange(self->done_, {})(absl::NotFoundError(
          fmt::format("volume '{}' no longer exists", self->volume_.record.name())));
    });
  }

  // Intersects the members that a takeover, a recovery or an earlier change has reached.
  bool has_witness_quorum() const {
    const auto is_confirmed = [this](const proto::Member& member) {
      return !unconfirmed_members_.contains(&member);
    };
    std::set<std::string> hosts;
    for (const proto::Member& member : volume_.record.members()) {
      if (is_confirmed(member) && (member.is_witness() || volume_.record.witness_quorum() == 0))
        hosts.insert(member.host());
    }
    return std::ssize(hosts) >= kCopyCount && is_record_proven(volume_.record, is_confirmed);
  }

  // True if no recovery can prove the earlier record without a host that has confirmed the change,
  // or if it takes the loss of three hosts.
  bool is_in_every_proof() const {
    return std::ssize(confirmed_hosts_) >= kCopyCount ||
           !is_record_proven(volume_.record, [this](const proto::Member& member) {
             return unconfirmed_members_.contains(&member);
           });
  }

  // For a deletion, substitutes may follow.
  bool has_quorum() const {
    if (kind_ == ChangeKind::kSnapshots || kind_ == ChangeKind::kSnapshotsBase)
      return has_witness_quorum();
    return kind_ == ChangeKind::kForcedDeletion ||
           (std::ssize(confirmed_hosts_) >= kMinHostCount &&
            (is_deletion() ? std::ssize(unconfirmed_members_) < kCopyCount : is_in_every_proof()));
  }

  // A recovery freezes the metadata before it takes the inventories. So if this read succeeds, they
  // include what the hosts have confirmed.
  void check_metadata() {
    // The swap that follows compares the record.
    if (kind_ == ChangeKind::kSnapshotsBase) return std::exchange(done_, {})(absl::OkStatus());
    context_.catalog.read_volume(
        VolumeId(volume_.record.id()),
        [self = shared_from_this(), done = std::exchange(done_, {})](const auto& current) mutable {
          done(self->check_current_record(current));
        });
  }

  // After a recovery, the hosts confirm the rebuilt record, which may lack the change.
  absl::Status check_current_record(const absl::StatusOr<VersionedVolume>& current) const {
    if (absl::IsNotFound(current.status())) return absl::OkStatus();
    if (!current.ok()) return make_error(current.status());
    if (metadata::get_generation(current->revision) == metadata::get_generation(volume_.revision) &&
        current->record.snapshots_version() >= volume_.record.snapshots_version()) {
      return absl::OkStatus();
    }
    return absl::UnknownError(fmt::format(
        "a recovery of the metadata may have undone the {} of volume '{}'; repeat the command",
        is_deletion() ? "deletion" : "change", volume_.record.name()));
  }

  absl::Status make_error(const absl::Status& cause) const {
    if (kind_ == ChangeKind::kSnapshotsBase) {
      return absl::FailedPreconditionError(
          fmt::format("fewer than {} hosts confirm the list of snapshots of volume '{}': {}",
                      kCopyCount, volume_.record.name(), std::string(cause.message())));
    }
    return absl::UnknownError(fmt::format(
        "volume '{}' was {}, but a loss of etcd's data may undo that until its hosts have stored "
        "the change: {}",
        volume_.record.name(), is_deletion() ? "deleted" : "changed",
        std::string(cause.message())));
  }

  Context context_;
  const Lifetime& lifetime_;
  const VersionedVolume volume_;
  const ChangeKind kind_;
  const Instant deadline_;
  StatusCallback done_;
  bool is_calling_members_ = true;
  int failed_substitute_count_ = 0;
  std::set<std::string> called_hosts_;
  std::set<std::string> confirmed_hosts_;
  // The last failure of each.
  std::map<const proto::Member*, absl::Status, ByReplicaId> unconfirmed_members_;
};

enum class MemberAnswer : uint8_t { kNone, kConfirmed, kDeleted, kHasLostChange };

// A higher version may be that of another claim or generation, which the member then replaces. A
// deleted member no longer knows its version, and reports the loss of its removal when it is asked
// to store the record. One that was never created has stored no change.
void check_member_for_lost_snapshots(Context context, const VersionedVolume& volume,
                                     const proto::Member& member, Duration timeout,
                                     Callback<void(MemberAnswer)> done) {
  using enum MemberAnswer;
  proto::InspectReplicaRequest request;
  *request.mutable_replica() = metadata::make_replica_address(VolumeId(volume.record.id()), member);
  request.set_reports_deletion(true);
  auto handle_report = [context, request, host = member.host(), revision = volume.revision,
                        version = volume.record.snapshots_version(), epoch = volume.record.epoch(),
                        done = std::move(done)](const auto& response) mutable {
    if (!response.ok()) return done(absl::IsNotFound(response.status()) ? kConfirmed : kNone);
    const bool is_deleted = response->is_deleted();
    if (!is_deleted && response->report().snapshots_version() <= version &&
        response->opened_epoch() <= epoch)
      return done(kConfirmed);
    request.clear_reports_deletion();
    request.set_required_revision(revision);
    context.monitor.call_host(host, rpc::kInspectReplica, request, kOptionalCallTimeout,
                              [is_deleted, done = std::move(done)](const auto& result) mutable {
                                if (is_deleted) return done(kDeleted);
                                done(result.ok() ? kConfirmed : kHasLostChange);
                              });
  };
  context.monitor.call_host(member.host(), rpc::kInspectReplica, request, timeout,
                            std::move(handle_report));
}

}  // namespace

void check_for_lost_snapshots(Context context, const VersionedVolume& volume, bool is_forced,
                              StatusCallback done) {
  // A recovery has replaced the history of such a record, and no member stores it.
  if (volume.record.has_missing_proof()) return done(absl::OkStatus());
  struct State {
    int pending_count;
    StatusCallback done;
    std::multiset<std::string> unanswered_hosts{};
    int deleted_count = 0;
  };
  const auto state = std::make_shared<State>(State{volume.record.members_size(), std::move(done)});
  if (state->pending_count == 0) return state->done(absl::OkStatus());
  for (const proto::Member& member : volume.record.members())
    state->unanswered_hosts.insert(member.host());
  for (const proto::Member& member : volume.record.members()) {
    auto handle_result = [state, is_forced, name = volume.record.name(),
                          host = member.host()](MemberAnswer answer) {
      if (!state->done) return;
      if (answer == MemberAnswer::kHasLostChange) {
        return std::exchange(state->done, {})(absl::FailedPreconditionError(
            fmt::format("host '{}' has a change to the snapshots or the owner of volume '{}' that "
                        "etcd may have "
                        "lost; repeat the command, and run `remora metadata recover` if it says so",
                        host, name)));
      }
      if (answer == MemberAnswer::kConfirmed) state->unanswered_hosts.extract(host);
      if (answer == MemberAnswer::kDeleted) ++state->deleted_count;
      // Three members store each confirmed change.
      const bool is_proven = std::ssize(state->unanswered_hosts) < kCopyCount;
      if (--state->pending_count > 0 && !is_proven) return;
      if (is_proven || is_forced) return std::exchange(state->done, {})(absl::OkStatus());
      const absl::Status error = absl::FailedPreconditionError(
          fmt::format("the members of volume '{}' on {} do not confirm that etcd has its current "
                      "record; start those hosts, or pass --force",
                      name, fmt::join(state->unanswered_hosts, ", ")));
      // A deleted member never confirms the record.
      std::exchange(state->done, {})(
          state->deleted_count < kCopyCount ? set_reason(error, rpc::kConfirmationPending) : error);
    };
    check_member_for_lost_snapshots(context, volume, member,
                                    is_forced ? kOptionalCallTimeout : kBaseTimeout,
                                    std::move(handle_result));
  }
}

void confirm_change(Context context, const Lifetime& lifetime, VersionedVolume volume,
                    ChangeKind kind, StatusCallback done) {
  std::make_shared<ChangeConfirmation>(context, lifetime, std::move(volume), kind, std::move(done))
      ->call_members();
}

}  // namespace remora::placement
