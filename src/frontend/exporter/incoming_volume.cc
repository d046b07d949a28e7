#include "frontend/exporter/incoming_volume.h"

namespace remora {

// The previous daemon may have delayed a mutation beyond the switchover.
IncomingVolume::IncomingVolume(Registry& registry, EventLoop& loop, AttachmentId id,
                               ExportContext& context, Callback<bool()> is_reserved)
    : registry_(registry),
      loop_(loop),
      id_(id),
      context_(context),
      is_reserved_(std::move(is_reserved)) {
  await_first_mutation();
}

// An export with pending requests ends only with the daemon, which must not admit their writes.
IncomingVolume::~IncomingVolume() {
  const std::scoped_lock lock(registry_.mutex_);
  registry_.volumes_.erase(id_);
}

void IncomingVolume::handle_preparation(const std::string& domain_uuid) {
  register_domain(domain_uuid);
  if (stage_ == Stage::kAdmitting) set_stage(Stage::kAwaitingWrite);
  await_first_mutation();
}

void IncomingVolume::handle_earlier_switchover(const std::string& domain_uuid) {
  register_domain(domain_uuid);
  set_stage(Stage::kRestarted);
}

bool IncomingVolume::admit_writes() {
  if (stage_ == Stage::kRestarted)
    set_stage(attachment_->is_migration_final() ? Stage::kAdmitting : Stage::kAwaitingWrite);
  if (stage_ == Stage::kAwaitingWrite)
    connection_count_ > 0 ? start_round(Stage::kSwitching) : attachment_->fail_delayed_writes();
  return stage_ == Stage::kAdmitting;
}

void IncomingVolume::update_state(size_t connection_count) {
  connection_count_ = connection_count;
  if (connection_count == 0 && stage_ == Stage::kSwitching) {
    await_first_mutation();
    cancel_round();
  }
  if (!context_.is_awaiting_switchover) {
    for (const Request request : std::exchange(switchover_requests_, {}))
      post_reply(registry_, request, is_aborted());
  }
  const bool has_guest =
      !switchover_requests_.empty() || (has_started_guest_ && connection_count > 0);
  if (std::exchange(has_started_guest_, has_guest) != has_guest)
    context_.device.handle_guest_event(has_guest ? GuestEvent::kStarted
                                                 : GuestEvent::kDisconnected);
}

void IncomingVolume::post_task(Registry& registry, Address address,
                               Callback<void(IncomingVolume*)> task) {
  address.loop->post([&registry, id = address.id, task = std::move(task)]() mutable {
    std::unique_lock lock(registry.mutex_);
    IncomingVolume* volume = registry.volumes_.contains(id) ? registry.volumes_.at(id) : nullptr;
    lock.unlock();
    task(volume);
  });
}

void IncomingVolume::post_reply(Registry& registry, Request request, bool is_aborted) {
  post_task(registry, request.requester,
            [round = request.round, is_aborted](IncomingVolume* volume) {
              if (volume != nullptr) volume->handle_reply(round, is_aborted);
            });
}

void IncomingVolume::register_domain(const std::string& domain_uuid) {
  const std::scoped_lock lock(registry_.mutex_);
  domain_uuid_ = domain_uuid;
  registry_.volumes_[id_] = this;
}

std::vector<IncomingVolume::Address> IncomingVolume::list_domain_volumes() const {
  std::vector<Address> addresses;
  const std::scoped_lock lock(registry_.mutex_);
  for (const auto& [id, volume] : registry_.volumes_) {
    if (volume->domain_uuid_ == domain_uuid_) addresses.push_back({&volume->loop_, id});
  }
  return addresses;
}

void IncomingVolume::await_first_mutation() {
  context_.on_first_mutation = [this] { handle_first_mutation(); };
}

// The NBD session announces a delayed mutation again when the barrier ends.
void IncomingVolume::handle_first_mutation() {
  constexpr Duration kRetryInterval = 1ms;
  if (!context_.must_delay_first_mutation()) {
    // After a restart, the other volumes may open later, so only admit_writes() can rule them out.
    if (stage_ == Stage::kAwaitingWrite && list_domain_volumes().size() > 1)
      start_round(Stage::kSwitching);
    return;
  }
  context_.update_barrier(has_watcher_barrier_, true);
  retry_timer_.start(kRetryInterval, [this] {
    await_first_mutation();
    context_.update_barrier(has_watcher_barrier_, false);
  });
}

void IncomingVolume::set_stage(Stage stage) {
  stage_ = stage;
  ++round_;
  context_.update_barrier(has_barrier_, stage == Stage::kSwitching || stage == Stage::kFinalizing);
}

// Includes this volume, so that all proceed in parallel.
void IncomingVolume::start_round(Stage stage) {
  const std::vector<Address> addresses = list_domain_volumes();
  if (stage == Stage::kSwitching && addresses.size() < 2) return set_stage(Stage::kAdmitting);
  set_stage(stage);
  missing_reply_count_ = addresses.size();
  const Request request{{&loop_, id_}, round_};
  for (const Address address : addresses) {
    post_task(registry_, address, [&registry = registry_, request, stage](IncomingVolume* volume) {
      volume != nullptr ? volume->handle_request(request, stage)
                        : post_reply(registry, request, /*is_aborted=*/false);
    });
  }
}

void IncomingVolume::handle_reply(uint64_t round, bool is_aborted) {
  if (round != round_) return;
  if (is_aborted) return cancel_round();
  if (--missing_reply_count_ > 0) return;
  if (stage_ == Stage::kSwitching) return start_round(Stage::kFinalizing);
  set_stage(Stage::kAdmitting);
  attachment_->retry_delayed_writes();
}

// A write that the barrier has delayed then reaches admit_writes(), which starts another round.
void IncomingVolume::cancel_round() {
  set_stage(Stage::kAwaitingWrite);
  attachment_->fail_delayed_writes();
  for (const Address address : list_domain_volumes()) {
    post_task(registry_, address, [id = id_](IncomingVolume* volume) {
      if (volume != nullptr) volume->handle_cancellation(id);
    });
  }
}

// The exports of the domain's earlier instances on this host outlive them by some seconds.
bool IncomingVolume::is_aborted() { return attachment_->is_migration_aborted() && is_reserved_(); }

void IncomingVolume::handle_request(Request request, Stage stage) {
  if (stage == Stage::kSwitching) {
    switchover_requests_.push_back(request);
    return update_state(connection_count_);
  }
  if (is_final_) return post_reply(registry_, request, /*is_aborted=*/false);
  finalization_requests_.push_back(request);
  if (finalization_requests_.size() > 1) return;
  attachment_->finalize_migration(lifetime_.guard([this] {
    is_final_ = attachment_->is_migration_final();
    for (const Request waiting : std::exchange(finalization_requests_, {}))
      post_reply(registry_, waiting, is_aborted());
  }));
}

void IncomingVolume::handle_cancellation(AttachmentId requester_id) {
  std::erase_if(switchover_requests_,
                [&](const Request& request) { return request.requester.id == requester_id; });
  update_state(connection_count_);
}

}  // namespace remora
