// Decides whether the other copies of a store's volumes allow erasing it.
#pragma once

#include <string>
#include <vector>

#include "io/key_value_store.h"
#include "proto/records.pb.h"
#include "rpc/host_channels.h"
#include "store/store.h"

namespace remora {

// Finds out whether a full member counts as a copy.
using CopyProbe = Callback<void(VolumeId, const proto::Member&, ResultCallback<bool>)>;

// Counts a member unless its store is lost, so also while its host is down.
// With `is_watermark_required`, a host that has none fails the probe with kNotFound.
CopyProbe make_watermark_probe(KeyValueStore& key_values, bool is_watermark_required);
// Counts a member only if it answers now, from a store in service, and knows of no damaged block.
CopyProbe make_inspection_probe(rpc::HostChannels& channels);

std::vector<ReplicaInfo> list_replicas(Store& store);

// What a volume must have on other hosts.
struct Redundancy {
  int full_copy_count = 0;
  // A full member may have missed writes. Members on all but two hosts have every one between them.
  bool includes_every_write = false;
};

// Fails with kFailedPrecondition if one of `replicas`, on `host_name`, is listed by a volume
// that lacks the `required` copies on other hosts. That happens when hosts start once
// with empty data directories: each then returns with a store that etcd considers lost, and erasing
// those would destroy every copy. Any other error comes from etcd. `done` may run inside the call.
void check_replicas_are_redundant(KeyValueStore& key_values, std::string host_name,
                                  std::vector<ReplicaInfo> replicas, Redundancy required,
                                  CopyProbe probe, StatusCallback done);

}  // namespace remora
