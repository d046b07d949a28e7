#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <filesystem>

#include "tls/certificates.h"
#include "tls/openssl.h"

namespace remora {

// The settings and certificates of new TLS connections. It follows changes of its files, so a
// renewal needs no restart. Established connections are unaffected.
// Thread ownership: one thread at a time.
class TlsContext {
 public:
  // Fails, naming the file, unless `files` hold an unexpired certificate, its key and an authority.
  static absl::StatusOr<TlsContext> load(TlsFiles files);

  // Returns a context for another thread.
  TlsContext share_context() const;
  // Reloads the files if one has changed. While that fails, the previous ones stay in use.
  OpenSslPointer<SSL> create_connection();

 private:
  using ModificationTimes = std::array<std::filesystem::file_time_type, 3>;

  explicit TlsContext(TlsFiles files) : files_(std::move(files)) {}

  ModificationTimes read_modification_times() const;
  absl::Status load_files();

  TlsFiles files_;
  OpenSslPointer<SSL_CTX> context_;
  ModificationTimes loaded_times_;
  absl::Status reload_status_;
};

}  // namespace remora
