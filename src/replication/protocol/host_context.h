#pragma once

#include <map>
#include <string>

#include "io/cross_thread.h"
#include "io/key_value_store.h"
#include "metadata/host_directory.h"
#include "rpc/host_channels.h"
#include "store/contract/store.h"

namespace remora {

struct StoreCondition {
  bool is_open = false;  // Otherwise missing, closed or still being opened.
  bool is_healthy = false;
  uint64_t available_bytes = 0;
};
// A host's stores that are not lost.
using StoreConditions = std::map<StoreId, StoreCondition>;

// Random identities of a host's daemons. Zero is unknown.
struct ProcessIds {
  uint64_t current = 0;
  uint64_t exited = 0;  // Has provably exited, and so holds no read lease.
};

// Blocks that a flatten or a rollback reads, and writes to the volume's stream.
struct Rewrite {
  // The caller of pace_rewrite() calls `on_written` if the blocks have been written.
  using StartCallback = Callback<void(Callback<void()> on_written)>;

  VolumeId volume;
  uint64_t size_bytes = 0;
  bool is_urgent = false;  // The volume is unusable meanwhile, so it counts as a repair.
};

// What the replication state machines of one thread use of their host. It outlives all of them.
struct HostContext {
  // Returns this thread's channel to the thread of the member's store.
  std::shared_ptr<rpc::Channel> share_channel(
      const proto::Member& member,
      rpc::TrafficClass traffic_class = rpc::TrafficClass::kForeground) const {
    return channels.share_channel(member.host(),
                                  rpc::Route::to_store(StoreId(member.store_id()), traffic_class));
  }

  // As rpc::Channel::call(), over the control thread's connection. It passes two more threads, but
  // needs no handshake with a recent peer or one of the PeerConnector.
  template <class Request, class Response, class Function>
  void call_through_control(const std::string& host, const rpc::Method<Request, Response>& method,
                            const Request& request, Duration timeout, Function done) const {
    control_loop.post(
        [=, &channels = control_channels, done = bind_to_loop(loop, std::move(done))]() mutable {
          channels.share_channel(host, {})->call(method, request, timeout, std::move(done));
        });
  }

  EventLoop& loop;
  KeyValueStore& key_values;
  rpc::HostChannels& channels;
  const metadata::HostDirectory& directory;
  std::string host_name;
  uint64_t boot_count = 0;
  ProcessIds process_ids{};
  EventLoop& control_loop = loop;
  rpc::HostChannels& control_channels = channels;  // Only `control_loop` may use it.
  StoreConditions stores{};                        // As of the last command.
  // Freezes the metadata, because the record that has `revision` is outdated.
  Callback<void(VolumeId volume, Revision revision, const std::string& cause)>
      report_metadata_loss{};
  // See StoreSet::renew_label().
  mutable Callback<void(StoreId, StatusCallback done)> renew_store_label{};
  // Owners call this when a guest's record that was issued at the given time has been committed.
  Callback<void(Instant)> record_commit = [](Instant) {};
  // Runs `start` once the copy rate permits the rewrite, possibly at once.
  mutable Callback<void(const Rewrite&, Rewrite::StartCallback start)> pace_rewrite =
      [](const Rewrite&, Rewrite::StartCallback start) { start([] {}); };
};

// How long a state machine waits before it repeats a failed request to etcd or to a peer.
inline constexpr Duration kRetryDelay = 100ms;
inline constexpr Duration kHeartbeatTimeout = 3s;
// A member considers its owner alive for this long. Exceeds two heartbeat intervals of an idle
// volume.
inline constexpr Duration kOwnerSilence = 5s;

}  // namespace remora
