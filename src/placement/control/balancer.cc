#include "placement/control/balancer.h"

#include <algorithm>
#include <cmath>

#include "placement/planning/eviction_planner.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

constexpr Duration kRoundInterval = 1s;
// After a round that found no move. Bounds the work of an imbalance that cannot be resolved.
constexpr Duration kMaxSearchInterval = 60s;
constexpr Duration kReliefRetryInterval = 10s;
constexpr size_t kMaxEvictionSearchesPerRound = 8;
// The band's half-width is the larger of these shares of the mean usage and of the capacity.
constexpr double kRelativeTolerance = 0.05;
constexpr double kAbsoluteTolerance = 0.01;
// The cluster counts as filling for this long after its usage has risen by kAbsoluteTolerance.
constexpr Duration kFillingPeriod = 10s;
// Exceeds the time for which a rate can be outdated after a move.
constexpr Duration kMinHotDuration = 60s;
// Of the source's request rate, which the target of a busy copy may then have.
constexpr uint64_t kMaxTargetRatePercent = 75;

double get_share(const HostView& host, uint64_t bytes) {
  return static_cast<double>(bytes) /
         static_cast<double>(std::max<uint64_t>(host.get_capacity_bytes(), 1));
}

double get_usage(const HostView* host) { return get_share(*host, host->get_bytes_after_copies()); }

// Returns the current request rate of the store that would receive the volume's copy on `host`.
uint64_t get_target_request_rate(const VolumeLayout& layout, const HostView& host) {
  const StoreView* store = choose_copy_store(layout, host, kAdmissionPercent);
  return store != nullptr ? host.get_request_rate(*store) : 0;
}

bool needs_relief(const StoreView& store) {
  return store.is_in_service() && (store.is_overfull() || store.is_nearly_full);
}

// True if `store` could not hold its copies, and `added_bytes`, once they are fully written.
bool is_overcommitted(const HostView& host, const StoreView& store, uint64_t added_bytes = 0) {
  return host.get_allocation(store.id).provisioned_bytes + added_bytes > store.copy_limit_bytes;
}

// True if `target` with `added_bytes` is less overcommitted than `source`, a store of the same
// host. A large copy may have to move before a small one can take its place.
bool reduces_overcommit(const HostView& host, const StoreView& source, const StoreView& target,
                        uint64_t added_bytes) {
  const auto get_excess_bytes = [&](const StoreView& store) {
    return static_cast<double>(host.get_allocation(store.id).provisioned_bytes) -
           static_cast<double>(store.copy_limit_bytes);
  };
  return get_excess_bytes(target) + static_cast<double>(added_bytes) < get_excess_bytes(source);
}

// Returns the sizes of the volumes whose copy to `store` is requested, but not recorded yet.
uint64_t sum_requested_bytes(const VolumeCatalog& catalog, const HostView& host, StoreId store) {
  uint64_t total_bytes = 0;
  for (const auto& [id, reservation] : host.reservations) {
    const VersionedVolume* volume = catalog.find_volume(id);
    if (volume != nullptr && reservation.store == store && reservation.replica == ReplicaId()) {
      total_bytes += volume->record.size_bytes();
    }
  }
  return total_bytes;
}

bool is_cluster_overcommitted(const HostTable& hosts) {
  double excess_bytes = 0;
  for (const auto& [name, host] : hosts.get_hosts()) {
    for (const StoreView& store : host.stores) {
      if (!host.is_in_service() || !store.is_in_service()) continue;
      excess_bytes += static_cast<double>(host.get_allocation(store.id).provisioned_bytes) -
                      static_cast<double>(store.copy_limit_bytes);
    }
  }
  return excess_bytes > 0;
}

void sort_by_usage(std::vector<const HostView*>& hosts) {
  std::ranges::sort(hosts, {}, [](const HostView* host) {
    return std::pair(get_usage(host), std::string_view(host->name));
  });
}

}  // namespace

Balancer::Balancer(Context context, Reconciler& reconciler, Duration quiet_period)
    : context_(context),
      reconciler_(reconciler),
      quiet_period_(quiet_period),
      timer_(context.loop) {
  reconciler_.call_when_planned([this] {
    last_drain_time_ = context_.loop.get_time();
    start_round();
  });
}

