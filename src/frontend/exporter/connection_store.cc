#include "frontend/exporter/connection_store.h"

#include "base/status_macros.h"

namespace remora {
namespace {

constexpr SharedState::Format kFormat{"remora-connections", /*version=*/1,
                                      sizeof(ConnectionStore::Coordination)};

}  // namespace

absl::StatusOr<std::unique_ptr<ConnectionStore>> ConnectionStore::create() {
  REMORA_ASSIGN_OR_RETURN(SharedState state, SharedState::create(kFormat));
  auto store = std::make_unique<ConnectionStore>(std::move(state));
  store->get_coordination().daemon_mutex.initialize();
  store->get_coordination().owner_mutex.initialize();
  return store;
}

absl::StatusOr<std::unique_ptr<ConnectionStore>> ConnectionStore::open(SharedDescriptor handle) {
  REMORA_ASSIGN_OR_RETURN(SharedState state, SharedState::open(kFormat, std::move(handle)));
  return std::make_unique<ConnectionStore>(std::move(state));
}

absl::StatusOr<std::vector<vhost::ConnectionRecord::Pointer>> ConnectionStore::load_connections() {
  const std::scoped_lock lock(state_.get_mutex());
  DescriptorMap& handles = state_.get_descriptors();
  REMORA_RETURN_IF_ERROR(handles.load_entries());
  std::vector<vhost::ConnectionRecord::Pointer> records;
  for (const auto& [key, handle] : DescriptorMap::Entries(handles.get_entries())) {
    auto record = vhost::ConnectionRecord::open(handle);
    if (absl::IsNotFound(record.status())) {
      handles.erase_descriptor(key);
      continue;
    }
    REMORA_RETURN_IF_ERROR(record.status());
    remove_on_close(key, **record);
    records.push_back(*std::move(record));
  }
  return records;
}

absl::Status ConnectionStore::add_connection(AttachmentId id, vhost::ConnectionRecord& record) {
  on_addition_();
  record.set_attachment_id(id);
  const std::scoped_lock lock(state_.get_mutex());
  DescriptorMap& handles = state_.get_descriptors();
  const uint64_t key =
      handles.get_entries().empty() ? 0 : handles.get_entries().rbegin()->first + 1;
  REMORA_RETURN_IF_ERROR(handles.set_descriptor(key, record.get_handle()));
  remove_on_close(key, record);
  return absl::OkStatus();
}

void ConnectionStore::remove_on_close(uint64_t key, vhost::ConnectionRecord& record) {
  record.set_close_listener([this, key] {
    const std::scoped_lock lock(state_.get_mutex());
    state_.get_descriptors().erase_descriptor(key);
  });
}

}  // namespace remora
