#include "metadata/volume_records.h"

#include <map>
#include <tuple>

#include "base/check.h"
#include "metadata/clones.h"
#include "metadata/dependents.h"
#include "metadata/encoding.h"
#include "metadata/generation.h"
#include "metadata/keys.h"
#include "proto/recovery.pb.h"

namespace remora::metadata {
namespace {

void add_tombstones(const proto::VolumeRecord& current, Revision revision,
                    const proto::VolumeRecord& next, Transaction& transaction) {
  proto::Tombstone tombstone;
  tombstone.set_volume_id(current.id());
  if (next.id() != 0) {
    tombstone.mutable_last_record()->set_opened_epoch(current.opened_epoch());
    *tombstone.mutable_last_record()->mutable_ends() = current.ends();
  } else {
    tombstone.set_deletion_revision(revision + 1);
    *tombstone.mutable_dependents_check() = make_dependents_check(current);
  }
  for (const proto::Member& member : current.members()) {
    const ReplicaId replica(member.replica_id());
    if (find_member(next, replica) != nullptr) continue;
    transaction.puts.push_back(
        {get_tombstone_key(member.host(), replica), encode_value(tombstone)});
  }
}

// Returns the values of the record's attachment keys, by key. That of a host which serves only
// snapshots is empty.
std::map<std::string, std::string> make_attachment_entries(const proto::VolumeRecord& record) {
  std::map<std::string, std::string> entries;
  for (const auto* attachment : list_attachments(record)) {
    if (attachment->host().empty()) continue;
    entries.emplace(get_attachment_key(attachment->host(), VolumeId(record.id())),
                    encode_value(*attachment));
  }
  for (const proto::Snapshot& snapshot : record.snapshots()) {
    for (const std::string& host : snapshot.attached_hosts())
      entries.emplace(get_attachment_key(host, VolumeId(record.id())), "");
  }
  return entries;
}

int64_t count_attached_snapshots(const proto::VolumeRecord& record, std::string_view host) {
  return std::ranges::count_if(record.snapshots(), [host](const proto::Snapshot& snapshot) {
    return std::ranges::count(snapshot.attached_hosts(), host) != 0;
  });
}

// What the hosts of the attachment and the successor act on.
auto get_watched_fields(const proto::VolumeRecord& record) {
  size_t export_count = 0;
  for (const proto::Snapshot& snapshot : record.snapshots())
    export_count += snapshot.attached_hosts_size();
  return std::tuple(record.epoch(), record.attachment().SerializeAsString(),
                    record.successor().SerializeAsString(), record.size_bytes(),
                    record.limits().SerializeAsString(), record.limits_version(),
                    record.snapshots_version(), export_count);
}

void update_attachment_keys(const proto::VolumeRecord& current, const proto::VolumeRecord& next,
                            Transaction& transaction) {
  if (get_watched_fields(current) == get_watched_fields(next)) return;
  const auto next_entries = make_attachment_entries(next);
  const auto current_entries = make_attachment_entries(current);
  for (const auto& [key, value] : next_entries) {
    // Any number of hosts may serve snapshots, and a transaction's size is limited.
    if (!value.empty() || !current_entries.contains(key) || !current_entries.at(key).empty() ||
        count_attached_snapshots(current, get_order_host(key)) !=
            count_attached_snapshots(next, get_order_host(key)))
      transaction.puts.push_back({key, value});
  }
  for (const auto& [key, value] : current_entries) {
    if (!next_entries.contains(key)) transaction.deletes.push_back(key);
  }
}

}  // namespace

void read_volume(KeyValueStore& store, VolumeId volume, ResultCallback<VersionedVolume> done) {
  store.read(get_volume_key(volume),
             [done = std::move(done)](absl::StatusOr<KeyValue> entry) mutable {
               if (!entry.ok()) return done(entry.status());
               done(decode_versioned<proto::VolumeRecord>(*entry));
             });
}

Transaction make_volume_transaction(const VersionedVolume& current,
                                    const proto::VolumeRecord* next) {
  const bool is_creation = current.revision == 0;
  REMORA_CHECK(!is_creation || next != nullptr);
  const proto::VolumeRecord& identity = is_creation ? *next : current.record;
  const std::string key = get_volume_key(VolumeId(identity.id()));
  const std::string name_key = get_volume_name_key(identity.name());

  Transaction transaction;
  transaction.conditions.push_back({key, current.revision});
  if (next != nullptr) {
    REMORA_CHECK_EQ(next->id(), identity.id());
    transaction.puts.push_back({key, encode_value(*next)});
  } else {
    transaction.deletes = {key, name_key};
  }
  if (is_creation) {
    proto::VolumeName name;
    name.set_volume_id(identity.id());
    transaction.conditions.push_back({name_key, 0});
    transaction.puts.push_back({name_key, encode_value(name)});
  }
  const auto& empty_record = proto::VolumeRecord::default_instance();
  const proto::VolumeRecord& before = is_creation ? empty_record : current.record;
  const proto::VolumeRecord& after = next != nullptr ? *next : empty_record;
  add_tombstones(before, current.revision, after, transaction);
  update_attachment_keys(before, after, transaction);
  const std::string old_clone_key = get_clone_key(before);
  if (const std::string clone_key = get_clone_key(after); clone_key != old_clone_key) {
    if (!old_clone_key.empty()) transaction.deletes.push_back(old_clone_key);
    if (!clone_key.empty()) transaction.puts.push_back({clone_key, after.name()});
  }
  return transaction;
}

Transaction::Put make_deletion_put(VolumeId volume, Revision revision,
                                   uint64_t checked_snapshots_version) {
  proto::VolumeDeletion deletion;
  deletion.set_volume_id(volume.value());
  deletion.set_revision(revision);
  deletion.set_checked_snapshots_version(checked_snapshots_version);
  return {get_deletion_key(volume), encode_value(deletion)};
}

Revision get_last_revision(const proto::VersionedRecord& copy) {
  const Epoch epoch(std::max(copy.record().epoch(), copy.claim().epoch()));
  return std::max(copy.revision(), tag_revision(get_generation(epoch), 1));
}

const proto::Member* find_member(const proto::VolumeRecord& record, ReplicaId replica) {
  for (const proto::Member& member : record.members()) {
    if (member.replica_id() == replica.value()) return &member;
  }
  return nullptr;
}

proto::Ownership make_ownership(const proto::VolumeRecord& record) {
  proto::Ownership ownership;
  ownership.set_epoch(record.epoch());
  ownership.set_successor_id(record.successor().attachment().id());
  ownership.set_lacks_vm(!record.attachment().has_vm());
  return ownership;
}

proto::ReplicaAddress make_replica_address(VolumeId volume, const proto::Member& member) {
  proto::ReplicaAddress address;
  address.set_volume_id(volume.value());
  address.set_replica_id(member.replica_id());
  address.set_store_id(member.store_id());
  return address;
}

}  // namespace remora::metadata
