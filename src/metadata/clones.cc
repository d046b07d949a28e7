#include "metadata/clones.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status_macros.h"
#include "metadata/keys.h"
#include "metadata/snapshots.h"

namespace remora::metadata {

const Ancestors& get_ancestors(const proto::VolumeRecord& record, uint64_t sequence) {
  const proto::Lineage& lineage = record.lineage();
  const bool is_flat = lineage.has_flattened_sequence() && sequence >= lineage.flattened_sequence();
  return (is_flat ? proto::Lineage::default_instance() : lineage).ancestors();
}

const Ancestors& get_ancestors(const proto::VolumeRecord& record, const proto::Snapshot& snapshot) {
  const proto::Lineage& lineage = record.lineage();
  return std::ranges::count(lineage.dependent_snapshot_ids(), snapshot.id()) != 0
             ? lineage.ancestors()
             : get_ancestors(record, snapshot.sequence());
}

void record_flatten_end(proto::VolumeRecord& record, uint64_t committed_sequence) {
  proto::Lineage& lineage = *record.mutable_lineage();
  if (lineage.has_flattened_sequence()) return;
  lineage.set_flattened_sequence(std::max(committed_sequence, record.snapshot_stamp()));
  for (const proto::Snapshot& snapshot : record.snapshots()) {
    if (snapshot.sequence() == lineage.flattened_sequence())
      lineage.add_dependent_snapshot_ids(snapshot.id());
  }
}

std::string get_parent_name(const proto::VolumeRecord& record) {
  const Ancestors& ancestors =
      record.lineage().is_flattening() ? record.lineage().ancestors() : get_ancestors(record);
  return ancestors.empty() ? "" : ancestors[0].name();
}

const Ancestors& get_required_ancestors(const proto::VolumeRecord& record) {
  const bool has_dependent_snapshot = std::ranges::any_of(
      record.snapshots(),
      [&](const proto::Snapshot& snapshot) { return !get_ancestors(record, snapshot).empty(); });
  const proto::Lineage& lineage = record.lineage();
  return has_dependent_snapshot || lineage.is_flattening() ? lineage.ancestors()
                                                           : get_ancestors(record);
}

const proto::Ancestor* find_required_parent(const proto::VolumeRecord& record) {
  const Ancestors& ancestors = get_required_ancestors(record);
  return ancestors.empty() ? nullptr : &ancestors[0];
}

proto::Ancestor make_ancestor(const proto::VolumeRecord& record, const proto::Snapshot& snapshot) {
  proto::Ancestor ancestor;
  ancestor.set_volume_id(record.id());
  ancestor.set_snapshot_id(snapshot.id());
  ancestor.set_sequence(snapshot.sequence());
  ancestor.set_size_bytes(snapshot.size_bytes());
  ancestor.set_name(format_snapshot_name(record.name(), snapshot.name()));
  return ancestor;
}

absl::StatusOr<Ancestors> list_layers(const proto::VolumeRecord& record,
                                      const std::string& snapshot_name) {
  REMORA_ASSIGN_OR_RETURN(const auto snapshot, get_usable_snapshot(record, snapshot_name));
  Ancestors layers;
  *layers.Add() = make_ancestor(record, snapshot);
  layers.MergeFrom(get_ancestors(record, snapshot));
  return layers;
}

absl::StatusOr<proto::Lineage> make_lineage(const proto::VolumeRecord& parent,
                                            const std::string& snapshot_name) {
  proto::Lineage lineage;
  REMORA_ASSIGN_OR_RETURN(*lineage.mutable_ancestors(), list_layers(parent, snapshot_name));
  lineage.set_is_flattening(lineage.ancestors_size() > kMaxLastingCloneDepth);
  if (lineage.ancestors_size() <= kMaxCloneDepth) return lineage;
  return absl::ResourceExhaustedError(
      fmt::format("a clone of '{}' would exceed the limit of {} ancestors; run `volume flatten "
                  "{}`, and clone a new snapshot",
                  lineage.ancestors(0).name(), kMaxCloneDepth, parent.name()));
}

std::string get_clone_prefix(uint64_t volume_id, uint64_t snapshot_id) {
  return fmt::format("{}placement/clones/{:016x}/{:016x}/", kOrderPrefix, volume_id, snapshot_id);
}

std::string get_clone_key(const proto::VolumeRecord& record) {
  const proto::Ancestor* parent = find_required_parent(record);
  if (parent == nullptr) return "";
  return fmt::format("{}{:016x}", get_clone_prefix(parent->volume_id(), parent->snapshot_id()),
                     record.id());
}

}  // namespace remora::metadata
