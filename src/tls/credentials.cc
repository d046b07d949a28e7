#include "tls/credentials.h"

#include <fcntl.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>

#include <ctime>

#include "base/check.h"
#include "base/status_macros.h"
#include "os/durable_file.h"
#include "os/system_error.h"

namespace remora {
namespace {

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

// `read_pem` is one of OpenSSL's PEM_read_bio functions. Returns null on failure.
template <class T>
OpenSslPointer<T> read_pem_file(const std::string& path,
                                T* (*read_pem)(BIO*, T**, pem_password_cb*, void*)) {
  const OpenSslPointer<BIO> bio(BIO_new_file(path.c_str(), "r"));
  if (bio == nullptr) return nullptr;
  return OpenSslPointer<T>(read_pem(bio.get(), nullptr, nullptr, nullptr));
}

}  // namespace

uint64_t draw_serial_number() {
  uint64_t number = 0;
  REMORA_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&number), sizeof number) == 1);
  return number;
}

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

void add_extension(const Credentials& subject, int type, const std::string& value) {
  const OpenSslPointer<X509_EXTENSION> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, type, value.c_str()));
  REMORA_CHECK(extension != nullptr);
  REMORA_CHECK(X509_add_ext(subject.certificate.get(), extension.get(), /*loc=*/-1) == 1);
}

void sign_certificate(X509* certificate, const Credentials& issuer, std::chrono::seconds validity,
                      uint64_t serial_number) {
  std::time_t now = std::time(nullptr);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number);
  X509_time_adj_ex(X509_getm_notBefore(certificate), 0, -kBackdating.count(), &now);
  X509_time_adj_ex(X509_getm_notAfter(certificate), 0, validity.count(), &now);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get()));
  REMORA_CHECK(X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0);
}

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

absl::StatusOr<OpenSslPointer<X509>> load_certificate(const std::string& path) {
  OpenSslPointer<X509> certificate = read_pem_file(path, PEM_read_bio_X509);
  if (certificate == nullptr) return make_load_error("certificate", path);
  return certificate;
}

absl::StatusOr<std::vector<OpenSslPointer<X509>>> load_trusted_certificates(
    const std::string& ca_path) {
  std::vector<OpenSslPointer<X509>> certificates;
  if (const OpenSslPointer<BIO> bio(BIO_new_file(ca_path.c_str(), "r")); bio != nullptr) {
    while (X509* certificate = PEM_read_bio_X509(bio.get(), nullptr, nullptr, nullptr)) {
      certificates.emplace_back(certificate);
    }
  }
  if (certificates.empty()) return make_load_error("certificate authority", ca_path);
  ERR_clear_error();  // The end of the file.
  return certificates;
}

absl::StatusOr<Credentials> load_authority(const AuthorityFiles& files) {
  REMORA_ASSIGN_OR_RETURN(auto certificates, load_trusted_certificates(files.certificate_path));
  OpenSslPointer<EVP_PKEY> key = read_pem_file(files.key_path, PEM_read_bio_PrivateKey);
  for (OpenSslPointer<X509>& certificate : certificates) {
    if (key != nullptr && EVP_PKEY_eq(X509_get0_pubkey(certificate.get()), key.get()) == 1) {
      return Credentials{std::move(certificate), std::move(key)};
    }
  }
  return make_load_error("certificate authority's private key", files.key_path);
}

}  // namespace remora
