#include "placement/commands/volume_inspection.h"

#include <algorithm>
#include <array>
#include <memory>
#include <optional>

#include "metadata/clones.h"
#include "placement/commands/attachment_commands.h"
#include "placement/health/volume_diagnosis.h"
#include "placement/health/volume_health.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

constexpr Duration kInspectTimeout = 1s;
constexpr Duration kOwnerTimeout = 250ms;
constexpr int kMaxAttempts = 16;
// For a member that fails to answer although its host is up.
constexpr int kMaxSilentAttempts = 3;

bool have_same_members(const proto::VolumeRecord& left, const proto::VolumeRecord& right) {
  return std::ranges::equal(left.members(), right.members(), [](const auto& a, const auto& b) {
    return a.replica_id() == b.replica_id() && a.role() == b.role();
  });
}

// Answers are not simultaneous, so they are collected in three rounds:
// 1. All members, for the commit point. Everything up to it was on three members by then.
// 2. The spares. A spare drops only what three full members already cover,
// 3. so the other members, asked last, report whatever the spares no longer had.
class Inspection : public std::enable_shared_from_this<Inspection> {
 public:
  // With `snapshot`, the figures describe the writes up to that sequence.
  Inspection(Context context, std::string name, std::optional<Sequence> snapshot,
             ResultCallback<proto::VolumeStatus> done)
      : context_(context), name_(std::move(name)), snapshot_(snapshot), done_(std::move(done)) {}

  // The read at the end confirms a cached record, which saves one at the start.
  void start() {
    const VersionedVolume* cached = context_.catalog.find_volume(name_);
    if (cached == nullptr || !context_.catalog.get_destination(cached->record).empty()) {
      return read_record();
    }
    record_ = cached->record;
    cached_revision_ = cached->revision;
    inspect_members();
  }

 private:
  void read_record() {
    cached_revision_.reset();
    read_current_volume(context_, name_, [self = shared_from_this()](auto volume) {
      if (!volume.ok()) return self->done_(volume.status());
      self->record_ = std::move(volume->record);
      self->inspect_members();
    });
  }

  void inspect_members() {
    ++attempt_count_;
    inspections_.clear();
    run_in_parallel(record_.members(), std::bind_front(&Inspection::reach_member, this),
                    [self = shared_from_this()] { self->inspect_spares(); });
  }

  // A failure other than a timeout may mean that the host has just restarted.
  void reach_member(const proto::Member& member, Callback<void()> done) {
    if (!is_reachable(member)) return refresh_member(member, std::move(done));
    inspect_member(member, [this, &member, done = std::move(done)](const auto& status) mutable {
      if (status.ok() || absl::IsDeadlineExceeded(status)) return done();
      inspections_.erase(ReplicaId(member.replica_id()));
      refresh_member(member, std::move(done));
    });
  }

  void refresh_member(const proto::Member& member, Callback<void()> done) {
    context_.monitor.refresh_host(member.host(), [this, &member, done = std::move(done)](
                                                     const auto& /*result*/) mutable {
      if (!is_reachable(member)) return done();
      inspect_member(member, [done = std::move(done)](const auto& /*status*/) mutable { done(); });
    });
  }

  bool is_reachable(const proto::Member& member) const {
    return context_.hosts.get_host(member.host()).can_serve(member);
  }

  void inspect_spares() {
    commit_point_ = snapshot_.value_or(find_commit_point(record_, inspections_));
    inspect_again(true, [self = shared_from_this()] {
      self->inspect_again(false, [self] { self->finish_if_unchanged(); });
    });
  }

  // Skips members that have failed to answer, so that each costs at most one timeout.
  void inspect_again(bool is_spare, Callback<void()> done) {
    run_in_parallel(
        record_.members(),
        [this, is_spare](const proto::Member& member, const auto& finish) {
          const bool is_selected = (member.role() == proto::ROLE_SPARE) == is_spare &&
                                   inspections_.contains(ReplicaId(member.replica_id()));
          if (!is_selected) return finish();
          inspect_member(member, [finish](const auto& /*status*/) { finish(); });
        },
        std::move(done));
  }

  void inspect_member(const proto::Member& member, StatusCallback done) {
    proto::InspectReplicaRequest request;
    *request.mutable_replica() = metadata::make_replica_address(VolumeId(record_.id()), member);
    context_.monitor.call_host(
        member.host(), rpc::kInspectReplica, request, kInspectTimeout,
        [this, id = ReplicaId(member.replica_id()), done = std::move(done)](auto result) mutable {
          const absl::Status status = result.status();
          if (status.ok() || absl::IsNotFound(status)) {
            inspections_[id] = std::move(result).value_or(proto::InspectReplicaResponse());
          } else {
            inspections_.erase(id);
          }
          done(status);
        });
  }

  void finish_if_unchanged() {
    run_in_parallel(
        std::array{&Inspection::read_final_record, &Inspection::request_owner_report,
                   &Inspection::request_activity},
        [this](auto request, const auto& finish) { (this->*request)(finish); },
        [self = shared_from_this()] { self->handle_final_record(std::move(self->final_record_)); });
  }

