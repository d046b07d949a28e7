#pragma once

#include <deque>

#include "backup/image_reader.h"
#include "backup/image_writer.h"
#include "proto/backup.pb.h"
#include "replication/snapshot/layered_reader.h"
#include "replication/snapshot/member_snapshot_reader.h"
#include "rpc/host_channels.h"

namespace remora::backup {

// What blocking reads of a cluster's snapshots need.
class SnapshotAccess {
 public:
  virtual ~SnapshotAccess() = default;
  virtual EventLoop& get_loop() = 0;
  virtual Network& get_network() = 0;
  // Runs the loop until stop_loop(). An error cancels the read.
  virtual absl::Status run_loop() = 0;
  virtual void stop_loop() = 0;
  // Sends a proto::VolumeSourcesRequest once. Does not block; the loop calls `done`.
  virtual void request_sources(const std::string& volume_name, VolumeId volume_id,
                               ResultCallback<proto::VolumeSources> done) = 0;
};

// The content of a snapshot, read from the members of its volume and of its ancestors. Blocks.
class SnapshotImage final : public ImageReader {
 public:
  // The first of `layers` is the snapshot, and the others are its ancestors. Reads obey the
  // members' copy rate for `purpose`.
  SnapshotImage(SnapshotAccess& access, const metadata::Ancestors& layers,
                proto::FillPurpose purpose = proto::FILL_PURPOSE_OTHER);

  BlockSet get_all_blocks() const { return {{}, end_block_}; }
  // Writes those of `blocks` that were written or zeroed after `since`, in ascending order.
  // A block without an intact copy is added to `damaged_blocks`, or is an error if that is null.
  absl::Status copy_blocks(BlockSet blocks, Sequence since, ImageWriter& image,
                           BlockSet* damaged_blocks = nullptr) const;
  absl::Status read_blocks(const BlockSet& blocks, BlockVisitor visit) const override;
  // Like read_blocks() of all blocks, but skips and returns those that have no intact copy.
  absl::StatusOr<BlockSet> read_intact_blocks(BlockVisitor visit) const;
  // Reads the first of `blocks` that has data. Returns false if there is none.
  absl::StatusOr<bool> verify_first_data_block(const BlockSet& blocks) const;
  // Counts those of `blocks` that were written after `since`, without reading them.
  absl::StatusOr<uint64_t> count_data_blocks(const BlockSet& blocks, Sequence since) const;
  // Visits consecutive parts of this image's range, with the current blocks of the volume of `base`
  // that were written after it. `commit_point` is that volume's.
  absl::Status list_later_blocks(
      const proto::Ancestor& base, Sequence commit_point,
      absl::FunctionRef<absl::Status(BlockIndex first_block, const BlockListing&)> visit);

 private:
  struct Request {
    BlockSet::Interval blocks;
    std::optional<IoError> result;
    BlockListing listing;
    std::string data;
  };
  using RequestPointer = std::shared_ptr<Request>;

  std::unique_ptr<MemberSnapshotReader> open_layer(const proto::Ancestor& layer);
  SnapshotReader::Completion make_completion(RequestPointer request) const;
  // Visits ascending runs, each of zeros or of the data of one read.
  absl::Status list_transfers(BlockSet blocks, Sequence since,
                              absl::FunctionRef<absl::Status(const BlockRun&)> visit) const;
  RequestPointer start_read(BlockSet::Interval blocks) const;
  absl::Status wait_for_request(const Request& request) const;
  absl::Status write_result(const Request& request, ImageWriter& image,
                            BlockSet* damaged_blocks) const;

  SnapshotAccess& access_;
  const proto::FillPurpose purpose_;
  const std::string name_;
  const BlockIndex end_block_;
  std::map<std::string, std::string> addresses_;  // By host.
  absl::Status lookup_status_;                    // Of the last request for a layer's record.
  rpc::HostChannels channels_;
  std::unique_ptr<SnapshotReader> reader_;
  Lifetime lifetime_;
};

}  // namespace remora::backup
