#include "simulation/cluster/storage_faults.h"

#include <set>

#include "simulation/cluster/bit_rot.h"

namespace remora::sim {
namespace {

constexpr int kMaxDestructiveFaults = kCopyCount - 1;

}  // namespace

bool StorageFaults::inject_fault(Fault fault, Host& host) {
  Device& device = draw_device(host);
  if (fault < Fault::kWipe) {
    inject_transient_fault(fault, host, device);
    return true;
  }
  // A corrupt store is formatted only while two other copies answer, so it counts twice.
  const int weight = fault == Fault::kCorruptMap ? kMaxDestructiveFaults : 1;
  const bool had_rollback = has_rollback_;
  if (destructive_fault_count_ + weight > kMaxDestructiveFaults ||
      !destroy_copies(fault, host, device))
    return false;
  destructive_fault_count_ += weight;
  if (has_rollback_ != had_rollback) cluster_.environment.rolled_back_host = host.get_name();
  for (const auto& each : host.get_devices()) {
    if (each.get() == &device || fault == Fault::kHostLoss) each->mark_damaged();
  }
  return true;
}

Device& StorageFaults::draw_device(Host& host) {
  Device& device = *random_.draw_element(host.get_devices());
  const bool has_replicas =
      device.get_store() != nullptr && !device.get_store()->get_replicas().empty();
  return has_replicas ? device : *random_.draw_element(host.get_devices());
}

void StorageFaults::inject_transient_fault(Fault fault, Host& host, Device& device) {
  if (fault == Fault::kSlowDisk) {
    delay_requests(device);
  } else if (fault == Fault::kFullDisk) {
    device.set_full(true);
    recoveries_.schedule_recovery([&device] { device.set_full(false); });
  } else if (fault == Fault::kMissingMount) {
    host.get_process().crash();
    // The first device stays configured, because a host needs one.
    if (&device != &host.get_device() && random_.draw_boolean()) {
      device.set_configured(false);
      return recoveries_.schedule_recovery([&host, &device] {
        device.set_configured(true);
        host.get_process().crash();
      });
    }
    device.set_mounted(false);
    recoveries_.schedule_recovery([&device] { device.set_mounted(true); });
  } else if (fault == Fault::kMountSwap) {
    host.get_process().crash();
    device.swap_paths(draw_device(host));
  } else {
    // A store stays out of service until its daemon restarts.
    device.set_failure_probability(random_.draw_element({0.1, 1.0}));
    recoveries_.schedule_recovery([&host, &device] {
      device.set_failure_probability(0);
      host.get_process().crash();
    });
  }
}

void StorageFaults::delay_requests(Device& device) {
  if (random_.draw_boolean()) {
    device.get_disk().get_options().latency.max = random_.draw_log_uniform(20ms, 2s);
  } else if (random_.draw_boolean()) {
    device.get_disk().set_hung(true);
  } else {
    SimulatedMapState& map = device.get_map_state();
    (random_.draw_boolean() ? map.is_frozen : map.is_full) = true;
  }
  recoveries_.schedule_recovery([this, &device] {
    device.get_disk().get_options().latency = cluster_.parameters.disk.latency;
    device.get_disk().set_hung(false);
    device.get_map_state().is_frozen = device.get_map_state().is_full = false;
  });
}

bool StorageFaults::destroy_copies(Fault fault, Host& host, Device& device) {
  if (fault == Fault::kWipe) {
    host.get_process().crash();
    StorageSnapshot snapshot = device.take_snapshot();
    // The disk, the map database or both.
    const uint64_t wiped_parts = random_.draw_element({1, 2, 3, 3});
    if ((wiped_parts & 1U) != 0) snapshot.image = {};
    if ((wiped_parts & 2U) != 0) snapshot.map_rows.clear();
    if (wiped_parts == 3) snapshot.label = {};
    device.restore_snapshot(std::move(snapshot));
  } else if (fault == Fault::kRollback) {
    if (std::exchange(has_rollback_, true)) return false;
    recoveries_.schedule_recovery([&host, &device, snapshot = device.take_snapshot()]() mutable {
      spdlog::info("{} is rolled back", host.get_name());
      host.get_process().crash();
      device.restore_snapshot(std::move(snapshot));
    });
  } else if (fault == Fault::kBitRot) {
    flip_bits(device.get_disk().get_image());
  } else if (fault == Fault::kCorruptMap) {
    return device.corrupt_map_page();
  } else if (fault == Fault::kReadErrors) {
    device.get_disk().get_options().read_failure_probability = random_.draw_element({0.1, 1.0});
    recoveries_.schedule_recovery([&host, &device] {
      device.get_disk().get_options().read_failure_probability = 0;
      host.get_process().crash();
    });
  } else {
    if (!can_lose_host(host)) return false;
    host.lose_host();
  }
  return true;
}

void StorageFaults::flip_bits(DiskImage& image) {
  const bool may_roll_back = !has_rollback_ && random_.draw_boolean();
  has_rollback_ |= may_roll_back;
  flip_random_bits(image,
                   may_roll_back ? image.list_allocated_offsets() : list_attested_offsets(image),
                   random_);
}

bool StorageFaults::can_lose_host(const Host& host) const {
  std::set<std::string> domains;
  for (const auto& other : cluster_.hosts) {
    if (other.get() != &host && !other->is_lost()) domains.insert(other->get_domain());
  }
  return domains.size() >= kCopyCount;
}

}  // namespace remora::sim
