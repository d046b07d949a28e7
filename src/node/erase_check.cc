#include "node/erase_check.h"

#include <memory>
#include <set>

#include "metadata/unproven_records.h"
#include "metadata/volume_records.h"
#include "replication/record/replica_report.h"

namespace remora {
namespace {

constexpr Duration kInspectionTimeout = 2s;

class EraseCheck : public std::enable_shared_from_this<EraseCheck> {
 public:
  EraseCheck(KeyValueStore& key_values, std::string host_name, std::vector<ReplicaInfo> replicas,
             std::map<ReplicaId, Sequence> commit_points, Redundancy required, CopyProbe probe,
             StatusCallback done)
      : key_values_(key_values),
        host_name_(std::move(host_name)),
        required_(required),
        probe_(std::move(probe)),
        done_(std::move(done)),
        replicas_(std::move(replicas)),
        commit_points_(std::move(commit_points)) {}

  void check_next_replica() {
    if (replicas_.empty()) return done_(absl::OkStatus());
    const ReplicaInfo replica = replicas_.back();
    replicas_.pop_back();
    metadata::read_volume(
        key_values_, replica.volume_id, [self = shared_from_this(), id = replica.id](auto volume) {
          if (!volume.ok() && !absl::IsNotFound(volume.status()))
            return self->done_(volume.status());
          if (volume.ok() && volume->record.has_missing_proof()) {
            return self->done_(absl::FailedPreconditionError(
                metadata::check_record_is_proven(volume->record).message()));
          }
          if (!volume.ok() || metadata::find_member(volume->record, id) == nullptr) {
            return self->check_next_replica();
          }
          if (self->required_.must_be_unlisted) {
            return self->done_(absl::FailedPreconditionError(
                fmt::format("volume {} lists it", volume->record.name())));
          }
          // The volume has no data, and may have no replica that could answer.
          if (volume->record.opened_epoch() == 0) return self->check_next_replica();
          self->record_ = std::move(volume->record);
          self->copy_hosts_.clear();
          self->answering_ids_.clear();
          self->complete_through_ = Sequence();
          self->nonempty_copies_.clear();
          self->committed_ = std::max({self->commit_points_[id], Sequence(self->record_.last_end()),
                                       Sequence(self->record_.committed_sequence())});
          self->count_other_copies(0);
        });
  }

 private:
  // Counts the hosts that may have a write which the answering members lack.
  size_t count_unverified_hosts() const {
    const bool ignores_excluded = complete_through_ >= Sequence(record_.committed_sequence());
    std::set<std::string_view> hosts;
    for (const proto::Member& member : record_.members()) {
      if (member.is_excluded() && ignores_excluded) continue;
      if (!answering_ids_.contains(member.replica_id())) hosts.insert(member.host());
    }
    return hosts.size();
  }

  // The number of answers proves nothing if an answering member has itself lost writes, as in a
  // rollback that was not detected or that an operator has accepted.
  bool lacks_committed_write() const {
    if (complete_through_ >= committed_) return false;
    if (nonempty_copies_.size() == 1 && nonempty_copies_[0].last_applied > complete_through_) {
      return true;  // No other member can hold what it has missed.
    }
    return std::ranges::none_of(
        nonempty_copies_, [this](const CopyState& copy) { return copy.last_stored >= committed_; });
  }

