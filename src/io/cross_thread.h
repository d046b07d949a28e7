// Calls from one event loop to another.
#pragma once

#include "io/event_loop.h"

namespace remora {

// Returns a function that any thread may call once, and that passes its arguments by value to
// `function` on `loop`. `function` may be destroyed on any thread without having run, so it must
// own nothing that belongs to one.
template <class Function>
auto bind_to_loop(EventLoop& loop, Function function) {
  return [&loop, function = std::move(function)](auto... arguments) mutable {
    loop.post([function = std::move(function), ... arguments = std::move(arguments)]() mutable {
      function(std::move(arguments)...);
    });
  };
}

}  // namespace remora
