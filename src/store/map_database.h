// An ordered key-value database for the store's checkpoints, which need not fit in memory.
//
// The store submits jobs, so that blocking lookups and the merging of a checkpoint cost the event
// loop nothing. A job may run on another thread: it must be a deterministic function of the rows
// and of captured data that nothing modifies until its completion runs.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/callback.h"

namespace remora {

inline constexpr size_t kMaxMapKeyBytes = 16;

// Reports corruption as kDataLoss.
class MapReader {
 public:
  using RowVisitor = absl::FunctionRef<absl::Status(std::string_view key, std::string_view value)>;

  virtual ~MapReader() = default;

  virtual absl::StatusOr<std::optional<std::string>> find_row(std::string_view key) = 0;
  // Visits the rows whose key starts with `prefix`, in key order, until `visit` fails.
  virtual absl::Status scan_rows(std::string_view prefix, RowVisitor visit) = 0;
};

struct MapBatch {
  bool clears_database = false;                            // Applied before `rows`.
  std::map<std::string, std::optional<std::string>> rows;  // No value deletes the row.
};

// Thread ownership: one event loop. Destruction waits for running jobs and drops the others.
class MapDatabase {
 public:
  using ReadJob = Callback<absl::Status(MapReader&)>;
  using UpdateJob = Callback<absl::Status(MapReader&, MapBatch&)>;

  virtual ~MapDatabase() = default;

  // `job` sees every update that completed before this call, and may see later ones. It does not
  // wait for updates. `done` receives its result.
  virtual void read(ReadJob job, StatusCallback done) = 0;
  // Writes the batch that `job` fills, unless it fails. The batch is atomic across a power loss,
  // and durable when `done` runs. At most one update is pending.
  virtual void update(UpdateJob job, StatusCallback done) = 0;
};

}  // namespace remora
