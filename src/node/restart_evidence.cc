#include "node/restart_evidence.h"

#include <algorithm>
#include <atomic>

#include "metadata/watermarks.h"

namespace remora {

void RestartEvidence::collect_proofs(const proto::HostWatermark& recorded,
                                     std::span<const StoreWatermark> in_memory) {
  for (const RestartProof& proof : proofs_) {
    const auto* entry = metadata::find_store(recorded, proof.watermark.store_id.value());
    // A daemon that does not share this memory may have served since.
    const bool is_outdated = entry == nullptr || entry->boot_count() > proof.next_boot_count;
    if (proof.intact_since_boot_count != 0 && is_outdated) discard_proof(proof.watermark.store_id);
  }
  for (const proto::StoreWatermark& entry : recorded.stores()) {
    StoreWatermark last{StoreId(entry.store_id()), entry.boot_count(), entry.log_position()};
    bool is_last_known = entry.is_final();
    for (const StoreWatermark& acknowledged : in_memory) {
      if (acknowledged.store_id != last.store_id || acknowledged.boot_count != last.boot_count)
        continue;
      last.log_position = std::max(last.log_position, acknowledged.log_position);
      is_last_known = true;
    }
    if (!is_last_known || find_proof(last.store_id) < proofs_.size()) continue;
    const auto unused = std::ranges::find(proofs_, 0U, &RestartProof::intact_since_boot_count);
    write_proof(unused - proofs_.begin(), {last, last.boot_count, entry.intact_since_boot_count()});
  }
}

void RestartEvidence::begin_boot(const StoreWatermark& opened, uint64_t boot_count) {
  const size_t index = find_proof(opened.store_id);
  if (index == proofs_.size()) return;
  RestartProof proof = proofs_[index];
  // A proof says nothing about a later boot, which a restored etcd has forgotten.
  const bool has_boot_count =
      opened.boot_count == proof.watermark.boot_count || opened.boot_count == proof.next_boot_count;
  if (!has_boot_count || opened.log_position < proof.watermark.log_position)
    return discard_proof(opened.store_id);
  proof.watermark.boot_count = opened.boot_count;
  proof.next_boot_count = boot_count;
  write_proof(index, proof);
}

uint64_t RestartEvidence::get_intact_since(const StoreWatermark& counted) const {
  const size_t index = find_proof(counted.store_id);
  return index < proofs_.size() ? proofs_[index].intact_since_boot_count : counted.boot_count;
}

void RestartEvidence::discard_proof(StoreId store_id) {
  const size_t index = find_proof(store_id);
  if (index == proofs_.size()) return;
  write_proof(index, {proofs_[index].watermark, proofs_[index].next_boot_count, 0});
}

size_t RestartEvidence::find_proof(StoreId store_id) const {
  const auto is_match = [&](const RestartProof& proof) {
    return proof.intact_since_boot_count != 0 && proof.watermark.store_id == store_id;
  };
  return std::ranges::find_if(proofs_, is_match) - proofs_.begin();
}

// In this order, the shared element is unused or true wherever the process is killed.
void RestartEvidence::write_proof(size_t index, const RestartProof& proof) {
  proofs_.resize(std::max(proofs_.size(), index + 1));
  proofs_[index] = proof;
  if (index >= shared_proofs_.size()) return;
  RestartProof& shared = shared_proofs_[index];
  shared.watermark = proof.watermark;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  shared.next_boot_count = proof.next_boot_count;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  shared.intact_since_boot_count = proof.intact_since_boot_count;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

}  // namespace remora
