#include "placement/control/maintenance_registry.h"

#include <algorithm>

#include "metadata/keys.h"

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
  operations_.push_back({host, std::move(change), std::move(done)});
  if (operations_.size() == 1) read_record();
}

void MaintenanceRegistry::erase_entry(const std::string& host, StatusCallback done) {
  const auto erase = [](Entry& entry) {
    entry.reset();
    return absl::OkStatus();
  };
  change_entry(host, erase, std::move(done));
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
  if (next.SerializeAsString() == current.record.SerializeAsString()) {
    return finish_operation(absl::OkStatus());
  }
  context_.store.execute(
      {.conditions = {{metadata::kMaintenanceKey, current.revision}},
       .puts = {{metadata::kMaintenanceKey, metadata::encode_value(next)}}},
      lifetime_.guard([this, next](const absl::StatusOr<TransactionResult>& result) {
        if (!result.ok()) return finish_operation(make_store_error(result.status()));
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
