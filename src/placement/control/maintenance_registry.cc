#include "placement/control/maintenance_registry.h"

#include <algorithm>

#include "metadata/keys.h"
#include "rpc/unknown_outcome.h"

namespace remora::placement {
namespace {

using RecordEntry = proto::MaintenanceRecord::Entry;

absl::Status make_store_error(const absl::Status& status) {
  return absl::UnavailableError("cannot update the maintenance record: " + status.ToString());
}

}  // namespace

MaintenanceRegistry::MaintenanceRegistry(Context context,
                                         Callback<void(const HostView&)> on_host_change,
                                         Callback<void()> on_cache_update)
    : context_(context),
      on_host_change_(std::move(on_host_change)),
      cache_(
          context.store, metadata::kMaintenanceKey,
          [this](const std::string& /*key*/, const auto* /*previous*/, const auto* current) {
            apply_record(current != nullptr ? current->record : proto::MaintenanceRecord());
          },
          std::move(on_cache_update)) {}

void MaintenanceRegistry::apply_record(const proto::MaintenanceRecord& record) {
  std::map<std::string, RecordEntry> entries;
  for (const auto& [name, host] : context_.hosts.get_hosts()) {
    if (host.maintenance != proto::MAINTENANCE_STATE_NONE) entries[name] = RecordEntry();
  }
  for (const RecordEntry& entry : record.entries()) entries[entry.host()] = entry;
  for (const auto& [name, entry] : entries) {
    const bool is_changed = context_.hosts.get_host(name).maintenance != entry.state();
    context_.hosts.update_host(name, [&](HostView& host) {
      if (is_changed && host.has_grant() && !host.is_absent) {
        host.maintenance_end_time = context_.loop.get_time();
      }
      host.maintenance = entry.state();
      host.max_downtime = host.has_grant() ? entry.max_downtime_seconds() * 1s : 0s;
    });
    if (is_changed) on_host_change_(context_.hosts.get_host(name));
  }
}

void MaintenanceRegistry::change_entry(const std::string& host, Change change,
                                       StatusCallback done) {
  add_operation({host, std::move(change), std::move(done)});
}

void MaintenanceRegistry::run_command(const std::string& host, CommandDeadline deadline,
                                      Change change, StatusCallback done) {
  add_operation({host, std::move(change), std::move(done), deadline});
}

void MaintenanceRegistry::release_entry(const std::string& host, uint64_t cycle_id,
                                        CommandDeadline deadline, StatusCallback done) {
  const auto release = [cycle_id](Entry& entry) {
    const bool is_held_by_cycle = entry && entry->cycle_id() == cycle_id;
    if (cycle_id == 0 || (is_held_by_cycle && entry->ends_with_cycle())) {
      entry.reset();
    } else if (is_held_by_cycle) {
      entry->clear_cycle_id();
    }
    return absl::OkStatus();
  };
  run_command(host, deadline, release, std::move(done));
}

MaintenanceRegistry::Entry MaintenanceRegistry::find_entry(const std::string& host) const {
  const auto* cached = cache_.find(metadata::kMaintenanceKey);
  if (cached == nullptr) return std::nullopt;
  const auto position = std::ranges::find(cached->record.entries(), host, &RecordEntry::host);
  return position == cached->record.entries().end() ? Entry() : *position;
}

void MaintenanceRegistry::add_operation(Operation operation) {
  operations_.push_back(std::move(operation));
  if (operations_.size() == 1) read_record();
}

void MaintenanceRegistry::read_record() {
  cache_.read(metadata::kMaintenanceKey, [this](const auto& result) {
    if (result.ok() || absl::IsNotFound(result.status())) return swap_record();
    finish_operation(make_store_error(result.status()));
  });
}

void MaintenanceRegistry::swap_record() {
  const auto* cached = cache_.find(metadata::kMaintenanceKey);
  const auto current =
      cached != nullptr ? *cached : metadata::Versioned<proto::MaintenanceRecord>();
  Operation& operation = operations_.front();
  if (operation.deadline && !operation.deadline->check().ok()) {
    return finish_operation(operation.deadline->check());
  }
  proto::MaintenanceRecord next = current.record;
  auto& entries = *next.mutable_entries();
  auto position = std::ranges::find(entries, operation.host, &RecordEntry::host);
  Entry entry = position == entries.end() ? Entry() : *position;
  if (absl::Status status = operation.change(entry); !status.ok()) return finish_operation(status);
  if (entry) {
    entry->set_host(operation.host);
    (position == entries.end() ? *entries.Add() : *position) = *entry;
  } else if (position != entries.end()) {
    entries.erase(position);
  }
  if (!operation.deadline && next.SerializeAsString() == current.record.SerializeAsString()) {
    return finish_operation(absl::OkStatus());
  }
  context_.tokens.execute_transaction(
      operation.deadline.value_or(CommandDeadline(context_.loop)),
      {.conditions = {{metadata::kMaintenanceKey, current.revision}},
       .puts = {{metadata::kMaintenanceKey, metadata::encode_value(next)}}},
      lifetime_.guard([this, next](const absl::StatusOr<TransactionResult>& result) {
        if (!result.ok())
          return finish_operation(rpc::annotate_unknown_outcome(make_store_error(result.status())));
        if (!result->is_applied) return read_record();
        cache_.merge(metadata::kMaintenanceKey, {next, result->revision});
        finish_operation(absl::OkStatus());
      }));
}

void MaintenanceRegistry::finish_operation(const absl::Status& status) {
  StatusCallback done = std::move(operations_.front().done);
  operations_.pop_front();
  if (!operations_.empty()) read_record();
  done(status);
}

}  // namespace remora::placement
