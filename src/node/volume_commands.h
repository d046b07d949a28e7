#pragma once

#include "node/attachment_table.h"
#include "proto/volumes.pb.h"
#include "rpc/server.h"

namespace remora {

// Serves the placement service's requests about this host's attachments. proto/host_control.proto
// has their contracts.
class VolumeCommands {
 public:
  VolumeCommands(HostContext& host, AttachmentTable& attachments, rpc::Server& server);

 private:
  template <class Request, class Handler>
  void run_with_record(const Request& request, rpc::Responder responder, Handler handler);

  void attach_volume(const proto::HostAttachRequest& request,
                     const metadata::VersionedVolume& volume, rpc::Responder responder);
  void claim_volume(const proto::HostAttachRequest& request,
                    const metadata::VersionedVolume& volume, rpc::Responder responder);
  void detach_volume(const proto::HostDetachRequest& request,
                     const metadata::VersionedVolume& volume, rpc::Responder responder);
  void prepare_migration(const proto::HostMigrationRequest& request,
                         const metadata::VersionedVolume& volume, rpc::Responder responder);
  void handle_switchover(const proto::HostMigrationRequest& request,
                         const metadata::VersionedVolume& volume, rpc::Responder responder);
  void fence_source(const proto::HostCancelRequest& request,
                    const metadata::VersionedVolume& volume, rpc::Responder responder);
  void cancel_migration(const proto::HostCancelRequest& request,
                        const metadata::VersionedVolume& volume, rpc::Responder responder);
  void await_switchover(const proto::VolumeRequest& request,
                        const metadata::VersionedVolume& volume, rpc::Responder responder);
  void update_volume(const proto::HostUpdateRequest& request,
                     const metadata::VersionedVolume& volume, rpc::Responder responder);

  // Returns null, and fails `responder`, if this host does not own `volume`.
  Owner* find_owner(VolumeId volume, rpc::Responder& responder);
  absl::StatusOr<Attachment*> open_destination(const proto::HostMigrationRequest& request,
                                               const proto::VolumeRecord& record);
  void migrate_directly(const proto::HostMigrationRequest& request, rpc::Responder responder);
  Attachment* find_direct_successor(const proto::VolumeRecord& record) const;
  void start_switchover(Attachment& attachment, const proto::HostMigrationRequest& request,
                        rpc::Responder responder);
  Attachment* find_live_attachment(const proto::Attachment& identity) const;
  bool is_left_by_stopped_domain(const proto::Attachment& identity) const;
  proto::Attachment make_identity(bool is_internal) const;
  StatusCallback make_attachment_reply(Attachment& attachment, rpc::Responder responder) const;

  HostContext& host_;
  AttachmentTable& attachments_;
  Lifetime lifetime_;
};

}  // namespace remora
