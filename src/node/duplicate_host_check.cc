#include "node/duplicate_host_check.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/parallel.h"
#include "io/connection_errors.h"
#include "io/cross_thread.h"
#include "metadata/generation_guard.h"
#include "metadata/host_stores.h"
#include "metadata/keys.h"
#include "metadata/read_transaction.h"
#include "proto/peer.pb.h"
#include "replication/protocol/host_context.h"

namespace remora {
namespace {

// A daemon that listens on port 0 has another port after each start.
bool is_ephemeral_port_of(std::string_view listen_address, std::string_view address) {
  return listen_address.ends_with(":0") &&
         address.starts_with(listen_address.substr(0, listen_address.size() - 1));
}

// True if the failure of a call shows that the address has no daemon of the called host. An
// expired or revoked certificate does not: its daemon may still serve guests.
bool is_address_vacant(const absl::Status& status) {
  return has_reason(status, kConnectionRefused) || has_reason(status, kUnexpectedPeer);
}

}  // namespace

// While the metadata is frozen, a host writes only its address key.
proto::HostRecord select_current_host_record(const KeyValue& registered, const KeyValue& published,
                                             const KeyValue& generation) {
  const bool is_published = published.revision > registered.revision &&
                            metadata::decode_generation(generation).record.is_frozen();
  return metadata::decode_value<proto::HostRecord>(is_published ? published : registered)
      .value_or(proto::HostRecord());
}

DuplicateHostCheck::DuplicateHostCheck(EventLoop& loop, Network& network, KeyValueStore& key_values,
                                       std::span<DataDirectory* const> directories, Options options)
    : loop_(loop),
      key_values_(key_values),
      directories_(directories.begin(), directories.end()),
      options_(std::move(options)),
      channels_(loop, network, [this](const std::string&) { return recorded_.address(); }),
      timer_(loop) {}

void DuplicateHostCheck::start(StatusCallback done) {
  done_ = std::move(done);
  read_record();
}

void DuplicateHostCheck::read_record() {
  const auto handle_result = [this](const absl::StatusOr<TransactionResult>& result) {
    if (!result.ok()) {
      spdlog::warn("waiting for etcd: {}", format_status(result.status()));
      return timer_.start(kRetryDelay, [this] { read_record(); });
    }
    recorded_ = select_current_host_record(result->current.at(0), result->current.at(1),
                                           result->current.at(2));
    const std::string& address = recorded_.address();
    const bool has_moved = !address.empty() && address != options_.listen_address;
    has_moved ? probe_address() : done_(absl::OkStatus());
  };
  key_values_.execute(
      metadata::make_read_transaction({metadata::get_host_key(options_.host_name),
                                       metadata::get_address_key(options_.host_name),
                                       metadata::kGenerationKey}),
      lifetime_.guard(handle_result));
}

// A running daemon answers that it has no store with id zero.
void DuplicateHostCheck::probe_address() {
  const auto handle_response = [this](const auto& response) {
    if (absl::IsUnavailable(response.status()))
      return check_replacement(is_address_vacant(response.status()));
    done_(absl::FailedPreconditionError(
        fmt::format("host '{}' is already running at {}; stop that daemon, or give this machine "
                    "another name",
                    options_.host_name, recorded_.address())));
  };
  channels_.get_channel(options_.host_name)
      .call(rpc::kProbeReplica, proto::InspectReplicaRequest(), rpc::kNoTimeout, handle_response);
}

bool DuplicateHostCheck::is_own_directory(const DataDirectory::State& state) const {
  const DirectoryLabel& label = state.label;
  // Releases before 0.4.1 recorded no store id.
  if (label.store_id == StoreId()) return !state.is_empty;
  return metadata::has_store(recorded_, label.store_id.value());
}

// The host's stores may be a copy of its disks, so they do not suffice while its address is silent.
void DuplicateHostCheck::check_replacement(bool is_vacant) {
  const std::string& address = recorded_.address();
  if (address == options_.replaced_address || recorded_.store_ids().empty() ||
      is_ephemeral_port_of(options_.listen_address, address)) {
    return done_(absl::OkStatus());
  }
  if (is_vacant) return inspect_directories();
  done_(make_replacement_error("a daemon may still run there"));
}

// The first match ends the check, so a device that hangs does not delay the others.
void DuplicateHostCheck::inspect_directories() {
  const auto inspect_directory = [this](DataDirectory* directory, const auto& finish) {
    auto handle_state = [this, finish](const absl::StatusOr<DataDirectory::State>& state) {
      if (done_ && state.ok() && is_own_directory(*state))
        std::exchange(done_, {})(absl::OkStatus());
      finish();
    };
    directory->get_loop().post(
        [directory, done = bind_to_loop(loop_, lifetime_.guard(handle_state))]() mutable {
          directory->inspect(std::move(done));
        });
  };
  run_in_parallel(directories_, inspect_directory, [this] {
    if (done_) done_(make_replacement_error("data_directory has none of its stores"));
  });
}

absl::Status DuplicateHostCheck::make_replacement_error(std::string_view cause) const {
  return absl::FailedPreconditionError(fmt::format(
      "host '{0}' is registered at {1}, which does not answer, and {2}. Give this machine another "
      "name, or, if no daemon will return to that address, add replaced_address = \"{1}\" to the "
      "configuration",
      options_.host_name, recorded_.address(), cause));
}

}  // namespace remora
