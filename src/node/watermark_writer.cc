#include "node/watermark_writer.h"

#include <spdlog/spdlog.h>

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "metadata/watermarks.h"
#include "replication/protocol/host_context.h"

namespace remora {
namespace {

using VersionedWatermark = metadata::Versioned<proto::HostWatermark>;

// A rollback of more than this is detected. 600 busy hosts write 60 watermarks a second.
constexpr Duration kWatermarkInterval = 10s;
// etcd accepts 128 operations in a transaction.
constexpr size_t kMaxTombstonesPerTransaction = 100;

}  // namespace

WatermarkWriter::WatermarkWriter(EventLoop& loop, metadata::GenerationGuard& key_values,
                                 std::string host_name,
                                 Callback<proto::HostWatermark()> get_watermark,
                                 Callback<void(Revision)> on_written)
    : key_values_(key_values),
      host_name_(std::move(host_name)),
      key_(metadata::get_watermark_key(host_name_)),
      get_watermark_(std::move(get_watermark)),
      on_written_(std::move(on_written)),
      timer_(loop) {}

void WatermarkWriter::count_boot(ResultCallback<VersionedWatermark> done) {
  on_counted_ = std::move(done);
  read_watermark();
}

void WatermarkWriter::read_watermark() {
  key_values_.read(key_, lifetime_.guard([this](const absl::StatusOr<KeyValue>& entry) {
    // A recovery needs the stores to be open, and the frozen watermark may be outdated.
    if (!key_values_.get_status().ok()) return on_counted_(VersionedWatermark());
    if (!entry.ok()) {
      spdlog::warn("waiting for etcd: {}", entry.status().ToString());
      return timer_.start(kRetryDelay, [this] { read_watermark(); });
    }
    entry->revision == 0 ? on_counted_(VersionedWatermark()) : fence_watermark(*entry);
  }));
}

void WatermarkWriter::fence_watermark(const KeyValue& entry) {
  const absl::StatusOr<proto::HostWatermark> previous = metadata::decode_watermark(entry);
  if (!previous.ok()) return on_counted_(previous.status());
  proto::HostWatermark next = *previous;
  next.set_boot_count(previous->boot_count() + 1);
  key_values_.execute(
      {.conditions = {{key_, entry.revision}}, .puts = {{key_, metadata::encode_value(next)}}},
      lifetime_.guard([this, previous = VersionedWatermark{*previous, entry.revision}](
                          const absl::StatusOr<TransactionResult>& result) {
        if (!result.ok() || !result->is_applied) {
          return timer_.start(kRetryDelay, [this] { read_watermark(); });
        }
        revision_ = result->revision;
        on_counted_(previous);
      }));
}

void WatermarkWriter::write_watermark(Callback<void()> done) {
  waiters_.push_back(std::move(done));
  schedule_write();
}

void WatermarkWriter::write_host_record(proto::HostRecord record, Callback<void()> done) {
  unwritten_record_ = std::move(record);
  write_watermark(std::move(done));
}

void WatermarkWriter::delete_tombstone(ReplicaId id) {
  obsolete_tombstones_.insert(id);
  schedule_write();
}

void WatermarkWriter::schedule_write() {
  if (!is_writing_) timer_.start(Duration::zero(), [this] { start_write(); });
}

void WatermarkWriter::start_write() {
  Write write{metadata::encode_value(get_watermark_()),
              waiters_.size(),
              {obsolete_tombstones_.begin(), obsolete_tombstones_.end()}};
  if (waiters_.empty() && write.tombstones.empty() && write.value == written_value_) {
    return timer_.start(kWatermarkInterval, [this] { start_write(); });
  }
  // The condition keeps a delayed write from replacing a later one.
  Transaction transaction{.conditions = {{key_, revision_}}, .puts = {{key_, write.value}}};
  if (unwritten_record_) {
    transaction.puts.push_back(
        {metadata::get_host_key(host_name_), metadata::encode_value(*unwritten_record_)});
  }
  write.tombstones.resize(std::min(write.tombstones.size(), kMaxTombstonesPerTransaction));
  for (const ReplicaId id : write.tombstones) {
    transaction.deletes.push_back(metadata::get_tombstone_key(host_name_, id));
  }
  is_writing_ = true;
  key_values_.execute(std::move(transaction),
                      lifetime_.guard([this, write = std::move(write)](const auto& result) {
                        finish_write(write, result);
                      }));
}

void WatermarkWriter::finish_write(const Write& write,
                                   const absl::StatusOr<TransactionResult>& result) {
  is_writing_ = false;
  if (!result.ok() || !result->is_applied) {
    if (result.ok()) revision_ = result->current.at(0).revision;
    const bool is_urgent = !obsolete_tombstones_.empty() || !waiters_.empty();
    return timer_.start(is_urgent ? kRetryDelay : kWatermarkInterval, [this] { start_write(); });
  }
  revision_ = result->revision;
  written_value_ = write.value;
  on_written_(revision_);
  for (const ReplicaId id : write.tombstones) obsolete_tombstones_.erase(id);
  const auto end = waiters_.begin() + static_cast<ptrdiff_t>(write.waiter_count);
  std::vector completed(std::move_iterator(waiters_.begin()), std::move_iterator(end));
  waiters_.erase(waiters_.begin(), end);
  if (waiters_.empty()) unwritten_record_.reset();
  const Duration idle_delay = obsolete_tombstones_.empty() ? kWatermarkInterval : kRetryDelay;
  timer_.start(waiters_.empty() ? idle_delay : Duration::zero(), [this] { start_write(); });
  for (Callback<void()>& done : completed) done();
}

}  // namespace remora
