#pragma once

#include <map>
#include <memory>

#include "simulation/checkers/volume_monitor.h"
#include "simulation/io/process.h"
#include "store/contract/store.h"

namespace remora::sim {

// Forwards to an open store, tells the volumes' checkers what becomes durable and what is dropped,
// and can simulate a full device.
class TrackedStore final : public Store {
 public:
  // `is_full` may change at any time. The arguments outlive this object.
  TrackedStore(Process& process, Store& store, VolumeMonitor& monitor, const bool& is_full);
  ~TrackedStore() override;

  StoreWatermark get_watermark() const override { return store_.get_watermark(); }
  StoreUsage get_usage() const override;
  StoreActivity get_activity() const override { return store_.get_activity(); }
  absl::Status get_health() const override { return store_.get_health(); }
  void probe_device(StatusCallback done) override { store_.probe_device(std::move(done)); }
  void set_boot_count(uint64_t boot_count, StatusCallback done) override {
    store_.set_boot_count(boot_count, std::move(done));
  }
  void write_checkpoint(StatusCallback done) override { store_.write_checkpoint(std::move(done)); }
  void close(Callback<void()> done) override {
    is_closed_ = true;
    store_.close(std::move(done));
  }
  std::vector<Replica*> get_replicas() override;
  Replica* find_replica(ReplicaId id) override;
  Replica& create_replica(const ReplicaInfo& info, Epoch promised_epoch) override;
  void delete_replica(ReplicaId id, int64_t revision, Replica::Completion done) override;
  Replica& rename_replica(ReplicaId id, ReplicaId new_id, int64_t revision) override;
  std::vector<DeletedReplica> get_deleted_replicas() const override {
    return store_.get_deleted_replicas();
  }

  bool is_closed() const { return is_closed_; }

 private:
  class TrackedReplica;

  Replica& track_replica(Replica& replica);
  void untrack_replica(ReplicaId id);

  Process& process_;
  Store& store_;
  VolumeMonitor& monitor_;
  const bool& is_full_;
  bool is_closed_ = false;
  std::map<ReplicaId, std::unique_ptr<TrackedReplica>> replicas_;
};

}  // namespace remora::sim
