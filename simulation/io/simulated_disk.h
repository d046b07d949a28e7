#pragma once

#include <map>
#include <optional>

#include "io/disk.h"
#include "simulation/io/disk_image.h"
#include "simulation/io/process.h"

namespace remora::sim {

struct DiskOptions {
  Latency latency{20us, 200us};  // Drawn per operation, so operations are reordered.
  // Of completing with kDeviceFailed. A failed write may still change any of its sectors.
  double read_failure_probability = 0;
  double write_failure_probability = 0;  // Also applies to deallocate().
  double sync_failure_probability = 0;
  // Before their latency, operations pass one at a time through a queue with these costs.
  Duration operation_time{};
  uint64_t bytes_per_second = 0;  // Zero is unlimited.
};

// Operations submitted since construction.
struct DiskCounters {
  uint64_t read_count = 0;
  uint64_t write_count = 0;
  uint64_t synced_write_count = 0;  // Included in `write_count`.
  uint64_t sync_count = 0;
  uint64_t deallocate_count = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;

  uint64_t count_mutations() const { return write_count + sync_count + deallocate_count; }
};

// A disk that survives the crashes of `process`. In a crash, each operation in flight takes effect
// or does not; a power loss then drops, reorders or tears what is unsynced. An operation accesses
// its buffer just before it completes, which exposes buffers that are reused too early.
class SimulatedDisk final : public Disk {
 public:
  SimulatedDisk(Process& process, uint64_t size_bytes, DiskOptions options = {});

  uint64_t get_size_bytes() const override { return size_bytes_; }
  void read(uint64_t offset_bytes, Buffer buffer, Completion done) override;
  void write(uint64_t offset_bytes, Buffer buffer, Durability durability, Completion done) override;
  void sync(Completion done) override;
  void allocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override;
  void deallocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override;

  // May be changed at any time.
  DiskOptions& get_options() { return options_; }
  // While the disk hangs, no operation takes effect or completes, except in a crash.
  void set_hung(bool is_hung);
  const DiskCounters& get_counters() const { return counters_; }
  // For corruption. While the process is crashed: copy it for a snapshot, assign a snapshot for a
  // rollback, or assign {} for a wipe.
  DiskImage& get_image() { return image_; }

  // Crashes the process while the `count`th write, sync or deallocation from now (from 1) is in
  // flight. Later operations have no effect. Wait for Process::is_crashed(). Any crash disarms it.
  void crash_at_mutation(uint64_t count, CrashKind kind);
  // Disarms crash_at_mutation(), unless its operation was already submitted.
  void cancel_crash();
  // As when the file is closed: each operation in flight takes effect or not, and never completes.
  void abandon_operations();

 private:
  enum class OperationKind : uint8_t { kRead, kWrite, kSyncedWrite, kSync, kDeallocate };
  struct Operation {
    OperationKind kind = OperationKind::kRead;
    uint64_t offset_bytes = 0;
    uint64_t size_bytes = 0;
    uint64_t covered_mutation_count = 0;  // Of a sync.
    Buffer buffer;
    Completion done;
  };
  struct CrashPoint {
    uint64_t mutation_count = 0;
    CrashKind kind = CrashKind::kProcess;
    bool is_reached = false;
  };

  void submit_operation(Operation operation);
  // Returns the delay until an operation that transfers `size_bytes` leaves the queue.
  Duration enqueue_transfer(uint64_t size_bytes);
  void complete_operation(uint64_t id);
  bool draw_failure(OperationKind kind);
  void apply_operation(const Operation& operation);
  void apply_partially(const Operation& operation);
  void handle_crash(CrashKind kind);

  Process& process_;
  uint64_t size_bytes_;
  DiskOptions options_;
  DiskCounters counters_;
  DiskImage image_;
  std::map<uint64_t, Operation> operations_;  // In flight, by id.
  bool is_hung_ = false;
  std::vector<uint64_t> hung_operation_ids_;
  uint64_t last_operation_id_ = 0;
  Duration queue_end_time_{};
  std::optional<CrashPoint> crash_point_;
  Lifetime lifetime_;
};

}  // namespace remora::sim
