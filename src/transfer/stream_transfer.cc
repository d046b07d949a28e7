#include "transfer/stream_transfer.h"

#include <functional>

#include "backup/stream_rules.h"
#include "client/cluster_access.h"
#include "client/nbd_writer.h"
#include "metadata/clones.h"
#include "os/command_output.h"
#include "os/interrupt.h"
#include "transfer/volume_rollback.h"
#include "transfer/volume_transfer.h"

namespace remora {
namespace {

class VolumeImage final : public backup::ImageWriter {
 public:
  explicit VolumeImage(NbdWriter writer) : writer_(std::move(writer)) {}

  absl::Status write_blocks(BlockIndex first_block, Bytes data) override {
    const uint64_t offset_bytes = first_block.value() * kBlockBytes;
    const std::string_view text(reinterpret_cast<const char*>(data.data()), data.size());
    return writer_.start_write(offset_bytes,
                               text.substr(0, writer_.get_size_bytes() - offset_bytes));
  }
  absl::Status zero_blocks(BlockIndex first_block, uint64_t block_count) override {
    const uint64_t offset_bytes = first_block.value() * kBlockBytes;
    return writer_.start_zeroing(
        offset_bytes, std::min(block_count * kBlockBytes, writer_.get_size_bytes() - offset_bytes));
  }
  absl::Status finish_image(const backup::ExportPoint& /*point*/) override {
    return writer_.wait_for_writes();
  }

 private:
  NbdWriter writer_;
};

class NullImage final : public backup::ImageWriter {
 public:
  absl::Status write_blocks(BlockIndex /*first_block*/, Bytes /*data*/) override {
    return absl::OkStatus();
  }
  absl::Status zero_blocks(BlockIndex /*first_block*/, uint64_t /*block_count*/) override {
    return absl::OkStatus();
  }
  absl::Status finish_image(const backup::ExportPoint& /*point*/) override {
    return absl::OkStatus();
  }
};

class Receiver {
 public:
  Receiver(PlacementClient& client, ImageArguments target, backup::StreamReader& stream,
           backup::StreamHeader header)
      : client_(client), target_(std::move(target)), stream_(stream), header_(std::move(header)) {}

  absl::Status receive_stream() {
    return header_.base_content_id == 0 ? receive_full_stream() : receive_incremental_stream();
  }

 private:
  absl::Status receive_full_stream() {
    const auto volume = get_volume_status(client_, target_.name);
    if (!volume.ok() && !absl::IsNotFound(volume.status())) return volume.status();
    if (volume.ok() && volume->is_importing()) {
      REMORA_RETURN_IF_ERROR(check_is_detached(*volume));
      if (is_unfinished_target(*volume)) return overwrite_unfinished_target(*volume);
      REMORA_ASSIGN_OR_RETURN(const auto record, read_record());
      if (backup::is_stream_received(record, header_)) return finish_earlier_receive(record);
    }
    return import_content(client_, target_, {header_.size_bytes, get_data_bytes()},
                          std::bind_front(&Receiver::write_snapshot, this));
  }

  // A receive that was killed before it created its snapshot leaves this. It has no usable content.
  static bool is_unfinished_target(const proto::VolumeStatus& volume) {
    return volume.is_importing() && volume.snapshots().empty();
  }

  absl::Status overwrite_unfinished_target(const proto::VolumeStatus& volume) {
    const auto check_volume = [&]() -> absl::StatusOr<uint64_t> {
      REMORA_ASSIGN_OR_RETURN(const auto attached, get_volume_status(client_, target_.name));
      if (!is_unfinished_target(attached))
        return absl::AlreadyExistsError(fmt::format("volume '{}' already exists", target_.name));
      if (attached.size_bytes() <= header_.size_bytes) return get_data_bytes();
      return absl::FailedPreconditionError(fmt::format(
          "the unfinished volume '{}' has {} bytes and cannot shrink to the stream's {} bytes; "
          "delete it, and repeat the command",
          target_.name, attached.size_bytes(), header_.size_bytes));
    };
    return modify_content(client_, target_, volume, header_.size_bytes, check_volume,
                          /*zeroes_volume=*/true, std::bind_front(&Receiver::write_snapshot, this));
  }

  // Reads the whole stream, because its sender fails otherwise.
  absl::Status finish_earlier_receive(const proto::VolumeRecord& record) {
    if (record.is_importing())
      REMORA_RETURN_IF_ERROR(roll_back_import(client_, make_snapshot_name(header_.snapshot_name)));
    NullImage image;
    return stream_.copy_blocks(image);
  }

