#include "simulation/hosts/simulated_registration.h"

#include <functional>

#include "metadata/keys.h"

namespace remora::fleet {
namespace {

// As in WatermarkWriter.
constexpr Duration kWatermarkInterval = 10s;
constexpr Duration kWriteRetryDelay = 100ms;
constexpr size_t kMaxTombstonesPerTransaction = 100;

}  // namespace

SimulatedRegistration::SimulatedRegistration(EventLoop& loop, KeyValueStore& key_values,
                                             DataModel& data, proto::HostRecord record)
    : key_values_(key_values),
      data_(data),
      record_(std::move(record)),
      watermark_timer_(loop),
      tombstone_watch_(
          key_values.watch(metadata::get_tombstone_prefix(record_.name()),
                           std::bind_front(&SimulatedRegistration::handle_tombstones, this))) {
  write_watermark();
}

void SimulatedRegistration::handle_tombstones(const WatchUpdate& update) {
  for (const KeyValue& change : update.changes) {
    if (change.revision == 0) continue;
    const ReplicaId id(*metadata::parse_trailing_id(change.key));
    data_.delete_replica(id);
    obsolete_tombstones_.insert(id);
  }
  if (watermark_timer_.is_running() && !obsolete_tombstones_.empty()) write_watermark();
}

void SimulatedRegistration::write_watermark() {
  watermark_timer_.cancel();
  // Without writes of guests, the log position stays.
  if (is_registered_ && obsolete_tombstones_.empty() &&
      data_.get_rates().change_bytes_per_second == 0) {
    return watermark_timer_.start(kWatermarkInterval, [this] { write_watermark(); });
  }
  const std::string& name = record_.name();
  proto::StoreWatermark watermark;
  watermark.set_store_id(record_.store_ids(0));
  watermark.set_boot_count(record_.boot_count());
  Transaction transaction{
      .puts = {{metadata::get_watermark_key(name), metadata::encode_value(watermark)}}};
  if (!is_registered_) {
    transaction.puts.push_back({metadata::get_host_key(name), metadata::encode_value(record_)});
  }
  std::vector<ReplicaId> tombstones(obsolete_tombstones_.begin(), obsolete_tombstones_.end());
  tombstones.resize(std::min(tombstones.size(), kMaxTombstonesPerTransaction));
  for (const ReplicaId id : tombstones) {
    transaction.deletes.push_back(metadata::get_tombstone_key(name, id));
  }
  key_values_.execute(std::move(transaction), lifetime_.guard([=, this](const auto& result) {
    if (result.ok()) {
      if (!std::exchange(is_registered_, true)) data_.set_host_online(record_.name(), true);
      for (const ReplicaId id : tombstones) obsolete_tombstones_.erase(id);
    }
    const bool is_urgent = !is_registered_ || !obsolete_tombstones_.empty();
    watermark_timer_.start(is_urgent ? kWriteRetryDelay : kWatermarkInterval,
                           [this] { write_watermark(); });
  }));
}

}  // namespace remora::fleet
