#include "bench/load/virtual_machine.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/status_macros.h"
#include "os/interrupt.h"

namespace remora::bench {

VirtualMachine::VirtualMachine(IoThread& io_thread, Connection connection, VolumeModel& model,
                               Seconds timeout, uint64_t request_memory_bytes)
    : io_thread_(io_thread),
      size_bytes_(model.get_size_bytes()),
      guest_(std::move(connection), model, timeout, request_memory_bytes) {
  io_thread_.add_guest(guest_);
}

VirtualMachine::~VirtualMachine() { io_thread_.remove_guest(guest_); }

absl::Status VirtualMachine::start_workload(const WorkloadOptions& options) {
  absl::Status status;
  // Created on the I/O thread, so that the first arrivals do not include its wake-up.
  io_thread_.call([&] {
    absl::StatusOr<Workload> workload = Workload::create(options, size_bytes_, Clock::now());
    status = workload.status();
    if (!status.ok()) return;
    guest_.set_workload(*std::move(workload));
    guest_.set_paused(false);
  });
  return status;
}

void VirtualMachine::stop_workload() {
  io_thread_.wait_until([&] {
    guest_.set_workload(std::nullopt);
    return guest_.is_idle();
  });
}

absl::Status VirtualMachine::run_pass(const WorkloadOptions& options) {
  REMORA_RETURN_IF_ERROR(start_workload(options));
  const absl::Status status = wait_until([&] { return guest_.is_idle(); });
  stop_workload();
  return status;
}

void VirtualMachine::pause() {
  io_thread_.wait_until([&] {
    guest_.set_paused(true);
    return guest_.is_idle();
  });
}

void VirtualMachine::resume() {
  io_thread_.call([&] { guest_.set_paused(false); });
}

void VirtualMachine::resume_with_write() {
  io_thread_.call([&] {
    guest_.insert_write();
    guest_.set_paused(false);
  });
}

absl::StatusOr<std::optional<Connection>> VirtualMachine::replace_connection(
    Connection connection) {
  if (connection.get_size_bytes() != size_bytes_) {
    return absl::InvalidArgumentError(fmt::format("{} has size_bytes={}, expected {}",
                                                  connection.get_uri(), connection.get_size_bytes(),
                                                  size_bytes_));
  }
  std::optional<Connection> previous;
  io_thread_.call([&] { previous = guest_.replace_connection(std::move(connection)); });
  return previous;
}

absl::StatusOr<Seconds> VirtualMachine::wait_for_first_write(Clock::time_point time) {
  Clock::time_point write_time;
  REMORA_RETURN_IF_ERROR(wait_until([&] {
    write_time = guest_.get_first_write_time().value_or(time);
    return write_time > time;
  }));
  return write_time - time;
}

void VirtualMachine::start_change_tracking() {
  changed_blocks_.assign(divide_rounding_up(size_bytes_, kBlockBytes), false);
  io_thread_.call([&] { guest_.set_changed_blocks(&changed_blocks_); });
}

uint64_t VirtualMachine::count_changed_bytes() {
  io_thread_.call([&] { guest_.set_changed_blocks(nullptr); });
  return std::count(changed_blocks_.begin(), changed_blocks_.end(), true) * kBlockBytes;
}

absl::Status VirtualMachine::get_status() {
  absl::Status status;
  if (guest_.has_failed()) io_thread_.call([&] { status = guest_.get_failure(); });
  return status;
}

GuestCounters VirtualMachine::get_counters() {
  GuestCounters counters;
  io_thread_.call([&] { counters = guest_.get_counters(); });
  return counters;
}

std::unique_ptr<Statistics> VirtualMachine::take_statistics() {
  auto statistics = std::make_unique<Statistics>();
  io_thread_.call([&] { guest_.swap_statistics(statistics); });
  return statistics;
}

absl::Status VirtualMachine::wait_until(absl::FunctionRef<bool()> predicate) {
  bool is_satisfied = false;
  io_thread_.wait_until([&] {
    is_satisfied = predicate();
    return is_satisfied || guest_.has_failed() || is_interrupted();
  });
  REMORA_RETURN_IF_ERROR(get_status());
  return is_satisfied ? absl::OkStatus() : absl::CancelledError("interrupted");
}

}  // namespace remora::bench
