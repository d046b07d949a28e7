#include "node/store_admission.h"

#include <algorithm>

#include "metadata/generation.h"
#include "metadata/watermarks.h"
#include "replication/record/stored_record.h"

namespace remora {
namespace {

using enum Admission;

Admission compare_with_watermark(const AdmissionFacts& facts,
                                 const proto::StoreWatermark& recorded) {
  const StoreWatermark& stored = facts.stored;
  if (stored.boot_count > facts.previous.boot_count()) return kAdmitted;  // etcd has lost data.
  const bool is_lost = metadata::find_store(facts.previous, stored.store_id.value()) == nullptr;
  if (is_lost && !facts.is_mount_present) return kUnderAbsentMount;
  if (stored.boot_count < recorded.boot_count() || stored.log_position < recorded.log_position())
    return kBehindWatermark;
  if (!is_lost || facts.was_frozen) return kAdmitted;
  return is_discarded(facts.previous, stored.store_id) ? kRolledBack : kLost;
}

// The store serves only if etcd has lost its watermark, and it is known to belong to this cluster.
Admission decide_without_watermark(const AdmissionFacts& facts) {
  const StoreId id = facts.stored.store_id;
  const bool was_rolled_back = facts.label.rolled_back_store_id == id;
  const bool is_omitted_by_current_watermark =
      !facts.was_frozen && facts.stored.boot_count <= facts.previous.boot_count() &&
      metadata::find_store(facts.previous, id.value()) == nullptr;
  if (was_rolled_back || is_omitted_by_current_watermark) {
    if (!facts.is_mount_present) return kUnderAbsentMount;
    return was_rolled_back || is_discarded(facts.previous, id) ? kRolledBack : kUnverified;
  }
  const bool is_own = (facts.has_cluster_id && facts.label.store_id == id) ||
                      (facts.was_frozen && !facts.has_missed_recovery) || facts.has_listed_replica;
  return is_own || !facts.has_replicas ? kAdmitted : kUnverified;
}

// The promises have only the generation's number, which a recovery without the store may repeat.
bool is_sealed_by_current_generation(const ListingFacts& facts) {
  return facts.generation.lists_sealed_replicas() &&
         facts.label.sealed_generation_id == facts.generation.id() &&
         !has_missed_recovery(*facts.store, facts.generation.number());
}

}  // namespace

Admission decide_store_admission(const AdmissionFacts& facts) {
  if (facts.is_new) return kAdmitted;
  const proto::StoreWatermark* recorded =
      find_last_watermark(facts.previous, facts.stored.store_id);
  return recorded != nullptr ? compare_with_watermark(facts, *recorded)
                             : decide_without_watermark(facts);
}

const proto::StoreWatermark* find_last_watermark(const proto::HostWatermark& previous, StoreId id) {
  const proto::StoreWatermark* entry = metadata::find_store(previous, id.value());
  if (entry == nullptr) entry = metadata::find_lost_store(previous, id.value());
  return entry != nullptr && entry->boot_count() != 0 ? entry : nullptr;
}

bool is_discarded(const proto::HostWatermark& previous, StoreId id) {
  return std::ranges::count(previous.discarded_store_ids(), id.value()) != 0;
}

bool has_missed_recovery(const StoreSummary& store, uint64_t generation) {
  return std::ranges::any_of(store.replicas, [generation](const auto& replica) {
    return metadata::get_generation(replica.promised_epoch) < generation &&
           metadata::get_generation(decode_label(replica.label).revision()) < generation;
  });
}

absl::Status check_volumes_are_listed(const ListingFacts& facts) {
  const auto make_error = [](std::string_view cause) {
    return absl::FailedPreconditionError(
        fmt::format("{}, so etcd may not list its volumes", cause));
  };
  const DirectoryLabel& label = facts.label;
  const uint64_t generation = facts.generation.number();
  const StoreId id = facts.store == nullptr ? label.store_id : facts.store->watermark.store_id;
  const proto::StoreWatermark* recorded = find_last_watermark(facts.previous, id);
  bool is_listed = metadata::get_generation(label.watermark_revision) == generation;
  bool is_own = recorded != nullptr || (facts.has_cluster_id && label.store_id == id);
  if (facts.store == nullptr) {
    if (label.watermark_revision == 0) return make_error("it has not served from this directory");
  } else if (facts.store->replicas.empty() ||
             (facts.is_outdated && is_discarded(facts.previous, id))) {
    return absl::OkStatus();
  } else if (facts.has_counted_boot || recorded != nullptr) {
    is_own = true;
    // A recovery may have seen a later state of a rolled-back store.
    is_listed = !has_missed_recovery(*facts.store, generation) ||
                (recorded != nullptr && recorded->listed_generation() == generation);
  } else if (label.rolled_back_store_id == id && is_sealed_by_current_generation(facts)) {
    // Any other store without a watermark may be an intact third copy, and awaits the operator.
    is_listed = is_own = true;
  }
  if (!is_listed) return make_error("the last `remora metadata recover` has not seen it");
  if (!is_own) return make_error("nothing shows that it belongs to this cluster");
  return facts.metadata_status;
}

}  // namespace remora
