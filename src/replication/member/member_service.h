#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <vector>

#include "metadata/volume_records.h"
#include "proto/host_control.pb.h"
#include "replication/member/member.h"

namespace remora {

// The replicas of one host: routes requests to them by identity, creates a replica when the volume
// record lists it, and deletes one when its tombstone appears.
class MemberService {
 public:
  // Every replica in `store` must already have its promised epoch raised to the recorded one.
  MemberService(HostContext& host, Store& store, CopyRates copy_rates, rpc::Server& server,
                Callback<void(ReplicaId)> delete_tombstone);

  // Adds the replicas and the volumes that need an owner.
  void fill_report(proto::HostReport& report) const;

 private:
  struct WaitingSync {
    proto::SyncRequest request;
    rpc::Responder responder;
  };
  struct Creation {
    std::vector<WaitingSync> syncs;
    Lifetime lifetime;
  };

  void add_handlers(rpc::Server& server);
  // These three fail `responder` if they return null.
  Member* find_member(const ReplicaAddress& address, rpc::Responder& responder);
  Member* admit_request(const ReplicaAddress& address, Epoch sender_epoch,
                        rpc::Responder& responder);
  Member* admit_guest_request(const std::optional<RequestHeader>& header,
                              rpc::Responder& responder);
  void handle_sync(const proto::SyncRequest& request, rpc::Responder responder);
  absl::Status create_member(ReplicaId id, const proto::VolumeRecord& record);
  void delete_member(ReplicaId id);

  MemberContext context_;
  Callback<void(ReplicaId)> delete_tombstone_;
  absl::btree_map<ReplicaId, std::unique_ptr<Member>> members_;
  std::map<ReplicaId, Creation> creations_;
  Lifetime lifetime_;
  std::unique_ptr<KeyValueStore::Watch> tombstone_watch_;
};

}  // namespace remora
