#include "store/log_store.h"

#include "base/check.h"
#include "store/replica/log_replica.h"
#include "store/store_components.h"
#include "store/store_recovery.h"

namespace remora::store {
namespace {

class LogStore final : public Store {
 public:
  LogStore(EventLoop& loop, Disk& disk, std::unique_ptr<MapDatabase> database, StoreOptions options,
           StatusCallback done)
      : loop_(loop),
        disk_(disk),
        options_(std::move(options)),
        on_open_(std::move(done)),
        recovery_timer_(loop),
        database_(std::move(database)) {
    loader_.emplace(loop, disk, *database_, options_, [this](absl::StatusOr<LoadedStore> store) {
      loader_.reset();
      if (on_closed_) return release_memory();
      store.ok() ? start_recovery(*std::move(store)) : handle_recovery_failure(store.status());
    });
  }

  StoreWatermark get_watermark() const override {
    const proto::StoreCheckpoint& checkpoint = parts_->checkpointer.get_durable_checkpoint();
    return {StoreId(checkpoint.store_id()), checkpoint.boot_count(),
            parts_->log.get_durable_position()};
  }

  StoreUsage get_usage() const override {
    const bool is_full = parts_->mutations.is_file_system_full();
    return {.capacity_bytes = parts_->geometry.get_block_count() * kBlockBytes,
            .live_bytes = parts_->segments.get_live_blocks() * kBlockBytes,
            .available_bytes = is_full ? 0 : parts_->segments.get_available_blocks() * kBlockBytes,
            .is_file_system_full = is_full,
            .is_limited_by_map = parts_->segments.has_map_deficit(),
            .has_space_for_catch_up = !is_full && parts_->segments.has_space_for_catch_up(),
            .append_window_bytes = parts_->mutations.get_append_window_bytes(),
            .retained_bytes = parts_->replicas.get_retained_block_count() * kBlockBytes};
  }

  StoreActivity get_activity() const override {
    StoreActivity activity = parts_->device.get_activity();
    activity.cleaning_pressure = std::clamp(parts_->cleaner.get_pressure(), 0.0, 1.0);
    activity.map_written_bytes = database_->get_written_bytes();
    activity.is_unresponsive = parts_->device.detect_hang();
    return activity;
  }

  absl::Status get_health() const override {
    parts_->device.detect_deleted_map();  // An idle store makes no synced write.
    return parts_->device.get_health();
  }

  void probe_device(StatusCallback done) override {
    parts_->attester.attest_now(
        [this, done = std::move(done)](IoError) mutable { done(parts_->device.get_health()); });
  }

  void set_boot_count(uint64_t boot_count, StatusCallback done) override {
    parts_->checkpointer.get_next_checkpoint().set_boot_count(boot_count);
    write_checkpoint(std::move(done));
  }

  void write_checkpoint(StatusCallback done) override {
    parts_->checkpointer.request_checkpoint(std::move(done));
  }

  void close(Callback<void()> done) override {
    on_closed_ = std::move(done);
    if (loader_ || recovery_) return;  // Their next completion calls release_memory().
    if (!parts_) return release_memory();
    if (!is_opening_complete_) return parts_->device.close([this] { release_memory(); });
    parts_->device.set_writes_wait_for_space(false);
    parts_->attester.attest_now(
        [this](IoError) { parts_->device.close([this] { release_memory(); }); });
  }

  std::vector<Replica*> get_replicas() override {
    std::vector<Replica*> replicas;
    replicas.reserve(replicas_.size());
    for (const auto& [id, replica] : replicas_) replicas.push_back(replica.get());
    return replicas;
  }

  Replica* find_replica(ReplicaId id) override {
    const auto replica = replicas_.find(id);
    return replica == replicas_.end() ? nullptr : replica->second.get();
  }

  Replica& create_replica(const ReplicaInfo& info, Epoch promised_epoch) override {
    REMORA_CHECK(!replicas_.contains(info.id));
    ReplicaState& state = parts_->replicas.add_replica(parts_->replicas.get_last_key() + 1, info);
    parts_->mutations.record(state, CreateEntry{info, promised_epoch});
    Replica& replica = publish_replica(state);
    parts_->pool.schedule_maintenance();
    return replica;
  }

