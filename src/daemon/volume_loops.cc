#include "daemon/volume_loops.h"

#include <spdlog/spdlog.h>

#include "base/thread_cores.h"
#include "network/tls_network.h"
#include "os/files.h"

namespace remora {
namespace {

constexpr Duration kIdleCoreSampleInterval = 250ms;

// Volumes start apart from the stores, unless that leaves them fewer than half of the threads.
std::vector<size_t> choose_initial_threads(size_t thread_count, size_t store_count) {
  const size_t first_index = std::min(store_count, thread_count / 2);
  std::vector<size_t> thread_indexes(VolumeLoops::kLoopCount);
  for (size_t index = 0; index < thread_indexes.size(); ++index) {
    thread_indexes[index] = first_index + (index % (thread_count - first_index));
  }
  return thread_indexes;
}

}  // namespace

VolumeLoops::VolumeLoops(Reactor& control, Network& network, std::vector<Reactor*> reactors,
                         size_t store_count, bool may_join_stores)
    : control_(control),
      reactors_(std::move(reactors)),
      may_join_stores_(may_join_stores),
      balancer_(choose_initial_threads(reactors_.size(), store_count)),
      sample_time_(control.get_time()),
      thread_durations_(reactors_.size()),
      timer_(control),
      idle_core_monitor_(get_thread_cores()),
      idle_core_timer_(control) {
  sample_idle_cores();
  for (size_t index = 0; index < kLoopCount; ++index) {
    networks_.push_back(
        share_network(network, loops_.emplace_back(*reactors_[balancer_.get_thread_index(index)])));
  }
  if (reactors_.size() > 1) timer_.start(LoopBalancer::kInterval, [this] { balance_loops(); });
}

std::vector<NodeThread> VolumeLoops::get_node_threads() {
  std::vector<NodeThread> threads;
  threads.reserve(kLoopCount);
  for (size_t index = 0; index < kLoopCount; ++index)
    threads.push_back({loops_[index], *networks_[index]});
  return threads;
}

bool VolumeLoops::drop_callbacks() {
  return std::ranges::count_if(loops_, &MovableLoop::drop_callbacks) > 0;
}

void VolumeLoops::sample_idle_cores() {
  LoopThreadUsage total;
  for (const Reactor* reactor : reactors_) {
    const LoopThreadUsage usage = reactor->get_long_wait_usage();
    total.running_time += usage.running_time;
    total.waiting_time += usage.waiting_time;
  }
  idle_core_monitor_.set_cores(get_thread_cores());
  const HostLoad load = idle_core_monitor_.sample_load(read_file("/proc/stat").value_or(""), total);
  for (Reactor* reactor : reactors_) reactor->set_host_load(load);
  idle_core_timer_.start(kIdleCoreSampleInterval, [this] { sample_idle_cores(); });
}

void VolumeLoops::balance_loops() {
  const Instant now = control_.get_time();
  const double interval_s = convert_to_seconds(now - std::exchange(sample_time_, now));
  const auto sample_load = [&](const auto& loop, Duration& previous) {
    const Duration duration = loop.get_busy_duration();
    // A handler that has blocked for several intervals is counted at its end.
    return std::min(convert_to_seconds(duration - std::exchange(previous, duration)) / interval_s,
                    1.0);
  };
  std::vector<double> thread_loads(reactors_.size());
  for (size_t index = 0; index < reactors_.size(); ++index) {
    thread_loads[index] = sample_load(*reactors_[index], thread_durations_[index]);
  }
  std::array<LoopBalancer::LoopSample, kLoopCount> samples;
  for (size_t index = 0; index < kLoopCount; ++index) {
    samples[index].load = sample_load(loops_[index], loop_durations_[index]);
    const auto peer = std::ranges::find(reactors_, loops_[index].get_peer_reactor());
    if (may_join_stores_ && peer != reactors_.end())
      samples[index].peer_thread_index = peer - reactors_.begin();
  }
  for (const size_t index : balancer_.plan_moves(std::move(thread_loads), samples)) {
    const size_t thread_index = balancer_.get_thread_index(index);
    spdlog::debug("moving volume loop {} with load={:.2f} to io{}", index, samples[index].load,
                  thread_index);
    loops_[index].move_to(*reactors_[thread_index]);
  }
  timer_.start(LoopBalancer::kInterval, [this] { balance_loops(); });
}

}  // namespace remora
