#pragma once

#include <compare>

#include "base/bytes.h"
#include "base/types.h"

namespace remora::rpc {

// Each class has its own connection, so that a guest's request never queues behind a copy.
enum class TrafficClass : uint32_t { kForeground, kCopy };

// The part of a host that a connection's calls are for. The host moves the connection to that
// part's thread. It is the body of the connection's first frame, unless the target is kHost.
struct Route {
  enum class Target : uint32_t { kHost, kStore, kVolume };

  static Route to_store(StoreId id, TrafficClass traffic_class = TrafficClass::kForeground) {
    return {Target::kStore, traffic_class, id.value()};
  }
  static Route to_volume(VolumeId id) { return {.target = Target::kVolume, .id = id.value()}; }
  auto operator<=>(const Route&) const = default;

  Target target = Target::kHost;
  TrafficClass traffic_class = TrafficClass::kForeground;
  uint64_t id = 0;
};
static_assert(sizeof(Route) == 16 && PackedStruct<Route>);

}  // namespace remora::rpc