void Balancer::update_mean_usage() {
  double live_bytes = 0;
  double capacity_bytes = 0;
  for (const auto& [name, host] : context_.hosts.get_hosts()) {
    if (!host.is_in_service()) continue;
    live_bytes += static_cast<double>(host.get_live_bytes());
    capacity_bytes += static_cast<double>(host.get_capacity_bytes());
  }
  mean_usage_ = live_bytes / std::max(capacity_bytes, 1.0);
  reference_usage_ = std::min(reference_usage_, mean_usage_);
  if (mean_usage_ < reference_usage_ + kAbsoluteTolerance) return;
  reference_usage_ = mean_usage_;
  filling_end_time_ = context_.loop.get_time() + kFillingPeriod;
}

void Balancer::start_round() {
  update_mean_usage();
  forecast_.record_usage(context_.hosts, context_.loop.get_time());
  is_cluster_overcommitted_ = is_cluster_overcommitted(context_.hosts);
  std::vector<const HostView*> sources;
  targets_.clear();
  for (const auto& [name, host] : context_.hosts.get_hosts()) {
    const auto is_source = [&](const StoreView& store) {
      return needs_relief(store) || will_be_overfull(host, store) ||
             must_reduce_provisioning(host, store) || stays_hot(store);
    };
    if (host.is_in_service() && std::ranges::any_of(host.stores, is_source)) {
      sources.push_back(&host);
    }
  }
  if (sources.empty() && reconciler_.get_space_requests().empty()) return balance_hosts();
  for (const auto& [name, host] : context_.hosts.get_hosts()) {
    if (host.is_eligible()) targets_.push_back(&host);
  }
  sort_by_usage(targets_);
  // A search may have failed only on the copy limits, and must get a freed slot before the band
  // does.
  if (has_copy(proto::COPY_PURPOSE_BALANCE)) failed_reliefs_.clear();
  const auto relieve_host = [this](const HostView* source) {
    for (const StoreView& store : source->stores) relieve_store(*source, store);
  };
  visit_in_slices(context_.loop, lifetime_, std::move(sources), 1, relieve_host,
                  [this] { serve_space_requests(); });
}

// Relief at the admission limit can come too late: once the store is full, the spares that take its
// writes fill the stores to which its copies could move.
bool Balancer::must_reduce_provisioning(const HostView& host, const StoreView& store) const {
  const Instant now = context_.loop.get_time();
  return !is_cluster_overcommitted_ && !is_evicting_ && store.is_in_service() &&
         is_overcommitted(host, store) &&
         (now < filling_end_time_ || now >= last_drain_time_ + quiet_period_);
}

void Balancer::relieve_store(const HostView& source, const StoreView& store) {
  const bool reduces_provisioning = must_reduce_provisioning(source, store);
  const bool needs_space = needs_relief(store) || will_be_overfull(source, store);
  if ((!needs_space && !reduces_provisioning && !stays_hot(store)) || targets_.empty()) return;
  const Instant now = context_.loop.get_time();
  FailedRelief& failure = failed_reliefs_[store.id];
  if (now < failure.retry_time && store.live_bytes < failure.retry_live_bytes) return;
  if (reduces_provisioning && reduce_provisioning(source, store)) return;
  if (needs_space && evict_copy(source, store)) return;
  if (stays_hot(store) && move_busy_copy(source, store)) return;
  failure = {now + kReliefRetryInterval, store.live_bytes + store.capacity_bytes / 100};
}

bool Balancer::stays_hot(const StoreView& store) const {
  const Instant now = context_.loop.get_time();
  return store.is_in_service() && store.hot_since && !is_evicting_ &&
         now >= std::max(*store.hot_since, last_drain_time_) +
                    std::max(quiet_period_, kMinHotDuration);
}

