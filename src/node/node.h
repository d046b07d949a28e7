#pragma once

#include <memory>
#include <string>

#include "io/block_device.h"
#include "io/event_loop.h"
#include "io/key_value_store.h"
#include "io/network.h"
#include "node/store_boot.h"
#include "replication/member/copy_rate_controller.h"
#include "store/store.h"

namespace remora {

struct NodeOptions {
  std::string host_name;
  std::string domain;
  std::string listen_address;
  // Bounds of the rate at which background copies send, and of that at which they receive.
  CopyRates copy_rates{.min_bytes_per_second = 64 * kMiB, .max_bytes_per_second = 2 * kGiB};
};

// One host: its replicas, its attachments and their RPC services. The daemon and the simulator run
// the same Node. The arguments outlive it. Thread ownership: `loop`.
class Node {
 public:
  Node(EventLoop& loop, Network& network, KeyValueStore& key_values, Store& store,
       Exporter& exporter, NodeOptions options);
  ~Node();

  // Checks the store against its watermark, registers the host and takes its attachments back.
  // Waits for as long as etcd is unavailable. `done` runs when the host answers requests.
  void start(StatusCallback done);

 private:
  struct Services;

  void start_services();
  void notify_if_ready();

  EventLoop& loop_;
  Network& network_;
  KeyValueStore& key_values_;
  Store& store_;
  Exporter& exporter_;
  const NodeOptions options_;
  StatusCallback on_ready_;
  StoreBoot boot_;
  std::unique_ptr<Services> services_;
  bool is_registered_ = false;
  bool are_attachments_loaded_ = false;
};

}  // namespace remora
