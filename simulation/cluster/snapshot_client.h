#pragma once

#include <list>
#include <memory>
#include <vector>

#include "replication/snapshot/member_snapshot_reader.h"
#include "simulation/cluster/operator.h"

namespace remora::sim {

// Creates, reads, clones and deletes snapshots beside the operator's commands, and reports the
// results to each volume's SnapshotChecker.
class SnapshotClient {
 public:
  SnapshotClient(Cluster& cluster, Operator& administrator);

  void start_random_commands();
  void stop_random_commands() { is_active_ = false; }

  // Returns the name that each snapshot of the group gets.
  std::string create_snapshots(const std::vector<MonitoredVolume*>& volumes);
  void delete_snapshot(MonitoredVolume& volume, const proto::Snapshot& snapshot);
  // A SnapshotGuest reads the snapshot on `host` while it is attached there.
  void set_attached(const MonitoredVolume& volume, const proto::Snapshot& snapshot,
                    const std::string& host, bool is_attached);
  // Returns the clone's name.
  std::string create_clone(const MonitoredVolume& parent, const proto::Snapshot& snapshot);
  void flatten_volume(const MonitoredVolume& volume);
  // Reads every window through the production reader.
  void read_snapshot(MonitoredVolume& volume, const proto::Snapshot& snapshot);

  // Of commands and reads, except the reads of unrecoverable volumes.
  size_t get_pending_count() const;
  uint64_t get_failed_read_count() const { return failed_read_count_; }
  // The result of the command that completed last.
  const absl::Status& get_last_status() const { return last_status_; }

 private:
  struct Read {
    MonitoredVolume& volume;
    uint64_t snapshot_id;
    std::vector<BlockSet::Interval> remaining_ranges;
    std::unique_ptr<SnapshotReader> reader;
  };

  void schedule_random_command();
  void send_random_command();
  void send_clone_command(MonitoredVolume& volume);
  std::unique_ptr<SnapshotReader> open_reader(const proto::Ancestor& layer);
  template <class Request, class Response, class Function>
  void call_leader(const rpc::Method<Request, Response>& method, const Request& request,
                   const Function& on_success);
  void continue_read(std::list<Read>::iterator read);

  Cluster& cluster_;
  Operator& operator_;
  Environment& environment_;
  Process process_;
  SimulatedNetwork network_;
  rpc::HostChannels channels_;
  std::list<Read> reads_;
  bool is_active_ = false;
  size_t pending_count_ = 0;
  uint64_t failed_read_count_ = 0;
  uint64_t group_count_ = 0;
  uint64_t clone_count_ = 0;
  absl::Status last_status_;
};

// Divides the windows of `volume` below `size_bytes` into ranges that one request can read.
std::vector<BlockSet::Interval> list_window_ranges(const MonitoredVolume& volume,
                                                   uint64_t size_bytes);

}  // namespace remora::sim
