#include "node/erase_check.h"

#include <map>
#include <memory>
#include <set>

#include "metadata/volume_records.h"

namespace remora {
namespace {

constexpr Duration kInspectionTimeout = 2s;

class EraseCheck : public std::enable_shared_from_this<EraseCheck> {
 public:
  EraseCheck(KeyValueStore& key_values, std::string host_name, std::vector<ReplicaInfo> replicas,
             Redundancy required, CopyProbe probe, StatusCallback done)
      : key_values_(key_values),
        host_name_(std::move(host_name)),
        required_(required),
        probe_(std::move(probe)),
        done_(std::move(done)),
        replicas_(std::move(replicas)) {}

  void check_next_replica() {
    if (replicas_.empty()) return done_(absl::OkStatus());
    const ReplicaInfo replica = replicas_.back();
    replicas_.pop_back();
    metadata::read_volume(
        key_values_, replica.volume_id, [self = shared_from_this(), id = replica.id](auto volume) {
          if (!volume.ok() && !absl::IsNotFound(volume.status()))
            return self->done_(volume.status());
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
          self->unverified_hosts_.clear();
          for (const proto::Member& member : self->record_.members()) {
            ++self->unverified_hosts_[member.host()];
          }
          self->count_other_copies(0);
        });
  }

 private:
  void count_other_copies(int member_index) {
    if (std::ssize(copy_hosts_) >= required_.full_copy_count &&
        (!required_.includes_every_write || std::ssize(unverified_hosts_) < kCopyCount)) {
      return check_next_replica();
    }
    if (member_index == record_.members_size()) {
      return done_(absl::FailedPreconditionError(
          fmt::format("it may hold the last copy of writes to volume {} ({} of {} required full "
                      "copies answer, and members on {} hosts do not)",
                      record_.name(), copy_hosts_.size(), required_.full_copy_count,
                      unverified_hosts_.size())));
    }
    const proto::Member& member = record_.members(member_index);
    const bool is_full = member.role() == proto::ROLE_FULL;
    if ((!is_full && !required_.includes_every_write) || member.host() == host_name_) {
      return count_other_copies(member_index + 1);
    }
    probe_(VolumeId(record_.id()), member,
           [self = shared_from_this(), member_index, is_full](const absl::StatusOr<bool>& is_copy) {
             if (!is_copy.ok()) return self->done_(is_copy.status());
             const std::string& host = self->record_.members(member_index).host();
             if (*is_copy && --self->unverified_hosts_.at(host) == 0) {
               self->unverified_hosts_.erase(host);
             }
             if (*is_copy && is_full) self->copy_hosts_.insert(host);
             self->count_other_copies(member_index + 1);
           });
  }

  KeyValueStore& key_values_;
  const std::string host_name_;
  const Redundancy required_;
  CopyProbe probe_;
  StatusCallback done_;
  std::vector<ReplicaInfo> replicas_;
  proto::VolumeRecord record_;
  std::set<std::string> copy_hosts_;             // With a full member that passed the probe.
  std::map<std::string, int> unverified_hosts_;  // How many members have not passed it.
};

}  // namespace

CopyProbe make_inspection_probe(rpc::HostChannels& channels) {
  return [&channels](VolumeId volume, const proto::Member& member, ResultCallback<bool> done) {
    proto::InspectReplicaRequest request;
    *request.mutable_replica() = metadata::make_replica_address(volume, member);
    channels.get_channel(member.host(), rpc::TrafficClass::kCopy)
        .call(rpc::kProbeReplica, request, kInspectionTimeout,
              [done = std::move(done)](const auto& response) mutable {
                done(response.ok() && response->report().damaged_chunks().bounds().empty());
              });
  };
}

void check_replicas_are_redundant(KeyValueStore& key_values, std::string host_name,
                                  std::vector<ReplicaInfo> replicas, Redundancy required,
                                  CopyProbe probe, StatusCallback done) {
  std::make_shared<EraseCheck>(key_values, std::move(host_name), std::move(replicas), required,
                               std::move(probe), std::move(done))
      ->check_next_replica();
}

}  // namespace remora
