#include "simulation/checkers/command_checker.h"

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "proto/admin.pb.h"
#include "proto/volumes.pb.h"
#include "replication/record/ownership_state.h"
#include "replication/record/record_changes.h"
#include "rpc/methods.h"
#include "rpc/unknown_outcome.h"

namespace remora::sim {
namespace {

using proto::VolumeRecord;

// The documented 4.5 s, on a clock that is 10% slow.
constexpr Duration kCommandDeadline = 5s;

constexpr const char* kForcedDetach = "forced detach";
constexpr const char* kAbort = "abort";
constexpr const char* kDeletion = "deletion";

std::string describe_attach(const std::string& host, bool is_forced) {
  return fmt::format("{}attach to {}", is_forced ? "forced " : "", host);
}
std::string describe_preparation(const std::string& host) { return "preparation on " + host; }
std::string describe_fence(const std::string& host) { return "fence of " + host; }
std::string describe_limit(uint64_t iops) { return fmt::format("limit of {} IOPS", iops); }

// Omits the changes that only finish an earlier one, such as the recording of a release.
std::vector<std::string> list_begun_changes(const VolumeRecord& previous,
                                            const VolumeRecord& next) {
  if (previous.id() == 0) return {};
  if (next.id() == 0) return {kDeletion};
  std::vector<std::string> changes;
  const uint64_t previous_successor_id = previous.successor().attachment().id();
  const proto::Attachment& owner = next.attachment();
  if (next.has_attachment() && next.opened_epoch() < next.epoch() &&
      owner.id() != previous.attachment().id() && owner.id() != previous_successor_id) {
    if (!owner.is_internal()) {
      changes.push_back(describe_attach(owner.host(), has_guest(previous)));
    } else if (has_guest(previous)) {
      changes.emplace_back(kForcedDetach);
    }
  }
  const proto::Successor& successor = next.successor();
  if (next.has_successor() && !successor.is_automatic() &&
      successor.attachment().id() != previous_successor_id) {
    changes.push_back(successor.is_abort() ? kAbort
                                           : describe_preparation(successor.attachment().host()));
  }
  for (const std::string& host : next.fence().hosts()) {
    if (!is_host_being_fenced(previous, host)) changes.push_back(describe_fence(host));
  }
  if (next.limits().iops() != previous.limits().iops())
    changes.push_back(describe_limit(next.limits().iops()));
  return changes;
}

}  // namespace

CommandChecker::CommandChecker(Environment& environment)
    : environment_(environment),
      observer_id_(environment.etcd.add_observer([this](const std::vector<KeyValue>& changes) {
        was_etcd_restored_ |= changes.empty();
        for (const KeyValue& change : changes) {
          if (!was_etcd_restored_ && change.key.starts_with(metadata::kVolumePrefix))
            handle_change(change);
        }
      })) {}

CommandChecker::TrackedCommand CommandChecker::classify_command(
    std::string_view method_name, const google::protobuf::Message& message) {
  if (method_name == rpc::kAttachVolume.name) {
    const auto& request = dynamic_cast<const proto::AttachVolumeRequest&>(message);
    const std::string& host = request.host();
    return {
        request.name(),
        {describe_attach(host, /*is_forced=*/false), describe_attach(host, request.is_forced())},
        [host](const VolumeRecord& record) {
          return has_guest(record) && record.attachment().host() == host;
        }};
  }
  if (method_name == rpc::kDetachVolume.name) {
    const auto& request = dynamic_cast<const proto::DetachVolumeRequest&>(message);
    if (const uint64_t id = request.transfer_id(); id != 0) {
      return {request.name(), {}, [id](const VolumeRecord& record) {
                return record.attachment().transfer_id() != id;
              }};
    }
    if (const std::string& host = request.host(); !host.empty()) {
      return {request.name(), {describe_fence(host)}, [host](const VolumeRecord& record) {
                return (!has_guest(record) || record.attachment().host() != host) &&
                       record.successor().attachment().host() != host;
              }};
    }
    TrackedCommand command{request.name(), {}, std::not_fn(has_guest)};
    if (request.is_forced()) command.permitted_changes = {kForcedDetach};
    return command;
  }
  if (const auto* request = dynamic_cast<const proto::MigrateVolumeRequest*>(&message)) {
    TrackedCommand command{request->name(), {describe_preparation(request->host())}};
    if (method_name != rpc::kPrepareMigration.name) return command;
    command.has_effect = [host = request->host()](const VolumeRecord& record) {
      return record.successor().attachment().host() == host || record.attachment().host() == host;
    };
    return command;
  }
  if (const auto* request = dynamic_cast<const proto::VolumeUpdate*>(&message)) {
    if (method_name == rpc::kLimitVolume.name) {
      const uint64_t iops = request->iops();
      return {request->name(), {describe_limit(iops)}, [iops](const VolumeRecord& record) {
                return record.limits().iops() == iops;
              }};
    }
    return {request->name(), {}, [size_bytes = request->size_bytes()](const VolumeRecord& record) {
              return record.size_bytes() >= size_bytes;
            }};
  }
  if (const auto* request = dynamic_cast<const proto::NamedVolumeRequest*>(&message)) {
    if (method_name == rpc::kAbortMigration.name) return {request->name(), {kAbort}};
    if (method_name == rpc::kDeleteVolume.name) {
      return {request->name(), {kDeletion}, [](const VolumeRecord& record) {
                return record.id() == 0;
              }};
    }
  }
  return {};
}

size_t CommandChecker::begin_command(std::string_view method_name,
                                     const google::protobuf::Message& request) {
  TrackedCommand& command = commands_.emplace_back(classify_command(method_name, request));
  command.method_name = method_name;
  command.deadline = environment_.scheduler.get_time() + kCommandDeadline;
  observe_effect(command);
  return commands_.size() - 1;
}

void CommandChecker::end_command(size_t index, const absl::Status& status) {
  const bool has_succeeded = status.ok();
  TrackedCommand& command = commands_.at(index);
  const Duration now = environment_.scheduler.get_time();
  command.expiry_time = has_succeeded ? now : std::max(now, command.deadline);
  command.is_outcome_final |= !rpc::has_unknown_outcome(status);
  // A switchover does not wait for etcd.
  if (has_succeeded && command.method_name != rpc::kMigrateVolume.name) {
    for (TrackedCommand& earlier : commands_) {
      earlier.is_outcome_final |= earlier.volume_name == command.volume_name &&
                                  earlier.deadline + kCommandDeadline < command.deadline;
    }
  }
  if (!is_enabled_ || was_etcd_restored_ || !has_succeeded || !command.has_effect) return;
  ++environment_.counters["check: effect of a successful command"];
  if (command.was_effect_observed) return;
  environment_.report_violation("successful command had no effect: method={} volume={}",
                                command.method_name, command.volume_name);
}

void CommandChecker::handle_change(const KeyValue& change) {
  const VolumeRecord next =
      change.revision != 0 ? *metadata::decode_value<VolumeRecord>(change) : VolumeRecord();
  const std::string& name = volume_names_by_key_.try_emplace(change.key, next.name()).first->second;
  const VolumeRecord previous = std::exchange(records_by_name_[name], next);
  for (TrackedCommand& command : commands_) observe_effect(command);
  if (!is_enabled_) return;
  for (const std::string& begun_change : list_begun_changes(previous, next))
    check_change_is_permitted(name, begun_change);
}

void CommandChecker::check_change_is_permitted(const std::string& volume_name,
                                               const std::string& change) {
  ++environment_.counters["check: start time of a change"];
  const Duration send_time = environment_.etcd.get_send_time();
  const auto permits_change = [&](const TrackedCommand& command) {
    // The successor of a direct handover may be recorded at any time after its release.
    const bool is_timely = command.method_name == rpc::kMigrateVolume.name ||
                           (send_time <= command.expiry_time && !command.is_outcome_final);
    return command.volume_name == volume_name && is_timely &&
           std::ranges::count(command.permitted_changes, change) > 0;
  };
  if (std::ranges::any_of(commands_, permits_change)) return;
  environment_.report_violation("change began after its command ended: change='{}' volume={}",
                                change, volume_name);
}

void CommandChecker::observe_effect(TrackedCommand& command) {
  if (!command.has_effect || command.was_effect_observed) return;
  command.was_effect_observed = command.has_effect(records_by_name_[command.volume_name]);
}

}  // namespace remora::sim
