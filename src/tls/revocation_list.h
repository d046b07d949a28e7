#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

namespace remora {

// The keys that a daemon refuses, and its open connections by the peer's key. A key id is the
// result of get_key_id(). No request pays for a check, because a revocation closes the key's
// connections. Thread-safe. It must be owned by a shared_ptr.
class RevocationList : public std::enable_shared_from_this<RevocationList> {
 public:
  // Must be destroyed before its socket is closed.
  using Registration = std::shared_ptr<void>;

  // Shuts down the key's sockets. A revocation lasts as long as this object.
  void revoke_key(const std::string& key_id);
  bool is_revoked(const std::string& key_id) const;
  // Fails if the key is revoked.
  absl::StatusOr<Registration> register_socket(const std::string& key_id, int socket);

  // Until this call the list is incomplete, so incoming connections must be refused.
  void mark_loaded() { is_loaded_ = true; }
  bool is_loaded() const { return is_loaded_; }

 private:
  mutable std::mutex mutex_;
  std::set<std::string> revoked_key_ids_;
  std::multimap<std::string, int> sockets_by_key_id_;
  std::atomic<bool> is_loaded_ = false;
};

// Commands cannot read etcd, so they refuse the key ids in a file beside the authority's
// certificate `ca_path`. A missing file is an empty set.
absl::StatusOr<std::set<std::string>> read_revoked_keys(const std::string& ca_path);
// Never removes a key id, and writes nothing if the file has all of `key_ids`.
absl::Status add_revoked_keys(const std::string& ca_path, const std::set<std::string>& key_ids);
// Fails if that file has the key of `certificate_pem`, or if either cannot be read.
absl::Status check_certificate_is_not_revoked(const std::string& ca_path,
                                              std::string_view certificate_pem);
// Returns a loaded list of the keys in that file.
absl::StatusOr<std::shared_ptr<RevocationList>> load_revocation_list(const std::string& ca_path);

}  // namespace remora
