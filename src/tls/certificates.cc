#include "tls/certificates.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <arpa/inet.h>
#include <fcntl.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>

#include <algorithm>
#include <ctime>

#include "base/check.h"
#include "base/status_macros.h"
#include "os/durable_file.h"
#include "os/system_error.h"
#include "tls/openssl.h"

namespace remora {
namespace {

// A certificate is valid at once on a host whose clock is behind.
constexpr int kBackdatingDays = 1;
constexpr mode_t kKeyMode = 0600;
constexpr mode_t kCertificateMode = 0644;

struct Credentials {
  OpenSslPointer<X509> certificate;
  OpenSslPointer<EVP_PKEY> key;
};

uint64_t draw_serial_number() {
  uint64_t number = 0;
  REMORA_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&number), sizeof number) == 1);
  return number;
}

// Returns a new key and its certificate, which has no subject, issuer, validity or signature yet.
Credentials generate_credentials() {
  Credentials credentials{OpenSslPointer<X509>(X509_new()),
                          OpenSslPointer<EVP_PKEY>(EVP_EC_gen("P-256"))};
  X509* certificate = credentials.certificate.get();
  REMORA_CHECK(certificate != nullptr && credentials.key != nullptr);
  X509_set_version(certificate, X509_VERSION_3);
  REMORA_CHECK(X509_set_pubkey(certificate, credentials.key.get()) == 1);
  return credentials;
}

bool add_subject_field(const Credentials& subject, int field, std::string_view value) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(subject.certificate.get()), field,
                                    MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(value.data()),
                                    static_cast<int>(value.size()), /*loc=*/-1, /*set=*/0) == 1;
}

std::string get_subject_field(const X509* certificate, int field) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field, /*lastpos=*/-1);
  if (index < 0) return "";
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<size_t>(ASN1_STRING_length(value))};
}

void add_extension(const Credentials& subject, int type, const std::string& value) {
  const OpenSslPointer<X509_EXTENSION> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, type, value.c_str()));
  REMORA_CHECK(extension != nullptr);
  REMORA_CHECK(X509_add_ext(subject.certificate.get(), extension.get(), /*loc=*/-1) == 1);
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

void sign_certificate(X509* certificate, const Credentials& issuer, std::chrono::seconds validity) {
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), draw_serial_number());
  X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatingDays, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), 0, validity.count(), nullptr);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get()));
  REMORA_CHECK(X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0);
}

// `write_pem` takes a BIO and returns 1 on success.
template <class WritePem>
absl::Status create_pem_file(const std::string& path, mode_t mode, WritePem write_pem) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  // The umask must not hide a certificate, which is copied to machines with its mode.
  if (!file.is_open() || fchmod(file.get(), mode) != 0) {
    return make_errno_status("cannot create {}", path);
  }
  const OpenSslPointer<BIO> bio(BIO_new_fd(file.get(), BIO_NOCLOSE));
  absl::Status status = write_pem(bio.get()) == 1 ? sync_file_and_directory(file, path)
                                                  : make_errno_status("cannot write {}", path);
  if (!status.ok()) unlink(path.c_str());
  return status;
}

absl::Status create_certificate_file(const std::string& path, X509* certificate) {
  return create_pem_file(path, kCertificateMode,
                         [&](BIO* bio) { return PEM_write_bio_X509(bio, certificate); });
}

// Creates both files or neither.
absl::Status save_credentials(const Credentials& credentials, const std::string& certificate_path,
                              const std::string& key_path) {
  absl::Status status = create_pem_file(key_path, kKeyMode, [&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, credentials.key.get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  });
  if (!status.ok()) return status;
  status = create_certificate_file(certificate_path, credentials.certificate.get());
  if (!status.ok()) unlink(key_path.c_str());
  return status;
}

// `read_pem` is one of OpenSSL's PEM_read_bio functions. Returns null on failure.
template <class T>
OpenSslPointer<T> read_pem_file(const std::string& path,
                                T* (*read_pem)(BIO*, T**, pem_password_cb*, void*)) {
  const OpenSslPointer<BIO> bio(BIO_new_file(path.c_str(), "r"));
  if (bio == nullptr) return nullptr;
  return OpenSslPointer<T>(read_pem(bio.get(), nullptr, nullptr, nullptr));
}

absl::StatusOr<OpenSslPointer<X509>> load_certificate(const std::string& path) {
  OpenSslPointer<X509> certificate = read_pem_file(path, PEM_read_bio_X509);
  if (certificate == nullptr) return make_load_error("certificate", path);
  return certificate;
}

absl::StatusOr<Credentials> load_authority(const AuthorityFiles& files) {
  Credentials authority;
  authority.certificate = read_pem_file(files.certificate_path, PEM_read_bio_X509);
  if (authority.certificate == nullptr) {
    return make_load_error("certificate authority", files.certificate_path);
  }
  authority.key = read_pem_file(files.key_path, PEM_read_bio_PrivateKey);
  if (authority.key == nullptr ||
      X509_check_private_key(authority.certificate.get(), authority.key.get()) != 1) {
    return make_load_error("certificate authority's private key", files.key_path);
  }
  return authority;
}

}  // namespace

absl::Status create_certificate_authority(const AuthorityFiles& authority) {
  const Credentials credentials = generate_credentials();
  // With a unique name, another cluster's certificate fails as such, not as a bad signature.
  REMORA_CHECK(add_subject_field(credentials, NID_commonName,
                                 fmt::format("remora cluster {:016x}", draw_serial_number())));
  add_extension(credentials, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(credentials, NID_key_usage, "critical,keyCertSign,cRLSign");
  sign_certificate(credentials.certificate.get(), credentials, kDefaultCertificateValidity);
  return save_credentials(credentials, authority.certificate_path, authority.key_path);
}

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
  sign_certificate(subject.certificate.get(), *issuer, request.validity);
  status = save_credentials(subject, certificate_path, key_path);
  if (!status.ok()) return status;
  return TlsFiles{authority.certificate_path, certificate_path, key_path};
}

absl::Status renew_certificate(const AuthorityFiles& authority, const std::string& certificate_path,
                               std::chrono::seconds validity) {
  REMORA_ASSIGN_OR_RETURN(const Credentials issuer, load_authority(authority));
  REMORA_ASSIGN_OR_RETURN(const auto certificate, load_certificate(certificate_path));
  if (X509_verify(certificate.get(), issuer.key.get()) != 1) {
    ERR_clear_error();
    return absl::InvalidArgumentError(fmt::format("{} was not issued by the authority in {}",
                                                  certificate_path, authority.certificate_path));
  }
  sign_certificate(certificate.get(), issuer, validity);
  const std::string temporary_path = certificate_path + ".new";
  unlink(temporary_path.c_str());  // An interrupted renewal may have left it.
  REMORA_RETURN_IF_ERROR(create_certificate_file(temporary_path, certificate.get()));
  return rename_durably(temporary_path, certificate_path);
}

absl::StatusOr<std::chrono::sys_seconds> read_certificate_expiry(
    const std::string& certificate_path) {
  REMORA_ASSIGN_OR_RETURN(const auto certificate, load_certificate(certificate_path));
  std::tm expiry{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &expiry) != 1) {
    return make_load_error("certificate's expiry", certificate_path);
  }
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&expiry)));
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
