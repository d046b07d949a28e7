#include "node/domain_service.h"

#include "proto/attachments.pb.h"

namespace remora {
namespace {

bool has_written_since_migration(Attachment* attachment) {
  const Owner* owner = attachment != nullptr ? attachment->get_owner() : nullptr;
  return owner != nullptr && owner->is_serving() &&
         owner->get_effective_record().has_predecessor() &&
         owner->get_stream().get_last_sequence() >
             Sequence(owner->get_effective_record().predecessor().release_sequence());
}

}  // namespace

void add_domain_handler(const AttachmentTable& attachments, rpc::Server& server) {
  server.add_handler(
      rpc::kInspectDomain, [&attachments](const auto& request, rpc::Responder responder) {
        const AttachmentId id(request.attachment_id());
        const DomainState state = attachments.get_domain_state(id);
        proto::DomainReport report;
        report.set_is_claimed(state != DomainState::kNone);
        report.set_is_running(state == DomainState::kRunning);
        Attachment* attachment = attachments.find_attachment(id);
        report.set_has_written(has_written_since_migration(attachment));
        report.set_is_unserved(attachment == nullptr || !attachment->get_serving_owner({}).ok());
        report.set_has_started_guest(attachment != nullptr && attachment->has_started_guest());
        responder.reply(report);
      });
}

}  // namespace remora
