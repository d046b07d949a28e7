// A cluster's certificates: ECDSA P-256, with the name in CN and the role in OU.
#pragma once

#include <openssl/types.h>
#include <sys/types.h>

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "io/network.h"

namespace remora {

// Paths of PEM files.
struct TlsFiles {
  std::string ca_path;
  std::string certificate_path;
  std::string key_path;
};

struct AuthorityFiles {
  std::string certificate_path;  // During a rotation, it also holds the other authority.
  std::string key_path;
};

inline constexpr std::chrono::seconds kDefaultCertificateValidity = std::chrono::days(3653);
inline constexpr mode_t kKeyMode = 0600;
inline constexpr mode_t kCertificateMode = 0644;

struct CertificateRequest {
  std::string name;                 // Also the etcd user name. At most 64 bytes.
  PeerRole role = PeerRole::kNone;  // kNone for etcd's own certificates.
  // IP addresses and DNS names. Only etcd's certificates need them: its clients verify the address.
  std::vector<std::string> alternative_names{};
  std::chrono::seconds validity = kDefaultCertificateValidity;
  std::optional<uint64_t> serial_number{};  // Random by default.
};

struct CertificateInfo {
  PeerIdentity identity;
  std::string key_id;
  std::chrono::sys_seconds expiry;
  std::chrono::seconds validity{};  // As requested.
};

// These two create keys with mode 0600, make their files durable, and fail with kAlreadyExists
// instead of overwriting a file.
absl::Status create_certificate_authority(const AuthorityFiles& authority);
// The certificate authenticates both servers and clients.
absl::StatusOr<TlsFiles> issue_certificate(const AuthorityFiles& authority,
                                           const CertificateRequest& request,
                                           const std::string& certificate_path,
                                           const std::string& key_path);

absl::StatusOr<CertificateInfo> read_certificate(const std::string& certificate_path);
absl::StatusOr<uint64_t> read_serial_number(const std::string& certificate_path);
absl::StatusOr<std::chrono::sys_seconds> read_certificate_expiry(
    const std::string& certificate_path);

// The SHA-256 of the public key, in hexadecimal.
std::string get_key_id(const X509* certificate);
// An unknown or missing OU gives role kNone. Neither function verifies the certificate.
PeerIdentity get_certificate_identity(const X509* certificate);
absl::StatusOr<PeerIdentity> read_certificate_identity(const std::string& certificate_path);

}  // namespace remora
