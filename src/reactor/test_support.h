// Fixtures for the tests of the reactor and of the libraries that use it.
#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "base/check.h"
#include "os/temporary_directory.h"
#include "reactor/certificates.h"
#include "reactor/reactor.h"

namespace remora {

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

inline void run_for(Reactor& reactor, Duration duration) {
  Timer timer(reactor);
  timer.start(duration, [&] { reactor.stop(); });
  reactor.run();
}

// Returns false if `condition` does not hold within a minute.
[[nodiscard]] inline bool run_until(Reactor& reactor, const std::function<bool()>& condition) {
  const Instant deadline = reactor.get_time() + 60s;
  while (!condition()) {
    if (reactor.get_time() > deadline) return false;
    run_for(reactor, 1ms);
  }
  return true;
}

}  // namespace remora
