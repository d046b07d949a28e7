#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "replication/protocol/host_context.h"
#include "replication/snapshot/layered_reader.h"
#include "replication/snapshot/member_snapshot_reader.h"

namespace remora {

// Keeps the most recently read blocks of the ancestors of a host's clones in memory. Concurrent
// readers of a block share one request to its members. Snapshots never change, so nothing is
// invalidated. Each I/O thread has one, but all of a host's requests go to the same thread.
class AncestorCache {
 public:
  static constexpr uint64_t kDefaultCapacityBytes = kGiB;

  // Answers rpc::kReadAncestor on `server`.
  AncestorCache(const HostContext& host, rpc::Server& server,
                uint64_t capacity_bytes = kDefaultCapacityBytes);

  uint64_t get_read_bytes() const { return read_bytes_; }
  uint64_t get_fetched_bytes() const { return fetched_bytes_; }  // From members.

 private:
  using SourceId = std::pair<uint64_t, uint64_t>;  // Of the volume and the snapshot.
  using Key = std::pair<SourceId, BlockIndex>;
  struct Block {
    Key key;
    Sequence version;
    std::string data;  // Empty for zeros.
  };
  struct Read {
    BlockSet::Interval blocks;
    rpc::Responder responder;
  };
  struct Fetch {
    BlockSet::Interval blocks;
    std::vector<Read> waiting_reads;
  };
  struct Source {
    std::unique_ptr<MemberSnapshotReader> reader;
    std::list<Fetch> fetches;
    bool was_used = true;  // Since the last sweep. Each client sends keepalives.
  };

  void handle_request(const proto::ReadAncestorRequest& request, rpc::Responder responder);
  Source& open_source(SourceId id, const proto::Ancestor& ancestor);
  void sweep_sources();
  void serve_read(SourceId id, Read read);
  void fetch_blocks(SourceId id, BlockSet::Interval blocks, Read read);
  void insert_blocks(SourceId id, BlockIndex first_block, const BlockListing& listing, Bytes data);

  const HostContext& host_;
  const size_t max_block_count_;
  std::list<Block> blocks_;  // The most recently used comes first.
  absl::btree_map<Key, std::list<Block>::iterator> index_;
  std::map<SourceId, Source> sources_;
  uint64_t read_bytes_ = 0;
  uint64_t fetched_bytes_ = 0;
  Timer sweep_timer_{host_.loop};
};

// The readers use the host's cache. Unlike other SnapshotReaders, they wait for a snapshot that
// does not exist, because a recovery of the metadata may have omitted it.
AncestorOpener make_cache_opener(const HostContext& host);

}  // namespace remora
