#include "tls/tls_context.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/status_macros.h"
#include "tls/traffic_key.h"

namespace remora {
namespace {

OpenSslPointer<SSL_CTX> create_openssl_context() {
  OpenSslPointer<SSL_CTX> owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  REMORA_CHECK(context != nullptr);
  REMORA_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  REMORA_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  // P-256 is as strong as the certificates and the cipher. Some systems prefer P-384, which makes a
  // handshake several times as expensive.
  REMORA_CHECK(SSL_CTX_set1_groups_list(context, "P-256:P-384") == 1);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // Every peer has the authority's certificate, and parsing it again would slow each handshake.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  // `Options = KTLS` in openssl.cnf would give the kernel the keys that our record layer uses, so
  // each nonce would encrypt two records.
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_KTLS);
  enable_key_capture(context);
  return owner;
}

}  // namespace

absl::StatusOr<TlsContext> TlsContext::load(TlsFiles files) {
  TlsContext context(std::move(files));
  REMORA_RETURN_IF_ERROR(context.load_files());
  return context;
}

TlsContext TlsContext::share_context() const {
  TlsContext result(files_);
  SSL_CTX_up_ref(context_.get());
  result.context_.reset(context_.get());
  result.loaded_times_ = loaded_times_;
  return result;
}

OpenSslPointer<SSL> TlsContext::create_connection() {
  if (read_modification_times() != loaded_times_) {
    const absl::Status status = load_files();
    if (status.ok()) {
      spdlog::info("reloaded the certificate {}", files_.certificate_path);
    } else if (status != reload_status_) {
      spdlog::warn("keeping the previous certificate: {}", std::string(status.message()));
    }
    reload_status_ = status;
  }
  return OpenSslPointer<SSL>(SSL_new(context_.get()));
}

TlsContext::ModificationTimes TlsContext::read_modification_times() const {
  std::error_code ignored;  // load_files() reports a missing file.
  return {std::filesystem::last_write_time(files_.ca_path, ignored),
          std::filesystem::last_write_time(files_.certificate_path, ignored),
          std::filesystem::last_write_time(files_.key_path, ignored)};
}

absl::Status TlsContext::load_files() {
  const ModificationTimes times = read_modification_times();
  OpenSslPointer<SSL_CTX> context = create_openssl_context();
  if (SSL_CTX_load_verify_file(context.get(), files_.ca_path.c_str()) != 1) {
    return make_load_error("certificate authority", files_.ca_path);
  }
  if (SSL_CTX_use_certificate_chain_file(context.get(), files_.certificate_path.c_str()) != 1) {
    return make_load_error("certificate", files_.certificate_path);
  }
  if (X509_cmp_current_time(X509_get0_notAfter(SSL_CTX_get0_certificate(context.get()))) <= 0) {
    return absl::FailedPreconditionError(fmt::format(
        "the certificate {} has expired; replace it with one from `remora cluster renew`",
        files_.certificate_path));
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), files_.key_path.c_str(), SSL_FILETYPE_PEM) != 1) {
    return make_load_error("private key", files_.key_path);
  }
  context_ = std::move(context);
  loaded_times_ = times;
  return absl::OkStatus();
}

}  // namespace remora
