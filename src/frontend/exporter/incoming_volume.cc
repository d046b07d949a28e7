#include "frontend/exporter/incoming_volume.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <sstream>

#include "frontend/common/domain_files.h"
#include "frontend/exporter/socket_export.h"
#include "os/files.h"

namespace remora {

IncomingVolume::IncomingVolume(Registry& registry, EventLoop& loop, AttachmentId id,
                               ExportContext& context)
    : registry_(registry), loop_(loop), id_(id), context_(context) {
  await_first_mutation();
  const std::scoped_lock lock(registry_.mutex_);
  registry_.volumes_[id_] = this;
}

// An export with pending requests ends only with the daemon, which must not admit their writes.
IncomingVolume::~IncomingVolume() {
  const std::scoped_lock lock(registry_.mutex_);
  registry_.volumes_.erase(id_);
}

bool IncomingVolume::admit_writes() {
  if (stage_ == Stage::kAwaitingWrite) start_switchovers();
  if (stage_ == Stage::kSwitching && connection_count_ == 0) cancel_round();
  return stage_ == Stage::kAdmitting;
}

void IncomingVolume::update_state(size_t connection_count) {
  connection_count_ = connection_count;
  if (connection_count == 0 && stage_ == Stage::kSwitching) {
    await_first_mutation();
    cancel_round();
  }
  if (!context_.is_awaiting_switchover) {
    for (const auto& [id, request] : std::exchange(switchover_requests_, {}))
      post_reply(registry_, request, make_reply());
  }
  const bool has_guest =
      !switchover_requests_.empty() || (has_started_guest_ && connection_count > 0);
  if (std::exchange(has_started_guest_, has_guest) != has_guest)
    context_.device.handle_guest_event(has_guest ? GuestEvent::kStarted
                                                 : GuestEvent::kDisconnected);
}

void IncomingVolume::post_task(Registry& registry, AttachmentId id,
                               Callback<void(IncomingVolume*)> task) {
  std::unique_lock lock(registry.mutex_);
  EventLoop* loop = registry.volumes_.contains(id) ? &registry.volumes_.at(id)->loop_ : nullptr;
  lock.unlock();
  if (loop == nullptr) return task(nullptr);
  loop->post([&registry, id, task = std::move(task)]() mutable {
    std::unique_lock task_lock(registry.mutex_);
    IncomingVolume* volume = registry.volumes_.contains(id) ? registry.volumes_.at(id) : nullptr;
    task_lock.unlock();
    task(volume);
  });
}

void IncomingVolume::post_reply(Registry& registry, Request request, Reply reply) {
  post_task(registry, request.requester_id, [round = request.round, reply](IncomingVolume* volume) {
    if (volume != nullptr) volume->handle_reply(round, reply);
  });
}

std::string IncomingVolume::get_list_path(AttachmentId id) const {
  return get_incoming_list_path(get_socket_prefix(socket_directory_, id));
}

void IncomingVolume::await_first_mutation() {
  context_.on_first_mutation = [this] { handle_first_mutation(); };
}

// The NBD session announces a delayed mutation again when the barrier ends.
void IncomingVolume::handle_first_mutation() {
  constexpr Duration kRetryInterval = 1ms;
  if (!context_.must_delay_first_mutation()) {
    if (stage_ == Stage::kAwaitingWrite) start_switchovers();
    return;
  }
  context_.update_barrier(has_watcher_barrier_, true);
  watcher_timer_.start(kRetryInterval, [this] {
    await_first_mutation();
    context_.update_barrier(has_watcher_barrier_, false);
  });
}

void IncomingVolume::set_stage(Stage stage) {
  stage_ = stage;
  ++round_;
  round_timer_.cancel();
  context_.update_barrier(has_barrier_, stage == Stage::kSwitching || stage == Stage::kFinalizing);
}

void IncomingVolume::start_switchovers() {
  const absl::StatusOr<std::string> list = read_file(get_list_path(id_));
  if (absl::IsNotFound(list.status())) return set_stage(Stage::kAdmitting);
  listed_ids_.clear();
  std::istringstream lines(list.value_or(""));
  for (uint64_t id = 0; lines >> id;) listed_ids_.emplace_back(id);
  listed_ids_.empty() ? schedule_switchovers() : start_round(Stage::kSwitching);
}

// After a restart, the exports open one by one, and that of an ended attachment never does.
void IncomingVolume::schedule_switchovers() {
  constexpr Duration kRetryInterval = 20ms;
  if (!std::exchange(has_logged_wait_, true)) {
    spdlog::warn(
        "volume {}: the first write waits for another volume of its domain; if that lasts, run "
        "remora-activate on this host, which stops this instance if the migration's source has "
        "that volume",
        context_.name);
  }
  set_stage(Stage::kSwitching);
  round_timer_.start(kRetryInterval, [this] {
    start_switchovers();
    attachment_->retry_delayed_writes();
  });
}

// Includes this volume, so that all proceed in parallel.
void IncomingVolume::start_round(Stage stage) {
  set_stage(stage);
  missing_reply_count_ = listed_ids_.size();
  const Request request{id_, round_};
  for (const AttachmentId id : listed_ids_) {
    post_task(registry_, id, [&registry = registry_, request, stage](IncomingVolume* volume) {
      volume != nullptr ? volume->handle_request(request, stage)
                        : post_reply(registry, request, Reply::kNoExport);
    });
  }
}

void IncomingVolume::handle_reply(uint64_t round, Reply reply) {
  if (round != round_) return;
  if (reply == Reply::kAborted) return cancel_round();
  if (reply == Reply::kNoExport) return schedule_switchovers();
  if (--missing_reply_count_ > 0) return;
  if (stage_ == Stage::kSwitching) return start_round(Stage::kFinalizing);
  for (const AttachmentId id : listed_ids_) unlink(get_list_path(id).c_str());
  set_stage(Stage::kAdmitting);
  attachment_->retry_delayed_writes();
}

// A write that the barrier has delayed then reaches admit_writes(), which starts another round.
void IncomingVolume::cancel_round() {
  set_stage(Stage::kAwaitingWrite);
  attachment_->fail_delayed_writes();
  for (const AttachmentId listed_id : listed_ids_) {
    post_task(registry_, listed_id, [id = id_](IncomingVolume* volume) {
      if (volume != nullptr) volume->handle_cancellation(id);
    });
  }
}

IncomingVolume::Reply IncomingVolume::make_reply() const {
  return attachment_->is_migration_aborted() ? Reply::kAborted : Reply::kDone;
}

void IncomingVolume::handle_request(Request request, Stage stage) {
  if (stage == Stage::kSwitching) {
    switchover_requests_[request.requester_id] = request;
    return update_state(connection_count_);
  }
  finalization_requests_.push_back(request);
  if (finalization_requests_.size() > 1) return;
  attachment_->finalize_migration(lifetime_.guard([this] {
    for (const Request waiting : std::exchange(finalization_requests_, {}))
      post_reply(registry_, waiting, make_reply());
  }));
}

void IncomingVolume::handle_cancellation(AttachmentId requester_id) {
  switchover_requests_.erase(requester_id);
  update_state(connection_count_);
}

}  // namespace remora
