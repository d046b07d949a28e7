#include "placement/planning/eviction_planner.h"

namespace remora::placement {
namespace {

// Bounds the work of one search.
constexpr size_t kMaxCandidateCount = 8;

struct Candidate {
  const HostView* host;
  const StoreView* store;
  int64_t missing_bytes;
};

// By ascending `missing_bytes`.
std::vector<Candidate> list_candidates(const VolumeLayout& layout, const SpaceRequest& request,
                                       const HostTable& hosts) {
  std::vector<Candidate> candidates;
  for (const auto& [name, host] : hosts.get_hosts()) {
    const MemberView* member = layout.find_member_on(host);
    if (!host.is_in_service() || request.excluded_hosts.contains(name) ||
        request.excluded_domains.contains(host.domain) ||
        (member != nullptr && (!member->is_spare() || member->is_dead))) {
      continue;
    }
    for (const StoreView& store : host.stores) {
      const bool has_spare = member != nullptr && host.find_store(*member->entry) == &store;
      const uint64_t added_bytes = layout.get_copy_bytes() - (has_spare ? member->live_bytes : 0);
      const uint64_t limit_bytes =
          std::min(store.copy_limit_bytes, store.capacity_bytes * request.max_store_percent / 100);
      if (!store.is_in_service() || added_bytes >= limit_bytes) continue;
      const uint64_t max_bytes =
          std::min(limit_bytes - added_bytes, (store.capacity_bytes * kAdmissionPercent - 1) / 100);
      candidates.push_back(
          {&host, &store, static_cast<int64_t>(host.get_bytes_after_copies(store) - max_bytes)});
    }
  }
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::pair(candidate.missing_bytes, candidate.store->id);
  });
  candidates.resize(std::min(candidates.size(), kMaxCandidateCount));
  return candidates;
}

std::optional<EvictionPlan> plan_moves_from(const Candidate& source,
                                            const std::vector<VolumeLayout>& layouts,
                                            uint64_t copy_bytes,
                                            const std::vector<const HostView*>& targets) {
  int64_t missing_bytes = source.missing_bytes;
  std::vector<std::pair<const VolumeLayout*, const MemberView*>> copies;
  for (const VolumeLayout& layout : layouts) {
    const MemberView* member = layout.find_member_on(*source.host);
    if (member == nullptr || source.host->find_store(*member->entry) != source.store) continue;
    if (member->is_replaced && !member->is_kept) {
      missing_bytes -= static_cast<int64_t>(member->live_bytes);
    } else if (member->is_full() && member->live_bytes != 0 &&
               layout.get_copy_bytes() < copy_bytes) {
      copies.emplace_back(&layout, member);
    }
  }
  std::ranges::sort(copies, {}, [](const auto& copy) {
    return std::pair(copy.second->live_bytes, copy.second->id);
  });
  EvictionPlan plan{source.host, {}};
  std::map<const StoreView*, uint64_t> planned_bytes;
  for (const auto& [layout, member] : copies) {
    if (missing_bytes <= 0) break;
    for (const HostView* target : targets) {
      const BalanceMove move{member->id, target};
      const StoreView* store = choose_copy_store(*layout, *target, kAdmissionPercent, member->id);
      if (store == nullptr || !can_move_copy(*layout, move)) continue;
      const uint64_t total_bytes = planned_bytes[store] + layout->get_copy_bytes();
      if (!target->admits_bytes(*store, total_bytes, kAdmissionPercent)) continue;
      planned_bytes[store] = total_bytes;
      missing_bytes -= static_cast<int64_t>(member->live_bytes);
      plan.moves.emplace_back(VolumeId(layout->get_record().id()), move);
      break;
    }
  }
  return missing_bytes <= 0 ? std::optional(std::move(plan)) : std::nullopt;
}

}  // namespace

std::optional<EvictionPlan> plan_evictions(const VolumeLayout& layout, const SpaceRequest& request,
                                           const HostTable& hosts,
                                           const std::vector<const HostView*>& targets,
                                           LayoutLister list_layouts) {
  for (const Candidate& source : list_candidates(layout, request, hosts)) {
    auto plan =
        plan_moves_from(source, list_layouts(*source.host), layout.get_copy_bytes(), targets);
    if (plan) return plan;
  }
  return std::nullopt;
}

}  // namespace remora::placement
