// Calls from one event loop to another.
#pragma once

#include <memory>

#include "io/event_loop.h"

namespace remora {

// Returns a function that any thread may call once, and that passes its arguments by value to
// `function` on `loop`. `function` is destroyed on `loop`, also if it is never called.
template <class Function>
auto bind_to_loop(EventLoop& loop, Function function) {
  const auto destroy_on_loop = [&loop](Function* unused) {
    loop.post([owned = std::unique_ptr<Function>(unused)] {});
  };
  using Pointer = std::unique_ptr<Function, decltype(destroy_on_loop)>;
  return [&loop, bound = Pointer(new Function(std::move(function)), destroy_on_loop)](
             auto... arguments) mutable {
    loop.post(
        [owned = std::unique_ptr<Function>(bound.release()),
         ... arguments = std::move(arguments)]() mutable { (*owned)(std::move(arguments)...); });
  };
}

}  // namespace remora
