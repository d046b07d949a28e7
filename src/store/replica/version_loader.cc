#include "store/replica/version_loader.h"

namespace remora::store {

void VersionLoader::load_versions(ReplicaKey key, VersionFilter filter, Completion done,
                                  bool is_repeated) {
  if (const IoError error = replicas_.check_replica(key); error != IoError::kNone) {
    return device_.defer([error, done = std::move(done)]() mutable { done(error, nullptr, {}); });
  }
  ReplicaState& state = *replicas_.find_replica(key);
  const auto query = std::make_shared<VersionQuery>(key, state.get_map(), state.get_snapshots(),
                                                    std::move(filter));
  MapDatabase::ReadJob job = [query, &pages = pages_, geometry = geometry_](MapReader& reader) {
    return query->read_rows(reader, pages, geometry);
  };
  Disk::Completion finish_query = [this, key, query,
                                   merge_count = state.get_map().get_merge_count(),
                                   done = std::move(done)](IoError error) mutable {
    error = replicas_.check_replica(key, error);
    if (error != IoError::kNone) return done(error, nullptr, {});
    ReplicaState* const state = replicas_.find_replica(key);
    std::optional<FoundVersions> found =
        query->take_result(state->get_map(), state->get_snapshots());
    if (found) return done(IoError::kNone, state, *found);
    load_versions(key, query->get_filter(), std::move(done),
                  /*is_repeated=*/state->get_map().get_merge_count() != merge_count);
  };
  is_repeated ? device_.repeat_map_read(std::move(job), std::move(finish_query))
              : device_.read_map(std::move(job), std::move(finish_query));
}

void VersionLoader::verify_chunk(ReplicaState& state, ChunkIndex chunk, Disk::Completion done) {
  VersionQuery query(state.get_key(), state.get_map(), state.get_snapshots(),
                     {.blocks = {get_first_block(chunk), get_first_block(chunk + 1)}});
  device_.read_map(
      [query = std::move(query), &pages = pages_, geometry = geometry_](MapReader& reader) mutable {
        return query.read_rows(reader, pages, geometry);
      },
      std::move(done));
}

BlockSet make_block_set(std::span<const BlockIndex> blocks) {
  BlockSet set;
  for (const BlockIndex block : blocks) set.add(block, block + 1);
  return set;
}

}  // namespace remora::store
