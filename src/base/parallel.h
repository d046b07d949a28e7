#pragma once

#include <iterator>
#include <memory>

#include "base/callback.h"

namespace remora {

// Calls start(item, finish) for every item, and `done` once every `finish` has been called. If
// `items` is empty, `done` runs inside this call.
template <class Range, class Function>
void run_in_parallel(Range&& items, const Function& start, Callback<void()> done) {
  struct State {
    std::ptrdiff_t remaining_count;
    Callback<void()> done;
  };
  auto finish = [state = std::make_shared<State>(State{std::ssize(items) + 1, std::move(done)})] {
    if (--state->remaining_count == 0) state->done();
  };
  for (auto& item : items) start(item, finish);
  finish();
}

}  // namespace remora
