#include "simulation/hosts/simulated_owner.h"

#include <algorithm>
#include <functional>

#include "metadata/volume_settings.h"
#include "replication/record/witnesses.h"

namespace remora::fleet {

SimulatedOwner::SimulatedOwner(HostContext& host, const DataModel& data, proto::Attachment identity,
                               metadata::VersionedVolume volume, Callback<void()> on_change)
    : data_(data),
      identity_(std::move(identity)),
      on_change_(std::move(on_change)),
      writer_(host, std::move(volume), [this] {
        invalidate_report();
        advance_record();
      }) {}

void SimulatedOwner::start_takeover(ClaimKind kind, StatusCallback done) {
  writer_.submit_change(
      [this, kind](proto::VolumeRecord& record) { return claim_epoch(record, identity_, kind); },
      [this, done = std::move(done)](const absl::Status& status) mutable {
        if (!status.ok()) return done(status);
        epoch_ = Epoch(get_record().epoch());
        writer_.require_epoch(epoch_);
        set_serving(true);
        submit_change([](auto& record) { record_takeover(record, kModelledCommitPoint, {}); },
                      std::move(done));
      });
}

void SimulatedOwner::start_handover() {
  epoch_ = Epoch(get_record().successor().reserved_epoch());
  set_serving(true);
  writer_.require_epoch(Epoch(get_record().epoch()));
  submit_change([](auto& record) { record_handover(record, kModelledCommitPoint); },
                [this](const absl::Status& /*status*/) {
                  writer_.require_epoch(epoch_);
                  advance_record();
                });
}

void SimulatedOwner::prepare_handover(const proto::Successor& successor,
                                      const proto::Member* member, StatusCallback done) {
  writer_.submit_change(
      [successor, member = member != nullptr ? std::optional(*member)
                                             : std::nullopt](proto::VolumeRecord& record) {
        return record_preparation(record, successor, member ? &*member : nullptr);
      },
      std::move(done));
}

void SimulatedOwner::release(ResultCallback<metadata::VersionedVolume> done) {
  set_serving(false);
  await_swaps([this, done = std::move(done)](const absl::Status& status) mutable {
    status.ok() ? done(writer_.get_volume()) : done(status);
  });
}

void SimulatedOwner::detach(StatusCallback done) {
  set_serving(false);
  submit_change(
      [this](proto::VolumeRecord& record) {
        const bool needs_repair = std::ranges::any_of(record.members(), [this](const auto& member) {
          return member.role() == proto::ROLE_SPARE ? !is_online(member) : !is_complete(member);
        });
        record_detach(record, kModelledCommitPoint, needs_repair);
      },
      std::move(done));
}

void SimulatedOwner::change_members(const proto::ChangeMembersRequest& request,
                                    StatusCallback done) {
  if (!writer_.is_idle() || !is_serving_) {
    return done(absl::FailedPreconditionError("another change of the volume record is running"));
  }
  if (request.record_revision() != writer_.get_volume().revision) {
    return done(absl::AbortedError("record_revision is not the current one"));
  }
  writer_.submit_change(
      [this, request](proto::VolumeRecord& record) {
        absl::Status status;
        for (const auto& member : request.additions()) status.Update(add_member(record, member));
        if (request.removed_replica_id() == 0) return status;
        remove_member(record, ReplicaId(request.removed_replica_id()));
        std::set<std::string> complete_hosts;
        for (const proto::Member& member : record.members()) {
          if (member.role() != proto::ROLE_FULL || !is_complete(member)) continue;
          complete_hosts.insert(member.host());
        }
        return complete_hosts.size() >= kCopyCount
                   ? status
                   : absl::FailedPreconditionError("three other full members are not complete");
      },
      std::move(done));
}

void SimulatedOwner::update_settings(const proto::VolumeUpdate& update, StatusCallback done) {
  writer_.submit_change(
      [update](proto::VolumeRecord& record) { return metadata::apply_update(record, update); },
      std::move(done));
}

void SimulatedOwner::advance_record() {
  const auto is_member_promotable = std::bind_front(&SimulatedOwner::is_promotable, this);
  if (!is_serving_ || !writer_.is_idle() || writer_.is_superseded()) return;
  const auto is_announceable = [this](const proto::Member& member) {
    return member.is_unannounced() && is_online(member);
  };
  if (!can_prune_ends() && std::ranges::none_of(get_record().members(), is_member_promotable) &&
      std::ranges::none_of(get_record().members(), is_announceable)) {
    return;
  }
  submit_change(
      [this, is_announceable](proto::VolumeRecord& record) {
        record_announcements(record, is_announceable);
        for (proto::Member& member : *record.mutable_members()) {
          if (is_promotable(member)) member.set_role(proto::ROLE_FULL);
        }
        if (can_prune_ends()) record.clear_ends();
      },
      [](const absl::Status& /*status*/) {});
}

void SimulatedOwner::await_swaps(StatusCallback done) {
  submit_change([](proto::VolumeRecord& /*record*/) {}, std::move(done));
}

absl::Status SimulatedOwner::confirm_members() const {
  if (!is_serving_) return absl::FailedPreconditionError("the volume is changing its owner");
  return data_.count_replicas(get_record(), &ModelledReplica::is_online) >= kCopyCount
             ? absl::OkStatus()
             : absl::FailedPreconditionError("fewer than three hosts answered a heartbeat");
}

const proto::OwnedVolumeReport& SimulatedOwner::get_report() {
  if (!report_) report_ = make_report();
  return *report_;
}

void SimulatedOwner::invalidate_report() {
  report_.reset();
  on_change_();
}

void SimulatedOwner::set_serving(bool is_serving) {
  is_serving_ = is_serving;
  invalidate_report();
}

proto::OwnedVolumeReport SimulatedOwner::make_report() const {
  proto::OwnedVolumeReport report;
  report.set_volume_id(get_record().id());
  report.set_epoch(epoch_.value());
  report.set_is_converged(is_serving_);
  int online_count = 0;
  for (const proto::Member& member : get_record().members()) {
    const ModelledReplica* replica = data_.find_replica(ReplicaId(member.replica_id()));
    proto::OwnedVolumeReport::MemberState& state = *report.add_members();
    state.set_replica_id(member.replica_id());
    if (replica == nullptr || !replica->is_online()) continue;
    ++online_count;
    state.set_is_accepting_writes(true);
    state.set_is_complete(replica->missing_bytes == 0);
    if (member.is_unannounced() || (!state.is_complete() && member.role() != proto::ROLE_SPARE))
      report.set_is_converged(false);
  }
  // An owner is neither converged nor stalled before its first heartbeats, which create the
  // replicas.
  if (online_count == 0) report.set_is_converged(false);
  report.set_is_stalled(online_count > 0 && online_count < kCopyCount);
  return report;
}

void SimulatedOwner::submit_change(Callback<void(proto::VolumeRecord&)> change,
                                   StatusCallback done) {
  writer_.submit_change(
      [change = std::move(change)](proto::VolumeRecord& record) mutable {
        change(record);
        return absl::OkStatus();
      },
      std::move(done));
}

bool SimulatedOwner::is_online(const proto::Member& member) const {
  const ModelledReplica* replica = data_.find_replica(ReplicaId(member.replica_id()));
  return replica != nullptr && replica->is_online();
}

bool SimulatedOwner::is_complete(const proto::Member& member) const {
  const ModelledReplica* replica = data_.find_replica(ReplicaId(member.replica_id()));
  return replica != nullptr && replica->is_online_copy();
}

bool SimulatedOwner::is_promotable(const proto::Member& member) const {
  return member.role() == proto::ROLE_INCOMING && is_complete(member);
}

bool SimulatedOwner::can_prune_ends() const {
  return !get_record().ends().empty() &&
         std::ranges::all_of(get_record().members(),
                             std::bind_front(&SimulatedOwner::is_online, this));
}

}  // namespace remora::fleet
