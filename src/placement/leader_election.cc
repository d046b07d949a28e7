#include "placement/leader_election.h"

#include "metadata/encoding.h"
#include "metadata/keys.h"

namespace remora::placement {
namespace {

constexpr Duration kLeaseTimeToLive = 3s;
constexpr Duration kRenewalInterval = 750ms;
constexpr Duration kRetryInterval = 100ms;

}  // namespace

LeaderElection::LeaderElection(EventLoop& loop, KeyValueStore& store, const std::string& address,
                               Callback<void(bool)> on_change)
    : store_(store),
      on_change_(std::move(on_change)),
      lease_timer_(loop),
      watch_(store.watch(metadata::kLeaderKey,
                         [this](const WatchUpdate& update) { handle_update(update); })) {
  identity_.set_address(address);
  identity_.set_instance_id(loop.draw_random());
  maintain_lease();
}

void LeaderElection::handle_update(const WatchUpdate& update) {
  if (update.changes.empty() && !update.is_snapshot) return;
  const KeyValue value = update.changes.empty() ? KeyValue() : update.changes.back();
  const auto leader = metadata::decode_value<proto::Leader>(value);
  const bool is_start_up = !std::exchange(has_seen_key_, true);
  if (!leader.ok() || (is_start_up && leader->address() == identity_.address())) {
    vacant_revision_ = value.revision;
    return claim_key();
  }
  vacant_revision_.reset();
  set_leading(leader->instance_id() == identity_.instance_id());
}

void LeaderElection::maintain_lease() {
  auto done =
      lifetime_.guard([this](const absl::StatusOr<LeaseId>& lease) { handle_lease_result(lease); });
  if (lease_ == 0) return store_.grant_lease(kLeaseTimeToLive, std::move(done));
  store_.renew_lease(lease_, [done, lease = lease_](const absl::Status& status) mutable {
    done(status.ok() ? absl::StatusOr<LeaseId>(lease) : status);
  });
}

void LeaderElection::handle_lease_result(const absl::StatusOr<LeaseId>& lease) {
  if (absl::IsNotFound(lease.status())) lease_ = 0;
  lease_timer_.start(lease.ok() ? kRenewalInterval : kRetryInterval, [this] { maintain_lease(); });
  if (!lease.ok()) return;
  lease_ = *lease;
  claim_key();
}

// The watch reports the outcome. An attempt that fails is repeated after the next renewal.
void LeaderElection::claim_key() {
  if (lease_ == 0 || !vacant_revision_) return;
  store_.execute({.conditions = {{metadata::kLeaderKey, *vacant_revision_}},
                  .puts = {{metadata::kLeaderKey, metadata::encode_value(identity_), lease_}}},
                 [](const absl::StatusOr<TransactionResult>& /*result*/) {});
}

void LeaderElection::set_leading(bool is_leading) {
  if (std::exchange(is_leading_, is_leading) != is_leading) on_change_(is_leading);
}

}  // namespace remora::placement
