// The log-structured implementation of Store. docs/store.md describes its design and format.
#pragma once

#include <memory>

#include "io/disk.h"
#include "io/event_loop.h"
#include "store/contract/store.h"
#include "store/format/map_database.h"
#include "store/format/store_options.h"

namespace remora {

// Recovers the store on `disk` and `database`, or formats them if neither holds one. The result may
// be used once `done` has received OK, closed at any time, which may drop `done`, and destroyed at
// any time outside the completions of its replicas, which is equivalent to a crash. `loop` and
// `disk` must outlive it.
//
// Fails with kFailedPrecondition, and changes nothing, if the store belongs to another host, has
// an unknown format version or is larger than `disk`. Fails with kDataLoss, and changes nothing,
// if the store is too damaged to open.
//
// Daemons pass open_rocksdb_map_database(), and simulations create_simulated_map_database().
[[nodiscard]] std::unique_ptr<Store> open_store(EventLoop& loop, Disk& disk,
                                                std::unique_ptr<MapDatabase> database,
                                                StoreOptions options, StatusCallback done);

}  // namespace remora
