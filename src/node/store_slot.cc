#include "node/store_slot.h"

#include <spdlog/spdlog.h>

#include "base/check.h"

namespace remora {
namespace {

using enum DirectoryAction;
using enum DirectoryEvent;
using enum DirectoryState;
using Kind = DefectiveStore::Kind;
using Outdated = StoreBoot::Outdated;

constexpr Duration kMountPollInterval = 1s;

}  // namespace

StoreSlot::StoreSlot(BootContext& context, DataDirectory& directory, Listener& listener)
    : listener_(listener),
      path_(directory.get_path()),
      boot_(context, directory, std::bind_front(&StoreSlot::apply_event, this)),
      retry_timer_(context.loop) {
  context.boots.push_back(&boot_);
}

void StoreSlot::apply_event(DirectoryEvent event, absl::Status failure) {
  const std::optional<DirectoryTransition> transition = find_transition(state_, event);
  REMORA_CHECK(transition.has_value());
  if (event == kHostStopping && !is_open()) boot_.cancel_boot();
  const bool is_new_failure = failure != failure_;
  state_ = transition->next_state;
  failure_ =
      state_ == kClosed ? absl::UnavailableError("the host is stopping") : std::move(failure);
  retention_reason_.clear();
  retry_timer_.cancel();
  if (state_ == kDiscarding) boot_.release_store_id();
  switch (transition->action) {
    case kNone:
      return;
    case kOpenStore:
      return boot_.open_store();
    case kPollMount:
      retry_timer_.start(kMountPollInterval, [this] { boot_.open_store(); });
      if (is_new_failure) report_failure();
      return;
    case kReportFailure:
      return report_failure();
    case kEnterService:
      spdlog::info("{} has store {:016x}", path_, get_watermark().store_id);
      return listener_.handle_slot_change(*this);
    case kReadmitStore:
      return boot_.readmit_store();
    case kFormatStore:
      boot_.format_store(listener_.get_watermark_revision());
      return listener_.handle_slot_change(*this);
  }
}

void StoreSlot::report_failure() {
  spdlog::error("{} is out of service: {}", path_, describe_failure());
  listener_.handle_slot_change(*this);
}

// A store that was in service has failed, and may lack writes.
void StoreSlot::cancel_format() {
  boot_.report_outdated_store(boot_.get_outdated_cause().value_or(Outdated::kRolledBack));
}

void StoreSlot::save_label(Revision watermark_revision, uint64_t cluster_id) {
  if (is_open()) boot_.get_label_writer().save_label(watermark_revision, cluster_id);
}

void StoreSlot::renew_label(Revision watermark_revision, uint64_t cluster_id, StatusCallback done) {
  if (!is_open()) return done(absl::UnavailableError("the store is not open"));
  boot_.get_label_writer().renew_label(watermark_revision, cluster_id, std::move(done));
}

bool StoreSlot::is_in_transition() const {
  return state_ == kOpening || state_ == kDiscarding || state_ == kFormatting;
}

// Mounts may have been exchanged, so a directory may hold any store. A format can last for an hour,
// for which no takeover must wait.
bool StoreSlot::may_hold_missing_store() const { return !is_open() && state_ != kFormatting; }

std::string StoreSlot::describe_failure() const {
  if (state_ == kDiscarding || state_ == kFormatting) return "the store is being formatted";
  if (failure_.ok()) return "the store is being opened";
  return std::string(failure_.message()) + describe_retention();
}

std::string StoreSlot::describe_retention() const {
  return retention_reason_.empty() ? "" : ". It is kept because " + retention_reason_;
}

std::optional<DefectiveStore> StoreSlot::find_defect() const {
  DefectiveStore defect{.kind = Kind::kDamaged, .path = path_};
  if (state_ == kDamaged || state_ == kOutdated) {
    defect.listing_status = boot_.check_volumes_are_listed();
    if (state_ == kDamaged) return defect;
    defect.kind = Kind::kUnverified;
    if (boot_.get_outdated_cause() == Outdated::kLost) defect.kind = Kind::kLost;
    if (boot_.get_outdated_cause() == Outdated::kRolledBack) defect.kind = Kind::kRolledBack;
  } else if (is_open() && !get_store()->get_summary().health.ok()) {
    defect.kind =
        absl::IsDataLoss(get_store()->get_summary().health) ? Kind::kCorrupt : Kind::kFailed;
    defect.listing_status = boot_.check_volumes_are_listed();
  } else {
    return std::nullopt;
  }
  defect.id = get_watermark().store_id;
  std::vector<ReplicaInfo>& replicas = defect.replicas.emplace();
  for (const auto& replica : get_store()->get_summary().replicas) {
    replicas.push_back(replica.info);
    defect.commit_points[replica.info.id] = replica.commit_point;
  }
  return defect;
}

}  // namespace remora
