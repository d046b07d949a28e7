#pragma once

#include <string>
#include <vector>

#include "io/key_value_store.h"
#include "store/store.h"

namespace remora {

// Fails with kFailedPrecondition if one of `replicas`, on `host_name`, is listed by a volume that
// has fewer than `required_count` other full members on stores that are not lost. That happens when
// hosts start once without their data mounts: each then returns with a store that etcd considers
// lost, and erasing those would destroy every copy. Any other error comes from etcd.
void check_replicas_are_redundant(KeyValueStore& key_values, std::string host_name,
                                  std::vector<ReplicaInfo> replicas, int required_count,
                                  StatusCallback done);

}  // namespace remora
