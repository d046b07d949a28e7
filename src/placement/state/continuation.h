// Composition of the callbacks of a multi-step command.
#pragma once

#include <utility>
#include <vector>

#include "base/parallel.h"
#include "io/event_loop.h"
#include "rpc/unknown_outcome.h"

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

// Calls visit(item) for each item, and then `done`. Each `slice_size` items have their own
// iteration of the event loop, so that long work never delays a migration. Ends silently with
// `lifetime`.
template <class Item, class Function>
void visit_in_slices(EventLoop& loop, const Lifetime& lifetime, std::vector<Item> items,
                     size_t slice_size, Function visit, Callback<void()> done, size_t begin = 0) {
  auto visit_slice = [&loop, &lifetime, items = std::move(items), slice_size,
                      visit = std::move(visit), done = std::move(done), begin]() mutable {
    const size_t end = std::min(begin + slice_size, items.size());
    for (size_t index = begin; index < end; ++index) visit(items[index]);
    if (end == items.size()) return done();
    visit_in_slices(loop, lifetime, std::move(items), slice_size, std::move(visit), std::move(done),
                    end);
  };
  loop.start_timer(loop.get_time(), lifetime.guard(std::move(visit_slice)));
}

// Wraps a completion that follows a command's attempt at its change. A client must not resend the
// command after its failure.
template <class Function>
auto report_unknown_outcome(Function done) {
  return [done = std::move(done)](auto result) mutable {
    if (!result.ok()) result = rpc::annotate_unknown_outcome(result.status());
    done(std::move(result));
  };
}

}  // namespace remora::placement
