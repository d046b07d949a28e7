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

// Fails with kFailedPrecondition if one of `replicas`, on `host_name`, is listed by a volume
// that has copies on fewer than `required_count` other hosts. That happens when hosts start once
// with empty data directories: each then returns with a store that etcd considers lost, and erasing
// those would destroy every copy. Any other error comes from etcd. `done` may run inside the call.
void check_replicas_are_redundant(KeyValueStore& key_values, std::string host_name,
                                  std::vector<ReplicaInfo> replicas, int required_count,
                                  CopyProbe probe, StatusCallback done);

}  // namespace remora
