#include "tls/revocation_list.h"

#include <sys/socket.h>

namespace remora {

void RevocationList::revoke_key(const std::string& key_id) {
  const std::scoped_lock lock(mutex_);
  revoked_key_ids_.insert(key_id);
  for (auto [entry, end] = sockets_by_key_id_.equal_range(key_id); entry != end; ++entry) {
    shutdown(entry->second, SHUT_RDWR);
  }
}

bool RevocationList::is_revoked(const std::string& key_id) const {
  const std::scoped_lock lock(mutex_);
  return revoked_key_ids_.contains(key_id);
}

absl::StatusOr<RevocationList::Registration> RevocationList::register_socket(
    const std::string& key_id, int socket) {
  const std::scoped_lock lock(mutex_);
  if (revoked_key_ids_.contains(key_id)) {
    return absl::PermissionDeniedError("the peer's certificate is revoked");
  }
  const auto entry = sockets_by_key_id_.emplace(key_id, socket);
  return Registration(nullptr, [self = shared_from_this(), entry](void* /*unused*/) {
    const std::scoped_lock erasure_lock(self->mutex_);
    self->sockets_by_key_id_.erase(entry);
  });
}

}  // namespace remora
