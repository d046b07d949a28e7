#pragma once

#include <map>
#include <memory>
#include <vector>

#include "metadata/record_cache.h"
#include "node/store_set.h"

namespace remora {

// Formats the stores that are too damaged to open, unless one may hold the last copy of a volume.
//
// Such a store reveals neither its id nor its replicas, so the check covers every member that the
// records place on this host outside its open stores. Each needs answers from members on all but
// two hosts, one of them full. A damaged store answers nothing, so it never counts for the check of
// another one.
class DamagedStoreReplacer {
 public:
  DamagedStoreReplacer(HostContext& host, StoreSet& stores);

 private:
  void schedule_check();
  void check_stores();
  void watch_volumes();
  std::vector<ReplicaInfo> list_unopened_replicas() const;

  HostContext& host_;
  StoreSet& stores_;
  // By key, the records in `cache_` that have a member on this host.
  std::map<std::string, const proto::VolumeRecord*> records_;
  // Null unless a store is damaged.
  std::unique_ptr<metadata::RecordCache<proto::VolumeRecord>> cache_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
