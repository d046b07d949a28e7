#pragma once

#include <span>
#include <string>
#include <vector>

#include "io/key_value_store.h"
#include "node/data_directory.h"
#include "proto/records.pb.h"
#include "rpc/host_channels.h"

namespace remora {

// The arguments are the values of the host key, the address key and the generation key.
proto::HostRecord select_current_host_record(const KeyValue& registered, const KeyValue& published,
                                             const KeyValue& generation);

// Finds out whether another daemon may run under this host's name. This one would declare its
// stores lost, and fence its guests.
class DuplicateHostCheck {
 public:
  struct Options {
    std::string host_name;
    std::string listen_address;
    std::string replaced_address;  // The operator states that no daemon returns there.
  };

  // The references and `directories` outlive this object.
  DuplicateHostCheck(EventLoop& loop, Network& network, KeyValueStore& key_values,
                     std::span<DataDirectory* const> directories, Options options);

  // Succeeds if the host's record has this daemon's address, or none. Otherwise fails with
  // kFailedPrecondition if a daemon with the host's certificate answers at the recorded address.
  // Silence shows nothing, so it also fails unless that address is `replaced_address`, or provably
  // has no such daemon while a directory has one of the host's stores. Waits for as long as etcd is
  // unavailable.
  void start(StatusCallback done);

 private:
  void read_record();
  void probe_address();
  void check_replacement(bool is_vacant);
  void inspect_directories();
  absl::Status make_replacement_error(std::string_view cause) const;
  bool is_own_directory(const DataDirectory::State& state) const;

  EventLoop& loop_;
  KeyValueStore& key_values_;
  const std::vector<DataDirectory*> directories_;
  const Options options_;
  proto::HostRecord recorded_;
  StatusCallback done_;
  rpc::HostChannels channels_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
