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

// The replicas of one host: routes requests to them by identity, creates a replica when the volume
// record lists it, and deletes one when its tombstone appears.
class MemberService {
 public:
  // Every replica in `host.stores` must already have its promised epoch raised to the recorded one.
  MemberService(HostContext& host, CopyRates copy_rates, rpc::Server& server,
                Callback<void(ReplicaId)> delete_tombstone);

  // Called when `host.stores` has changed. A store that was removed or became null must still
  // exist.
  void update_stores();
  // Adds the replicas and the volumes that need an owner.
  void fill_report(proto::HostReport& report) const;
  // Null unless the store is open.
  const MemberContext* find_context(StoreId id) const {
    return stores_.contains(id) ? &stores_.at(id).context : nullptr;
  }

 private:
  struct StoreMembers {
    StoreMembers(HostContext& host, Store& store, CopyRates copy_rates)
        : context{host, store, {host.loop, copy_rates}} {}

    MemberContext context;
    absl::btree_map<ReplicaId, std::unique_ptr<Member>> members;
  };
  struct WaitingSync {
    proto::SyncRequest request;
    rpc::Responder responder;
  };
  struct Creation {
    std::vector<WaitingSync> syncs;
    Lifetime lifetime;
  };

  void add_handlers(rpc::Server& server);
  // These four fail `responder` if they return null.
  StoreMembers* find_store(StoreId id, rpc::Responder& responder);
  Member* find_member(const ReplicaAddress& address, rpc::Responder& responder);
  Member* admit_request(const ReplicaAddress& address, Epoch sender_epoch,
                        rpc::Responder& responder);
  Member* admit_guest_request(const std::optional<RequestHeader>& header,
                              rpc::Responder& responder);
  void handle_sync(const proto::SyncRequest& request, rpc::Responder responder);
  absl::Status create_member(const ReplicaAddress& address,
                             const metadata::VersionedVolume& volume);
  void delete_member(ReplicaId id, Revision revision);

  HostContext& host_;
  const CopyRates copy_rates_;
  Callback<void(ReplicaId)> delete_tombstone_;
  std::map<StoreId, StoreMembers> stores_;    // The open ones.
  std::map<ReplicaId, Revision> tombstones_;  // Whose replicas may still exist.
  std::map<ReplicaId, Creation> creations_;
  OrphanCollector orphans_;
  Lifetime lifetime_;
  std::unique_ptr<KeyValueStore::Watch> tombstone_watch_;
};

}  // namespace remora