// Each move lowers the sum of the squares of the stores' rates, so the moves end.
bool Balancer::move_busy_copy(const HostView& source, const StoreView& store) {
  uint64_t leaving_bytes = 0;
  std::vector<Candidate> candidates = list_candidates(source, leaving_bytes);
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return candidate.store != &store || candidate.request_rate == 0;
  });
  uint64_t source_rate = 0;
  for (const Candidate& candidate : candidates) source_rate += candidate.request_rate;
  if (source_rate <= kHotRequestRate) return false;
  std::ranges::sort(candidates, std::greater(), [](const Candidate& candidate) {
    return std::pair(candidate.request_rate, candidate.volume);
  });
  return std::ranges::any_of(candidates, [&](const Candidate& candidate) {
    if (candidate.is_local) return false;
    const VolumeLayout layout = context_.make_layout(*candidate.record);
    return start_move(candidate, is_cluster_overcommitted_, [&](const HostView& host) {
      const uint64_t rate = get_target_request_rate(layout, host) + candidate.request_rate;
      return &host != &source && rate * 100 <= source_rate * kMaxTargetRatePercent;
    });
  });
}

// Moves the far copy with the fewest written bytes, or else a local one to another store.
bool Balancer::reduce_provisioning(const HostView& source, const StoreView& store) {
  uint64_t kept_bytes = 0;
  std::vector<Candidate> candidates;
  for (const auto& [volume, record] : context_.catalog.get_volumes_on(source.name)) {
    const VolumeLayout layout = context_.make_layout(*record);
    const MemberView* member = layout.find_member_on(source);
    if (member == nullptr || !member->is_kept_copy() || source.find_store(*member->entry) != &store)
      continue;
    kept_bytes += record->size_bytes();
    candidates.push_back(make_candidate(layout, *member));
  }
  if (kept_bytes <= store.copy_limit_bytes) return false;
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::tuple(candidate.is_local, candidate.has_sibling, candidate.copy_bytes,
                      candidate.volume);
  });
  return std::ranges::any_of(candidates, [&](const Candidate& candidate) {
    return start_move(candidate, /*may_overcommit=*/false, [&](const HostView& host) {
      return !candidate.is_local || &host == &source;
    });
  });
}

bool Balancer::will_be_overfull(const HostView& host, const StoreView& store, uint64_t added_bytes,
                                uint64_t leaving_bytes) const {
  const uint64_t growth_bytes = forecast_.get_expected_bytes(store);
  return store.is_in_service() && growth_bytes != 0 &&
         (host.get_bytes_after_copies(store) + growth_bytes + added_bytes) * 100 >
             (store.capacity_bytes * kAdmissionPercent) + (leaving_bytes * 100);
}

// Prefers far copies, and of those the smallest that another store admits: it frees its space
// soonest, and a volume that has outgrown one store would soon fill the next.
bool Balancer::evict_copy(const HostView& source, const StoreView& store) {
  uint64_t leaving_bytes = 0;
  std::vector<Candidate> candidates = list_candidates(source, leaving_bytes);
  const bool stays_nearly_full =
      store.is_nearly_full && leaving_bytes * 100 < store.capacity_bytes * kNearlyFullPercent;
  const bool is_urgent = store.is_overfull(leaving_bytes) || stays_nearly_full;
  if (!is_urgent && !will_be_overfull(source, store, 0, leaving_bytes)) return false;
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::tuple(candidate.is_local, candidate.bytes, candidate.volume);
  });
  return std::ranges::any_of(candidates, [&](const Candidate& candidate) {
    const auto is_target = [&](const HostView& target) {
      if (candidate.is_local && !stays_nearly_full && &target != &source) return false;
      return is_urgent || std::ranges::none_of(target.stores, [&](const StoreView& other) {
               return will_be_overfull(target, other, candidate.copy_bytes);
             });
    };
    return candidate.store == &store && start_move(candidate, /*may_overcommit=*/true, is_target);
  });
}

