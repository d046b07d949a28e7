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
    : loop_(loop),
      store_(store),
      on_change_(std::move(on_change)),
      lease_timer_(loop),
      resignation_timer_(loop),
      watch_(store.watch(metadata::kLeaderKey,
                         [this](const WatchUpdate& update) { handle_update(update); })) {
  identity_.set_address(address);
  identity_.set_instance_id(loop.draw_random());
  maintain_lease();
}

Revision LeaderElection::get_leased_revision() const {
  const bool has_lease = claim_lease_ == lease_ && loop_.get_time() < lease_expiry_;
  return is_leading_ && !vacant_revision_ && has_lease ? key_revision_ : 0;
}

// Resigning destroys the caller, so it has its own iteration of the event loop.
void LeaderElection::handle_reported_revision(Revision revision) {
  if (!is_leading_ || revision <= key_revision_ || get_leased_revision() != 0) return;
  resignation_timer_.start(Duration::zero(), [this] { resign_leadership(); });
}

// Abandons the lease, so that no key keeps naming an instance that does not lead.
void LeaderElection::resign_leadership() {
  lifetime_.reset();
  lease_timer_.cancel();
  lease_ = 0;
  maintain_lease();
  set_leading(false);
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
  key_revision_ = value.revision;
  set_leading(leader->instance_id() == identity_.instance_id());
}

void LeaderElection::maintain_lease() {
  auto done =
      lifetime_.guard([this, send_time = loop_.get_time()](const absl::StatusOr<LeaseId>& lease) {
        // Less 10% for clock rates that differ.
        if (lease.ok()) lease_expiry_ = send_time + kLeaseTimeToLive * 9 / 10;
        handle_lease_result(lease);
      });
  if (lease_ == 0) return store_.grant_lease(kLeaseTimeToLive, std::move(done));
  store_.renew_lease(lease_, [done, lease = lease_](const absl::Status& status) mutable {
    done(status.ok() ? absl::StatusOr<LeaseId>(lease) : status);
  });
}

void LeaderElection::handle_lease_result(const absl::StatusOr<LeaseId>& lease) {
  lease_status_ = lease.status();
  if (absl::IsNotFound(lease.status())) lease_ = 0;
  lease_timer_.start(lease.ok() ? kRenewalInterval : kRetryInterval, [this] { maintain_lease(); });
  if (!lease.ok()) return;
  lease_ = *lease;
  claim_key();
}

// The watch reports the outcome. An attempt that fails is repeated after the next renewal.
void LeaderElection::claim_key() {
  if (lease_ == 0 || !vacant_revision_ || loop_.get_time() < earliest_claim_time_) return;
  claim_lease_ = lease_;
  store_.execute({.conditions = {{metadata::kLeaderKey, *vacant_revision_}},
                  .puts = {{metadata::kLeaderKey, metadata::encode_value(identity_), lease_},
                           {metadata::kTermKey, metadata::encode_value(proto::Leader())}}},
                 [](const absl::StatusOr<TransactionResult>& /*result*/) {});
}

void LeaderElection::set_leading(bool is_leading) {
  if (std::exchange(is_leading_, is_leading) != is_leading) on_change_(is_leading);
}

}  // namespace remora::placement
