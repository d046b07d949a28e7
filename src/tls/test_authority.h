#pragma once

#include "base/check.h"
#include "os/temporary_directory.h"
#include "tls/certificates.h"

namespace remora {

// A certificate authority in a temporary directory, for tests.
class TestAuthority {
 public:
  TestAuthority() { REMORA_CHECK(create_certificate_authority(files_).ok()); }

  TlsFiles issue(const CertificateRequest& request) const {
    return issue_certificate(files_, request, directory_.get_path(request.name + ".pem"),
                             directory_.get_path(request.name + ".key"))
        .value();
  }

 private:
  TemporaryDirectory directory_;
  AuthorityFiles files_{directory_.get_path("ca.pem"), directory_.get_path("ca.key")};
};

}  // namespace remora
