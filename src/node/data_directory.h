#pragma once

#include <string>

#include "store/store.h"

namespace remora {

// Where one device's store is kept. The daemon and the simulator implement it. At most one call is
// pending, and none blocks the event loop. Thread ownership: one event loop.
class DataDirectory {
 public:
  struct State {
    std::string mount_point;  // Of the file system on which the store is, or would be created.
    bool is_empty = false;    // Opening would format a new store.
  };
  enum class OpenMode : uint8_t { kRecover, kFormat };

  virtual ~DataDirectory() = default;

  virtual const std::string& get_path() const = 0;
  // Changes nothing. Fails with kNotFound if it is empty because a file system is not mounted, as
  // far as the machine knows.
  virtual void inspect(ResultCallback<State> done) = 0;
  // The store is valid until the next call of this method. See open_store() in store/log_store.h.
  virtual void open_store(OpenMode mode, ResultCallback<Store*> done) = 0;
};

}  // namespace remora
