#include "node/domain_service.h"

#include "proto/attachments.pb.h"

namespace remora {

void add_domain_handler(const AttachmentTable& attachments, rpc::Server& server) {
  server.add_handler(
      rpc::kInspectDomain, [&attachments](const auto& request, rpc::Responder responder) {
        const AttachmentId id(request.attachment_id());
        const DomainState state = attachments.get_domain_state(id);
        proto::DomainReport report;
        report.set_is_claimed(state != DomainState::kNone);
        report.set_is_running(state == DomainState::kRunning);
        Attachment* attachment = attachments.find_attachment(id);
        report.set_has_written(attachment != nullptr && attachment->has_written_since_migration());
        report.set_is_unserved(attachment == nullptr || !attachment->get_serving_owner({}).ok());
        report.set_has_started_guest(attachment != nullptr && attachment->has_started_guest());
        DomainWriteGate* gate = attachments.find_write_gate(id);
        if (gate == nullptr || !report.is_claimed()) return responder.reply(report);
        gate->query_outgoing_phase(
            [report, responder = std::move(responder)](OutgoingStatus status) mutable {
              const OutgoingPhase phase = status.phase;
              report.set_job_id(status.job_id);
              report.set_is_status_unsaved(phase == OutgoingPhase::kUnsaved);
              report.set_is_migrating_out(phase == OutgoingPhase::kMigrating ||
                                          phase == OutgoingPhase::kSwitchingOver);
              report.set_has_failed_monitor(phase == OutgoingPhase::kMonitorFailed);
              responder.reply(report);
            });
      });
}

}  // namespace remora
