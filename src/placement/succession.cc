#include "placement/succession.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "metadata/keys.h"

namespace remora::placement {
namespace {

// Durations are counted in checks, because a pause of this process must not count.
constexpr Duration kCheckInterval = 1s;
constexpr int kChecksBeforeRequest = 5;
// Exceeds a standby's poll interval and poll timeout, so its view is newer than the request.
constexpr int kChecksBeforeOffer = 10;
// Exceeds the time in which the leader resigns and its lease expires.
constexpr Duration kClaimDelay = 10s;
constexpr const char* kOfferPrefix = "offer of ";

}  // namespace

Succession::Succession(EventLoop& loop, KeyValueStore& store, LeaderElection& election,
                       const std::string& address, Callback<HostCounts()> count_hosts)
    : store_(store),
      election_(election),
      own_offer_(kOfferPrefix + address),
      count_hosts_(std::move(count_hosts)),
      check_timer_(loop),
      watch_(store.watch(metadata::kSuccessionKey,
                         [this](const WatchUpdate& update) { handle_update(update); })) {
  check_timer_.start(kCheckInterval, [this] { check_reachability(); });
}

void Succession::handle_update(const WatchUpdate& update) {
  if (update.changes.empty() && !update.is_snapshot) return;
  const KeyValue entry = update.changes.empty() ? KeyValue() : update.changes.back();
  if (entry.revision == entry_.revision) return;
  entry_ = entry;
  qualified_check_count_ = 0;
  if (has_offer() && entry_.value != own_offer_) election_.postpone_claims(kClaimDelay);
}

bool Succession::has_offer() const {
  return entry_.revision != 0 && entry_.value.starts_with(kOfferPrefix);
}

void Succession::check_reachability() {
  check_timer_.start(kCheckInterval, [this] { check_reachability(); });
  const HostCounts counts = count_hosts_();
  const bool is_isolated =
      election_.get_leased_revision() != 0 && 2 * counts.reachable_count < counts.registered_count;
  if (std::exchange(reachable_count_, counts.reachable_count) != counts.reachable_count ||
      !is_isolated) {
    isolated_check_count_ = 0;
    request_revision_ = 0;
    request_lifetime_.reset();
  }
  if (is_isolated) ++isolated_check_count_;
  election_.get_leased_revision() != 0 ? check_as_leader(counts) : check_as_standby(counts);
}

void Succession::check_as_leader(HostCounts counts) {
  if (isolated_check_count_ < kChecksBeforeRequest) {
    if (entry_.revision == 0) return;
    return store_.execute({.conditions = {{metadata::kSuccessionKey, entry_.revision}},
                           .deletes = {metadata::kSuccessionKey}},
                          [](const absl::StatusOr<TransactionResult>& /*result*/) {});
  }
  // An offer disappears with its standby's lease.
  if (request_revision_ == 0 || entry_.revision == 0) {
    return replace_entry(std::to_string(counts.reachable_count),
                         request_lifetime_.guard([this](const auto& result) {
                           if (result.ok() && result->is_applied)
                             request_revision_ = result->revision;
                         }));
  }
  if (!has_offer() || entry_.revision < request_revision_) return;
  spdlog::warn("this instance reaches only {} of {} hosts, and accepts the {}",
               counts.reachable_count, counts.registered_count, entry_.value);
  election_.resign_leadership();
}

void Succession::check_as_standby(HostCounts counts) {
  size_t leader_count = 0;
  const bool is_qualified = !election_.is_leading() && entry_.revision != 0 &&
                            absl::SimpleAtoi(entry_.value, &leader_count) &&
                            counts.reachable_count > 2 * leader_count;
  qualified_check_count_ = is_qualified ? qualified_check_count_ + 1 : 0;
  if (qualified_check_count_ < kChecksBeforeOffer) return;
  replace_entry(own_offer_, [](const absl::StatusOr<TransactionResult>& /*result*/) {});
}

// The next check repeats an attempt that fails.
void Succession::replace_entry(std::string value, ResultCallback<TransactionResult> done) {
  if (election_.get_lease() == 0) return;
  store_.execute({.conditions = {{metadata::kSuccessionKey, entry_.revision}},
                  .puts = {{metadata::kSuccessionKey, std::move(value), election_.get_lease()}}},
                 std::move(done));
}

}  // namespace remora::placement
