// An exact online linearizability check of one register whose writes all have distinct values.
//
// In any linearization, a write and the reads of its value are contiguous. So value A precedes
// value B if some operation on A finished before some operation on B started, and a history is
// linearizable exactly when no two values precede each other (Gibbons and Korach, "Testing Shared
// Memories"). Only the values that a read in flight or a later read could return are kept.
//
// Discards are the exception to distinct values. A read of zeros that several of them can explain
// is accepted and not recorded, so it never causes a false alarm.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "bench/load/sector_content.h"

namespace remora::bench {

// Logical time, from 1. Each start and each end of a request has a higher tick than the last.
using Tick = StrongInteger<struct TickTag>;

// Set in the value of a discard, which a read returns as 0.
inline constexpr uint64_t kDiscardFlag = uint64_t{1} << 62;

enum class WriteOutcome : uint8_t {
  kAcknowledged,
  kUnknown,  // It took effect before its end, or never does.
};

class RegisterHistory {
 public:
  // Starts a history in which the register holds any one of `values`.
  void reset(std::span<const WriteNumber> values);

  void begin_write(WriteNumber value, Tick now);
  void end_write(WriteNumber value, WriteOutcome outcome, Tick now);

  void begin_read(Tick now);
  // Records that the read begun at `start` returned `value`, or returns false and records nothing
  // if no linearization allows that. end_read must follow in both cases.
  [[nodiscard]] bool accept_read(Tick start, WriteNumber value, Tick now);
  void end_read(Tick start);

  // The values that a read which began at `start` may return.
  std::vector<WriteNumber> get_allowed_values(Tick start) const;
  // The register's value, if it is certain and no request that depends on the history is in flight.
  std::optional<WriteNumber> get_certain_value() const;

 private:
  static constexpr Tick kNever{std::numeric_limits<uint64_t>::max()};

  struct Candidate {
    WriteNumber value;
    Tick last_start;          // Of the write and the reads that returned its value.
    Tick first_end = kNever;  // Of the same operations.
    Tick expiry = kNever;     // The earliest first_end of a value that is known to follow.

    WriteNumber get_read_value() const {
      return (value.value() & kDiscardFlag) != 0 ? WriteNumber() : value;
    }
    bool is_allowed(Tick read_start) const { return read_start < expiry && last_start < expiry; }
  };

  Candidate* find_candidate(WriteNumber value);
  void expire_predecessors(const Candidate& effective);
  void remove_expired_candidates();

  absl::InlinedVector<Candidate, 2> candidates_;
  absl::InlinedVector<Tick, 2> read_starts_;  // Of reads in flight, ascending.
};

}  // namespace remora::bench
