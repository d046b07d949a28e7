#pragma once

#include <string>

#include "io/key_value_store.h"
#include "rpc/host_channels.h"

namespace remora {

// Finds out whether another daemon already runs under this host's name. This one would declare its
// stores lost, and fence its guests.
class DuplicateHostCheck {
 public:
  // The references outlive this object.
  DuplicateHostCheck(EventLoop& loop, Network& network, KeyValueStore& key_values,
                     std::string host_name, std::string listen_address);

  // Fails with kFailedPrecondition if the host's record has another address, at which a daemon with
  // the host's certificate answers. Waits for as long as etcd is unavailable.
  void start(StatusCallback done);

 private:
  void read_address();
  void probe_address();

  KeyValueStore& key_values_;
  const std::string host_name_;
  const std::string listen_address_;
  std::string recorded_address_;
  StatusCallback done_;
  rpc::HostChannels channels_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
