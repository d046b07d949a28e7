#include "daemon/reactor_threads.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "base/thread_cores.h"
#include "network/tls_network.h"

namespace remora {
namespace {

// A thread carries about 2 GiB/s, and a fill has up to three sources.
size_t choose_bulk_thread_count(size_t store_count) {
  return std::clamp<size_t>(2 * store_count, 3, 8);
}

}  // namespace

absl::StatusOr<std::unique_ptr<ReactorThreads>> ReactorThreads::create(
    Reactor& control, Network& network, size_t io_thread_count, size_t store_count,
    const CoreSet& reserved_cores) {
  std::unique_ptr<ReactorThreads> result(new ReactorThreads(control, network, io_thread_count));
  const SchedulingMode io_mode =
      reserved_cores.empty() ? SchedulingMode::kSharedCore : SchedulingMode::kReservedCore;
  auto next_core = reserved_cores.begin();
  for (size_t index = 0; index < io_thread_count + choose_bulk_thread_count(store_count); ++index) {
    const ReactorOptions options =
        index < io_thread_count
            ? ReactorOptions{.scheduling_mode = io_mode, .name = fmt::format("io{}", index)}
            : ReactorOptions{.name = fmt::format("bulk{}", index - io_thread_count),
                             .has_workers = false};
    REMORA_ASSIGN_OR_RETURN(auto reactor, Reactor::create(options));
    auto shared_network = share_network(network, *reactor);
    const auto core =
        next_core == reserved_cores.end() ? std::nullopt : std::optional(*next_core++);
    result->threads_.push_back(
        {options.name, std::move(reactor), std::move(shared_network), core, {}});
  }
  result->volume_loops_ =
      std::make_unique<VolumeLoops>(control, network, result->get_io_reactors(), store_count,
                                    /*may_join_stores=*/reserved_cores.empty());
  return result;
}

ReactorThreads::~ReactorThreads() {
  stop_handshakes(network_);
  for (bool has_dropped = true; std::exchange(has_dropped, false);) {
    for (const Thread& thread : threads_) has_dropped |= thread.reactor->drop_callbacks();
    has_dropped |= volume_loops_ && volume_loops_->drop_callbacks();
    has_dropped |= control_.drop_callbacks();
  }
}

NodeThreads ReactorThreads::get_node_threads() const {
  NodeThreads result{.control = {control_, network_}, .volumes = volume_loops_->get_node_threads()};
  for (size_t index = 0; index < threads_.size(); ++index) {
    (index < io_thread_count_ ? result.io : result.bulk)
        .push_back({*threads_[index].reactor, *threads_[index].network});
  }
  return result;
}

std::vector<Reactor*> ReactorThreads::get_io_reactors() const {
  std::vector<Reactor*> reactors;
  reactors.reserve(io_thread_count_);
  for (size_t index = 0; index < io_thread_count_; ++index)
    reactors.push_back(threads_[index].reactor.get());
  return reactors;
}

void ReactorThreads::start_threads(const std::function<void(size_t)>& on_exit) {
  on_exit_ = on_exit;
  for (size_t index = 0; index < threads_.size(); ++index) {
    Thread& thread = threads_[index];
    thread.thread = std::thread([this, &thread, index, is_io_thread = index < io_thread_count_] {
      pthread_setname_np(pthread_self(), thread.name.c_str());
      if (const auto status =
              thread.reserved_core ? pin_thread(*thread.reserved_core) : absl::OkStatus();
          !status.ok()) {
        spdlog::error("cannot pin {}: {}", thread.name, std::string(status.message()));
      }
      thread.reactor->run();
      if (is_io_thread) finish_io_thread(index);
    });
  }
}

void ReactorThreads::stop_threads() {
  for (const Thread& thread : threads_) thread.reactor->stop();
  for (Thread& thread : threads_) thread.thread.join();
  for (size_t index = 0; index < VolumeLoops::kLoopCount; ++index) {
    volume_loops_->get_loop(index).cancel_move();
    on_exit_(io_thread_count_ + index);
  }
}

void ReactorThreads::finish_io_thread(size_t thread_index) {
  for (size_t index = 0; index < VolumeLoops::kLoopCount; ++index) {
    if (volume_loops_->get_loop(index).is_running_on(threads_[thread_index].reactor.get()))
      on_exit_(io_thread_count_ + index);
  }
  on_exit_(thread_index);
}

}  // namespace remora
