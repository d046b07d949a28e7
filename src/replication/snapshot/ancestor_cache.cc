#include "replication/snapshot/ancestor_cache.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "metadata/volume_records.h"
#include "replication/protocol/block_runs.h"
#include "replication/protocol/wire.h"

namespace remora {
namespace {

using Message = proto::ReadSnapshotRequest;

// Selects the cache's thread. The ids of volumes are random.
constexpr VolumeId kCacheRouteId(1);
constexpr Duration kKeepaliveInterval = 30s;
constexpr Duration kWaitLogDelay = 30s;
constexpr Duration kSweepInterval = 2 * kKeepaliveInterval;

class CacheClient final : public SnapshotReader {
 public:
  CacheClient(const HostContext& host, proto::Ancestor ancestor)
      : loop_(host.loop),
        channel_(host.channels.share_channel(host.host_name, rpc::Route::to_volume(kCacheRouteId))),
        ancestor_(std::move(ancestor)) {
    keep_source_open();
  }

  void read_blocks(BlockSet::Interval blocks, Completion done) override {
    send_request(make_request(Message::KIND_DATA, blocks, Sequence()), std::move(done));
  }
  void list_blocks(BlockSet::Interval blocks, Sequence since, Completion done) override {
    send_request(make_request(Message::KIND_LISTING, blocks, since), std::move(done));
  }

 private:
  // The cache then knows the ancestor's members, so that reads continue while etcd is down.
  void keep_source_open() {
    proto::ReadAncestorRequest request;
    *request.mutable_ancestor() = ancestor_;
    channel_->call(rpc::kReadAncestor, request, rpc::kNoTimeout,
                   lifetime_.guard([this](const auto& response) {
                     keepalive_timer_.start(response.ok() ? kKeepaliveInterval : kRetryDelay,
                                            [this] { keep_source_open(); });
                   }));
  }

  static Message make_request(Message::Kind kind, BlockSet::Interval blocks, Sequence since) {
    Message read;
    read.set_kind(kind);
    read.set_first_block(blocks.begin.value());
    read.set_block_count(blocks.end - blocks.begin);
    read.set_since_sequence(since.value());
    return read;
  }

  void send_request(const Message& read, Completion done) {
    proto::ReadAncestorRequest request;
    *request.mutable_ancestor() = ancestor_;
    *request.mutable_read() = read;
    auto handle_reply = [this, read, done = std::move(done)](
                            const absl::StatusOr<proto::ReadSnapshotResponse>& response,
                            Bytes data) mutable {
      --pending_count_;
      wait_timer_.cancel();
      if (pending_count_ != 0) start_wait_timer();
      const absl::StatusOr<BlockListing> listing =
          response.ok() ? decode_listing(read, *response, data) : response.status();
      if (listing.ok()) return done(IoError::kNone, *listing, data);
      if (absl::IsDataLoss(listing.status())) return done(IoError::kDamaged, {}, {});
      log_wait(format_status(listing.status()));
      loop_.start_timer(loop_.get_time() + kRetryDelay,
                        lifetime_.guard([this, read, done = std::move(done)]() mutable {
                          send_request(read, std::move(done));
                        }));
    };
    if (++pending_count_ == 1) start_wait_timer();
    channel_->call_with_data(rpc::kReadAncestor, request, rpc::kNoTimeout,
                             lifetime_.guard(std::move(handle_reply)));
  }

  void start_wait_timer() {
    wait_timer_.start(kWaitLogDelay, [this] {
      log_wait(fmt::format("no member has answered for {} s", kWaitLogDelay / 1s));
    });
  }

  void log_wait(const std::string& cause) {
    if (!std::exchange(has_logged_wait_, true))
      spdlog::warn("a clone's reads wait for snapshot {}: {}", ancestor_.name(), cause);
  }

