#include "tls/revocation_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <openssl/pem.h>
#include <openssl/sha.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/status_macros.h"
#include "os/files.h"
#include "tls/certificates.h"
#include "tls/openssl.h"

namespace remora {
namespace {

constexpr char kByteOrderMark[] = "\xEF\xBB\xBF";

bool is_key_id(std::string_view text) {
  return text.size() == size_t{2} * SHA256_DIGEST_LENGTH &&
         std::ranges::all_of(text, absl::ascii_isxdigit);
}

std::filesystem::path get_revoked_keys_path(const std::string& ca_path) {
  return std::filesystem::path(ca_path).replace_filename("revoked-keys");
}

absl::StatusOr<std::string> read_file_or_empty(const std::filesystem::path& path) {
  absl::StatusOr<std::string> text = read_file(path);
  if (absl::IsNotFound(text.status())) return std::string();
  return text;
}

absl::StatusOr<std::set<std::string>> parse_key_ids(const std::filesystem::path& path,
                                                    const std::string& text) {
  std::set<std::string> key_ids;
  for (const absl::string_view line :
       absl::StrSplit(absl::StripPrefix(text, kByteOrderMark), '\n')) {
    const std::string key_id =
        absl::AsciiStrToLower(absl::StripAsciiWhitespace(line.substr(0, line.find('#'))));
    if (!key_id.empty()) key_ids.insert(key_id);
  }
  // Any other text would match no key, and so revoke nothing.
  if (std::ranges::all_of(key_ids, is_key_id)) return key_ids;
  return absl::InvalidArgumentError(
      path.string() +
      " may contain only # comments and one key id of 64 hexadecimal digits in each line");
}

absl::Status make_revocation_error() {
  return absl::PermissionDeniedError("the peer's certificate is revoked");
}

}  // namespace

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
  if (revoked_key_ids_.contains(key_id)) return make_revocation_error();
  const auto entry = sockets_by_key_id_.emplace(key_id, socket);
  return Registration(nullptr, [self = shared_from_this(), entry](void* /*unused*/) {
    const std::scoped_lock erasure_lock(self->mutex_);
    self->sockets_by_key_id_.erase(entry);
  });
}

absl::StatusOr<std::set<std::string>> read_revoked_keys(const std::string& ca_path) {
  const std::filesystem::path path = get_revoked_keys_path(ca_path);
  REMORA_ASSIGN_OR_RETURN(const std::string text, read_file_or_empty(path));
  return parse_key_ids(path, text);
}

absl::Status add_revoked_keys(const std::string& ca_path, const std::set<std::string>& key_ids) {
  const std::filesystem::path path = get_revoked_keys_path(ca_path);
  REMORA_ASSIGN_OR_RETURN(std::string text, read_file_or_empty(path));
  REMORA_ASSIGN_OR_RETURN(const std::set<std::string> stored_ids, parse_key_ids(path, text));
  if (std::ranges::includes(stored_ids, key_ids)) return absl::OkStatus();
  if (!text.empty() && !text.ends_with('\n')) text += '\n';  // The last line may be a comment.
  for (const std::string& key_id : key_ids) {
    if (!stored_ids.contains(key_id)) text += key_id + '\n';
  }
  return replace_file(path, text, kCertificateMode);
}

absl::Status check_certificate_is_not_revoked(const std::string& ca_path,
                                              std::string_view certificate_pem) {
  REMORA_ASSIGN_OR_RETURN(const std::set<std::string> key_ids, read_revoked_keys(ca_path));
  const OpenSslPointer<BIO> input(
      BIO_new_mem_buf(certificate_pem.data(), static_cast<int>(certificate_pem.size())));
  const OpenSslPointer<X509> certificate(PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr));
  if (certificate == nullptr) {
    return absl::InvalidArgumentError("cannot parse the peer's certificate: " +
                                      consume_openssl_error());
  }
  return key_ids.contains(get_key_id(certificate.get())) ? make_revocation_error()
                                                         : absl::OkStatus();
}

absl::StatusOr<std::shared_ptr<RevocationList>> load_revocation_list(const std::string& ca_path) {
  REMORA_ASSIGN_OR_RETURN(const std::set<std::string> key_ids, read_revoked_keys(ca_path));
  auto revocations = std::make_shared<RevocationList>();
  for (const std::string& key_id : key_ids) revocations->revoke_key(key_id);
  revocations->mark_loaded();
  return revocations;
}

}  // namespace remora
