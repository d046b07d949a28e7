#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <vector>

#include "metadata/volume_records.h"
#include "proto/host_control.pb.h"
#include "replication/member/member.h"
#include "replication/member/orphan_collector.h"

namespace remora {

// The replicas of one store: routes requests to them by identity, and creates a replica when the
// volume record lists it. Thread ownership: the store's thread.
class MemberService {
 public:
  // Every replica in `store` must already have its promised epoch raised to the recorded one.
  MemberService(HostContext& host, Store& store, CopyRates copy_rates, StoreContinuity continuity);

  rpc::Server& get_server() { return server_; }
  MemberContext& get_context() { return context_; }
  const MemberContext& get_context() const { return context_; }
  // `revision` is the tombstone's. `done` runs when the replica is durably absent, with kNotFound
  // if the store did not have it. A removed member stays until OrphanCollector has its proof. A
  // replica with dependents that `tombstone` has not checked stays too, and freezes the metadata.
  void handle_tombstone(ReplicaId id, const proto::Tombstone& tombstone, Revision revision,
                        StatusCallback done);
  // Adds the replicas and the volumes that need an owner.
  void fill_report(proto::HostReport& report) const;

 private:
  struct Creation {
    std::vector<StatusCallback> waiters;
    Lifetime lifetime;
  };

  void add_handlers();
  // Returns false, and fails `responder`, if `store_id` is not this store's.
  bool admit_store(StoreId store_id, rpc::Responder& responder) const;
  void delete_member(ReplicaId id, Revision revision, StatusCallback done);
  OrphanCollector::Retention get_retention(const Member& member) const;
  void report_retention(const Member& member, proto::HostReport& report) const;
  // These three fail `responder` if they return null.
  Member* find_member(const ReplicaAddress& address, rpc::Responder& responder);
  Member* admit_request(const ReplicaAddress& address, Epoch sender_epoch,
                        rpc::Responder& responder);
  Member* admit_guest_request(const absl::StatusOr<RequestHeader>& header,
                              rpc::Responder& responder);
  void handle_heartbeat(const proto::HeartbeatRequest& request, rpc::Responder responder);
  // These two serve InspectReplicaRequest.required_revision.
  void store_settings(const ReplicaAddress& address, Revision revision, StatusCallback done);
  void store_deletion(const ReplicaAddress& address, Revision revision, uint64_t checked_version,
                      StatusCallback done);
  void start_creation(const ReplicaAddress& address, StatusCallback done);
  // Reads those of the store's other replicas of the volume.
  void read_tombstones(const ReplicaAddress& address, const metadata::VersionedVolume& volume);
  void finish_creation(const ReplicaAddress& address,
                       const absl::StatusOr<metadata::VersionedVolume>& volume,
                       std::span<const KeyValue> tombstones = {});
  absl::Status create_member(const ReplicaAddress& address, const metadata::VersionedVolume& volume,
                             std::span<const KeyValue> tombstones);
  // Returns whether it has renamed a replica to `new_id`.
  bool reuse_removed_replica(ReplicaId new_id, const metadata::VersionedVolume& volume,
                             std::span<const KeyValue> tombstones);

  HostContext& host_;
  const StoreId store_id_;
  MemberContext context_;
  absl::btree_map<ReplicaId, std::unique_ptr<Member>> members_;
  std::map<ReplicaId, Creation> creations_;
  // The revision of the tombstone of each replica that has writes after its volume's salvage.
  std::map<ReplicaId, Revision> refused_tombstones_;
  OrphanCollector orphans_;
  rpc::Server server_;
  Lifetime lifetime_;
};

}  // namespace remora
