#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "io/event_loop.h"
#include "store/format/map_database.h"

namespace remora {

// What survives a power loss. Copy it to take a snapshot; clear `rows` to wipe it.
struct SimulatedMapState {
  // `rows` also has the blocks of the page file, without trailing zeros, under keys with this
  // prefix.
  static constexpr char kPageBlockPrefix = 'F';

  std::map<std::string, std::string, std::less<>> rows;
  bool fails_updates = false;
  bool is_full = false;
  int64_t headroom_bytes = INT64_MAX;
  bool is_frozen = false;        // Updates wait, as on a frozen file system.
  Duration max_latency = 2ms;    // Before a job runs, and again before its completion.
  Duration read_delay{};         // Added for jobs that only read.
  uint64_t read_count = 0;       // Of rows, without those of scans.
  uint64_t page_read_count = 0;  // Of blocks of the page file.
  uint64_t written_bytes = 0;
  Duration update_completion_delay{};  // Added after the rows have changed.
  Duration read_completion_delay{};
  // An update then stops before it writes its batch, and sets `finish_commit` to the remainder.
  bool holds_commit = false;
  std::function<void()> finish_commit;
  std::function<void()> before_lookup;     // May continue an update, as another thread does.
  std::function<void()> after_row_lookup;  // The same, before the next page's location is read.
};

// Returns a deterministic database over `state`, which must outlive it. Its destruction is a power
// loss: a pending update has been applied either wholly or not at all.
std::unique_ptr<MapDatabase> create_simulated_map_database(EventLoop& loop,
                                                           SimulatedMapState& state);

}  // namespace remora
