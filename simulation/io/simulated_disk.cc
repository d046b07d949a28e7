#include "simulation/io/simulated_disk.h"

#include "base/check.h"

namespace remora::sim {

SimulatedDisk::SimulatedDisk(Process& process, uint64_t size_bytes, DiskOptions options)
    : process_(process), size_bytes_(size_bytes), options_(options) {
  process.add_crash_handler(lifetime_.guard([this](CrashKind kind) { handle_crash(kind); }));
}

void SimulatedDisk::read(uint64_t offset_bytes, Buffer buffer, Completion done) {
  ++counters_.read_count;
  counters_.read_bytes += buffer.size();
  submit_operation({.kind = OperationKind::kRead,
                    .offset_bytes = offset_bytes,
                    .size_bytes = buffer.size(),
                    .buffer = std::move(buffer),
                    .done = std::move(done)});
}

void SimulatedDisk::write(uint64_t offset_bytes, Buffer buffer, Durability durability,
                          Completion done) {
  const bool is_synced = durability == Durability::kSynced;
  ++counters_.write_count;
  counters_.synced_write_count += is_synced ? 1 : 0;
  counters_.written_bytes += buffer.size();
  submit_operation({.kind = is_synced ? OperationKind::kSyncedWrite : OperationKind::kWrite,
                    .offset_bytes = offset_bytes,
                    .size_bytes = buffer.size(),
                    .buffer = std::move(buffer),
                    .done = std::move(done)});
}

void SimulatedDisk::sync(Completion done) {
  ++counters_.sync_count;
  submit_operation({.kind = OperationKind::kSync,
                    .covered_mutation_count = image_.get_mutation_count(),
                    .done = std::move(done)});
}

void SimulatedDisk::allocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) {
  REMORA_CHECK_LE(offset_bytes + size_bytes, size_bytes_);
  process_.post(0s, lifetime_.guard([done = std::move(done)]() mutable { done(IoError::kNone); }));
}

void SimulatedDisk::deallocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) {
  ++counters_.deallocate_count;
  submit_operation({.kind = OperationKind::kDeallocate,
                    .offset_bytes = offset_bytes,
                    .size_bytes = size_bytes,
                    .done = std::move(done)});
}

void SimulatedDisk::crash_at_mutation(uint64_t count, CrashKind kind) {
  crash_point_ = CrashPoint{counters_.count_mutations() + count, kind};
}

void SimulatedDisk::cancel_crash() {
  if (crash_point_ && !crash_point_->is_reached) crash_point_.reset();
}

void SimulatedDisk::submit_operation(Operation operation) {
  REMORA_CHECK_EQ(operation.offset_bytes % kBlockBytes, uint64_t{0});
  REMORA_CHECK_EQ(operation.size_bytes % kBlockBytes, uint64_t{0});
  REMORA_CHECK_EQ(reinterpret_cast<uintptr_t>(operation.buffer.data()) % kBlockBytes, uint64_t{0});
  REMORA_CHECK_LE(operation.offset_bytes + operation.size_bytes, size_bytes_);
  if (process_.is_crashed() || (crash_point_ && crash_point_->is_reached)) return;

  const uint64_t id = ++last_operation_id_;
  const Duration queue_delay = enqueue_transfer(operation.buffer.size());
  operations_.emplace(id, std::move(operation));
  Scheduler& scheduler = process_.get_scheduler();
  if (crash_point_ && counters_.count_mutations() >= crash_point_->mutation_count) {
    // The caller is on the stack, so the crash itself is a separate event.
    crash_point_->is_reached = true;
    process_.pause();
    scheduler.schedule(0s, process_.guard([&process = process_, kind = crash_point_->kind] {
      process.crash(kind);
    }));
    return;
  }
  scheduler.schedule(queue_delay + options_.latency.draw_delay(scheduler.get_random()),
                     lifetime_.guard([this, id] { complete_operation(id); }));
}

Duration SimulatedDisk::enqueue_transfer(uint64_t size_bytes) {
  const Duration now = process_.get_scheduler().get_time();
  queue_end_time_ = std::max(queue_end_time_, now) + options_.operation_time;
  if (options_.bytes_per_second > 0) {
    queue_end_time_ += Duration(1s) * size_bytes / options_.bytes_per_second;
  }
  return queue_end_time_ - now;
}

void SimulatedDisk::set_hung(bool is_hung) {
  is_hung_ = is_hung;
  for (const uint64_t id : std::exchange(hung_operation_ids_, {})) complete_operation(id);
}

void SimulatedDisk::complete_operation(uint64_t id) {
  if (is_hung_) return hung_operation_ids_.push_back(id);
  auto node = operations_.extract(id);
  if (node.empty()) return;  // A crash resolved it.
  Operation& operation = node.mapped();
  const IoError error = draw_failure(operation.kind) ? IoError::kDeviceFailed : IoError::kNone;
  if (error == IoError::kNone) {
    apply_operation(operation);
  } else {
    apply_partially(operation);
  }
  process_.post(0s,
                lifetime_.guard([node = std::move(node), error] { node.mapped().done(error); }));
}

bool SimulatedDisk::draw_failure(OperationKind kind) {
  Random& random = process_.get_random();
  if (kind == OperationKind::kRead) return random.draw_boolean(options_.read_failure_probability);
  if (kind == OperationKind::kSync) return random.draw_boolean(options_.sync_failure_probability);
  return random.draw_boolean(options_.write_failure_probability) ||
         (kind == OperationKind::kSyncedWrite &&
          random.draw_boolean(options_.sync_failure_probability));
}

void SimulatedDisk::apply_operation(const Operation& operation) {
  switch (operation.kind) {
    case OperationKind::kRead:
      image_.read(operation.offset_bytes, operation.buffer.bytes());
      break;
    case OperationKind::kWrite:
    case OperationKind::kSyncedWrite:
      process_.get_scheduler().add_to_trace(operation.buffer.bytes());
      image_.write(operation.offset_bytes, operation.buffer.bytes(),
                   operation.kind == OperationKind::kSyncedWrite);
      break;
    case OperationKind::kSync:
      image_.sync(operation.covered_mutation_count);
      break;
    case OperationKind::kDeallocate:
      image_.deallocate(operation.offset_bytes, operation.size_bytes);
      break;
  }
}

// Applies none, some or all blocks of an interrupted or failed mutation, and syncs nothing.
void SimulatedDisk::apply_partially(const Operation& operation) {
  if (operation.kind == OperationKind::kRead || operation.kind == OperationKind::kSync) return;
  Random& random = process_.get_random();
  if (operation.kind == OperationKind::kDeallocate) {
    if (random.draw_boolean()) apply_operation(operation);
    return;
  }
  const double probability = random.draw_element({0.0, 0.5, 1.0, 1.0});
  for (uint64_t position = 0; position < operation.size_bytes; position += kBlockBytes) {
    if (!random.draw_boolean(probability)) continue;
    image_.write(operation.offset_bytes + position,
                 operation.buffer.bytes().subspan(position, kBlockBytes), false);
  }
}

void SimulatedDisk::abandon_operations() {
  for (const auto& [id, operation] : std::exchange(operations_, {})) apply_partially(operation);
}

void SimulatedDisk::handle_crash(CrashKind kind) {
  crash_point_.reset();
  abandon_operations();
  if (kind == CrashKind::kPowerLoss) image_.lose_power(process_.get_random());
}

}  // namespace remora::sim
