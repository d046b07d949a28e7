#include "node/damaged_store_replacer.h"

#include <spdlog/spdlog.h>

#include "metadata/keys.h"
#include "node/erase_check.h"

namespace remora {
namespace {

constexpr Duration kCheckInterval = 1s;
// The store serves nothing, and two damaged stores must not wait for each other.
constexpr Redundancy kRequiredRedundancy{.full_copy_count = 1, .includes_every_write = true};

}  // namespace

DamagedStoreReplacer::DamagedStoreReplacer(HostContext& host, StoreSet& stores)
    : host_(host), stores_(stores), timer_(host.loop) {
  schedule_check();
}

void DamagedStoreReplacer::schedule_check() {
  timer_.start(kCheckInterval, [this] { check_stores(); });
}

void DamagedStoreReplacer::check_stores() {
  if (!stores_.has_damaged_store()) {
    records_.clear();
    cache_.reset();
    return schedule_check();
  }
  if (!cache_) watch_volumes();
  if (!cache_->is_loaded()) return schedule_check();
  check_replicas_are_redundant(host_.key_values, host_.host_name, list_unopened_replicas(),
                               kRequiredRedundancy,
                               lifetime_.guard(make_inspection_probe(host_.channels)),
                               lifetime_.guard([this](const absl::Status& status) {
                                 if (status.ok()) {
                                   stores_.format_damaged_stores();
                                 } else {
                                   spdlog::debug("damaged stores are kept: {}", status.ToString());
                                 }
                                 schedule_check();
                               }));
}

void DamagedStoreReplacer::watch_volumes() {
  const auto update_record = [this](const std::string& key, const auto* /*previous*/,
                                    const auto* current) {
    records_.erase(key);
    if (current != nullptr &&
        std::ranges::count(current->record.members(), host_.host_name, &proto::Member::host) != 0) {
      records_.emplace(key, &current->record);
    }
  };
  cache_ = std::make_unique<metadata::RecordCache<proto::VolumeRecord>>(
      host_.key_values, metadata::kVolumePrefix, update_record, [] {});
}

std::vector<ReplicaInfo> DamagedStoreReplacer::list_unopened_replicas() const {
  std::vector<ReplicaInfo> replicas;
  for (const auto& [key, record] : records_) {
    if (record->opened_epoch() == 0) continue;  // It has no data, and no replica that could answer.
    for (const proto::Member& member : record->members()) {
      if (member.host() != host_.host_name) continue;
      const auto store = host_.stores.find(StoreId(member.store_id()));
      if (store != host_.stores.end() && store->second != nullptr) continue;
      replicas.push_back(
          {.id = ReplicaId(member.replica_id()), .volume_id = VolumeId(record->id())});
    }
  }
  return replicas;
}

}  // namespace remora
