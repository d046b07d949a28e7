#include "placement/commands/attachment_listing.h"

#include "metadata/writer_ids.h"
#include "placement/commands/ownership_table.h"
#include "placement/planning/planner.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

constexpr Duration kCountTimeout = 2s;

struct Query {
  const proto::Attachment* attachment;
  proto::VolumeAttachments::Entry* entry;
  bool is_about_domain = false;
};

bool is_never_attached(const proto::VolumeRecord& record) {
  // Only in these cases can a write follow `last_end`.
  if (has_guest(record) || has_running_takeover(record) || record.has_missing_proof()) return false;
  // A fenced domain leaves no release of its own.
  return record.last_end() == record.internal_release_count() && !record.has_last_vm();
}

}  // namespace

void describe_attachments(Context context, const proto::VolumeRecord& record,
                          ResultCallback<proto::VolumeAttachments> done) {
  const auto result = std::make_shared<proto::VolumeAttachments>();
  result->set_last_writer_id(metadata::get_last_writer_id(record));
  result->set_last_write_sequence(record.last_write_sequence());
  result->set_has_running_takeover(has_running_takeover(record));
  result->set_is_never_attached(is_never_attached(record));
  result->set_volume_id(record.id());
  if (!has_guest(record)) return done(*result);
  std::vector<Query> queries{{&record.attachment(), result->mutable_owner()}};
  // The successor of an abort is the source, which the predecessor names too.
  if (get_migration_state(record) == MigrationState::kPrepared) {
    queries.push_back({&record.successor().attachment(), result->mutable_destination()});
  }
  if (record.has_predecessor()) {
    queries.push_back({&record.predecessor().attachment(), result->mutable_source()});
  }
  for (const Query& query : std::vector(queries)) {
    queries.push_back({query.attachment, query.entry, /*is_about_domain=*/true});
  }
  const auto send_query = [context, &record, result](const Query& query, const auto& finish) {
    const std::string& host = query.attachment->host();
    query.entry->set_host(host);
    query.entry->set_attachment_id(query.attachment->id());
    query.entry->set_is_for_domain(query.attachment->has_vm());
    query.entry->set_memory_snapshot_id(query.attachment->vm().memory_snapshot_id());
    if (!context.monitor.is_registered(host)) return finish();
    proto::CountConnectionsRequest request;
    request.set_volume_id(record.id());
    request.set_attachment_id(query.attachment->id());
    if (query.is_about_domain) {
      return context.monitor.call_host(host, rpc::kInspectDomain, request, kCountTimeout,
                                       [entry = query.entry, result, finish](const auto& response) {
                                         if (response.ok()) *entry->mutable_domain() = *response;
                                         finish();
                                       });
    }
    context.monitor.call_host(host, rpc::kCountConnections, request, kCountTimeout,
                              [entry = query.entry, finish](const auto& response) {
                                if (response.ok()) {
                                  entry->set_connection_count(response->connection_count());
                                }
                                finish();
                              });
  };
  run_in_parallel(queries, send_query,
                  [result, done = std::move(done)]() mutable { done(*result); });
}

void check_destination_has_no_domain(Context context, const proto::VolumeRecord& record,
                                     StatusCallback done) {
  const proto::Attachment& destination = record.successor().attachment();
  if (!destination.has_vm() || record.successor().is_abort() ||
      !context.monitor.is_registered(destination.host())) {
    return done(absl::OkStatus());
  }
  proto::CountConnectionsRequest request;
  request.set_volume_id(record.id());
  request.set_attachment_id(destination.id());
  const absl::Status refusal = absl::FailedPreconditionError(
      fmt::format("volume '{}' is migrating to host '{}' with the libvirt domain '{}'; wait for "
                  "that, or cancel it with `virsh domjobabort`",
                  record.name(), destination.host(), destination.vm().name()));
  context.monitor.call_host(
      destination.host(), rpc::kInspectDomain, request, kCountTimeout,
      [refusal, done = std::move(done)](const auto& report) mutable {
        done(report.ok() && report->is_running() ? refusal : absl::OkStatus());
      });
}

void check_abort_affects_no_domain(Context context, const proto::VolumeRecord& record,
                                   StatusCallback done) {
  if (get_migration_state(record) != MigrationState::kMigrated || !record.attachment().has_vm())
    return check_destination_has_no_domain(context, record, std::move(done));
  const absl::Status refusal = absl::FailedPreconditionError(
      fmt::format("volume '{}' has migrated to host '{}', which may still run the libvirt domain "
                  "'{}'; stop or migrate that domain",
                  record.name(), record.attachment().host(), record.attachment().vm().name()));
  describe_attachments(
      context, record, [refusal, done = std::move(done)](const auto& attachments) mutable {
        if (!attachments.ok()) return done(attachments.status());
        const auto& owner = attachments->owner();
        const auto& source = attachments->source();
        // Without the owner's report, only a VM on the source shows that the migration has failed.
        const bool is_permitted =
            owner.has_domain() ? !owner.domain().is_running()
                               : source.domain().is_running() || source.connection_count() > 0;
        done(is_permitted ? absl::OkStatus() : refusal);
      });
}

}  // namespace remora::placement