  absl::Status receive_incremental_stream() {
    REMORA_ASSIGN_OR_RETURN(const auto volume, get_volume_status(client_, target_.name));
    REMORA_RETURN_IF_ERROR(check_is_detached(volume));
    REMORA_ASSIGN_OR_RETURN(const auto record, read_record());
    if (backup::is_stream_received(record, header_)) return finish_earlier_receive(record);
    REMORA_ASSIGN_OR_RETURN(const auto base, backup::find_stream_base(record, header_));
    const proto::SnapshotName base_name = make_snapshot_name(base.name());
    if (record.is_importing()) REMORA_RETURN_IF_ERROR(roll_back_import(client_, base_name));
    const auto check_volume = [&]() -> absl::StatusOr<uint64_t> {
      REMORA_ASSIGN_OR_RETURN(const auto attached_record, read_record());
      REMORA_ASSIGN_OR_RETURN(const auto current_base,
                              backup::find_stream_base(attached_record, header_));
      REMORA_RETURN_IF_ERROR(backup::check_is_unmodified(attached_record, current_base));
      REMORA_RETURN_IF_ERROR(check_snapshot_fits(attached_record.attachment().transfer_id()));
      return get_data_bytes();
    };
    absl::Status status =
        modify_content(client_, target_, volume, header_.size_bytes, check_volume,
                       /*zeroes_volume=*/false, std::bind_front(&Receiver::write_snapshot, this),
                       /*stream_id=*/header_.content_id ^ header_.base_content_id);
    if (needs_rollback_ && !is_interrupted() && roll_back_import(client_, base_name).ok()) {
      print_diagnostic(fmt::format("remora: volume {} has the content of snapshot {} again",
                                   target_.name, base.name()));
    }
    return status;
  }

  uint64_t get_data_bytes() const { return header_.data_block_count * kBlockBytes; }

  proto::SnapshotName make_snapshot_name(const std::string& name) const {
    proto::SnapshotName snapshot;
    snapshot.set_volume(target_.name);
    snapshot.set_name(name);
    return snapshot;
  }

  static absl::Status check_is_detached(const proto::VolumeStatus& volume) {
    if (volume.owner().empty()) return absl::OkStatus();
    return absl::FailedPreconditionError(
        fmt::format("volume '{}' is attached to host '{}'; detach it before it receives a snapshot",
                    volume.name(), volume.owner()));
  }

  absl::StatusOr<proto::VolumeRecord> read_record() {
    proto::VolumeSourcesRequest request;
    request.set_name(target_.name);
    request.set_is_repeated(true);
    REMORA_ASSIGN_OR_RETURN(const auto sources,
                            client_.call_idempotent(rpc::kFindVolumeSources, request));
    return sources.record();
  }

  proto::CreateSnapshotsRequest make_snapshot_request(uint64_t transfer_id) const {
    proto::CreateSnapshotsRequest request;
    proto::SnapshotName& snapshot = *request.add_snapshots() =
        make_snapshot_name(header_.snapshot_name);
    snapshot.set_content_id(header_.content_id);
    snapshot.set_transfer_id(transfer_id);
    return request;
  }

  // A request without a `request_id` is a dry run.
  absl::Status check_snapshot_fits(uint64_t transfer_id) {
    return client_.call_idempotent(rpc::kCreateSnapshots, make_snapshot_request(transfer_id))
        .status();
  }

  absl::Status write_snapshot(const std::string& uri, uint64_t transfer_id) {
    // Only now does the volume exist with the snapshot's size.
    absl::Status status = check_snapshot_fits(transfer_id);
    needs_rollback_ = absl::IsResourceExhausted(status);
    REMORA_RETURN_IF_ERROR(status);
    absl::StatusOr<NbdWriter> writer = NbdWriter::open_export(uri, target_.name);
    if (!writer.ok()) return describe_connection_failure(writer.status(), target_.host);
    VolumeImage image(*std::move(writer));
    status = stream_.copy_blocks(image);
    needs_rollback_ = absl::IsDataLoss(status);
    REMORA_RETURN_IF_ERROR(status);
    REMORA_RETURN_IF_ERROR(image.finish_image({}));
    proto::CreateSnapshotsRequest request = make_snapshot_request(transfer_id);
    request.set_request_id(transfer_id);
    return client_.call_without_late_resend(rpc::kCreateSnapshots, request).status();
  }

  PlacementClient& client_;
  const ImageArguments target_;
  backup::StreamReader& stream_;
  const backup::StreamHeader header_;
  bool needs_rollback_ = false;
};

}  // namespace

absl::Status send_stream(PlacementClient& client, const proto::SnapshotName& snapshot,
                         const std::string& base_name, backup::StreamWriter& stream) {
  const std::string& name = snapshot.name();
  REMORA_ASSIGN_OR_RETURN(const auto access,
                          ClusterAccess::create(client, proto::VolumeSourcesRequest::COMMAND_SEND));
  REMORA_ASSIGN_OR_RETURN(const auto sources, access->find_sources(snapshot.volume(), VolumeId()));
  REMORA_ASSIGN_OR_RETURN(auto plan, backup::plan_send(sources.record(), name, base_name));
  REMORA_ASSIGN_OR_RETURN(auto layers, metadata::list_layers(sources.record(), name));
  // Both snapshots inherit the same blocks.
  if (!base_name.empty()) layers.erase(layers.begin() + 1, layers.end());
  const backup::SnapshotImage image(*access, layers);
  REMORA_ASSIGN_OR_RETURN(plan.header.data_block_count,
                          image.count_data_blocks(image.get_all_blocks(), plan.since));
  REMORA_RETURN_IF_ERROR(stream.write_header(plan.header));
  REMORA_RETURN_IF_ERROR(image.copy_blocks(image.get_all_blocks(), plan.since, stream));
  return stream.finish_image({});
}

absl::StatusOr<backup::StreamHeader> receive_stream(PlacementClient& client,
                                                    const ImageArguments& target,
                                                    backup::StreamReader& stream) {
  REMORA_ASSIGN_OR_RETURN(auto header, stream.read_header());
  REMORA_RETURN_IF_ERROR(Receiver(client, target, stream, header).receive_stream());
  return header;
}

}  // namespace remora
