// Decides whether the other copies of a store's volumes allow erasing it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "io/key_value_store.h"
#include "proto/records.pb.h"
#include "rpc/host_channels.h"
#include "store/contract/store.h"

namespace remora {

struct CopyState {
  Sequence complete_through;  // The member has every write up to this one.
  Sequence last_applied;      // Above `complete_through` if it has missed writes.
  Sequence last_stored;       // Includes its tail.
};

// Yields nothing if the member does not count.
using CopyProbe =
    Callback<void(VolumeId, const proto::Member&, Callback<void(std::optional<CopyState>)>)>;

// Counts a member only if it answers now, from a store in service, and knows of no damaged block.
CopyProbe make_inspection_probe(rpc::HostChannels& channels);

// What a volume must have on other hosts. A full member may have missed writes, so members on all
// but two hosts must answer too: they have every write between them.
struct Redundancy {
  int full_copy_count = 0;
  bool must_be_unlisted = false;  // No number of copies suffices.
};

// Fails with kFailedPrecondition if one of `replicas`, on `host_name`, is listed by a volume
// that lacks the `required` copies on other hosts, or whose answering members visibly lack a write
// that its record or `commit_points` shows as committed. Any other error comes from etcd. `done`
// may run inside the call.
void check_replicas_are_redundant(KeyValueStore& key_values, std::string host_name,
                                  std::vector<ReplicaInfo> replicas,
                                  std::map<ReplicaId, Sequence> commit_points, Redundancy required,
                                  CopyProbe probe, StatusCallback done);

// Yields whether a volume lists one of `replicas`. `done` may run inside the call.
void find_listed_replica(KeyValueStore& key_values, std::vector<ReplicaInfo> replicas,
                         ResultCallback<bool> done);

}  // namespace remora