// One volume is served at a time, and moves for the band wait, so that none refills the store.
void Balancer::serve_space_requests() {
  const auto& requests = reconciler_.get_space_requests();
  std::erase_if(eviction_retry_times_,
                [&](const auto& entry) { return !requests.contains(entry.first); });
  std::vector<VolumeId> volumes;
  for (const auto& [volume, request] : requests) {
    const Instant retry_time =
        eviction_retry_times_.try_emplace(volume, context_.loop.get_time()).first->second;
    if (retry_time <= context_.loop.get_time()) volumes.push_back(volume);
  }
  std::ranges::sort(volumes, {}, [&](VolumeId volume) {
    return std::tuple(requests.at(volume).purpose, eviction_retry_times_.at(volume), volume);
  });
  volumes.resize(std::min(volumes.size(), kMaxEvictionSearchesPerRound));
  is_evicting_ = false;
  visit_in_slices(
      context_.loop, lifetime_, std::move(volumes), 1,
      [this](VolumeId volume) { start_evictions(volume); },
      [this] {
        if (!is_evicting_) return balance_hosts();
        timer_.start(kRoundInterval, [this] { start_round(); });
      });
}

void Balancer::start_evictions(VolumeId volume) {
  const VersionedVolume* current = context_.catalog.find_volume(volume);
  const auto& requests = reconciler_.get_space_requests();
  if (is_evicting_ || current == nullptr || !requests.contains(volume)) return;
  const auto list_layouts = [this](const HostView& host) {
    std::vector<VolumeLayout> layouts;
    for (const auto& [id, record] : context_.catalog.get_volumes_on(host.name)) {
      layouts.push_back(context_.make_layout(*record));
    }
    return layouts;
  };
  const std::optional<EvictionPlan> plan =
      plan_evictions(context_.make_layout(current->record), requests.at(volume), context_.hosts,
                     targets_, list_layouts);
  eviction_retry_times_[volume] =
      plan ? Instant::min() : context_.loop.get_time() + kReliefRetryInterval;
  if (!plan) return;
  is_evicting_ = true;
  for (const auto& [moved_volume, move] : plan->moves) reconciler_.start_move(moved_volume, move);
}

void Balancer::balance_hosts() {
  const Instant now = context_.loop.get_time();
  if (has_copy(proto::COPY_PURPOSE_DRAIN)) last_drain_time_ = now;
  if (now < last_drain_time_ + quiet_period_ || now < next_search_time_) {
    return timer_.start(kRoundInterval, [this] { start_round(); });
  }
  visit_in_slices(
      context_.loop, lifetime_, list_sources(), 1,
      [this](const HostView* source) { move_copy_from(*source); }, [this] { finish_round(); });
}

void Balancer::finish_round() {
  if (!has_copy(proto::COPY_PURPOSE_BALANCE)) {
    next_search_time_ = context_.loop.get_time() + std::min(quiet_period_, kMaxSearchInterval);
  }
  timer_.start(kRoundInterval, [this] { start_round(); });
}

bool Balancer::has_copy(proto::CopyPurpose purpose) const {
  bool is_found = false;
  reconciler_.get_admission().visit_copies([&](VolumeId /*volume*/, const Copy& copy) {
    is_found |= copy.purpose == purpose && !copy.sources.empty();
  });
  return is_found;
}

// Also computes the band and the targets.
std::vector<const HostView*> Balancer::list_sources() {
  std::vector<const HostView*> hosts;
  for (const auto& [name, host] : context_.hosts.get_hosts()) {
    if (host.is_in_service()) hosts.push_back(&host);
  }
  const double tolerance = std::max(mean_usage_ * kRelativeTolerance, kAbsoluteTolerance);
  min_usage_ = mean_usage_ - tolerance;
  max_usage_ = mean_usage_ + tolerance;
  sort_by_usage(hosts);
  targets_ = hosts;
  std::erase_if(targets_, [this](const HostView* host) { return get_usage(host) >= max_usage_; });
  std::ranges::reverse(hosts);
  return hosts;
}

