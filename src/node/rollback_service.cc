#include "node/rollback_service.h"

#include "metadata/snapshots.h"

namespace remora {

void add_rollback_handler(HostContext& host, AttachmentTable& attachments, rpc::Server& server) {
  server.add_handler(rpc::kHostRollBack, [&](const proto::HostRollbackRequest& request,
                                             rpc::Responder responder) {
    Attachment* attachment =
        attachments.find_attachment(VolumeId(request.volume_id()), [&](Attachment& other) {
          return other.get_identity().transfer_id() == request.transfer_id() &&
                 other.get_serving_owner({}).ok();
        });
    if (attachment == nullptr) {
      return responder.fail(absl::UnavailableError(
          fmt::format("host {} does not serve the volume for this rollback", host.host_name)));
    }
    const Owner& owner = *attachment->get_owner();
    const proto::VolumeRecord& record = owner.get_record();
    const proto::Snapshot* snapshot =
        metadata::find_snapshot(record, record.rollback_snapshot_id());
    if (snapshot == nullptr) {
      return responder.fail(absl::FailedPreconditionError(
          fmt::format("volume '{}' has no unfinished rollback", record.name())));
    }
    std::unique_ptr<Rollback>& rollback =
        attachments.get_rollback(AttachmentId(attachment->get_identity().id()));
    if (!rollback) {
      rollback = std::make_unique<Rollback>(host, *attachment, record, *snapshot,
                                            owner.get_stream().get_commit_point(),
                                            request.discards_first());
    }
    if (rollback->get_snapshot_id() != snapshot->id())
      return responder.fail(absl::InvalidArgumentError("transfer_id belongs to another rollback"));
    rollback->await_progress([attachment, responder = std::move(responder)](
                                 absl::StatusOr<proto::RollbackProgress> progress) mutable {
      if (!progress.ok()) return responder.fail(progress.status());
      const absl::StatusOr<Owner*> current = attachment->get_serving_owner({});
      if (!current.ok()) return responder.fail(current.status());
      progress->set_end_sequence((*current)->get_stream().get_commit_point().value());
      responder.reply(*progress);
    });
  });
}

}  // namespace remora
