#include "backup/snapshot_image.h"

#include "backup/zero_runs.h"

namespace remora::backup {
namespace {

constexpr size_t kMaxPendingReadCount = 32;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kProgressTimeout = 60s;

// Joins adjacent runs of different versions, and splits those with data at multiples of a transfer.
std::vector<BlockRun> make_transfers(const std::vector<BlockRun>& runs) {
  std::vector<BlockRun> transfers;
  for (const BlockRun& run : runs) {
    const BlockIndex end = run.first_block + run.block_count;
    for (BlockIndex begin = run.first_block; begin < end;) {
      const uint64_t offset = begin.value() % kMaxTransferBlocks;
      const uint64_t count =
          run.is_zero ? end - begin : std::min(end - begin, kMaxTransferBlocks - offset);
      const bool continues_last =
          !transfers.empty() && transfers.back().is_zero == run.is_zero &&
          transfers.back().first_block + transfers.back().block_count == begin;
      if (!continues_last || (!run.is_zero && offset == 0))
        transfers.push_back({.first_block = begin, .is_zero = run.is_zero});
      transfers.back().block_count += count;
      begin = begin + count;
    }
  }
  return transfers;
}

class NonzeroBlockVisitor final : public ImageWriter {
 public:
  explicit NonzeroBlockVisitor(ImageReader::BlockVisitor visit) : visit_(visit) {}

  absl::Status write_blocks(BlockIndex first_block, Bytes data) override {
    return split_zero_runs(first_block, data, [this](BlockIndex block, Bytes run, bool is_zero) {
      return is_zero ? absl::OkStatus() : visit_(block, run);
    });
  }
  absl::Status zero_blocks(BlockIndex /*first_block*/, uint64_t /*block_count*/) override {
    return absl::OkStatus();
  }
  absl::Status finish_image(const ExportPoint& /*point*/) override { return absl::OkStatus(); }

