#include "node/label_writer.h"

#include <spdlog/spdlog.h>

#include "node/store_admission.h"

namespace remora {
namespace {

// These bound the size of a label.
constexpr size_t kMaxRemovedHostCount = 64;
constexpr size_t kMaxGenerationCount = 32;

template <class Container>
void keep_last_entries(Container& entries, size_t count) {
  while (entries.size() > count) entries.erase(entries.begin());
}

// A recovery that has only sealed the store may never have opened its generation, so the next id
// with that number replaces its id.
void record_generation(DirectoryLabel& label, const proto::Generation& generation) {
  label.generation_ids = list_generation_ids(label);
  if (generation.number() == 0) return;
  uint64_t& id =
      label.generation_ids.try_emplace(generation.number(), generation.id()).first->second;
  const bool is_only_sealed =
      id != 0 && id == label.sealed_generation_id && id != label.generation_id;
  if (id != generation.id()) id = is_only_sealed ? generation.id() : 0;
  keep_last_entries(label.generation_ids, kMaxGenerationCount);
}

}  // namespace

GenerationIds list_generation_ids(const DirectoryLabel& label) {
  GenerationIds ids = label.generation_ids;
  if (label.generation_id != 0)
    ids.try_emplace(metadata::get_generation(label.watermark_revision), label.generation_id);
  return ids;
}

void record_seal(DirectoryLabel& label, const proto::Generation& generation) {
  // The request of an unfinished recovery may arrive after the store has served in that generation.
  if (metadata::get_generation(label.watermark_revision) >= generation.number()) return;
  record_generation(label, generation);
  label.sealed_generation_id = generation.id();
}

void LabelWriter::load_label(const DirectoryLabel& label) {
  durable_label_ = label;
  directory_.set_label(label);
}

LabelWriter::Inputs LabelWriter::get_inputs(uint64_t cluster_id) const {
  return {context_.key_values.get_generation(), cluster_id,
          directory_.get_summary().replicas.size(), directory_.get_summary().deleted_count,
          context_.removed_hosts.size()};
}

bool LabelWriter::is_label_outdated(uint64_t cluster_id) const {
  return saved_inputs_ != get_inputs(cluster_id);
}

void LabelWriter::set_revision(DirectoryLabel& label, Revision watermark_revision) {
  has_saved_revision_ = true;
  label.watermark_revision = watermark_revision;
  label.generation_id = context_.key_values.get_generation_record().id();
}

void LabelWriter::save_label(Revision watermark_revision, uint64_t cluster_id) {
  if (!is_label_outdated(cluster_id) && !needs_another_save_) return;
  renew_label(watermark_revision, cluster_id, [](const absl::Status&) {});
}

void LabelWriter::renew_label(Revision watermark_revision, uint64_t cluster_id,
                              StatusCallback done) {
  saved_inputs_ = get_inputs(cluster_id);
  const proto::Generation& generation = context_.key_values.get_generation_record();
  DirectoryLabel label = directory_.get_label();
  label.store_id = directory_.get_summary().watermark.store_id;
  label.rolled_back_store_id = StoreId();
  if (label.cluster_id == 0) label.cluster_id = cluster_id;
  label.removed_hosts.insert(context_.removed_hosts.begin(), context_.removed_hosts.end());
  keep_last_entries(label.removed_hosts, kMaxRemovedHostCount);
  record_generation(label, generation);
  needs_another_save_ = has_missed_recovery(directory_.get_summary(), generation.number());
  if (!needs_another_save_) set_revision(label, watermark_revision);
  if (label == durable_label_ && label == directory_.get_label()) return done(absl::OkStatus());
  auto finish = [this, label, done = std::move(done)](const absl::Status& status) mutable {
    if (status.ok()) {
      durable_label_ = label;
    } else {
      spdlog::warn("cannot save the watermark's revision: {}", std::string(status.message()));
      needs_another_save_ = true;
    }
    done(absl::IsResourceExhausted(status) ? absl::OkStatus() : status);
  };
  directory_.write_label(label, lifetime_.guard(std::move(finish)));
}

void LabelWriter::record_format(Revision watermark_revision, Callback<void()> done) {
  saved_inputs_.reset();
  DirectoryLabel label = directory_.get_label();
  record_generation(label, context_.key_values.get_generation_record());
  set_revision(label, watermark_revision);
  label.sealed_generation_id = 0;
  directory_.write_label(
      label, lifetime_.guard([done = std::move(done)](const absl::Status&) mutable { done(); }));
}

void LabelWriter::record_rollback(StoreId id) {
  DirectoryLabel label = directory_.get_label();
  label.rolled_back_store_id = id;
  directory_.write_label(label, [](const absl::Status& status) {
    if (!status.ok()) spdlog::warn("cannot record the rollback: {}", std::string(status.message()));
  });
}

}  // namespace remora
