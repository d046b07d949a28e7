#pragma once

#include <map>
#include <set>
#include <string>

#include "io/key_value_store.h"
#include "store/contract/store.h"

namespace remora {

// The revision and name of each proto::RemovedHost.
using RemovedHosts = std::set<std::pair<Revision, std::string>>;
// Each proto::Generation's id by its number. Zero if two generations have had that number.
using GenerationIds = std::map<uint64_t, uint64_t>;

// What a directory records beside its store, to be known even if the store does not open. It
// survives a format. Each field is zero if it is unknown; releases before 0.4.1 wrote only the
// first.
struct DirectoryLabel {
  Revision watermark_revision = 0;
  uint64_t generation_id = 0;  // Of `watermark_revision`.
  uint64_t cluster_id = 0;
  StoreId store_id;                   // Of the store that last served from the directory.
  StoreId rolled_back_store_id;       // Was behind its watermark, and has not served since.
  RemovedHosts removed_hosts;         // The latest ones.
  uint64_t sealed_generation_id = 0;  // Of the last recovery that has sealed the store.
  GenerationIds generation_ids;  // The latest ones in which the store has served or was sealed.

  bool operator==(const DirectoryLabel&) const = default;
};

// Where one device's store is kept. The daemon and the simulator implement it. Calls take effect in
// order, and none blocks the event loop. None is made while open_store() is pending. Thread
// ownership: get_loop().
class DataDirectory {
 public:
  struct State {
    std::string mount_point;     // Of the file system on which the store is, or would be created.
    bool is_empty = false;       // Opening would format a new store.
    bool is_incomplete = false;  // It has only one of a store's data file and map.
    uint64_t file_bytes = 0;     // The size of both.
    DirectoryLabel label;
  };
  enum class OpenMode : uint8_t { kRecover, kFormat };

  virtual ~DataDirectory() = default;

  // These two are thread-safe.
  virtual EventLoop& get_loop() const = 0;
  virtual const std::string& get_path() const = 0;
  // Changes nothing. Fails with kNotFound if it is empty because a file system is not mounted, as
  // far as the machine knows.
  virtual void inspect(ResultCallback<State> done) = 0;
  // The store is valid until the next call of this method. See open_store() in store/log_store.h.
  virtual void open_store(OpenMode mode, ResultCallback<Store*> done) = 0;
  // `store` is the result of open_store(). See Store::close().
  virtual void close_open_store(Store& store, Callback<void()> done) {
    store.close(std::move(done));
  }
  // Durably replaces State::label.
  virtual void write_label(DirectoryLabel label, StatusCallback done) = 0;
  // True if the data file of the open store has no name any more, so that its next sync fails.
  virtual bool is_log_deleted() const { return false; }
  // True if a recent poll found no space for another segment of a thin store. The store itself
  // learns that only from a failed allocation, which it never attempts while it is idle.
  virtual bool is_file_system_full() const { return false; }
};

}  // namespace remora
