#include "simulation/cluster/transfer_client.h"

#include "metadata/snapshots.h"
#include "proto/admin.pb.h"
#include "proto/volumes.pb.h"

namespace remora::sim {
namespace {

// A restore's writes get no answer if their daemon crashes.
constexpr Duration kTransferTimeout = 40s;

}  // namespace

void TransferClient::start_random_commands() {
  is_active_ = true;
  schedule_random_command();
}

void TransferClient::schedule_random_command() {
  Random& random = environment_.get_random();
  const Duration delay = random.draw_duration(0s, cluster_.parameters.fault_phase_duration / 2);
  environment_.scheduler.schedule(delay, [this, &random] {
    const std::vector<MonitoredVolume*> volumes = cluster_.monitor.list_live_volumes();
    if (!is_active_ || volumes.empty()) return;
    MonitoredVolume& volume = *random.draw_element(volumes);
    if (volume.has_guest()) operator_.send_command(Command::kDetach, volume, "");
    environment_.scheduler.schedule(random.draw_log_uniform(10ms, 1s),
                                    [this, &volume] { start_random_transfer(volume); });
    schedule_random_command();
  });
}

void TransferClient::start_random_transfer(MonitoredVolume& volume) {
  if (!is_active_ || volume.is_deleted()) return;
  Random& random = environment_.get_random();
  const auto& snapshots = volume.record.snapshots();
  const bool is_rollback = !snapshots.empty() && random.draw_boolean(0.8);
  const auto transfer =
      start_transfer(volume, is_rollback ? random.draw_element(snapshots).name() : "", draw_host());
  if (random.draw_boolean(0.3)) {
    schedule_exit(transfer, random.draw_log_uniform(1ms, 2s),
                  random.draw_element({Exit::kDetach, Exit::kKill}));
  }
  // A guest's start races with the transfer, or follows it.
  operator_.schedule_command(2s, random.draw_element({Command::kAttach, Command::kForcedAttach}),
                             volume, draw_host());
}

const std::string& TransferClient::draw_host() {
  return environment_.get_random().draw_element(cluster_.hosts)->get_name();
}

void TransferClient::roll_back_volume(MonitoredVolume& volume, const proto::Snapshot& snapshot,
                                      const std::string& host) {
  start_transfer(volume, snapshot.name(), host);
}

void TransferClient::restore_volume(MonitoredVolume& volume, const std::string& host) {
  start_transfer(volume, "", host);
}

void TransferClient::interrupt_transfers(Exit exit) {
  while (!transfers_.empty()) end_transfer(transfers_.begin(), exit);
}

void TransferClient::repair_volume(MonitoredVolume& volume, const std::string& host) {
  const proto::VolumeRecord& record = volume.record;
  if (record.attachment().transfer_id() != 0)
    return operator_.send_command(Command::kForcedDetach, volume, "");
  if (!record.is_importing()) return;
  const proto::Snapshot* snapshot = metadata::find_snapshot(record, record.rollback_snapshot_id());
  start_transfer(volume, snapshot != nullptr ? snapshot->name() : "", host);
}

TransferClient::Handle TransferClient::start_transfer(MonitoredVolume& volume,
                                                      std::string snapshot_name,
                                                      const std::string& host) {
  const auto transfer =
      transfers_.emplace(transfers_.end(), volume, std::move(snapshot_name), ++last_transfer_id_);
  schedule_exit(transfer, kTransferTimeout, Exit::kDetach);
  operator_.attach_for_transfer(volume, host, transfer->id,
                                transfer->lifetime.guard([=, this](const absl::Status& status) {
                                  if (!status.ok()) return end_transfer(transfer, Exit::kDetach);
                                  if (transfer->snapshot_name.empty())
                                    return start_restore(transfer);
                                  continue_rollback(transfer, /*is_repeated=*/false);
                                }));
  return transfer;
}

void TransferClient::schedule_exit(Handle transfer, Duration delay, Exit exit) {
  environment_.scheduler.schedule(
      delay, transfer->lifetime.guard([=, this] { end_transfer(transfer, exit); }));
}

template <class Request, class Response, class Function>
void TransferClient::call_leader(Handle transfer, const rpc::Method<Request, Response>& method,
                                 const Request& request, const Function& on_success) {
  spdlog::info("{} of {} with transfer_id={}", method.name, request.name(), transfer->id);
  operator_.get_leader_channel().call(
      method, request, kTransferTimeout,
      transfer->lifetime.guard([=, this, name = method.name](const auto& response) {
        spdlog::info("{} with transfer_id={} returned {}", name, transfer->id,
                     response.status().ToString());
        ++environment_.counters[fmt::format("command: {}{}", name, response.ok() ? "" : " failed")];
        response.ok() ? on_success(*response) : end_transfer(transfer, Exit::kDetach);
      }));
}

void TransferClient::continue_rollback(Handle transfer, bool is_repeated) {
  proto::SnapshotRequest request;
  request.set_name(transfer->volume.record.name());
  request.set_snapshot(transfer->snapshot_name);
  request.set_transfer_id(transfer->id);
  request.set_is_repeated(is_repeated);
  call_leader(transfer, rpc::kRollBackVolume, request,
              [=, this](const proto::RollbackProgress& progress) {
                if (progress.is_finished()) return end_transfer(transfer, Exit::kDetach);
                continue_rollback(transfer, /*is_repeated=*/true);
              });
}

void TransferClient::start_restore(Handle transfer) {
  proto::VolumeUpdate update;
  update.set_name(transfer->volume.record.name());
  update.set_restore_transfer_id(transfer->id);
  call_leader(transfer, rpc::kStartRestore, update,
              [=, this](const proto::VolumeSummary&) { write_windows(transfer, update); });
}

// The windows include every sector that an interrupted rollback may have given data.
void TransferClient::write_windows(Handle transfer, proto::VolumeUpdate update) {
  const MonitoredVolume& volume = transfer->volume;
  Guest* guest = cluster_.find_guest(volume);
  if (guest == nullptr || volume.record.attachment().transfer_id() != transfer->id)
    return end_transfer(transfer, Exit::kDetach);
  update.set_finishes_import(true);
  const auto finish_write = [=, this] {
    if (--transfer->pending_write_count > 0) return;
    call_leader(transfer, rpc::kFinishImport, update,
                [=, this](const proto::VolumeSummary&) { end_transfer(transfer, Exit::kDetach); });
  };
  for (const SectorRange& window : volume.data.get_windows(guest->get_size_bytes())) {
    ++transfer->pending_write_count;
    guest->schedule_request(RequestKind::kWrite, window, transfer->lifetime.guard(finish_write));
  }
}

void TransferClient::end_transfer(Handle transfer, Exit exit) {
  if (exit == Exit::kDetach) operator_.detach_transfer(transfer->volume, transfer->id);
  transfers_.erase(transfer);
}

}  // namespace remora::sim
