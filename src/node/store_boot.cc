#include "node/store_boot.h"

#include <spdlog/spdlog.h>

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "metadata/volume_records.h"
#include "node/erase_check.h"
#include "replication/protocol/host_context.h"

namespace remora {
namespace {

// A rollback of more than this is detected. 600 busy hosts write 60 watermarks a second.
constexpr Duration kWatermarkInterval = 10s;
// etcd accepts 128 operations in a transaction.
constexpr size_t kMaxTombstonesPerTransaction = 100;

}  // namespace

void StoreBoot::verify_store(StatusCallback done) {
  on_verified_ = std::move(done);
  read_watermark();
}

void StoreBoot::read_watermark() {
  key_values_.read(metadata::get_watermark_key(host_name_),
                   lifetime_.guard([this](absl::StatusOr<KeyValue> entry) {
                     if (!entry.ok()) {
                       spdlog::warn("waiting for etcd: {}", entry.status().ToString());
                       return timer_.start(kRetryDelay, [this] { read_watermark(); });
                     }
                     entry->revision == 0 ? check_watermark(*entry)
                                          : fence_watermark(*std::move(entry));
                   }));
}

// Rewrites the value, so that a delayed write of the previous boot cannot follow the check.
void StoreBoot::fence_watermark(KeyValue entry) {
  key_values_.commit(
      {.conditions = {{entry.key, entry.revision}}, .puts = {{entry.key, entry.value}}},
      lifetime_.guard([this, entry](absl::StatusOr<TransactionResult> result) mutable {
        if (!result.ok() || !result->is_applied) {
          return timer_.start(kRetryDelay, [this] { read_watermark(); });
        }
        entry.revision = result->revision;
        check_watermark(entry);
      }));
}

void StoreBoot::check_watermark(const KeyValue& entry) {
  const StoreWatermark stored = store_.get_watermark();
  watermark_revision_ = entry.revision;
  if (entry.revision == 0) return count_boot(stored.boot_count + 1);
  const auto recorded = metadata::decode_value<proto::StoreWatermark>(entry);
  if (!recorded.ok()) return on_verified_(recorded.status());
  const uint64_t boot_count = std::max(stored.boot_count, recorded->boot_count()) + 1;
  if (stored.store_id == StoreId(recorded->store_id()) &&
      stored.boot_count >= recorded->boot_count() &&
      stored.log_position >= recorded->log_position()) {
    return count_boot(boot_count);
  }
  spdlog::warn(
      "the store (id {:016x}, boot {}, log position {}) is behind its watermark (id {:016x}, "
      "boot {}, log position {})",
      stored.store_id, stored.boot_count, stored.log_position, recorded->store_id(),
      recorded->boot_count(), recorded->log_position());
  // A store that was replaced may be intact, so it is worth more than one that was rolled back.
  erase_store(boot_count, stored.store_id == StoreId(recorded->store_id()) ? 1 : 2);
}

void StoreBoot::erase_store(uint64_t boot_count, int required_copy_count) {
  std::vector<ReplicaInfo> replicas;
  for (const Replica* replica : store_.get_replicas()) replicas.push_back(replica->get_info());
  check_replicas_are_redundant(
      key_values_, host_name_, std::move(replicas), required_copy_count,
      lifetime_.guard([=, this](const absl::Status& check) {
        if (absl::IsFailedPrecondition(check) || absl::IsDataLoss(check))
          return on_verified_(check);
        if (!check.ok())
          return timer_.start(kRetryDelay,
                              [=, this] { erase_store(boot_count, required_copy_count); });
        spdlog::warn("the store starts empty, and its replicas will be replaced");
        store_.erase(lifetime_.guard([this, boot_count](const absl::Status& status) {
          status.ok() ? count_boot(boot_count) : on_verified_(status);
        }));
      }));
}

void StoreBoot::count_boot(uint64_t boot_count) {
  store_.set_boot_count(boot_count, lifetime_.guard([this](const absl::Status& status) {
    const std::vector<Replica*> replicas = store_.get_replicas();
    if (!status.ok()) return on_verified_(status);
    if (replicas.empty()) return finish_verification();
    unraised_count_ = replicas.size();
    for (const Replica* replica : replicas) raise_promise(replica->get_info().id);
  }));
}

// An undetected rollback may have lowered the promise, which would let a fenced owner write.
void StoreBoot::raise_promise(ReplicaId id) {
  metadata::read_volume(
      key_values_, store_.find_replica(id)->get_info().volume_id,
      lifetime_.guard([this, id](absl::StatusOr<metadata::VersionedVolume> volume) {
        if (volume.ok()) {
          store_.find_replica(id)->raise_promised_epoch(Epoch(volume->record.epoch()));
        } else if (!absl::IsNotFound(volume.status()) && !absl::IsDataLoss(volume.status())) {
          retried_replicas_.push_back(id);
          return timer_.start(kRetryDelay, [this] {
            for (const ReplicaId retried : std::exchange(retried_replicas_, {}))
              raise_promise(retried);
          });
        }
        if (--unraised_count_ == 0) finish_verification();
      }));
}

// The next boot erases a store whose id the watermark lacks, so it must not hold replicas before.
void StoreBoot::finish_verification() {
  on_written_ = [this] { on_verified_(absl::OkStatus()); };
  write_watermark();
}

void StoreBoot::register_host(proto::HostRecord record, Callback<void()> done) {
  unwritten_record_ = std::move(record);
  on_written_ = std::move(done);
  write_watermark();
}

void StoreBoot::delete_tombstone(ReplicaId id) {
  obsolete_tombstones_.insert(id);
  // Otherwise a write is running, and the next one follows it.
  if (timer_.is_running()) timer_.start(Duration::zero(), [this] { write_watermark(); });
}

void StoreBoot::write_watermark() {
  timer_.cancel();
  const StoreWatermark stored = store_.get_watermark();
  if (!on_written_ && obsolete_tombstones_.empty() &&
      stored.log_position == written_log_position_) {
    return timer_.start(kWatermarkInterval, [this] { write_watermark(); });
  }
  proto::StoreWatermark watermark;
  watermark.set_store_id(stored.store_id.value());
  watermark.set_boot_count(stored.boot_count);
  watermark.set_log_position(stored.log_position);
  // The condition keeps a delayed write of an earlier boot from replacing this boot's.
  const std::string key = metadata::get_watermark_key(host_name_);
  Transaction transaction{.conditions = {{key, watermark_revision_}},
                          .puts = {{key, metadata::encode_value(watermark)}}};
  if (unwritten_record_) {
    transaction.puts.push_back(
        {metadata::get_host_key(host_name_), metadata::encode_value(*unwritten_record_)});
  }
  std::vector<ReplicaId> tombstones(obsolete_tombstones_.begin(), obsolete_tombstones_.end());
  tombstones.resize(std::min(tombstones.size(), kMaxTombstonesPerTransaction));
  for (const ReplicaId id : tombstones) {
    transaction.deletes.push_back(metadata::get_tombstone_key(host_name_, id));
  }
  key_values_.commit(
      std::move(transaction),
      lifetime_.guard([this, stored, tombstones](absl::StatusOr<TransactionResult> result) {
        const bool is_written = result.ok() && result->is_applied;
        if (result.ok()) {
          watermark_revision_ = is_written ? result->revision : result->current.at(0).revision;
        }
        if (is_written) {
          for (const ReplicaId id : tombstones) obsolete_tombstones_.erase(id);
        }
        const bool is_urgent = !obsolete_tombstones_.empty() || (on_written_ && !is_written);
        timer_.start(is_urgent ? kRetryDelay : kWatermarkInterval, [this] { write_watermark(); });
        if (!is_written) return;
        written_log_position_ = stored.log_position;
        unwritten_record_.reset();
        if (on_written_) std::exchange(on_written_, {})();
      }));
}

}  // namespace remora
