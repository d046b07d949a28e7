#include "store/format/deletion_markers.h"

#include <ranges>

namespace remora::store {

absl::Status DeletionMarkers::load_rows(MapReader& reader) {
  proto::DeletionMarker message;
  return scan_table(reader, Table::kDeletionMarker, std::nullopt, message, [&](const RowKey& key) {
    const ReplicaId id(key.index);
    markers_[id] = {id, VolumeId(message.volume_id()), message.revision()};
    return absl::OkStatus();
  });
}

void DeletionMarkers::write_rows(std::span<const DeletedReplica> markers, MapBatch& batch) {
  proto::DeletionMarker message;
  for (const DeletedReplica& marker : markers) {
    message.set_volume_id(marker.volume_id.value());
    message.set_revision(marker.revision);
    put_row(batch, {Table::kDeletionMarker, 0, marker.id.value()}, message);
  }
}

void DeletionMarkers::add_marker(const DeletedReplica& marker) {
  markers_[marker.id] = marker;
  unwritten_.push_back(marker);
}

void DeletionMarkers::restore_markers(DeletionMarkers loaded) {
  markers_ = std::move(loaded.markers_);
  for (const DeletedReplica& marker : unwritten_) markers_[marker.id] = marker;
}

std::vector<DeletedReplica> DeletionMarkers::get_markers() const {
  const auto markers = std::views::values(markers_);
  return {markers.begin(), markers.end()};
}

}  // namespace remora::store
