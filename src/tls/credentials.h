// Certificates and keys in memory. Only the files of this directory use them.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <string>
#include <vector>

#include "tls/certificates.h"
#include "tls/openssl.h"

namespace remora {

// A certificate is valid at once on a host whose clock is behind.
inline constexpr std::chrono::seconds kBackdating = std::chrono::days(1);

struct Credentials {
  OpenSslPointer<X509> certificate;
  OpenSslPointer<EVP_PKEY> key;
};

uint64_t draw_serial_number();
// Returns a new key and its certificate, which has no subject, issuer, validity or signature yet.
Credentials generate_credentials();
bool add_subject_field(const Credentials& subject, int field, std::string_view value);
void add_extension(const Credentials& subject, int type, const std::string& value);
void sign_certificate(X509* certificate, const Credentials& issuer, std::chrono::seconds validity,
                      uint64_t serial_number);

// Creates both files or neither.
absl::Status save_credentials(const Credentials& credentials, const std::string& certificate_path,
                              const std::string& key_path);
// Returns the file's first certificate.
absl::StatusOr<OpenSslPointer<X509>> load_certificate(const std::string& path);
absl::StatusOr<std::vector<OpenSslPointer<X509>>> load_trusted_certificates(
    const std::string& ca_path);
// Selects the certificate that matches the key.
absl::StatusOr<Credentials> load_authority(const AuthorityFiles& files);

}  // namespace remora
