#pragma once

#include <memory>

#include "io/key_value_store.h"
#include "node/data_directory.h"

namespace remora {

// Reads the value of metadata::kClusterIdKey. First adds the id in `label` if a recovery may have
// missed it: one that has recorded the label's store as unsurveyed, or one without any id and
// without `host_name`, which has not started since.
void read_cluster_ids(KeyValueStore& key_values, const std::string& host_name,
                      const DirectoryLabel& label, ResultCallback<KeyValue> done);

// Follows the cluster's id in etcd, which the host's directories record.
//
// The id is created only with the first replica. Otherwise one host with empty directories
// would turn an etcd that has lost its data into a new cluster, which refuses all other stores.
class ClusterIdWatcher {
 public:
  // `on_change` runs when get_id() may have changed. The arguments outlive this object.
  ClusterIdWatcher(EventLoop& loop, KeyValueStore& key_values, Callback<void()> on_change);

  // Zero until etcd has shown one.
  uint64_t get_id() const { return id_; }
  // Makes one attempt. `recorded_id` is that of one of the host's stores, or zero. The id is
  // created only in an etcd that has the host's `watermark`, or a later one.
  void create_id_if_absent(uint64_t recorded_id, Transaction::Condition watermark,
                           StatusCallback done);

 private:
  void handle_update(const WatchUpdate& update);
  void set_id(const KeyValue& entry);

  EventLoop& loop_;
  KeyValueStore& key_values_;
  Callback<void()> on_change_;
  uint64_t id_ = 0;
  Lifetime lifetime_;
  std::unique_ptr<KeyValueStore::Watch> watch_;
};

}  // namespace remora
