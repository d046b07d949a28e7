// Composition of the callbacks of a multi-step command.
#pragma once

#include <iterator>
#include <memory>
#include <utility>

#include "base/callback.h"

namespace remora::placement {

// Returns a callback for a StatusOr. It passes an error to `done`, and otherwise calls
// function(value, done).
template <class Done, class Function>
auto on_success(Done done, Function function) {
  return [done = std::move(done), function = std::move(function)](auto result) mutable {
    if (!result.ok()) return done(result.status());
    function(*std::move(result), std::move(done));
  };
}

// Calls start(item, finish) for every item, and `done` once every `finish` has been called. If
// `items` is empty, `done` runs inside this call.
template <class Range, class Function>
void run_in_parallel(Range&& items, Function start, Callback<void()> done) {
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

}  // namespace remora::placement
