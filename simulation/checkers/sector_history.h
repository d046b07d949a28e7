#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <limits>
#include <string>

namespace remora::sim {

// A logical time that orders the starts and ends of requests.
using Tick = uint64_t;
// Identifies a write in the whole simulation. As a sector's value, zero means zeros.
using WriteId = uint64_t;

// Checks that one sector is a linearizable register, by the zone test of Gibbons and Korach: a
// write and the reads of its value form a group, and a history is linearizable unless two groups
// each have an operation that ended before one of the other started. Zeros are not unique, so a
// read of zeros that several writes can explain adds no constraint.
class SectorHistory {
 public:
  explicit SectorHistory(WriteId initial_value = 0)
      : groups_{Group{.value = initial_value, .is_applied = true, .earliest_end = 0}} {}

  void start_write(WriteId id, bool is_zero, Tick now);
  // A write of a value that earlier writes may have had too.
  void add_rollback(WriteId value, Tick start, Tick now);
  // An unacknowledged write took effect before `now` or never will.
  void end_write(WriteId id, bool is_acknowledged, Tick now);
  // Returns false if no linearization lets the read return `value`.
  [[nodiscard]] bool add_read(WriteId value, Tick start, Tick now);
  // Forgets the writes that no read which starts at or after `oldest_read_start` may return.
  void prune_writes(Tick oldest_read_start);
  std::string describe_writes() const;

 private:
  struct Group {
    WriteId id = 0;
    WriteId value = 0;
    bool is_applied = false;  // Acknowledged or read.
    Tick latest_start = 0;
    Tick earliest_end = std::numeric_limits<Tick>::max();
  };

  absl::InlinedVector<Group, 2> groups_;
};

}  // namespace remora::sim
