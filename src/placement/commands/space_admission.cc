#include "placement/commands/space_admission.h"

#include "base/status_macros.h"
#include "metadata/clones.h"
#include "placement/planning/initial_members.h"
#include "proto/snapshots.pb.h"

namespace remora::placement {
namespace {

constexpr Duration kHostTimeout = 5s;

// Returns the size of one copy of each ancestor plus `own_bytes`, but at most the volume's size.
uint64_t compute_source_bytes(Context context, const proto::VolumeRecord& record,
                              uint64_t own_bytes) {
  uint64_t bytes = own_bytes;
  for (const proto::Ancestor& ancestor : metadata::get_required_ancestors(record)) {
    if (const auto* volume = context.catalog.find_volume(VolumeId(ancestor.volume_id())))
      bytes += get_copy_bytes(context.hosts, volume->record);
  }
  return std::min(bytes, record.size_bytes());
}

// Returns the size of one copy after the work. `counts` is null for the bound.
absl::StatusOr<uint64_t> check_final_size(Context context, const proto::VolumeRecord& record,
                                          const proto::VolumeUpdate& update,
                                          const proto::ChangeCounts* counts) {
  const HostTable& hosts = context.hosts;
  const uint64_t copy_bytes = get_copy_bytes(hosts, record);
  uint64_t kept_bytes =
      copy_bytes - (counts == nullptr ? 0 : std::min(copy_bytes, counts->unshared_bytes()));
  uint64_t data_bytes = update.data_bytes();
  if (update.rollback_snapshot_id() != 0) {
    data_bytes = counts != nullptr ? counts->restored_bytes()
                                   : compute_source_bytes(context, record, copy_bytes);
    // Like a guest's overwrites, these stay within the allowances of full stores.
    if (counts == nullptr || counts->added_bytes() != 0 || !counts->accepts_data()) {
      REMORA_RETURN_IF_ERROR(
          check_growth_fits(hosts, record, "the rollback", kept_bytes, data_bytes));
    }
  } else if (update.starts_flatten()) {
    if (!update.has_data_bytes()) data_bytes = compute_source_bytes(context, record, 0);
    REMORA_RETURN_IF_ERROR(check_growth_fits(hosts, record, "the flatten", kept_bytes, data_bytes));
  } else {
    if (record.snapshots().empty()) kept_bytes = 0;
    REMORA_RETURN_IF_ERROR(check_restore_fits(hosts, record, kept_bytes, data_bytes));
  }
  return kept_bytes + data_bytes;
}

absl::StatusOr<SpaceAdmission> reserve_space(Context context, const proto::VolumeRecord& record,
                                             proto::VolumeUpdate update,
                                             const proto::ChangeCounts* counts) {
  REMORA_ASSIGN_OR_RETURN(uint64_t copy_bytes, check_final_size(context, record, update, counts));
  // A flatten may run beside a restore.
  copy_bytes = std::max(copy_bytes, get_reserved_copy_bytes(record));
  update.set_reserved_copy_bytes(copy_bytes);
  return SpaceAdmission{std::move(update),
                        context.hosts.get_growths().hold_growth(record, copy_bytes)};
}

bool is_written_since_last_snapshot(const proto::VolumeRecord& record) {
  return record.snapshots().empty() ||
         record.last_write_sequence() > record.snapshots().rbegin()->sequence();
}

}  // namespace

void admit_update(Context context, const proto::VolumeRecord& record, proto::VolumeUpdate update,
                  ResultCallback<SpaceAdmission> done) {
  const bool repeats_stream = update.stream_id() != 0 && update.stream_id() == record.stream_id();
  const uint64_t stream_id =
      repeats_stream || !is_written_since_last_snapshot(record) ? update.stream_id() : 0;
  update.clear_stream_id();
  update.clear_reserved_copy_bytes();
  const bool is_rollback = update.rollback_snapshot_id() != 0;
  const bool starts_transfer = update.restore_transfer_id() != 0 && !update.finishes_import();
  const bool starts_flatten = update.starts_flatten() && !record.lineage().is_flattening() &&
                              !metadata::get_ancestors(record).empty();
  // A refusal would leave the incomplete content that this rollback replaces.
  if ((is_rollback && record.is_importing()) || (!starts_transfer && !starts_flatten))
    return done(SpaceAdmission{.update = std::move(update), .is_space_scarce = true});
  if (starts_transfer) update.set_stream_id(stream_id);

  absl::StatusOr<SpaceAdmission> bound = reserve_space(context, record, update, nullptr);
  const bool frees_unshared_data = update.discards_content() || repeats_stream;
  // A rollback is always counted, because that also verifies the snapshot's data.
  if (!is_rollback && (bound.ok() || !frees_unshared_data || record.snapshots().empty()))
    return done(std::move(bound));
  proto::CountChangesRequest request;
  request.set_volume_id(record.id());
  request.set_transfer_id(update.restore_transfer_id());
  request.set_rollback_snapshot_id(update.rollback_snapshot_id());
  context.monitor.call_host(
      record.attachment().host(), rpc::kCountChanges, request, kHostTimeout,
      // Does not capture `bound`, whose hold would reserve space during the count.
      [context, record, update, fits_bound = bound.ok(),
       done = std::move(done)](const absl::StatusOr<proto::ChangeCounts>& counts) mutable {
        // A host of version 0.5.0 cannot count.
        if (absl::IsUnimplemented(counts.status()))
          return done(reserve_space(context, record, update, nullptr));
        if (!counts.ok()) return done(counts.status());
        if (!counts->is_finished()) return done(SpaceAdmission{.is_pending = true});
        auto admission = reserve_space(context, record, update, &*counts);
        // A rollback that adds blocks stays within its reservation only if it discards first.
        if (admission.ok()) admission->is_space_scarce = !fits_bound || counts->added_bytes() != 0;
        done(std::move(admission));
      });
}

GrowthAccount::Hold admit_initial_flatten(Context context, proto::VolumeRecord& clone) {
  if (!clone.lineage().is_flattening()) return {};
  proto::VolumeUpdate update;
  update.set_starts_flatten(true);
  const auto admission = reserve_space(context, clone, update, nullptr);
  clone.mutable_lineage()->set_is_flattening(admission.ok());
  if (!admission.ok()) return {};
  clone.set_reserved_copy_bytes(admission->update.reserved_copy_bytes());
  return admission->hold;
}

}  // namespace remora::placement
