#include "tls/authority.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>

#include "base/check.h"
#include "base/status_macros.h"
#include "os/files.h"
#include "tls/credentials.h"

namespace remora {
namespace {

// `write_pem` is one of OpenSSL's PEM_write_bio functions.
template <class WritePem, class... Arguments>
std::string encode_pem(WritePem write_pem, Arguments... arguments) {
  const OpenSslPointer<BIO> bio(BIO_new(BIO_s_mem()));
  REMORA_CHECK(write_pem(bio.get(), arguments...) == 1);
  char* data = nullptr;
  const auto size_bytes = static_cast<size_t>(BIO_get_mem_data(bio.get(), &data));
  return {data, size_bytes};
}

std::string encode_certificate(const OpenSslPointer<X509>& certificate) {
  return encode_pem(PEM_write_bio_X509, certificate.get());
}

Credentials generate_authority(const std::string& name) {
  Credentials credentials = generate_credentials();
  REMORA_CHECK(add_subject_field(credentials, NID_commonName, name));
  // A verifier finds the issuer by its subject, so two authorities of one cluster must differ in
  // it.
  REMORA_CHECK(
      add_subject_field(credentials, NID_serialNumber, std::to_string(draw_serial_number())));
  add_extension(credentials, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(credentials, NID_key_usage, "critical,keyCertSign,cRLSign");
  sign_certificate(credentials.certificate.get(), credentials, kDefaultCertificateValidity,
                   draw_serial_number());
  return credentials;
}

}  // namespace

absl::Status create_certificate_authority(const AuthorityFiles& authority) {
  return save_credentials(
      generate_authority(fmt::format("remora cluster {:016x}", draw_serial_number())),
      authority.certificate_path, authority.key_path);
}

absl::Status renew_authority(const AuthorityFiles& authority) {
  REMORA_ASSIGN_OR_RETURN(const Credentials issuer, load_authority(authority));
  REMORA_ASSIGN_OR_RETURN(const auto certificates,
                          load_trusted_certificates(authority.certificate_path));
  std::string content;
  for (const OpenSslPointer<X509>& certificate : certificates) {
    if (X509_cmp(certificate.get(), issuer.certificate.get()) == 0) {
      sign_certificate(certificate.get(), issuer, kDefaultCertificateValidity,
                       draw_serial_number());
    }
    content += encode_certificate(certificate);
  }
  return replace_file(authority.certificate_path, content, kCertificateMode);
}

absl::Status add_next_authority(const AuthorityFiles& authority, const std::string& next_key_path) {
  REMORA_ASSIGN_OR_RETURN(const Credentials current, load_authority(authority));
  const Credentials next =
      generate_authority(get_certificate_identity(current.certificate.get()).name);
  REMORA_RETURN_IF_ERROR(
      replace_file(authority.certificate_path,
                   encode_certificate(current.certificate) + encode_certificate(next.certificate),
                   kCertificateMode));
  return replace_file(
      next_key_path,
      encode_pem(PEM_write_bio_PrivateKey, next.key.get(), nullptr, nullptr, 0, nullptr, nullptr),
      kKeyMode);
}

absl::Status write_authority_certificate(const AuthorityFiles& authority, const std::string& path) {
  REMORA_ASSIGN_OR_RETURN(const Credentials issuer, load_authority(authority));
  return replace_file(path, encode_certificate(issuer.certificate), kCertificateMode);
}

absl::Status write_crl(const AuthorityFiles& authority, const std::set<uint64_t>& serial_numbers,
                       const std::string& path) {
  REMORA_ASSIGN_OR_RETURN(const Credentials issuer, load_authority(authority));
  const OpenSslPointer<X509_CRL> list(X509_CRL_new());
  const OpenSslPointer<ASN1_TIME> now(X509_gmtime_adj(nullptr, 0));
  const OpenSslPointer<ASN1_INTEGER> number(ASN1_INTEGER_new());
  X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(issuer.certificate.get()));
  X509_CRL_set1_lastUpdate(list.get(), now.get());
  for (const uint64_t serial_number : serial_numbers) {
    X509_REVOKED* entry = X509_REVOKED_new();
    ASN1_INTEGER_set_uint64(number.get(), serial_number);
    X509_REVOKED_set_serialNumber(entry, number.get());
    X509_REVOKED_set_revocationDate(entry, now.get());
    REMORA_CHECK(X509_CRL_add0_revoked(list.get(), entry) == 1);
  }
  REMORA_CHECK(X509_CRL_sign(list.get(), issuer.key.get(), EVP_sha256()) > 0);
  return replace_file(path, encode_pem(PEM_write_bio_X509_CRL, list.get()), kCertificateMode);
}

absl::StatusOr<size_t> count_authorities(const std::string& ca_path) {
  REMORA_ASSIGN_OR_RETURN(const auto authorities, load_trusted_certificates(ca_path));
  return authorities.size();
}

absl::Status check_issuer(const std::string& ca_path, const std::string& certificate_path) {
  REMORA_ASSIGN_OR_RETURN(const auto authorities, load_trusted_certificates(ca_path));
  REMORA_ASSIGN_OR_RETURN(const auto certificate, load_certificate(certificate_path));
  const bool has_issuer = std::ranges::any_of(authorities, [&](const auto& authority) {
    return X509_verify(certificate.get(), X509_get0_pubkey(authority.get())) == 1;
  });
  ERR_clear_error();
  if (has_issuer) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} was not issued by an authority in {}", certificate_path, ca_path));
}

}  // namespace remora
