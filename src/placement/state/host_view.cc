#include "placement/state/host_view.h"

#include <algorithm>

#include "metadata/domain_names.h"

namespace remora::placement {
namespace {

// Volumes are thin, so live bytes alone would send every new volume to the same stores.
constexpr uint64_t kProvisionedBytesDivisor = 2;
// As in StoreUsage::has_space_for_copies().
constexpr uint64_t kCopyMarginDivisor = 32;
// Spreads spares and small volumes.
constexpr uint64_t kMemberWeightBytes = 256 * kMiB;
// This rate weighs as much as a store's capacity, so a database weighs a tenth.
constexpr uint64_t kFullLoadRequestRate = 200'000;

uint64_t get_weighted_bytes(const HostView& host, const StoreView& store) {
  const StoreAllocation allocation = host.get_allocation(store.id);
  return host.get_bytes_after_copies(store) +
         allocation.provisioned_bytes / kProvisionedBytesDivisor +
         allocation.member_count * kMemberWeightBytes +
         store.capacity_bytes / kFullLoadRequestRate * host.get_request_rate(store);
}

double divide_by_capacity(uint64_t weighted_bytes, uint64_t capacity_bytes) {
  return static_cast<double>(weighted_bytes) /
         static_cast<double>(std::max<uint64_t>(capacity_bytes, 1));
}

template <class Predicate>
const StoreView* find_least_loaded_store(const HostView& host, Predicate predicate) {
  const auto get_load = [&](const StoreView& store) {
    return divide_by_capacity(get_weighted_bytes(host, store), store.capacity_bytes);
  };
  const StoreView* best = nullptr;
  for (const StoreView& store : host.stores) {
    if (predicate(store) && (best == nullptr || get_load(store) < get_load(*best))) best = &store;
  }
  return best;
}

template <class Function>
uint64_t sum_stores_in_service(const HostView& host, Function get_bytes) {
  uint64_t total_bytes = 0;
  for (const StoreView& store : host.stores) {
    if (store.is_in_service()) total_bytes += get_bytes(store);
  }
  return total_bytes;
}

std::vector<ReplicaView> decode_replicas(const proto::HostReport& report) {
  const int count = report.replica_ids_size();
  const bool has_sizes = report.replica_volume_ids_size() == count &&
                         report.replica_bytes_size() == count &&
                         report.replica_filled_bytes_size() == count;
  std::vector<ReplicaView> replicas(count);
  for (int index = 0; index < count; ++index) {
    replicas[index].id = ReplicaId(report.replica_ids(index));
    if (!has_sizes) continue;
    replicas[index].volume = VolumeId(report.replica_volume_ids(index));
    replicas[index].live_bytes = report.replica_bytes(index);
    replicas[index].filled_bytes = report.replica_filled_bytes(index);
  }
  std::ranges::sort(replicas, {}, &ReplicaView::id);
  return replicas;
}

void update_replicas(std::vector<ReplicaView>& replicas, const std::vector<ReplicaView>& changed,
                     const google::protobuf::RepeatedField<uint64_t>& removed_ids) {
  for (const uint64_t id : removed_ids) {
    const auto found = std::ranges::equal_range(replicas, ReplicaId(id), {}, &ReplicaView::id);
    replicas.erase(found.begin(), found.end());
  }
  for (const ReplicaView& replica : changed) {
    const auto next = std::ranges::lower_bound(replicas, replica.id, {}, &ReplicaView::id);
    if (next != replicas.end() && next->id == replica.id) {
      *next = replica;
    } else {
      replicas.insert(next, replica);
    }
  }
}

}  // namespace

void HostView::apply_record(const proto::HostRecord& record, const DomainGroups& groups) {
  is_awaiting_poll = (is_up || is_awaiting_poll) && boot_count == record.boot_count();
  is_up = false;
  domain = metadata::normalize_domain(record.domain().empty() ? name : record.domain());
  const auto group = groups.find(domain);
  grouped_domain = group != groups.end() ? std::exchange(domain, group->second) : "";
  zone = record.zone();
  boot_count = record.boot_count();
  is_lost_in_recovery = record.is_lost_in_recovery();
  const std::vector<StoreView> previous = std::exchange(stores, {});
  for (const uint64_t id : record.store_ids()) {
    const auto found = std::ranges::find(previous, StoreId(id), &StoreView::id);
    stores.push_back(found == previous.end() ? StoreView{.id = StoreId(id)} : *found);
    const int index = static_cast<int>(stores.size()) - 1;
    if (stores.back().capacity_bytes == 0 && index < record.store_capacity_bytes_size())
      stores.back().capacity_bytes = record.store_capacity_bytes(index);
  }
}

bool HostView::matches_report(const proto::HostReport& report) const {
  std::vector<StoreId> reported_ids;
  for (const proto::StoreReport& store : report.stores()) {
    if (store.id() != 0) reported_ids.emplace_back(store.id());
  }
  return std::ranges::equal(reported_ids, stores, {}, {}, &StoreView::id);
}

void HostView::apply_report(const proto::HostReport& report, Instant time,
                            Duration replacement_delay) {
  report_time = time;
  ended_reservations.clear();
  std::vector<ReplicaView> reported_replicas = decode_replicas(report);
  for (const ReplicaView& replica : reported_replicas) {
    if (replica.filled_bytes == 0) continue;
    const uint64_t previous_bytes = get_replica(replica.id).filled_bytes;
    if (replica.filled_bytes == previous_bytes) continue;
    fill_time = time;
    filled_bytes += replica.filled_bytes - std::min(replica.filled_bytes, previous_bytes);
  }
  if (report.base_version() == 0) {
    replicas = std::move(reported_replicas);
  } else {
    update_replicas(replicas, reported_replicas, report.removed_replica_ids());
  }
  busy_replicas.clear();
  for (const proto::BusyReplica& busy : report.busy_replicas()) {
    busy_replicas[VolumeId(busy.volume_id())] = {StoreId(busy.store_id()),
                                                 busy.requests_per_second()};
  }
  reusable_replicas.clear();
  for (const proto::RetainedReplica& retained : report.retained_replicas()) {
    if (!retained.is_reusable()) continue;
    reusable_replicas[VolumeId(retained.volume_id())] = {
        StoreId(retained.member().store_id()),
        get_replica_bytes(ReplicaId(retained.member().replica_id()))};
  }
  for (StoreView& store : stores) {
    const proto::StoreReport& reported =
        *std::ranges::find(report.stores(), store.id.value(), &proto::StoreReport::id);
    store.is_failed = !reported.failure().empty() && !reported.is_missing();
    store.is_unresponsive = reported.is_unresponsive() && reported.failure().empty();
    store.missing_since = reported.is_missing() || store.is_unresponsive
                              ? std::optional(store.missing_since.value_or(time))
                              : std::nullopt;
    store.is_absent = store.missing_since &&
                      is_overdue(store.is_absent, *store.missing_since, time, replacement_delay);
    store.hot_since = get_request_rate(store) > kHotRequestRate
                          ? std::optional(store.hot_since.value_or(time))
                          : std::nullopt;
    store.is_copy_blocked = reported.is_copy_blocked();
    store.is_file_system_full = reported.is_file_system_full();
    store.is_nearly_full = is_store_nearly_full(reported);
    store.capacity_bytes = reported.capacity_bytes();
    store.live_bytes = reported.live_bytes();
    const uint64_t usable_bytes = reported.live_bytes() + reported.available_bytes();
    store.copy_limit_bytes =
        usable_bytes - std::min(usable_bytes, store.capacity_bytes / kCopyMarginDivisor);
  }
}

std::vector<uint64_t> HostView::encode_planning_state() const {
  std::vector<uint64_t> state{boot_count,       is_up,       is_awaiting_poll,
                              is_absent,        is_draining, is_retiring,
                              is_declared_lost, has_space(), slowness.has_value()};
  for (const StoreView& store : stores) {
    state.insert(state.end(), {store.id.value(), store.is_failed, store.missing_since.has_value(),
                               store.is_absent, store.is_copy_blocked, store.is_nearly_full,
                               store.is_file_system_full});
  }
  return state;
}

bool HostView::is_healthy() const {
  return is_up && std::ranges::any_of(stores, &StoreView::is_in_service);
}

std::string HostView::describe_ineligibility() const {
  if (is_draining) return "is draining";
  if (has_grant()) return "is in maintenance";
  if (!is_up) return "is down";
  if (!is_healthy()) {
    return std::ranges::any_of(stores, &StoreView::is_unresponsive) ? "has an unresponsive store"
                                                                    : "has a failed store";
  }
  if (!has_space()) return fmt::format("is at least {}% full", kAdmissionPercent);
  return "";
}

const StoreView* HostView::find_store(const proto::Member& member) const {
  const auto found = std::ranges::find(stores, StoreId(member.store_id()), &StoreView::id);
  return found == stores.end() ? nullptr : &*found;
}

bool HostView::can_serve(const proto::Member& member) const {
  const StoreView* store = find_store(member);
  return is_up && store != nullptr && store->is_in_service();
}

bool HostView::is_copy_blocked(const proto::Member& member) const {
  const StoreView* store = find_store(member);
  return member.role() == proto::ROLE_INCOMING && store != nullptr && store->is_copy_blocked;
}

bool HostView::is_replica_missing(const proto::Member& member) const {
  return can_serve(member) && boot_count != member.boot_count() &&
         !std::ranges::binary_search(replicas, ReplicaId(member.replica_id()), {},
                                     &ReplicaView::id);
}

ReplicaView HostView::get_replica(ReplicaId replica) const {
  const auto found = std::ranges::lower_bound(replicas, replica, {}, &ReplicaView::id);
  return found != replicas.end() && found->id == replica ? *found : ReplicaView();
}

StoreAllocation HostView::get_allocation(StoreId store) const {
  const auto found = allocations.find(store);
  return found == allocations.end() ? StoreAllocation() : found->second;
}

uint64_t HostView::get_request_rate(VolumeId volume) const {
  const auto found = busy_replicas.find(volume);
  return found == busy_replicas.end() ? 0 : found->second.request_rate;
}

uint64_t HostView::get_request_rate(const StoreView& store) const {
  uint64_t rate = 0;
  for (const auto& [volume, replica] : busy_replicas) {
    if (replica.store == store.id && !reservations.contains(volume)) rate += replica.request_rate;
  }
  for (const auto& [volume, reservation] : reservations) {
    if (reservation.store == store.id) rate += reservation.request_rate;
  }
  return rate;
}

uint64_t HostView::get_unfilled_bytes(const Reservation& reservation) const {
  return reservation.total_bytes -
         std::min(reservation.total_bytes, get_replica_bytes(reservation.replica));
}

uint64_t HostView::get_bytes_after_copies(const StoreView& store) const {
  const auto preparing = preparing_bytes.find(store.id);
  uint64_t bytes = store.live_bytes + (preparing != preparing_bytes.end() ? preparing->second : 0);
  for (const auto& [volume, reservation] : reservations) {
    if (reservation.store == store.id) bytes += get_unfilled_bytes(reservation);
  }
  for (const Reservation& reservation : ended_reservations) {
    if (reservation.store == store.id) bytes += get_unfilled_bytes(reservation);
  }
  return bytes;
}

bool HostView::admits_bytes(const StoreView& store, uint64_t added_bytes,
                            uint64_t max_percent) const {
  const uint64_t bytes = get_bytes_after_copies(store);
  return store.is_in_service() && !store.is_copy_blocked &&
         bytes + added_bytes <= store.copy_limit_bytes &&
         bytes * 100 < store.capacity_bytes * kAdmissionPercent &&
         (bytes + added_bytes) * 100 <= store.capacity_bytes * max_percent;
}

bool HostView::admits_copy(const StoreView& store, uint64_t copy_bytes, uint64_t present_bytes,
                           uint64_t max_percent) const {
  StoreView remainder = store;
  remainder.live_bytes -= std::min({store.live_bytes, present_bytes, copy_bytes});
  return admits_bytes(remainder, copy_bytes, max_percent);
}

const StoreView* HostView::find_reusing_store(VolumeId volume, uint64_t copy_bytes,
                                              uint64_t max_percent) const {
  const auto replica = reusable_replicas.find(volume);
  if (replica == reusable_replicas.end()) return nullptr;
  const auto store = std::ranges::find(stores, replica->second.store, &StoreView::id);
  const bool is_admitted = store != stores.end() &&
                           admits_copy(*store, copy_bytes, replica->second.live_bytes, max_percent);
  return is_admitted ? &*store : nullptr;
}

const StoreView* HostView::choose_store(uint64_t added_bytes, uint64_t max_percent,
                                        const std::vector<StoreId>& excluded_stores) const {
  return find_least_loaded_store(*this, [&](const StoreView& store) {
    return std::ranges::count(excluded_stores, store.id) == 0 &&
           admits_bytes(store, added_bytes, max_percent);
  });
}

const StoreView* HostView::choose_emergency_store() const {
  return find_least_loaded_store(*this, [](const StoreView& store) {
    return store.is_in_service() && !store.is_copy_blocked;
  });
}

uint64_t HostView::get_capacity_bytes() const {
  return sum_stores_in_service(*this, std::mem_fn(&StoreView::capacity_bytes));
}

uint64_t HostView::get_live_bytes() const {
  return sum_stores_in_service(*this, std::mem_fn(&StoreView::live_bytes));
}

uint64_t HostView::get_bytes_after_copies() const {
  return sum_stores_in_service(
      *this, [this](const StoreView& store) { return get_bytes_after_copies(store); });
}

double HostView::compute_load_without_spares() const {
  const auto get_bytes = [this](const StoreView& store) {
    return get_weighted_bytes(*this, store) -
           get_allocation(store.id).spare_count * kMemberWeightBytes;
  };
  return divide_by_capacity(sum_stores_in_service(*this, get_bytes), get_capacity_bytes());
}

uint64_t HostView::get_provisioned_bytes() const {
  return sum_stores_in_service(
      *this, [this](const StoreView& store) { return get_allocation(store.id).provisioned_bytes; });
}

double HostView::compute_load() const {
  const uint64_t weighted_bytes = sum_stores_in_service(
      *this, [this](const StoreView& store) { return get_weighted_bytes(*this, store); });
  return divide_by_capacity(weighted_bytes, get_capacity_bytes());
}

}  // namespace remora::placement
