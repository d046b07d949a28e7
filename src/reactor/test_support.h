// Fixtures for the tests of the reactor and of the libraries that use it.
#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "reactor/reactor.h"

namespace remora {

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
