#pragma once

#include <string>

#include "io/key_value_store.h"
#include "proto/records.pb.h"
#include "rpc/host_channels.h"

namespace remora {

// Finds out whether another daemon may run under this host's name. This one would declare its
// stores lost, and fence its guests.
class DuplicateHostCheck {
 public:
  struct Options {
    std::string host_name;
    std::string listen_address;
    std::string replaced_address;  // The operator states that no daemon returns there.
  };

  // The references outlive this object.
  DuplicateHostCheck(EventLoop& loop, Network& network, KeyValueStore& key_values, Options options);

  // Succeeds if the host's record has this daemon's address, or none. Otherwise fails with
  // kFailedPrecondition if a daemon with the host's certificate answers at the recorded address.
  // Silence shows nothing, so it also fails unless
  // that address is `replaced_address`. Waits for as long as etcd is unavailable.
  void start(StatusCallback done);

 private:
  void read_record();
  void probe_address();
  absl::Status check_replacement() const;

  EventLoop& loop_;
  KeyValueStore& key_values_;
  const Options options_;
  proto::HostRecord recorded_;
  StatusCallback done_;
  rpc::HostChannels channels_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
