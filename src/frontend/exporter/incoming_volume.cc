#include "frontend/exporter/incoming_volume.h"

namespace remora {

// The previous daemon may have delayed a mutation beyond the switchover.
IncomingVolume::IncomingVolume(Registry& registry, EventLoop& loop, AttachmentId id,
                               ExportContext& context)
    : registry_(registry), loop_(loop), id_(id), context_(context) {
  await_first_mutation();
}

IncomingVolume::~IncomingVolume() {
  for (const Address requester : requesters_) post_reply(registry_, requester);
  const std::scoped_lock lock(registry_.mutex_);
  registry_.volumes_.erase(id_);
}

void IncomingVolume::set_domain_uuid(const std::string& uuid) {
  const std::scoped_lock lock(registry_.mutex_);
  domain_uuid_ = uuid;
  registry_.volumes_[id_] = this;
  await_first_mutation();
}

void IncomingVolume::update_state(size_t connection_count) {
  connection_count_ = connection_count;
  if (connection_count == 0 && missing_reply_count_ > 0) cancel_requests();
  if (!context_.is_awaiting_switchover) {
    for (const Address requester : std::exchange(requesters_, {})) post_reply(registry_, requester);
  }
  const bool has_guest = !requesters_.empty() || (has_started_guest_ && connection_count > 0);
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

void IncomingVolume::post_reply(Registry& registry, Address requester) {
  post_task(registry, requester, [](IncomingVolume* volume) {
    if (volume != nullptr)
      volume->context_.update_barrier(volume->has_barrier_, --volume->missing_reply_count_ > 0);
  });
}

void IncomingVolume::await_first_mutation() {
  context_.on_first_mutation = [this] { handle_first_mutation(); };
}

// The NBD session announces a delayed mutation again when the barrier ends.
void IncomingVolume::handle_first_mutation() {
  constexpr Duration kRetryInterval = 1ms;
  if (!context_.must_delay_first_mutation()) return request_switchovers();
  context_.update_barrier(has_watcher_barrier_, true);
  retry_timer_.start(kRetryInterval, [this] {
    await_first_mutation();
    context_.update_barrier(has_watcher_barrier_, false);
  });
}

// Includes this volume, so that the switchovers run in parallel.
void IncomingVolume::request_switchovers() {
  std::vector<Address> addresses;
  {
    const std::scoped_lock lock(registry_.mutex_);
    for (const auto& [id, volume] : registry_.volumes_) {
      if (volume->domain_uuid_ == domain_uuid_) addresses.push_back({&volume->loop_, id});
    }
  }
  if (addresses.size() < 2) return;
  missing_reply_count_ += addresses.size();
  requested_volumes_ = addresses;
  context_.update_barrier(has_barrier_, true);
  for (const Address address : addresses) {
    post_task(registry_, address,
              [&registry = registry_, requester = Address{&loop_, id_}](IncomingVolume* volume) {
                volume != nullptr ? volume->handle_request(requester)
                                  : post_reply(registry, requester);
              });
  }
}

void IncomingVolume::cancel_requests() {
  await_first_mutation();
  for (const Address address : std::exchange(requested_volumes_, {})) {
    post_task(registry_, address, [requester = Address{&loop_, id_}](IncomingVolume* volume) {
      if (volume != nullptr) volume->handle_cancellation(requester);
    });
  }
}

void IncomingVolume::handle_cancellation(Address requester) {
  for (size_t count = std::erase(requesters_, requester); count > 0; --count)
    post_reply(registry_, requester);
  update_state(connection_count_);
}

void IncomingVolume::handle_request(Address requester) {
  requesters_.push_back(requester);
  update_state(connection_count_);
}

}  // namespace remora