  void count_other_copies(int member_index) {
    const bool has_enough_answers = std::ssize(copy_hosts_) >= required_.full_copy_count &&
                                    count_unverified_hosts() < kCopyCount;
    if (has_enough_answers && !lacks_committed_write()) return check_next_replica();
    if (has_enough_answers && member_index == record_.members_size()) {
      return done_(absl::FailedPreconditionError(
          fmt::format("it may hold the last copy of writes to volume {} (sequence {} is committed, "
                      "but the members that answer are complete only through {})",
                      record_.name(), committed_, complete_through_)));
    }
    if (member_index == record_.members_size()) {
      return done_(absl::FailedPreconditionError(
          fmt::format("it may hold the last copy of writes to volume {} ({} of {} required full "
                      "copies answer, and members on {} hosts do not)",
                      record_.name(), copy_hosts_.size(), required_.full_copy_count,
                      count_unverified_hosts())));
    }
    const proto::Member& member = record_.members(member_index);
    if (member.host() == host_name_) return count_other_copies(member_index + 1);
    probe_(VolumeId(record_.id()), member,
           [self = shared_from_this(), member_index, &member](std::optional<CopyState> copy) {
             if (copy) {
               if (copy->last_stored > Sequence()) self->nonempty_copies_.push_back(*copy);
               self->answering_ids_.insert(member.replica_id());
               self->complete_through_ = std::max(self->complete_through_, copy->complete_through);
               if (member.role() == proto::ROLE_FULL) self->copy_hosts_.insert(member.host());
             }
             self->count_other_copies(member_index + 1);
           });
  }

  KeyValueStore& key_values_;
  const std::string host_name_;
  const Redundancy required_;
  CopyProbe probe_;
  StatusCallback done_;
  std::vector<ReplicaInfo> replicas_;
  std::map<ReplicaId, Sequence> commit_points_;
  proto::VolumeRecord record_;
  Sequence committed_;  // The highest sequence that is known to be.
  std::vector<CopyState> nonempty_copies_;
  std::set<std::string> copy_hosts_;  // With a full member that passed the probe.
  std::set<uint64_t> answering_ids_;
  Sequence complete_through_;
};

CopyState summarize_report(const ReplicaReport& report) {
  CopyState copy{report.get_complete_through(), report.highest_sequence, report.highest_sequence};
  for (const EpochTail& tail : report.tails) {
    if (!tail.sequences.empty())
      copy.last_stored = std::max(copy.last_stored, tail.sequences.get_end() - 1);
  }
  return copy;
}

}  // namespace

CopyProbe make_inspection_probe(rpc::HostChannels& channels) {
  return [&channels](VolumeId volume, const proto::Member& member, auto done) {
    proto::InspectReplicaRequest request;
    *request.mutable_replica() = metadata::make_replica_address(volume, member);
    channels.get_channel(member.host(), rpc::TrafficClass::kCopy)
        .call(rpc::kProbeReplica, request, kInspectionTimeout,
              [done = std::move(done)](const auto& response) mutable {
                if (!response.ok()) return done(std::nullopt);
                const auto report = ReplicaReport::decode(response->report());
                if (!report.ok() || report->is_damaged) return done(std::nullopt);
                done(summarize_report(*report));
              });
  };
}

void check_replicas_are_redundant(KeyValueStore& key_values, std::string host_name,
                                  std::vector<ReplicaInfo> replicas,
                                  std::map<ReplicaId, Sequence> commit_points, Redundancy required,
                                  CopyProbe probe, StatusCallback done) {
  std::make_shared<EraseCheck>(key_values, std::move(host_name), std::move(replicas),
                               std::move(commit_points), required, std::move(probe),
                               std::move(done))
      ->check_next_replica();
}

void find_listed_replica(KeyValueStore& key_values, std::vector<ReplicaInfo> replicas,
                         ResultCallback<bool> done) {
  if (replicas.empty()) return done(false);
  const ReplicaInfo replica = replicas.back();
  replicas.pop_back();
  auto check_record =
      [&key_values, replica, replicas = std::move(replicas),
       done = std::move(done)](const absl::StatusOr<metadata::VersionedVolume>& volume) mutable {
        if (!volume.ok() && !absl::IsNotFound(volume.status())) return done(volume.status());
        if (volume.ok() && metadata::find_member(volume->record, replica.id) != nullptr) {
          return done(true);
        }
        find_listed_replica(key_values, std::move(replicas), std::move(done));
      };
  metadata::read_volume(key_values, replica.volume_id, std::move(check_record));
}

}  // namespace remora
