#pragma once

#include <map>
#include <string>
#include <vector>

#include "io/key_value_store.h"

namespace remora::placement {

// Where etcd runs, and how to recognize the machines that it and placement share with hosts.
struct ControlPlaneLayout {
  // By endpoint, a client that uses only that member. The clients outlive the placement service.
  std::map<std::string, KeyValueStore*> etcd_members;
  // By IP address or DNS name, the host whose machine also has it.
  std::map<std::string, std::string> hosts_by_alias;
};

}  // namespace remora::placement
