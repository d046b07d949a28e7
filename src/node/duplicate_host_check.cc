#include "node/duplicate_host_check.h"

#include <spdlog/spdlog.h>

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "proto/peer.pb.h"
#include "replication/protocol/host_context.h"

namespace remora {

DuplicateHostCheck::DuplicateHostCheck(EventLoop& loop, Network& network, KeyValueStore& key_values,
                                       std::string host_name, std::string listen_address)
    : key_values_(key_values),
      host_name_(std::move(host_name)),
      listen_address_(std::move(listen_address)),
      channels_(loop, network, [this](const std::string&) { return recorded_address_; }),
      timer_(loop) {}

void DuplicateHostCheck::start(StatusCallback done) {
  done_ = std::move(done);
  read_address();
}

void DuplicateHostCheck::read_address() {
  const auto handle_entry = [this](const absl::StatusOr<KeyValue>& entry) {
    if (!entry.ok()) {
      spdlog::warn("waiting for etcd: {}", entry.status().ToString());
      return timer_.start(kRetryDelay, [this] { read_address(); });
    }
    recorded_address_ =
        metadata::decode_value<proto::HostRecord>(*entry).value_or(proto::HostRecord()).address();
    const bool has_moved = !recorded_address_.empty() && recorded_address_ != listen_address_;
    has_moved ? probe_address() : done_(absl::OkStatus());
  };
  key_values_.read(metadata::get_host_key(host_name_), lifetime_.guard(handle_entry));
}

// A running daemon answers that it has no store with id zero.
void DuplicateHostCheck::probe_address() {
  const auto handle_response = [this](const auto& response) {
    if (absl::IsUnavailable(response.status())) return done_(absl::OkStatus());
    done_(absl::FailedPreconditionError(
        fmt::format("host '{}' is already running at {}; stop that daemon, or give this machine "
                    "another name",
                    host_name_, recorded_address_)));
  };
  channels_.get_channel(host_name_)
      .call(rpc::kProbeReplica, proto::InspectReplicaRequest(), rpc::kNoTimeout, handle_response);
}

}  // namespace remora
