// Fixtures for the tests of the reactor and of the libraries that use it.
#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "base/check.h"
#include "base/status_macros.h"
#include "os/temporary_directory.h"
#include "reactor/certificates.h"
#include "reactor/file_disk.h"
#include "reactor/reactor.h"
#include "reactor/ring_disk.h"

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

inline absl::StatusOr<std::unique_ptr<Disk>> open_disk(Reactor& reactor, const std::string& path,
                                                       uint64_t size_bytes) {
  REMORA_ASSIGN_OR_RETURN(auto file, open_disk_file(path, size_bytes, Allocation::kSparse, {}));
  return RingDisk::create(reactor, std::move(file), path, size_bytes);
}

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
