#include "placement/volume_inspection.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "placement/continuation.h"
#include "placement/volume_health.h"

namespace remora::placement {
namespace {

constexpr Duration kInspectTimeout = 1s;
constexpr Duration kReadCountsTimeout = 250ms;
constexpr int kMaxAttempts = 16;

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
  Inspection(Context context, proto::VolumeRecord record, ResultCallback<proto::VolumeStatus> done)
      : context_(context), record_(std::move(record)), done_(std::move(done)) {}

  void start() {
    ++attempt_count_;
    inspections_.clear();
    run_in_parallel(
        record_.members(),
        [this](const proto::Member& member, const auto& finish) { reach_member(member, finish); },
        [self = shared_from_this()] { self->inspect_spares(); });
  }

 private:
  void reach_member(const proto::Member& member, Callback<void()> done) {
    context_.monitor.refresh_host(
        member.host(), [this, &member, done = std::move(done)](const auto& /*result*/) mutable {
          if (!context_.hosts.get_host(member.host()).can_serve(member)) return done();
          inspect_member(member, std::move(done));
        });
  }

  void inspect_spares() {
    commit_point_ = find_commit_point(record_, inspections_);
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
          is_selected ? inspect_member(member, finish) : finish();
        },
        std::move(done));
  }

  void inspect_member(const proto::Member& member, Callback<void()> done) {
    proto::InspectReplicaRequest request;
    *request.mutable_replica() = metadata::make_replica_address(VolumeId(record_.id()), member);
    context_.monitor.call_host(
        member.host(), rpc::kInspectReplica, request, kInspectTimeout,
        [this, id = ReplicaId(member.replica_id()), done = std::move(done)](auto result) mutable {
          if (result.ok() || absl::IsNotFound(result.status())) {
            inspections_[id] = std::move(result).value_or(proto::InspectReplicaResponse());
          } else {
            inspections_.erase(id);
          }
          done();
        });
  }

  void finish_if_unchanged() {
    context_.catalog.read_volume(VolumeId(record_.id()), [self = shared_from_this()](auto volume) {
      if (!volume.ok()) return self->done_(volume.status());
      const bool is_unchanged = have_same_members(self->record_, volume->record);
      self->record_ = std::move(volume->record);
      if (!is_unchanged && self->attempt_count_ < kMaxAttempts) return self->start();
      auto status = compute_volume_status(self->record_, self->inspections_, self->commit_point_);
      if (!status.ok()) return self->done_(std::move(status));
      self->finish_with_read_counts(*std::move(status));
    });
  }

  void finish_with_read_counts(proto::VolumeStatus status) {
    const std::string owner = status.owner();
    if (owner.empty() || !context_.hosts.get_host(owner).is_up) return done_(std::move(status));
    context_.monitor.call_host(
        owner, rpc::kGetHostReport, {}, kReadCountsTimeout,
        [self = shared_from_this(), status = std::move(status)](auto result) mutable {
          const auto report = std::move(result).value_or(proto::HostReport());
          for (const proto::OwnedVolumeReport& owned : report.owned_volumes()) {
            if (owned.volume_id() == self->record_.id() && owned.epoch() == status.epoch() &&
                owned.has_read_counts()) {
              *status.mutable_read_counts() = owned.read_counts();
            }
          }
          self->done_(std::move(status));
        });
  }

  Context context_;
  proto::VolumeRecord record_;
  ResultCallback<proto::VolumeStatus> done_;
  Inspections inspections_;
  Sequence commit_point_;
  int attempt_count_ = 0;
};

}  // namespace

void inspect_volume(Context context, proto::VolumeRecord record,
                    ResultCallback<proto::VolumeStatus> done) {
  std::make_shared<Inspection>(context, std::move(record), std::move(done))->start();
}

}  // namespace remora::placement
