// Changes of a certificate authority. Each file is replaced atomically and durably.
#pragma once

#include <set>
#include <string>

#include "tls/certificates.h"

namespace remora {

// Extends the authority's certificate. Its key stays, so issued certificates remain valid.
absl::Status renew_authority(const AuthorityFiles& authority);
// Creates a second authority with the same common name, and adds it to the certificate file.
absl::Status add_next_authority(const AuthorityFiles& authority, const std::string& next_key_path);
// Writes the certificate of the authority's key, without that of any other authority.
absl::Status write_authority_certificate(const AuthorityFiles& authority, const std::string& path);
// Writes an X.509 certificate revocation list.
absl::Status write_crl(const AuthorityFiles& authority, const std::set<uint64_t>& serial_numbers,
                       const std::string& path);

absl::StatusOr<size_t> count_authorities(const std::string& ca_path);
// Fails unless an authority in `ca_path` has signed the certificate, which may have expired.
absl::Status check_issuer(const std::string& ca_path, const std::string& certificate_path);

}  // namespace remora
