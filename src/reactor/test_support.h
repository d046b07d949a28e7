// Fixtures for the tests of the reactor and of the libraries that use it.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <functional>

#include "base/check.h"
#include "reactor/certificates.h"
#include "reactor/reactor.h"

namespace remora {

class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::string& parent = testing::TempDir())
      : path_(parent + "/remora-XXXXXX") {
    REMORA_CHECK(mkdtemp(path_.data()) != nullptr);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  std::string get_path(const std::string& name) const { return path_ + "/" + name; }

 private:
  std::string path_;
};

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
