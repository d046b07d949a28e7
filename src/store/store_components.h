#pragma once

#include "store/background/checkpointer.h"
#include "store/background/cleaner.h"
#include "store/background/scrubber.h"
#include "store/log/log_attester.h"
#include "store/replica/append_verifier.h"
#include "store/replica/block_lister.h"
#include "store/replica/block_reader.h"
#include "store/replica/mutation_log.h"
#include "store/space/segment_discarder.h"
#include "store/space/segment_pool.h"

namespace remora::store {

// The parts of an open store, connected. Each depends only on those above it. Starts no I/O before
// the checkpoint trigger is resumed.
struct StoreComponents {
  StoreComponents(EventLoop& loop, Disk& disk, MapDatabase& database, const Geometry& geometry,
                  const StoreOptions& options);

  // Returns a function that frees them, on any thread, once this object has been destroyed.
  Callback<void()> take_large_structures();

  Geometry geometry;
  std::unique_ptr<std::pmr::memory_resource> memory_pool =
      std::make_unique<std::pmr::unsynchronized_pool_resource>();
  // For the containers of the data path. AddressSanitizer can check them only without the pool.
  std::pmr::memory_resource& memory =
      __has_feature(address_sanitizer) ? *std::pmr::new_delete_resource() : *memory_pool;
  Device device;
  CheckpointTrigger trigger;
  SegmentTable segments;
  SegmentPool pool;
  SegmentRecycler recycler;
  SegmentDiscarder discarder;
  PageStorage pages;
  PageCache cache;
  MapMerger merger;
  LogWriter log;
  LogAttester attester;
  ExtentWriter extent_writer;
  DeletionMarkers deletions;
  ReplicaTable replicas;
  VersionLoader versions;
  MutationLog mutations;
  BlockReader reader;
  BlockLister lister;
  AppendVerifier verifier;
  Checkpointer checkpointer;
  Cleaner cleaner;
  Scrubber scrubber;
};

}  // namespace remora::store
