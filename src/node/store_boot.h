#pragma once

#include <optional>
#include <set>
#include <string>

#include "io/event_loop.h"
#include "io/key_value_store.h"
#include "proto/records.pb.h"
#include "store/store.h"

namespace remora {

// Decides at start-up whether a store can be trusted, and keeps the watermark that decides it.
//
// A store records (boot count, log position) on its device and afterwards in etcd. One that is
// behind etcd's copy was rolled back: it takes a new id, so that its former members count as lost.
class StoreBoot {
 public:
  StoreBoot(EventLoop& loop, KeyValueStore& key_values, Store& store, std::string host_name)
      : key_values_(key_values), store_(store), host_name_(std::move(host_name)), timer_(loop) {}

  // Erases a rolled-back store, counts the boot, raises each replica's promised epoch to the
  // recorded one, and writes the watermark. Retries for as long as etcd is unavailable.
  void verify_store(StatusCallback done);
  // Writes `record` with the watermark, and from then on keeps the watermark current.
  void register_host(proto::HostRecord record, Callback<void()> done);
  // Deletes the tombstone of a durably deleted replica, in one transaction with the watermark: a
  // rollback that brings the replica back is then detected, or finds the tombstone.
  void delete_tombstone(ReplicaId id);

 private:
  void read_watermark();
  void fence_watermark(KeyValue entry);
  void check_watermark(const KeyValue& entry);
  void erase_store(uint64_t boot_count, int required_copy_count);
  void count_boot(uint64_t boot_count);
  void raise_promise(ReplicaId id);
  void finish_verification();
  void write_watermark();

  KeyValueStore& key_values_;
  Store& store_;
  const std::string host_name_;
  StatusCallback on_verified_;
  size_t unraised_count_ = 0;
  std::vector<ReplicaId> retried_replicas_;

  std::optional<proto::HostRecord> unwritten_record_;
  Callback<void()> on_written_;
  Revision watermark_revision_ = 0;
  uint64_t written_log_position_ = 0;
  std::set<ReplicaId> obsolete_tombstones_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