  void delete_replica(ReplicaId id, int64_t revision, Replica::Completion done) override {
    if (const auto replica = replicas_.extract(id)) {
      ReplicaState& state = replica.mapped()->get_state();
      parts_->mutations.record(state, DeleteEntry{revision});
      parts_->log.mark_deleted(state.get_key());
      parts_->extent_writer.close_segment(state.get_key());
      if (replicas_.empty()) parts_->extent_writer.close_segment(ExtentWriter::kSharedStream);
      parts_->segments.set_replica_count(replicas_.size());
    }
    parts_->log.wait_until_durable(parts_->log.get_end_position(), 0, std::move(done));
  }

  Replica& rename_replica(ReplicaId id, ReplicaId new_id, int64_t revision) override {
    REMORA_CHECK(replicas_.contains(id) && !replicas_.contains(new_id));
    std::unique_ptr<LogReplica> replica = std::move(replicas_.extract(id).mapped());
    parts_->mutations.record(replica->get_state(), RenameEntry{new_id, revision});
    return *(replicas_[new_id] = std::move(replica));
  }

  std::vector<DeletedReplica> get_deleted_replicas() const override {
    return parts_->deletions.get_markers();
  }

 private:
  uint64_t draw_id() { return std::max<uint64_t>(loop_.draw_random(), 1); }

  Replica& publish_replica(ReplicaState& state) {
    parts_->segments.set_replica_count(replicas_.size() + 1);
    return *(replicas_[state.get_info().id] = std::make_unique<LogReplica>(
                 state, parts_->mutations, parts_->reader, parts_->lister, parts_->verifier));
  }

  void start_recovery(LoadedStore store) {
    parts_ = std::make_unique<StoreComponents>(loop_, disk_, *database_, store.geometry, options_);
    loaded_ = std::make_unique<LoadedStore>(std::move(store));
    recovery_ = std::make_unique<StoreRecovery>(*loaded_, parts_->segments, parts_->replicas);
    continue_recovery();
  }

  void continue_recovery() {
    if (on_closed_) return release_memory();
    const absl::StatusOr<bool> is_done = recovery_->recover_slice();
    if (is_done.ok() && !*is_done)
      return recovery_timer_.start(Duration::zero(), [this] { continue_recovery(); });
    recovery_.reset();
    const std::unique_ptr<LoadedStore> store = std::move(loaded_);
    is_done.ok() ? finish_recovery(*store) : handle_recovery_failure(is_done.status());
  }

  void finish_recovery(LoadedStore& store) {
    parts_->deletions.restore_markers(store.checkpoint.rows.take_deletion_markers());
    parts_->merger.get_resident_rows() = std::move(store.checkpoint.rows);
    parts_->pages.restore_checkpoint(std::move(store.checkpoint.page_log), store.checkpoint.header);
    for (const auto& [key, state] : parts_->replicas.get_states()) {
      if (!state->is_deleted()) publish_replica(*state);
    }
    parts_->checkpointer.initialize(store.superblock, store.checkpoint.header);
    const Address unused = parts_->geometry.get_address(start_log(store.log.end));
    deallocate_from(unused, [this](IoError) { write_first_checkpoint(); });
  }

  void handle_recovery_failure(const absl::Status& status) {
    const uint64_t disk_bytes = disk_.get_size_bytes();
    const absl::StatusOr<Geometry> geometry =
        absl::IsNotFound(status)
            ? make_geometry(disk_bytes, choose_segment_bytes(disk_bytes, options_), options_)
            : status;
    if (geometry.ok()) {
      format(*geometry);
    } else {
      parts_.reset();
      std::exchange(on_open_, {})(geometry.status());
    }
  }

