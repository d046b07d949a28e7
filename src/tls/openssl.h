// Ownership of OpenSSL's objects, and its errors.
#pragma once

#include <absl/status/status.h>
#include <openssl/ssl.h>

#include <memory>
#include <string>

namespace remora {

struct OpenSslDeleter {
  void operator()(ASN1_STRING* value) const { ASN1_STRING_free(value); }
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(SSL* ssl) const { SSL_free(ssl); }
  void operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_CRL* list) const { X509_CRL_free(list); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
};

template <class T>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter>;

// Empties this thread's error queue, and describes its first error.
std::string consume_openssl_error();
// Reports that OpenSSL failed to load the `description` in file `path`.
absl::Status make_load_error(std::string_view description, const std::string& path);

}  // namespace remora
