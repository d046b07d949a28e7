#include "tls/certificates.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <ctime>

#include "base/check.h"
#include "base/status_macros.h"
#include "tls/credentials.h"

namespace remora {
namespace {

std::string get_subject_field(const X509* certificate, int field) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field, /*lastpos=*/-1);
  if (index < 0) return "";
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<size_t>(ASN1_STRING_length(value))};
}

absl::Status add_alternative_names(const Credentials& subject,
                                   const std::vector<std::string>& names) {
  const auto is_dns_character = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '.';
  };
  std::vector<std::string> entries;
  for (const std::string& name : names) {
    in6_addr address{};
    if (inet_pton(AF_INET, name.c_str(), &address) == 1 ||
        inet_pton(AF_INET6, name.c_str(), &address) == 1) {
      entries.push_back("IP:" + name);
    } else if (!name.empty() && std::ranges::all_of(name, is_dns_character)) {
      entries.push_back("DNS:" + name);
    } else {
      return absl::InvalidArgumentError(
          fmt::format("alternative name \"{}\" is neither an IP address nor a DNS name", name));
    }
  }
  if (!entries.empty()) add_extension(subject, NID_subject_alt_name, absl::StrJoin(entries, ","));
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<TlsFiles> issue_certificate(const AuthorityFiles& authority,
                                           const CertificateRequest& request,
                                           const std::string& certificate_path,
                                           const std::string& key_path) {
  const absl::StatusOr<Credentials> issuer = load_authority(authority);
  if (!issuer.ok()) return issuer.status();
  const Credentials subject = generate_credentials();
  if (request.role != PeerRole::kNone) {
    REMORA_CHECK(
        add_subject_field(subject, NID_organizationalUnitName, get_role_name(request.role)));
  }
  if (request.name.empty() || !add_subject_field(subject, NID_commonName, request.name)) {
    ERR_clear_error();
    return absl::InvalidArgumentError(fmt::format(
        "certificate name \"{}\" is not 1 to {} UTF-8 characters", request.name, ub_common_name));
  }
  add_extension(subject, NID_basic_constraints, "critical,CA:FALSE");
  add_extension(subject, NID_key_usage, "critical,digitalSignature");
  add_extension(subject, NID_ext_key_usage, "serverAuth,clientAuth");
  absl::Status status = add_alternative_names(subject, request.alternative_names);
  if (!status.ok()) return status;
  sign_certificate(subject.certificate.get(), *issuer, request.validity,
                   request.serial_number.value_or(draw_serial_number()));
  status = save_credentials(subject, certificate_path, key_path);
  if (!status.ok()) return status;
  return TlsFiles{authority.certificate_path, certificate_path, key_path};
}

absl::StatusOr<CertificateInfo> read_certificate(const std::string& certificate_path) {
  REMORA_ASSIGN_OR_RETURN(const auto certificate, load_certificate(certificate_path));
  std::tm start{};
  std::tm expiry{};
  if (ASN1_TIME_to_tm(X509_get0_notBefore(certificate.get()), &start) != 1 ||
      ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &expiry) != 1) {
    return make_load_error("certificate's validity", certificate_path);
  }
  return CertificateInfo{
      .identity = get_certificate_identity(certificate.get()),
      .key_id = get_key_id(certificate.get()),
      .expiry = std::chrono::sys_seconds(std::chrono::seconds(timegm(&expiry))),
      .validity = std::chrono::seconds(timegm(&expiry) - timegm(&start)) - kBackdating};
}

absl::StatusOr<std::chrono::sys_seconds> read_certificate_expiry(
    const std::string& certificate_path) {
  REMORA_ASSIGN_OR_RETURN(const CertificateInfo info, read_certificate(certificate_path));
  return info.expiry;
}

absl::StatusOr<uint64_t> read_serial_number(const std::string& certificate_path) {
  REMORA_ASSIGN_OR_RETURN(const auto certificate, load_certificate(certificate_path));
  uint64_t number = 0;
  if (ASN1_INTEGER_get_uint64(&number, X509_get0_serialNumber(certificate.get())) == 1)
    return number;
  return make_load_error("certificate's serial number", certificate_path);
}

std::string get_key_id(const X509* certificate) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  REMORA_CHECK(X509_pubkey_digest(certificate, EVP_sha256(), digest.data(), nullptr) == 1);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

PeerIdentity get_certificate_identity(const X509* certificate) {
  return {.name = get_subject_field(certificate, NID_commonName),
          .role = parse_role_name(get_subject_field(certificate, NID_organizationalUnitName))};
}

absl::StatusOr<PeerIdentity> read_certificate_identity(const std::string& certificate_path) {
  REMORA_ASSIGN_OR_RETURN(const auto certificate, load_certificate(certificate_path));
  return get_certificate_identity(certificate.get());
}

}  // namespace remora