  // An interrupted format leaves an empty map database, so it is repeated.
  void format(const Geometry& geometry) {
    parts_ = std::make_unique<StoreComponents>(loop_, disk_, *database_, geometry, options_);
    initialize_identity();
    const LogCursor cursor{.segment = 1, .next_segment = 2};
    start_log(cursor);
    const Address log_end = geometry.get_address(cursor.next_segment + 1);
    parts_->device.update_map(
        [](MapReader&, MapBatch& batch) {
          batch.clears_database = true;
          return absl::OkStatus();
        },
        [this, log_end](IoError) {
          deallocate_from(Address(), [this, log_end](IoError) {
            // Without the deallocation, segment zero may hold an earlier format's superblocks.
            const Address begin = parts_->geometry.get_address(options_.is_thin ? 1 : 0);
            parts_->pool.prewrite(begin, log_end, Duration::zero(),
                                  [this](IoError) { write_first_checkpoint(); });
          });
        });
  }

  void initialize_identity() {
    proto::Superblock superblock;
    superblock.set_format_id(draw_id());
    superblock.set_host_name(options_.host_name);
    superblock.set_segment_blocks(parts_->geometry.segment_blocks);
    proto::StoreCheckpoint checkpoint;
    checkpoint.set_format_id(superblock.format_id());
    checkpoint.set_host_name(options_.host_name);
    checkpoint.set_initial_map_version(kMapFormatVersion);
    checkpoint.set_store_id(draw_id());
    parts_->checkpointer.initialize(std::move(superblock), std::move(checkpoint));
  }

  // The new nonce invalidates the batches behind a torn one. Returns the first unused segment.
  SegmentIndex start_log(LogCursor cursor) {
    cursor.nonce = draw_id();
    parts_->log.start(cursor);
    parts_->pool.restore_lent_segments(options_.hole_blocks);
    return parts_->segments.finish_recovery();
  }

  void deallocate_from(Address address, Disk::Completion done) {
    const Address end(parts_->geometry.get_block_count());
    if (address == end || !options_.is_thin) {
      parts_->device.sync(std::move(done));
    } else if (address == Address()) {  // Only a format depends on the zeros.
      parts_->device.deallocate(address, end - address, std::move(done));
    } else {
      parts_->device.try_deallocate(address, end - address, std::move(done));
    }
  }

  // Also reports the failure of an earlier step, which took the device out of service.
  void write_first_checkpoint() {
    parts_->checkpointer.request_checkpoint(
        [this, done = std::move(on_open_)](absl::Status status) mutable {
          is_opening_complete_ = true;
          parts_->device.set_writes_wait_for_space(true);
          // The caller needs the replicas of a corrupt store to decide whether to format it.
          done(absl::IsDataLoss(status) ? absl::OkStatus() : std::move(status));
        });
    parts_->trigger.resume();
    parts_->scrubber.start();
  }

  void release_memory() {
    recovery_.reset();
    replicas_.clear();
    Callback<void()> free_structures = [] {};
    if (parts_) free_structures = parts_->take_large_structures();
    parts_.reset();
    database_->read(
        [free_structures = std::move(free_structures)](MapReader&) mutable {
          free_structures();
          return absl::OkStatus();
        },
        [this](const absl::Status&) { database_->close(std::move(on_closed_)); });
  }

  EventLoop& loop_;
  Disk& disk_;
  StoreOptions options_;
  StatusCallback on_open_;
  Callback<void()> on_closed_;
  bool is_opening_complete_ = false;
  std::optional<StoreLoader> loader_;
  std::unique_ptr<StoreComponents> parts_;
  std::unique_ptr<LoadedStore> loaded_;  // With the next two, only during recovery.
  std::unique_ptr<StoreRecovery> recovery_;
  Timer recovery_timer_;
  absl::btree_map<ReplicaId, std::unique_ptr<LogReplica>> replicas_;
  std::unique_ptr<MapDatabase> database_;  // Destroyed first: its jobs refer to the members above.
};

}  // namespace
}  // namespace remora::store

namespace remora {

std::unique_ptr<Store> open_store(EventLoop& loop, Disk& disk,
                                  std::unique_ptr<MapDatabase> database, StoreOptions options,
                                  StatusCallback done) {
  return std::make_unique<store::LogStore>(loop, disk, std::move(database), std::move(options),
                                           std::move(done));
}

}  // namespace remora
