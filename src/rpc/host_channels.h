#pragma once

#include <map>
#include <memory>
#include <string>

#include "rpc/channel.h"
#include "rpc/route.h"
#include "rpc/server.h"

namespace remora::rpc {

// One thread's Channel for each host and route. One from share_channel() alone is closed once it
// has been unused for a while, because a fleet has too many for each host to stay connected to all.
class HostChannels {
 public:
  static constexpr Duration kSweepInterval = 30s;

  // Called at each connection attempt. An empty address fails the calls with kUnavailable.
  using AddressResolver = Callback<std::string(const std::string& host)>;
  // The same with a null stream.
  using Connector = Callback<std::unique_ptr<Stream>(const std::string& host, TrafficClass)>;

  HostChannels(EventLoop& loop, Network& network, AddressResolver resolve_address);
  HostChannels(EventLoop& loop, Connector connect)
      : loop_(loop), connect_(std::move(connect)), sweep_timer_(loop) {}
  HostChannels(const HostChannels&) = delete;
  HostChannels& operator=(const HostChannels&) = delete;

  // The reference stays valid for this object's lifetime.
  Channel& get_channel(const std::string& host,
                       TrafficClass traffic_class = TrafficClass::kForeground);
  // The channel stays open while the caller holds it, or has a call pending.
  std::shared_ptr<Channel> share_channel(const std::string& host, Route route);

 private:
  struct Entry {
    std::shared_ptr<Channel> channel;
    bool is_permanent = false;
    bool was_unused = false;  // At the last sweep, and since.
  };

  Entry& get_entry(const std::string& host, Route route);
  std::unique_ptr<Stream> open_stream(const std::string& host, Route route);
  void sweep_channels();

  EventLoop& loop_;
  Connector connect_;
  std::map<std::pair<Route, std::string>, Entry> entries_;
  Timer sweep_timer_;
};

}  // namespace remora::rpc
