#include "node/member_scan.h"

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "proto/records.pb.h"

namespace remora {
namespace {

struct Scan {
  KeyValueStore& key_values;
  const Lifetime& lifetime;
  std::string host_name;
  ResultCallback<std::vector<ListedMember>> done;
  std::vector<ListedMember> members;
};

void scan_page(const std::shared_ptr<Scan>& scan, const std::string& first_key) {
  const auto handle_page = [scan](const absl::StatusOr<std::vector<KeyValue>>& page) {
    if (!page.ok()) return scan->done(page.status());
    for (const KeyValue& entry : *page) {
      if (entry.value.find(scan->host_name) == std::string::npos) continue;  // Saves the decoding.
      const auto record = metadata::decode_value<proto::VolumeRecord>(entry);
      if (!record.ok()) return scan->done(record.status());
      if (std::ranges::count(record->missing_proof().awaited_hosts(), scan->host_name) != 0) {
        scan->members.push_back({StoreId(), {.volume_id = VolumeId(record->id())}});
      }
      for (const proto::Member& member : record->members()) {
        if (member.host() != scan->host_name) continue;
        scan->members.push_back(
            {StoreId(member.store_id()),
             {.id = ReplicaId(member.replica_id()), .volume_id = VolumeId(record->id())}});
      }
    }
    if (page->size() < kScanPageRecordCount) return scan->done(std::move(scan->members));
    scan_page(scan, page->back().key + '\0');
  };
  scan->key_values.read_page(metadata::kVolumePrefix, first_key, kScanPageRecordCount,
                             scan->lifetime.guard(handle_page));
}

}  // namespace

void scan_members(KeyValueStore& key_values, const Lifetime& lifetime, std::string host_name,
                  ResultCallback<std::vector<ListedMember>> done) {
  scan_page(
      std::make_shared<Scan>(Scan{key_values, lifetime, std::move(host_name), std::move(done), {}}),
      metadata::kVolumePrefix);
}

}  // namespace remora
