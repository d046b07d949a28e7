#include "placement/state/overcommit_limit.h"

#include <limits>
#include <numeric>

#include "metadata/snapshots.h"

namespace remora::placement {

uint64_t compute_replicated_bytes(std::vector<uint64_t> domain_bytes) {
  if (std::ssize(domain_bytes) < kCopyCount) return 0;
  std::ranges::sort(domain_bytes, std::greater());
  uint64_t remaining_bytes = std::reduce(domain_bytes.begin(), domain_bytes.end());
  uint64_t result_bytes = UINT64_MAX;
  // Each of the largest domains holds at most one copy, so the others hold the remaining copies.
  for (int index = 0; index < kCopyCount; remaining_bytes -= domain_bytes[index++])
    result_bytes = std::min(result_bytes, remaining_bytes / (kCopyCount - index));
  return result_bytes;
}

// Hosts that are down or draining count, so that maintenance refuses no command.
OvercommitLimit::Capacity OvercommitLimit::compute_capacity() const {
  std::map<std::string_view, Capacity> domains;
  for (const auto& [name, host] : hosts_.get_hosts()) {
    if (host.is_retiring || host.is_absent || !monitor_.is_registered(name)) continue;
    for (const StoreView& store : host.stores) {
      if (store.is_failed || store.is_absent) continue;
      const uint64_t usable_bytes = store.capacity_bytes * kAdmissionPercent / 100;
      Capacity& domain = domains[host.domain];
      domain.total_bytes += usable_bytes;
      domain.volume_bytes = std::max(domain.volume_bytes, usable_bytes);
    }
  }
  if (std::ssize(domains) < kCopyCount) return {};
  std::vector<uint64_t> total_bytes;
  std::vector<uint64_t> store_bytes;
  for (const auto& [name, domain] : domains) {
    total_bytes.push_back(domain.total_bytes);
    store_bytes.push_back(domain.volume_bytes);
  }
  std::ranges::sort(store_bytes, std::greater());
  return {compute_replicated_bytes(std::move(total_bytes)), store_bytes[kCopyCount - 1]};
}

double OvercommitLimit::compute_ratio() const {
  const auto capacity_bytes = static_cast<double>(compute_capacity().total_bytes);
  const double reserved_bytes = catalog_.get_reserved_bytes();
  if (reserved_bytes == 0) return 0;
  return capacity_bytes == 0 ? std::numeric_limits<double>::infinity()
                             : reserved_bytes / capacity_bytes;
}

uint64_t OvercommitLimit::get_recorded_bytes(VolumeId volume) const {
  const VersionedVolume* current = catalog_.find_volume(volume);
  return current == nullptr ? 0 : metadata::compute_reserved_bytes(current->record);
}

absl::StatusOr<OvercommitLimit::Hold> OvercommitLimit::reserve_growth(
    const proto::VolumeRecord& next) {
  auto growth = std::make_shared<const Growth>(
      Growth{VolumeId(next.id()), metadata::compute_reserved_bytes(next)});
  if (!max_ratio_ || growth->reserved_bytes <= get_recorded_bytes(growth->volume)) return Hold();

  std::erase_if(growths_, [](const auto& entry) { return entry.expired(); });
  growths_.push_back(growth);
  // Commands on one volume are ordered by their swaps, so only the largest result counts.
  std::map<VolumeId, uint64_t> pending_bytes;
  for (const auto& entry : growths_) {
    const Growth pending = *entry.lock();
    pending_bytes[pending.volume] = std::max(pending_bytes[pending.volume], pending.reserved_bytes);
  }
  double total_bytes = catalog_.get_reserved_bytes();
  for (const auto& [volume, bytes] : pending_bytes)
    total_bytes += static_cast<double>(bytes - std::min(bytes, get_recorded_bytes(volume)));

  const Capacity capacity = compute_capacity();
  const auto check_limit = [&](double reserved_bytes, uint64_t usable_bytes, const char* subject,
                               const char* container) {
    if (reserved_bytes <= *max_ratio_ * static_cast<double>(usable_bytes)) return absl::OkStatus();
    return absl::ResourceExhaustedError(fmt::format(
        "volume '{}' exceeds max_overcommit={}: {} could grow to {:.0f} MiB, and {} holds {} MiB; "
        "add capacity, delete volumes or snapshots, or raise the limit in placement.toml",
        next.name(), *max_ratio_, subject, reserved_bytes / kMiB, container, usable_bytes / kMiB));
  };
  absl::Status status =
      check_limit(total_bytes, capacity.total_bytes, "all volumes and snapshots", "the cluster");
  status.Update(check_limit(static_cast<double>(growth->reserved_bytes), capacity.volume_bytes,
                            "it and its snapshots", "a store"));
  if (!status.ok()) return status;
  return growth;
}

}  // namespace remora::placement
