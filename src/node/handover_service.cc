#include "node/handover_service.h"

#include "proto/attachments.pb.h"

namespace remora {
namespace {

// Fails `responder` if it returns null.
Owner* find_source(AttachmentTable& attachments, uint64_t source_id, uint64_t successor_id,
                   rpc::Responder& responder) {
  Attachment* source = attachments.find_attachment(AttachmentId(source_id));
  const absl::StatusOr<Owner*> owner =
      source != nullptr
          ? source->get_serving_owner(AttachmentId(successor_id))
          : absl::UnavailableError(fmt::format("the source has no attachment {:016x}", source_id));
  if (owner.ok()) return *owner;
  responder.fail(owner.status());
  return nullptr;
}

void prepare_handover(const HostContext& host, Owner& owner,
                      const proto::PrepareHandoverRequest& request, rpc::Responder responder) {
  owner.get_closer().prepare_handover(request, [&host, &owner, responder = std::move(responder)](
                                                   const absl::Status& status) mutable {
    if (!status.ok()) return responder.fail(status);
    proto::PrepareHandoverResponse response;
    response.set_record_revision(owner.get_record_revision());
    *response.mutable_time() = get_host_time(host);
    responder.reply(response);
  });
}

void release_volume(Owner& owner, const proto::ReleaseRequest& request, rpc::Responder responder) {
  owner.get_closer().release_to_successor(
      request,
      [responder = std::move(responder)](absl::StatusOr<proto::ReleaseResponse> response) mutable {
        if (!response.ok()) return responder.fail(response.status());
        responder.reply(*response);
      });
}

void read_for_successor(Owner& owner, uint64_t successor_id, const ReadQuery& query,
                        rpc::Responder responder) {
  if (owner.get_record().successor().attachment().id() != successor_id) {
    return responder.fail(absl::CancelledError("the migration is no longer prepared"));
  }
  if (!owner.get_closer().is_successor_certain())
    return responder.fail(absl::UnavailableError("the preparation is being changed"));
  owner.read(query, [responder = std::move(responder)](IoError error, Bytes result) mutable {
    if (error != IoError::kNone) return responder.fail(convert_to_status(error));
    responder.reply({.data = result});
  });
}

void forward_read(AttachmentTable& attachments, const proto::ForwardedReadRequest& request,
                  rpc::Responder responder) {
  const Owner* source =
      find_source(attachments, request.source_id(), request.successor_id(), responder);
  if (source == nullptr) return;
  const auto query = ReadQuery::decode(view_text(request.query()), source->get_chunk_count());
  if (!query.ok()) return responder.fail(query.status());
  attachments.admit_read(*attachments.find_attachment(AttachmentId(request.source_id())),
                         {.offset_bytes = query->first_block.value() * kBlockBytes,
                          .size_bytes = query->block_count * kBlockBytes,
                          .is_charged = query->kind == ReadKind::kData,
                          .expedites_writes = false},
                         [successor_id = request.successor_id(), query = *query,
                          responder = std::move(responder)](Owner& owner) mutable {
                           read_for_successor(owner, successor_id, query, std::move(responder));
                         });
}

}  // namespace

void add_handover_handlers(const HostContext& host, AttachmentTable& attachments,
                           rpc::Server& server) {
  server.add_handler(rpc::kPrepareHandover, [&](const auto& request, rpc::Responder responder) {
    if (Owner* owner = find_source(attachments, request.successor().source().id(),
                                   request.successor().attachment().id(), responder)) {
      prepare_handover(host, *owner, request, std::move(responder));
    }
  });
  server.add_handler(rpc::kRelease, [&](const auto& request, rpc::Responder responder) {
    if (Owner* owner =
            find_source(attachments, request.source_id(), request.successor_id(), responder))
      release_volume(*owner, request, std::move(responder));
  });
  server.add_handler(rpc::kForwardRead, std::bind_front(forward_read, std::ref(attachments)));
  server.add_handler(rpc::kCheckServing, [&](const auto& request, rpc::Responder responder) {
    if (find_source(attachments, request.attachment_id(), 0, responder) != nullptr)
      responder.reply();
  });
}

}  // namespace remora
