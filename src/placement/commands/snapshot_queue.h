#pragma once

#include <list>
#include <set>
#include <string>

#include "base/types.h"
#include "io/event_loop.h"

namespace remora::placement {

// Admits the commands that create or delete snapshots, in the order of their arrival. Each swaps
// whole records, so those of one volume would abort each other, and etcd keeps every revision until
// a compaction. A volume thus has one such command at a time, and all share a rate in bytes.
// See journal/etcd-history.md.
class SnapshotQueue {
 public:
  static constexpr uint64_t kBytesPerSecond = 8 * kMiB;
  static constexpr Duration kBurstDuration = 16s;
  // Leaves a command half of its deadline.
  static constexpr Duration kWaitTimeout = 2s;

  // Receives a callback to call when the command has ended. After kWaitTimeout it receives
  // kUnavailable instead, and the client repeats the command.
  using Command = ResultCallback<Callback<void()>>;

  explicit SnapshotQueue(EventLoop& loop) : loop_(loop) {}

  // `command` will write `size_bytes` to etcd.
  void enqueue_command(std::set<std::string> volumes, uint64_t size_bytes, Command command);

 private:
  struct Entry {
    std::set<std::string> volumes;
    uint64_t size_bytes = 0;
    Instant expiry_time;
    Command command;
  };

  void schedule_commands();
  void start_commands();
  void start_command(Entry& entry, Instant now);

  EventLoop& loop_;
  std::list<Entry> waiting_entries_;
  std::set<std::string> busy_volumes_;
  Instant drain_time_ = Instant::min();  // When the rate has covered all admitted bytes.
  Timer timer_{loop_};
  Lifetime lifetime_;
};

}  // namespace remora::placement
