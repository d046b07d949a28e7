#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "io/event_loop.h"
#include "io/network.h"
#include "rpc/channel.h"
#include "rpc/server.h"

namespace remora::rpc {

// Each class has its own connection, so that a guest's request never queues behind a copy.
enum class TrafficClass : uint8_t { kForeground, kCopy };

// One Channel per host and traffic class.
class HostChannels {
 public:
  // Called at each connection attempt. An empty address fails the calls with kUnavailable.
  using AddressResolver = Callback<std::string(const std::string& host)>;

  HostChannels(EventLoop& loop, Network& network, AddressResolver resolve_address);
  HostChannels(const HostChannels&) = delete;
  HostChannels& operator=(const HostChannels&) = delete;

  // Later connections to `host` are in-process stream pairs into `server`, with role kHost.
  // `server` must exist whenever such a channel is called.
  void set_local_host(std::string host, Server& server);

  // The reference stays valid for this object's lifetime.
  Channel& get_channel(const std::string& host,
                       TrafficClass traffic_class = TrafficClass::kForeground);

 private:
  std::unique_ptr<Stream> open_stream(const std::string& host);

  EventLoop& loop_;
  Network& network_;
  AddressResolver resolve_address_;
  std::string local_host_;
  Server* local_server_ = nullptr;
  std::map<TrafficClass, std::map<std::string, Channel>> channels_;
};

}  // namespace remora::rpc
