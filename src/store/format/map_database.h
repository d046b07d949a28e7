// An ordered key-value database for the store's checkpoints, which need not fit in memory, and the
// file of their page log.
//
// The store submits jobs, so that blocking lookups and the merging of a checkpoint cost the event
// loop nothing. A job may run on another thread: it must be a deterministic function of the rows
// and of captured data that nothing modifies until its completion runs.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/callback.h"
#include "io/disk.h"
#include "store/format/page_file.h"

namespace remora {

inline constexpr size_t kMaxMapKeyBytes = 16;

// Reports corruption as kDataLoss.
class MapReader {
 public:
  using Rows = std::vector<std::optional<std::string>>;
  using RowVisitor = absl::FunctionRef<absl::Status(std::string_view key, std::string_view value)>;

  virtual ~MapReader() = default;

  // Returns one value for each key, or nothing where there is no row. May read them in parallel.
  virtual absl::StatusOr<Rows> find_rows(std::span<const std::string> keys) = 0;
  // Visits the rows whose key starts with `prefix`, in key order, until `visit` fails.
  virtual absl::Status scan_rows(std::string_view prefix, RowVisitor visit) = 0;
  virtual PageFile& get_page_file() = 0;
};

struct MapBatch {
  enum class Kind : uint8_t {
    kPut,
    kDelete,
    kPatch,  // Readers see the result of patch_row() in map_rows.h.
  };
  struct Change {
    Kind kind = Kind::kPut;
    std::string key;
    std::string value;
  };

  // A step of its own before `changes`. No read may be pending, and no job may follow a failure.
  bool clears_database = false;
  std::vector<Change> changes;
  // Optional. Runs on the job's thread once the batch is durable, before the update completes.
  Callback<void()> on_durable;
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
  // Reads from the page file without a job, and so without another thread.
  virtual void read_page_extent(const PageExtent& extent, Disk::Completion done) = 0;
  // Writes the batch that `job` fills, unless it fails. The batch is atomic across a power loss,
  // and durable when `done` runs. At most one update is pending.
  virtual void update(UpdateJob job, StatusCallback done) = 0;
  // Fails with kDataLoss if a file was deleted without which the database does not open again. Does
  // not block.
  virtual absl::Status check_files_exist() { return absl::OkStatus(); }
  // Counts all files, compactions included, since the database was opened.
  virtual uint64_t get_written_bytes() const = 0;
  // The space that the map could still use after its last update, minus the most that its
  // compactions may need. Negative if they may not fit. Does not block.
  virtual int64_t get_headroom_bytes() const { return INT64_MAX; }
  // Updates wait while the file system is full. After the second call, they fail instead.
  virtual bool is_waiting_for_space() const = 0;
  virtual void stop_waiting_for_space() = 0;
  // Closes the files, and returns the process's free memory to the kernel, without blocking the
  // event loop. No job is pending, and none follows.
  virtual void close(Callback<void()> done) = 0;
};

}  // namespace remora
