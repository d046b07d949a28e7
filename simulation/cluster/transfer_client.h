#pragma once

#include <list>

#include "simulation/cluster/operator.h"

namespace remora::sim {

// The processes of `volume rollback` and `volume restore --overwrite`. Each attaches the volume for
// a transfer, marks it as incomplete, replaces its content, clears the mark, and detaches it.
class TransferClient {
 public:
  // What an interrupted process does.
  enum class Exit : uint8_t { kDetach, kKill };

  TransferClient(Cluster& cluster, Operator& administrator)
      : cluster_(cluster), operator_(administrator), environment_(cluster.environment) {}

  void start_random_commands();
  void stop_random_commands() { is_active_ = false; }

  void roll_back_volume(MonitoredVolume& volume, const proto::Snapshot& snapshot,
                        const std::string& host);
  void restore_volume(MonitoredVolume& volume, const std::string& host);
  void interrupt_transfers(Exit exit);
  // Takes the operator's next step for a volume that an interrupted transfer has left attached or
  // incomplete. There must be no running transfer.
  void repair_volume(MonitoredVolume& volume, const std::string& host);

  size_t get_pending_count() const { return transfers_.size(); }

 private:
  struct Transfer {
    MonitoredVolume& volume;
    std::string snapshot_name;  // Empty in a restore.
    uint64_t id;
    size_t pending_write_count = 0;
    Lifetime lifetime{};
  };
  using Handle = std::list<Transfer>::iterator;

  void schedule_random_command();
  void start_random_transfer(MonitoredVolume& volume);
  Handle start_transfer(MonitoredVolume& volume, std::string snapshot_name,
                        const std::string& host);
  void schedule_exit(Handle transfer, Duration delay, Exit exit);
  // A failure ends the transfer.
  template <class Request, class Response, class Function>
  void call_leader(Handle transfer, const rpc::Method<Request, Response>& method,
                   const Request& request, const Function& on_success);
  void continue_rollback(Handle transfer, bool is_repeated);
  void start_restore(Handle transfer);
  void write_windows(Handle transfer, proto::VolumeUpdate update);
  void end_transfer(Handle transfer, Exit exit);
  const std::string& draw_host();

  Cluster& cluster_;
  Operator& operator_;
  Environment& environment_;
  std::list<Transfer> transfers_;
  uint64_t last_transfer_id_ = 0;
  bool is_active_ = false;
};

}  // namespace remora::sim
