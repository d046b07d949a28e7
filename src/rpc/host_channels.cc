#include "rpc/host_channels.h"

namespace remora::rpc {

HostChannels::HostChannels(EventLoop& loop, Network& network, AddressResolver resolve_address)
    : HostChannels(loop, [&network, resolve_address = std::move(resolve_address)](
                             const std::string& host, TrafficClass) mutable {
        const std::string address = resolve_address(host);
        return address.empty() ? nullptr : network.connect(address, host);
      }) {}

Channel& HostChannels::get_channel(const std::string& host, TrafficClass traffic_class) {
  Entry& entry = get_entry(host, {.traffic_class = traffic_class});
  entry.is_permanent = true;
  return *entry.channel;
}

std::shared_ptr<Channel> HostChannels::share_channel(const std::string& host, Route route) {
  if (!sweep_timer_.is_running()) sweep_timer_.start(kSweepInterval, [this] { sweep_channels(); });
  return get_entry(host, route).channel;
}

HostChannels::Entry& HostChannels::get_entry(const std::string& host, Route route) {
  Entry& entry = entries_[{route, host}];
  entry.was_unused = false;
  if (entry.channel) return entry;
  entry.channel = std::make_shared<Channel>(
      loop_, host, [this, host = host, route] { return open_stream(host, route); });
  return entry;
}

std::unique_ptr<Stream> HostChannels::open_stream(const std::string& host, Route route) {
  std::unique_ptr<Stream> stream = connect_(host, route.traffic_class);
  if (stream && route.target != Route::Target::kHost) {
    write_frame(*stream, {.code = kRouteMethodId, .payload = {view_struct(route)}});
  }
  return stream;
}

void HostChannels::sweep_channels() {
  for (auto position = entries_.begin(); position != entries_.end();) {
    Entry& entry = position->second;
    const bool is_unused = !entry.is_permanent && entry.channel.use_count() == 1 &&
                           !entry.channel->has_pending_calls();
    const bool is_expired = std::exchange(entry.was_unused, is_unused) && is_unused;
    position = is_expired ? entries_.erase(position) : std::next(position);
  }
  sweep_timer_.start(kSweepInterval, [this] { sweep_channels(); });
}

}  // namespace remora::rpc
