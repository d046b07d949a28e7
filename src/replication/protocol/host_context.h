#pragma once

#include <map>
#include <string>

#include "io/event_loop.h"
#include "io/key_value_store.h"
#include "metadata/host_directory.h"
#include "rpc/host_channels.h"
#include "store/store.h"

namespace remora {

// A host's stores that are not lost. One that is missing, closed or still being opened is null.
using HostStores = std::map<StoreId, Store*>;

// What the replication state machines use of their host. It outlives all of them.
struct HostContext {
  EventLoop& loop;
  KeyValueStore& key_values;
  rpc::HostChannels& channels;
  const metadata::HostDirectory& directory;
  std::string host_name;
  const HostStores& stores;
  uint64_t boot_count = 0;
  // Freezes the metadata, because a result that is being handled is outdated.
  Callback<void(const std::string& cause)> report_metadata_loss{};
  // Owners call this when a guest's record that was issued at the given time has been committed.
  Callback<void(Instant)> record_commit = [](Instant) {};
};

// How long a state machine waits before it repeats a failed request to etcd or to a peer.
inline constexpr Duration kRetryDelay = 100ms;

}  // namespace remora