void Balancer::move_copy_from(const HostView& source) {
  const auto is_busy = [this](const HostView* host) {
    return !reconciler_.get_admission().admits_target(proto::COPY_PURPOSE_BALANCE, *host);
  };
  const auto target = std::ranges::find_if_not(targets_, is_busy);
  if (target == targets_.end() || !source.is_in_service()) return;
  const double threshold = get_usage(*target) < min_usage_ ? mean_usage_ : max_usage_;
  if (get_usage(&source) <= threshold) return;

  uint64_t leaving_bytes = 0;
  std::vector<Candidate> candidates = list_candidates(source, leaving_bytes);
  const double usage = get_usage(&source) - get_share(source, leaving_bytes);
  // The best move takes the source to the mean, and separates no volumes of one VM.
  std::ranges::sort(candidates, {}, [&](const Candidate& candidate) {
    return std::tuple(candidate.has_sibling,
                      std::abs(usage - get_share(source, candidate.bytes) - mean_usage_),
                      candidate.volume);
  });
  for (const Candidate& candidate : candidates) {
    const bool keeps_source_in_band = usage - get_share(source, candidate.bytes) >= min_usage_;
    if (candidate.is_local || usage <= threshold || !keeps_source_in_band) continue;
    std::optional<VolumeLayout> busy_layout;
    if (candidate.request_rate != 0) busy_layout.emplace(context_.make_layout(*candidate.record));
    const auto improves_balance = [&](const HostView& host) {
      const double host_usage = get_usage(&host);
      const bool becomes_hot =
          busy_layout &&
          get_target_request_rate(*busy_layout, host) + candidate.request_rate > kHotRequestRate;
      return &host != &source && !becomes_hot && (usage > max_usage_ || host_usage < min_usage_) &&
             host_usage + get_share(host, candidate.copy_bytes) <= max_usage_;
    };
    if (start_move(candidate, is_cluster_overcommitted_, improves_balance)) return;
  }
}

std::vector<Balancer::Candidate> Balancer::list_candidates(const HostView& source,
                                                           uint64_t& leaving_bytes) const {
  std::vector<Candidate> candidates;
  for (const ReplicaView& replica : source.replicas) leaving_bytes += replica.live_bytes;
  for (const auto& [volume, record] : context_.catalog.get_volumes_on(source.name)) {
    const VolumeLayout layout = context_.make_layout(*record);
    const MemberView* member = layout.find_member_on(source);
    if (member == nullptr || (!member->is_kept && !member->is_destination)) continue;
    leaving_bytes -= member->live_bytes;
    if (member->is_full() && member->live_bytes != 0) {
      candidates.push_back(make_candidate(layout, *member));
    }
  }
  return candidates;
}

Balancer::Candidate Balancer::make_candidate(const VolumeLayout& layout,
                                             const MemberView& member) const {
  const proto::VolumeRecord& record = layout.get_record();
  return {VolumeId(record.id()),
          &record,
          member.id,
          member.live_bytes,
          layout.get_copy_bytes(),
          member.host->find_store(*member.entry),
          member.is_local,
          context_.catalog.list_sibling_hosts(record).contains(member.host->name),
          member.host->get_request_rate(VolumeId(record.id()))};
}

bool Balancer::start_move(const Candidate& candidate, bool may_overcommit,
                          HostPredicate predicate) {
  const CopyAdmission& admission = reconciler_.get_admission();
  const VolumeLayout layout = context_.make_layout(*candidate.record);
  if (!admission.admits_copy({proto::COPY_PURPOSE_BALANCE, layout.list_copy_sources()})) {
    return false;
  }
  const HostView& source = *layout.get_member(candidate.replica).host;
  for (const HostView* target : targets_) {
    // While volumes fill at different speeds, a host that is merely behind would fill first later.
    if (target != &source && context_.loop.get_time() < filling_end_time_ &&
        get_share(*target, target->get_provisioned_bytes() + candidate.record->size_bytes()) >
            get_share(source, source.get_provisioned_bytes())) {
      continue;
    }
    const BalanceMove move{candidate.replica, target};
    if (!predicate(*target) || !admission.admits_target(proto::COPY_PURPOSE_BALANCE, *target) ||
        !can_move_copy(layout, move)) {
      continue;
    }
    const StoreView& store = *choose_copy_store(layout, *target, kAdmissionPercent, move.replica);
    const uint64_t added_bytes =
        candidate.record->size_bytes() + sum_requested_bytes(context_.catalog, *target, store.id);
    if (!may_overcommit && is_overcommitted(*target, store, added_bytes) &&
        (target != &source || !reduces_overcommit(source, *candidate.store, store, added_bytes))) {
      continue;
    }
    return reconciler_.start_move(candidate.volume, move);
  }
  return false;
}

}  // namespace remora::placement
