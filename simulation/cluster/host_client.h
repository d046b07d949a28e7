#pragma once

#include "rpc/channel.h"
#include "simulation/cluster/host.h"

namespace remora::sim {

// A connection to `host` from outside the cluster.
struct HostClient {
  HostClient(Environment& environment, const Host& host, PeerRole role)
      : process(environment.scheduler, "client"),
        network(environment.fabric, process, role),
        channel(process, host.get_name(),
                [this, &host] { return network.connect(host.get_address(), host.get_name()); }) {}

  Process process;
  SimulatedNetwork network;
  rpc::Channel channel;
};

}  // namespace remora::sim