 private:
  ImageReader::BlockVisitor visit_;
};

}  // namespace

SnapshotImage::SnapshotImage(SnapshotAccess& access, const metadata::Ancestors& layers,
                             proto::FillPurpose purpose)
    : access_(access),
      purpose_(purpose),
      name_(layers[0].name()),
      end_block_(divide_rounding_up(layers[0].size_bytes(), kBlockBytes)),
      channels_(access.get_loop(), access.get_network(),
                [this](const std::string& host) { return addresses_[host]; }),
      reader_(add_ancestors(open_layer(layers[0]), {layers.begin() + 1, layers.end()},
                            std::bind_front(&SnapshotImage::open_layer, this))) {}

std::unique_ptr<MemberSnapshotReader> SnapshotImage::open_layer(const proto::Ancestor& layer) {
  const auto load_record = [this, layer](ResultCallback<proto::VolumeRecord> done) {
    auto handle_sources = [this, done = std::move(done)](
                              const absl::StatusOr<proto::VolumeSources>& sources) mutable {
      lookup_status_ = sources.status();
      if (!sources.ok()) return done(sources.status());
      for (const proto::HostRecord& host : sources->hosts())
        addresses_[host.name()] = host.address();
      done(sources->record());
    };
    access_.request_sources(layer.name().substr(0, layer.name().find('@')),
                            VolumeId(layer.volume_id()),
                            lifetime_.guard(std::move(handle_sources)));
  };
  auto reader = std::make_unique<MemberSnapshotReader>(access_.get_loop(), channels_, "",
                                                       make_snapshot(layer), load_record);
  reader->set_copy_purpose(purpose_);
  return reader;
}

SnapshotReader::Completion SnapshotImage::make_completion(RequestPointer request) const {
  return
      [this, request = std::move(request)](IoError error, const BlockListing& listing, Bytes data) {
        request->result = error;
        request->listing = listing;
        append_bytes(data, request->data);
        access_.stop_loop();
      };
}

SnapshotImage::RequestPointer SnapshotImage::start_read(BlockSet::Interval blocks) const {
  auto request = std::make_shared<Request>(Request{.blocks = blocks});
  reader_->read_blocks(blocks, make_completion(request));
  return request;
}

// A run of the loop may include a suspension of the process, which alone must not cause a timeout.
absl::Status SnapshotImage::wait_for_request(const Request& request) const {
  Timer timer(access_.get_loop());
  Duration waited{};
  while (!request.result) {
    if (waited >= kProgressTimeout) {
      return absl::UnavailableError(
          fmt::format("no member has supplied block {} of snapshot '{}' for {} s{}{}",
                      request.blocks.begin, name_, kProgressTimeout / 1s,
                      lookup_status_.ok() ? "" : ": ", std::string(lookup_status_.message())));
    }
    const Instant start_time = access_.get_loop().get_time();
    timer.start(kPollInterval, [this] { access_.stop_loop(); });
    REMORA_RETURN_IF_ERROR(access_.run_loop());
    waited += std::min(access_.get_loop().get_time() - start_time, kProgressTimeout / 2);
  }
  if (request.result == IoError::kNone) return absl::OkStatus();
  if (request.result == IoError::kDeleted)
    return absl::NotFoundError(
        fmt::format("snapshot '{}' or one of its ancestors no longer exists", name_));
  return absl::DataLossError(
      fmt::format("block {} of snapshot '{}' has no intact copy", request.blocks.begin, name_));
}

absl::Status SnapshotImage::write_result(const Request& request, ImageWriter& image,
                                         BlockSet* damaged_blocks) const {
  const auto [begin, end] = request.blocks;
  absl::Status status = wait_for_request(request);
  if (status.ok())
    return request.data.empty() ? image.zero_blocks(begin, end - begin)
                                : image.write_blocks(begin, view_text(request.data));
  if (!absl::IsDataLoss(status)) return status;
  if (end - begin == 1) {
    if (damaged_blocks == nullptr) return status;
    damaged_blocks->add(begin, end);
    return absl::OkStatus();
  }
  // Each member may be damaged in another block.
  for (BlockIndex block = begin; block < end; ++block)
    REMORA_RETURN_IF_ERROR(write_result(*start_read({block, block + 1}), image, damaged_blocks));
  return absl::OkStatus();
}

absl::Status SnapshotImage::copy_blocks(BlockSet blocks, Sequence since, ImageWriter& image,
                                        BlockSet* damaged_blocks) const {
  std::deque<RequestPointer> requests;
  const auto write_results = [&](size_t remaining_count) -> absl::Status {
    for (; requests.size() > remaining_count; requests.pop_front())
      REMORA_RETURN_IF_ERROR(write_result(*requests.front(), image, damaged_blocks));
    return absl::OkStatus();
  };
  REMORA_RETURN_IF_ERROR(list_transfers(std::move(blocks), since, [&](const BlockRun& run) {
    const BlockSet::Interval range{run.first_block, run.first_block + run.block_count};
    requests.push_back(
        run.is_zero ? std::make_shared<Request>(Request{.blocks = range, .result = IoError::kNone})
                    : start_read(range));
    return write_results(kMaxPendingReadCount);
  }));
  return write_results(0);
}

absl::Status SnapshotImage::list_transfers(
    BlockSet blocks, Sequence since, absl::FunctionRef<absl::Status(const BlockRun&)> visit) const {
  blocks.intersect(get_all_blocks());
  while (!blocks.empty()) {
    const auto list =
        std::make_shared<Request>(Request{.blocks = {blocks.get_begin(), blocks.get_end()}});
    reader_->list_blocks(list->blocks, since, make_completion(list));
    REMORA_RETURN_IF_ERROR(wait_for_request(*list));
    for (const BlockRun& run : make_transfers(intersect_runs(list->listing.runs, blocks)))
      REMORA_RETURN_IF_ERROR(visit(run));
    blocks.remove({}, list->listing.end_block);
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> SnapshotImage::verify_first_data_block(const BlockSet& blocks) const {
  bool has_data = false;
  REMORA_RETURN_IF_ERROR(list_transfers(blocks, Sequence(), [&](const BlockRun& run) {
    if (run.is_zero || std::exchange(has_data, true)) return absl::OkStatus();
    return wait_for_request(*start_read({run.first_block, run.first_block + 1}));
  }));
  return has_data;
}

absl::StatusOr<uint64_t> SnapshotImage::count_data_blocks(const BlockSet& blocks,
                                                          Sequence since) const {
  uint64_t block_count = 0;
  REMORA_RETURN_IF_ERROR(list_transfers(blocks, since, [&](const BlockRun& run) {
    if (!run.is_zero) block_count += run.block_count;
    return absl::OkStatus();
  }));
  return block_count;
}

absl::Status SnapshotImage::list_later_blocks(
    const proto::Ancestor& base, Sequence commit_point,
    absl::FunctionRef<absl::Status(BlockIndex first_block, const BlockListing&)> visit) {
  const std::unique_ptr<MemberSnapshotReader> reader = open_layer(base);
  for (BlockIndex block; block < end_block_;) {
    const auto list = std::make_shared<Request>(Request{.blocks = {block, end_block_}});
    reader->list_later_blocks(list->blocks, commit_point, make_completion(list));
    REMORA_RETURN_IF_ERROR(wait_for_request(*list));
    REMORA_RETURN_IF_ERROR(visit(block, list->listing));
    block = list->listing.end_block;
  }
  return absl::OkStatus();
}

absl::Status SnapshotImage::read_blocks(const BlockSet& blocks, BlockVisitor visit) const {
  NonzeroBlockVisitor visitor(visit);
  return copy_blocks(blocks, Sequence(), visitor);
}

absl::StatusOr<BlockSet> SnapshotImage::read_intact_blocks(BlockVisitor visit) const {
  NonzeroBlockVisitor visitor(visit);
  BlockSet damaged_blocks;
  REMORA_RETURN_IF_ERROR(copy_blocks(get_all_blocks(), Sequence(), visitor, &damaged_blocks));
  return damaged_blocks;
}

}  // namespace remora::backup
