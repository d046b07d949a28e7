#include "node/rollback_service.h"

#include "metadata/snapshots.h"

namespace remora {
namespace {

// Fails `responder` and returns null unless this host serves the volume for the transfer.
Attachment* find_transfer(const HostContext& host, AttachmentTable& attachments, uint64_t volume_id,
                          uint64_t transfer_id, rpc::Responder& responder) {
  Attachment* attachment = attachments.find_attachment(VolumeId(volume_id), [&](Attachment& other) {
    return other.get_identity().transfer_id() == transfer_id && other.get_serving_owner({}).ok();
  });
  if (attachment == nullptr) {
    responder.fail(absl::UnavailableError(
        fmt::format("host {} does not serve the volume for this transfer", host.host_name)));
  }
  return attachment;
}

void reply_with_counts(Attachment& attachment, ChangeCounter& counter, rpc::Responder responder) {
  counter.await_counts([&attachment, responder = std::move(responder)](
                           absl::StatusOr<proto::ChangeCounts> counts) mutable {
    if (!counts.ok()) return responder.fail(counts.status());
    const absl::StatusOr<Owner*> current = attachment.get_serving_owner({});
    if (!current.ok()) return responder.fail(current.status());
    counts->set_accepts_data(
        (*current)->get_links().has_quorum(std::mem_fn(&MemberLink::is_accepting_writes)));
    responder.reply(*counts);
  });
}

// The count of a rollback finishes only once the snapshot's data has been read.
void count_changes(const HostContext& host, AttachmentTable& attachments,
                   const proto::CountChangesRequest& request, rpc::Responder responder) {
  Attachment* attachment =
      find_transfer(host, attachments, request.volume_id(), request.transfer_id(), responder);
  if (attachment == nullptr) return;
  const Owner& owner = *attachment->get_owner();
  const proto::VolumeRecord& record = owner.get_record();
  const proto::Snapshot* target = metadata::find_snapshot(record, request.rollback_snapshot_id());
  if (record.snapshots().empty() || (target == nullptr && request.rollback_snapshot_id() != 0)) {
    return responder.fail(absl::FailedPreconditionError(
        fmt::format("volume '{}' lacks the snapshot of this count", record.name())));
  }
  const AttachmentId id(attachment->get_identity().id());
  std::unique_ptr<ChangeCounter>& counter = attachments.get_change_counter(id);
  std::unique_ptr<Rollback>& verification = attachments.get_rollback_verification(id);
  if (!counter) {
    const Sequence commit_point = owner.get_stream().get_commit_point();
    counter = std::make_unique<ChangeCounter>(host, record, target, commit_point);
    if (target != nullptr) {
      verification = std::make_unique<Rollback>(host, *attachment, record, *target, commit_point,
                                                Rollback::Pass::kVerify);
    }
  }
  if (!verification) return reply_with_counts(*attachment, *counter, std::move(responder));
  verification->await_progress(
      [attachment, counter = counter.get(), responder = std::move(responder)](
          const absl::StatusOr<proto::RollbackProgress>& progress) mutable {
        if (!progress.ok()) return responder.fail(progress.status());
        if (!progress->is_finished()) return responder.reply(proto::ChangeCounts());
        reply_with_counts(*attachment, *counter, std::move(responder));
      });
}

}  // namespace

void add_rollback_handler(HostContext& host, AttachmentTable& attachments, rpc::Server& server) {
  server.add_handler(rpc::kCountChanges,
                     [&](const proto::CountChangesRequest& request, rpc::Responder responder) {
                       count_changes(host, attachments, request, std::move(responder));
                     });
  server.add_handler(rpc::kHostRollBack, [&](const proto::HostRollbackRequest& request,
                                             rpc::Responder responder) {
    Attachment* attachment =
        find_transfer(host, attachments, request.volume_id(), request.transfer_id(), responder);
    if (attachment == nullptr) return;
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
      rollback = std::make_unique<Rollback>(
          host, *attachment, record, *snapshot, owner.get_stream().get_commit_point(),
          request.discards_first() ? Rollback::Pass::kDiscard : Rollback::Pass::kWrite);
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
