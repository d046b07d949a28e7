#include "node/cluster_id_watcher.h"

#include <algorithm>

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "metadata/read_transaction.h"
#include "proto/records.pb.h"

namespace remora {

void read_cluster_ids(KeyValueStore& key_values, const std::string& host_name,
                      const DirectoryLabel& label, ResultCallback<KeyValue> done) {
  auto add_id = [&key_values, host_name, label,
                 done = std::move(done)](const absl::StatusOr<TransactionResult>& result) mutable {
    if (!result.ok()) return done(result.status());
    const KeyValue& entry = result->current.at(0);
    auto identity = metadata::decode_value<proto::ClusterIdentity>(entry);
    const bool may_be_missed =
        result->current.at(1).revision != 0 ||
        (result->current.at(2).revision != 0 && result->current.at(3).revision == 0);
    if (!identity.ok() || std::ranges::count(identity->ids(), label.cluster_id) != 0 ||
        !may_be_missed) {
      return done(entry);
    }
    identity->add_ids(label.cluster_id);
    key_values.execute(
        {.conditions = {{entry.key, entry.revision}},
         .puts = {{entry.key, metadata::encode_value(*identity)}}},
        [&key_values, host_name, label, done = std::move(done)](const auto& swap) mutable {
          swap.ok() ? read_cluster_ids(key_values, host_name, label, std::move(done))
                    : done(swap.status());
        });
  };
  key_values.execute(
      metadata::make_read_transaction(
          {metadata::kClusterIdKey, metadata::get_unsurveyed_store_key(label.store_id),
           metadata::get_unread_cluster_id_key(host_name), metadata::get_watermark_key(host_name)}),
      std::move(add_id));
}

ClusterIdWatcher::ClusterIdWatcher(EventLoop& loop, KeyValueStore& key_values,
                                   Callback<void()> on_change)
    : loop_(loop),
      key_values_(key_values),
      on_change_(std::move(on_change)),
      watch_(key_values.watch(metadata::kClusterIdKey,
                              [this](const WatchUpdate& update) { handle_update(update); })) {}

void ClusterIdWatcher::handle_update(const WatchUpdate& update) {
  if (update.is_snapshot) id_ = 0;
  for (const KeyValue& entry : update.changes) set_id(entry);
  on_change_();
}

void ClusterIdWatcher::set_id(const KeyValue& entry) {
  const auto identity = metadata::decode_value<proto::ClusterIdentity>(entry);
  id_ = identity.ok() && !identity->ids().empty() ? identity->ids(0) : 0;
}

void ClusterIdWatcher::create_id_if_absent(uint64_t recorded_id, Transaction::Condition watermark,
                                           StatusCallback done) {
  if (id_ != 0) return done(absl::OkStatus());
  const uint64_t id = recorded_id != 0 ? recorded_id : std::max<uint64_t>(loop_.draw_random(), 1);
  proto::ClusterIdentity identity;
  identity.add_ids(id);
  auto finish = [this, id,
                 done = std::move(done)](const absl::StatusOr<TransactionResult>& result) mutable {
    if (!result.ok()) return done(result.status());
    if (result->is_applied) {
      id_ = id;
    } else if (result->current.at(0).revision != 0) {
      set_id(result->current.at(0));
    } else if (const KeyValue& current = result->current.at(1); current.revision != 0) {
      return create_id_if_absent(id, {current.key, current.revision}, std::move(done));
    } else {
      return done(absl::UnavailableError("etcd lacks the host's watermark"));
    }
    done(absl::OkStatus());
  };
  key_values_.execute({.conditions = {{metadata::kClusterIdKey, 0}, std::move(watermark)},
                       .puts = {{metadata::kClusterIdKey, metadata::encode_value(identity)}}},
                      lifetime_.guard(std::move(finish)));
}

}  // namespace remora