  EventLoop& loop_;
  std::shared_ptr<rpc::Channel> channel_;
  const proto::Ancestor ancestor_;
  bool has_logged_wait_ = false;
  size_t pending_count_ = 0;
  Timer wait_timer_{loop_};
  Timer keepalive_timer_{loop_};
  Lifetime lifetime_;
};

}  // namespace

AncestorOpener make_cache_opener(const HostContext& host) {
  return [&host](const proto::Ancestor& ancestor) {
    return std::make_unique<CacheClient>(host, ancestor);
  };
}

AncestorCache::AncestorCache(const HostContext& host, rpc::Server& server, uint64_t capacity_bytes)
    : host_(host), max_block_count_(capacity_bytes / kBlockBytes) {
  server.add_handler(rpc::kReadAncestor, std::bind_front(&AncestorCache::handle_request, this));
}

void AncestorCache::handle_request(const proto::ReadAncestorRequest& request,
                                   rpc::Responder responder) {
  const SourceId id{request.ancestor().volume_id(), request.ancestor().snapshot_id()};
  const Source& source = open_source(id, request.ancestor());
  if (!request.has_read()) return responder.reply(proto::ReadSnapshotResponse());
  const Message& read = request.read();
  const bool has_data = read.kind() == Message::KIND_DATA;
  const ReadQuery unchecked{BlockIndex(read.first_block()), read.block_count(),
                            has_data ? ReadKind::kData : ReadKind::kExtents};
  const auto query = ReadQuery::decode(view_struct(unchecked), get_chunk_count(kMaxVolumeBytes));
  if (!query.ok()) return responder.fail(query.status());
  const BlockSet::Interval blocks{query->first_block, query->first_block + query->block_count};
  if (has_data) return serve_read(id, {blocks, std::move(responder)});
  source.reader->list_blocks(
      blocks, Sequence(read.since_sequence()),
      [responder = std::move(responder)](IoError error, const BlockListing& listing,
                                         Bytes /*data*/) mutable {
        if (error != IoError::kNone) return responder.fail(convert_to_status(error));
        responder.reply(encode_listing(listing));
      });
}

AncestorCache::Source& AncestorCache::open_source(SourceId id, const proto::Ancestor& ancestor) {
  Source& source = sources_[id];
  source.was_used = true;
  if (source.reader) return source;
  const auto load_record = [this, id](ResultCallback<proto::VolumeRecord> done) {
    metadata::read_volume(host_.key_values, VolumeId(id.first),
                          [done = std::move(done)](const auto& volume) mutable {
                            volume.ok() ? done(volume->record) : done(volume.status());
                          });
  };
  source.reader = std::make_unique<MemberSnapshotReader>(
      host_.loop, host_.channels, host_.host_name, make_snapshot(ancestor), load_record);
  source.reader->monitor_members();
  if (!sweep_timer_.is_running()) sweep_timer_.start(kSweepInterval, [this] { sweep_sources(); });
  return source;
}

void AncestorCache::sweep_sources() {
  std::erase_if(sources_, [](const auto& entry) { return !entry.second.was_used; });
  for (auto& [id, source] : sources_) source.was_used = false;
  if (!sources_.empty()) sweep_timer_.start(kSweepInterval, [this] { sweep_sources(); });
}

void AncestorCache::serve_read(SourceId id, Read read) {
  BlockSet missing_blocks;
  proto::ReadSnapshotResponse response;
  const Buffer data((read.blocks.end - read.blocks.begin) * kBlockBytes);
  for (BlockIndex index = read.blocks.begin; index < read.blocks.end; ++index) {
    const auto entry = index_.find({id, index});
    if (entry == index_.end()) {
      missing_blocks.add(index, index + 1);
      continue;
    }
    blocks_.splice(blocks_.begin(), blocks_, entry->second);
    const Block& block = blocks_.front();
    std::byte* const destination = data.data() + ((index - read.blocks.begin) * kBlockBytes);
    if (block.data.empty()) std::memset(destination, 0, kBlockBytes);
    copy_bytes(view_text(block.data), destination);
    if (block.version != Sequence())
      append_run(*response.mutable_runs(), {index, 1, block.version, block.data.empty()});
  }
  if (!missing_blocks.empty())
    return fetch_blocks(id, {missing_blocks.get_begin(), missing_blocks.get_end()},
                        std::move(read));
  read_bytes_ += data.size();
  response.set_end_block(read.blocks.end.value());
  read.responder.reply(response, data.bytes());
}

void AncestorCache::fetch_blocks(SourceId id, BlockSet::Interval blocks, Read read) {
  Source& source = sources_.at(id);
  for (Fetch& fetch : source.fetches) {
    if (fetch.blocks.begin < blocks.end && blocks.begin < fetch.blocks.end)
      return fetch.waiting_reads.push_back(std::move(read));
  }
  const auto fetch = source.fetches.insert(source.fetches.end(), Fetch{.blocks = blocks});
  fetch->waiting_reads.push_back(std::move(read));
  source.reader->read_blocks(
      blocks, [this, id, blocks, fetch](IoError error, const BlockListing& listing, Bytes data) {
        std::vector<Read> reads = std::move(fetch->waiting_reads);
        sources_.at(id).fetches.erase(fetch);
        if (error == IoError::kNone) {
          insert_blocks(id, blocks.begin, listing, data);
        } else {  // The other reads may not need the damaged block.
          reads.front().responder.fail(convert_to_status(error));
          reads.erase(reads.begin());
        }
        for (Read& waiting_read : reads) serve_read(id, std::move(waiting_read));
        for (; blocks_.size() > max_block_count_; blocks_.pop_back())
          index_.erase(blocks_.back().key);
      });
}

void AncestorCache::insert_blocks(SourceId id, BlockIndex first_block, const BlockListing& listing,
                                  Bytes data) {
  fetched_bytes_ += data.size();
  auto run = listing.runs.begin();
  for (BlockIndex index = first_block; index < listing.end_block; ++index) {
    if (run != listing.runs.end() && run->first_block + run->block_count <= index) ++run;
    if (index_.contains({id, index})) continue;
    Block& block = blocks_.emplace_front(Block{.key = {id, index}});
    index_[block.key] = blocks_.begin();
    if (run == listing.runs.end() || index < run->first_block) continue;
    block.version = run->version;
    if (!run->is_zero)
      append_bytes(data.subspan((index - first_block) * kBlockBytes, kBlockBytes), block.data);
  }
}

}  // namespace remora
