#include "store/store_components.h"

namespace remora::store {

StoreComponents::StoreComponents(EventLoop& loop, Disk& disk, MapDatabase& database,
                                 const Geometry& geometry, const StoreOptions& options)
    : geometry(geometry),
      device(loop, disk, database),
      trigger(loop, options.checkpoint_delay, geometry.checkpoint_interval_blocks,
              [this] {
                checkpointer.start_checkpoint();
                mutations.resume_throttled_replicas();
              }),
      segments(geometry,
               [this] {
                 if (segments.needs_checkpoint()) trigger.request_checkpoint();
                 pool.handle_allocation();
                 cleaner.schedule_cleaning();
               }),
      pool(device, geometry, segments, [this] { cleaner.schedule_cleaning(); }),
      recycler(device, geometry, segments, trigger, [this] { cleaner.schedule_cleaning(); }),
      discarder(device, geometry, segments),
      pages(geometry),
      cache(device, pages,
            options.map_cache_bytes.value_or(
                choose_map_cache_bytes(geometry.get_block_count() * kBlockBytes))),
      merger(geometry, pages),
      log(device, geometry, segments, recycler, trigger, memory,
          [this] { attester.schedule_attestation(); }),
      attester(device, log),
      extent_writer(device, geometry, segments, recycler, trigger,
                    [this](ReplicaKey key) -> uint64_t {
                      ReplicaState* const state = replicas.find_replica(key);
                      return state == nullptr ? 0 : state->get_map().estimate_live_blocks();
                    }),
      replicas(device, {.geometry = geometry,
                        .segments = segments,
                        .trigger = trigger,
                        .cache = cache,
                        .deletions = deletions,
                        .memory = memory}),
      versions(device, geometry, pages, replicas),
      mutations(device, segments, trigger, log, extent_writer, replicas, versions),
      reader(device, geometry, segments, log, replicas, versions, memory),
      lister(device, replicas, versions),
      verifier(replicas, mutations, reader),
      checkpointer(device, geometry, segments, trigger, cache, merger, log, replicas,
                   [this] {
                     recycler.handle_checkpoint(checkpointer.get_durable_checkpoint());
                     extent_writer.close_idle_segments();
                     pool.schedule_maintenance();
                     discarder.schedule_discards();
                     cleaner.schedule_cleaning();
                   }),
      cleaner({device, geometry, replicas, versions, checkpointer}, segments, trigger,
              extent_writer),
      scrubber(device, geometry, segments, replicas, versions, checkpointer, trigger,
               options.scrub_period) {
  device.set_blocked_write_listener([this] { pool.free_space_for_writes(); });
  device.set_full_map_listener([this] {
    pool.free_space_for_map();
    checkpointer.fail_waiters(absl::ErrnoToStatus(ENOSPC, "cannot write the map database"));
  });
}

Callback<void()> StoreComponents::take_large_structures() {
  struct Structures {
    std::unique_ptr<std::pmr::memory_resource> memory_pool;
    SegmentTable segments;
    PageStorage pages;
    PageLru cache;
    MapMerger merger;
    ReplicaTable::States states;
  };
  return [structures = std::make_unique<Structures>(
              std::move(memory_pool), std::move(segments), std::move(pages),
              std::move(static_cast<PageLru&>(cache)), std::move(merger),
              replicas.take_states())]() mutable { structures.reset(); };
}

}  // namespace remora::store