  void read_final_record(Callback<void()> done) {
    context_.catalog.read_volume(VolumeId(record_.id()),
                                 [this, done = std::move(done)](auto volume) mutable {
                                   final_record_ = std::move(volume);
                                   done();
                                 });
  }

  void request_owner_report(Callback<void()> done) {
    call_owner(rpc::kGetHostReport, {}, owner_report_, std::move(done));
  }

  void request_activity(Callback<void()> done) {
    proto::VolumeActivityRequest request;
    request.set_volume(name_);
    call_owner(rpc::kGetVolumeActivity, request, activity_, std::move(done));
  }

  // `response` is empty after a failure.
  template <class Request, class Response>
  void call_owner(const rpc::Method<Request, Response>& method, const Request& request,
                  Response& response, Callback<void()> done) {
    const std::string& owner = record_.attachment().host();
    if (snapshot_ || !has_guest(record_) || !context_.hosts.get_host(owner).is_up) return done();
    context_.monitor.call_host(owner, method, request, kOwnerTimeout,
                               [&response, done = std::move(done)](auto result) mutable {
                                 response = std::move(result).value_or(Response());
                                 done();
                               });
  }

  void handle_final_record(absl::StatusOr<VersionedVolume> volume) {
    if (cached_revision_ &&
        (volume.ok() ? volume->revision != *cached_revision_ : absl::IsNotFound(volume.status()))) {
      return read_record();
    }
    if (!volume.ok()) return done_(volume.status());
    const bool is_unchanged = have_same_members(record_, volume->record);
    record_ = std::move(volume->record);
    if (!is_unchanged && attempt_count_ < kMaxAttempts) return inspect_members();
    auto status =
        compute_volume_status(record_, inspections_, commit_point_, snapshot_.has_value());
    if (!status.ok()) return done_(status.status());
    status->set_commit_point(commit_point_.value());
    for (proto::SnapshotStatus& snapshot : *status->mutable_snapshots())
      snapshot.set_clone_count(context_.catalog.count_clones(snapshot.id()));
    if (proto::VolumeStatus copy = *status; !clear_uncertain_figures(copy)) {
      return send_status(*std::move(status));
    }
    context_.monitor.await_reports(list_silent_hosts(), [self = shared_from_this(), status] {
      self->handle_silent_hosts(*status);
    });
  }

  // A member counts as offline only once its host is down. Until then it is asked again.
  void handle_silent_hosts(proto::VolumeStatus status) {
    if (clear_uncertain_figures(status) && ++silent_attempt_count_ < kMaxSilentAttempts) {
      return inspect_members();
    }
    send_status(std::move(status));
  }

  // True if the member's host seems to serve it, but there is no answer.
  bool is_silent(const proto::Member& member) const {
    return is_reachable(member) && !inspections_.contains(ReplicaId(member.replica_id()));
  }

  std::vector<std::string> list_silent_hosts() const {
    std::vector<std::string> hosts;
    for (const proto::Member& member : record_.members()) {
      if (is_silent(member)) hosts.push_back(member.host());
    }
    return hosts;
  }

  // Clears the figures that the silent hosts may explain. Returns true if there are any.
  bool clear_uncertain_figures(proto::VolumeStatus& status) const {
    const std::vector<std::string> hosts = list_silent_hosts();
    const bool lacks_copies = !hosts.empty() && (status.min_durable_copies() < kCopyCount ||
                                                 lists_needed_silent_member());
    const bool lacks_owner = std::ranges::count(hosts, status.owner()) != 0;
    if (lacks_owner) status.clear_locality();
    if (lacks_copies) {
      status.clear_min_durable_copies();
      status.set_wait_reason(fmt::format("{} is up, but its replica does not answer", hosts[0]));
    }
    return lacks_copies || lacks_owner;
  }

  // True if the exclusion would survive the loss of etcd and two hosts.
  bool is_exclusion_stored(const proto::Member& excluded) const {
    const auto has_exclusion = [&](const MemberView& member) {
      const auto entry = inspections_.find(member.id);
      return entry != inspections_.end() &&
             std::ranges::count(entry->second.excluded_replica_ids(), excluded.replica_id()) != 0;
    };
    return excluded.is_excluded() &&
           context_.make_layout(record_).count_hosts(has_exclusion) >= kCopyCount;
  }

  // Three copies promise that any two hosts may be destroyed. A takeover could then not finish if
  // it also needed a member that is already away. A detached volume cannot exclude one, and waits
  // for it.
  bool lists_needed_offline_member() const {
    const VolumeLayout layout = context_.make_layout(record_);
    return layout.count_members([&](const MemberView& member) {
      const bool is_needed =
          !is_exclusion_stored(*member.entry) || awaits_substitute_witness(layout, member);
      return is_needed && !inspections_.contains(member.id) &&
             (record_.has_attachment() ? !member.is_reachable : member.is_dead);
    }) != 0;
  }

  // A takeover also needs an excluded witness. If no host can replace it, the cluster is too small
  // to survive three failures without an operator, and the figure describes only the data.
  bool awaits_substitute_witness(const VolumeLayout& layout, const MemberView& offline) const {
    if (!offline.entry->is_witness() || offline.host->has_grant()) return false;
    DomainUsage domains;
    for (const MemberView& member : layout.get_members()) {
      if (member.is_reachable) domains.add_member(*member.host);
    }
    return context_.hosts.find_least_loaded(domains.full, [&](const HostView& host) {
      return host.has_space() && layout.find_member_on(host) == nullptr;
    }) != nullptr;
  }

  // Such a member may have just gone offline.
  bool lists_needed_silent_member() const {
    return record_.has_attachment() &&
           std::ranges::any_of(record_.members(), [this](const proto::Member& member) {
             return !is_exclusion_stored(member) && is_silent(member);
           });
  }

  void send_status(proto::VolumeStatus status) {
    if (status.min_durable_copies() >= kCopyCount && lists_needed_offline_member()) {
      status.set_min_durable_copies(kCopyCount - 1);
    }
    for (const proto::OwnedVolumeReport& owned : owner_report_.owned_volumes()) {
      if (owned.volume_id() == record_.id() && owned.epoch() == status.epoch() &&
          owned.has_read_counts()) {
        *status.mutable_read_counts() = owned.read_counts();
      }
    }
    for (const proto::UnrecordedRelease& release : owner_report_.unrecorded_releases()) {
      if (release.volume_id() == record_.id())
        status.set_migration_destination(release.destination());
    }
    diagnose_members(record_, inspections_, activity_, status);
    done_(std::move(status));
  }

  Context context_;
  std::string name_;
  std::optional<Sequence> snapshot_;
  ResultCallback<proto::VolumeStatus> done_;
  proto::VolumeRecord record_;
  std::optional<Revision> cached_revision_;  // Set while `record_` is from the cache.
  Inspections inspections_;
  Sequence commit_point_;
  absl::StatusOr<VersionedVolume> final_record_;
  proto::HostReport owner_report_;
  proto::AttachmentStatistics activity_;
  int attempt_count_ = 0;
  int silent_attempt_count_ = 0;
};

// An ancestor without a record has no copy.
void inspect_ancestor(Context context, const proto::Ancestor& ancestor,
                      ResultCallback<proto::VolumeStatus> done) {
  if (const VersionedVolume* volume = context.catalog.find_volume(VolumeId(ancestor.volume_id()))) {
    return std::make_shared<Inspection>(context, volume->record.name(),
                                        Sequence(ancestor.sequence()), std::move(done))
        ->start();
  }
  proto::VolumeStatus status;
  status.set_min_durable_copies(0);
  done(std::move(status));
}

void merge_ancestor_status(const std::string& name,
                           const absl::StatusOr<proto::VolumeStatus>& ancestor,
                           proto::VolumeStatus& status) {
  const bool is_known = ancestor.ok() && ancestor->has_min_durable_copies();
  if (is_known && ancestor->min_durable_copies() >= status.min_durable_copies()) return;
  if (is_known) {
    status.set_min_durable_copies(ancestor->min_durable_copies());
    if (ancestor->min_durable_copies() != 0) return;
  } else {
    status.clear_min_durable_copies();
  }
  if (status.wait_reason().empty()) {
    status.set_wait_reason(
        fmt::format("its ancestor {} has {}", name,
                    is_known ? "no online copy" : "a copy that does not answer"));
  }
}

}  // namespace

void inspect_volume(Context context, const std::string& name,
                    ResultCallback<proto::VolumeStatus> done) {
  std::make_shared<Inspection>(context, name, std::nullopt, std::move(done))->start();
}

void inspect_layers(Context context, const std::string& name,
                    ResultCallback<proto::VolumeStatus> done) {
  struct Layers {
    proto::VolumeStatus status;
    metadata::Ancestors ancestors;
  };
  auto add_ancestors = [context](proto::VolumeStatus status,
                                 ResultCallback<proto::VolumeStatus> done) {
    const VersionedVolume* volume = context.catalog.find_volume(VolumeId(status.volume_id()));
    if (volume == nullptr) return done(std::move(status));
    const auto layers = std::make_shared<Layers>(
        Layers{std::move(status), metadata::get_ancestors(volume->record)});
    const auto add_ancestor = [=](const proto::Ancestor& ancestor, const auto& finish) {
      inspect_ancestor(context, ancestor, [layers, name = ancestor.name(), finish](auto result) {
        merge_ancestor_status(name, result, layers->status);
        finish();
      });
    };
    run_in_parallel(layers->ancestors, add_ancestor, [layers, done = std::move(done)]() mutable {
      done(std::move(layers->status));
    });
  };
  inspect_volume(context, name, on_success(std::move(done), add_ancestors));
}

}  // namespace remora::placement
