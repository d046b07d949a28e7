#include "simulation/cluster/wait_resolver.h"

#include <set>

#include "replication/record/ownership_state.h"
#include "replication/record/witnesses.h"
#include "simulation/cluster/convergence.h"

namespace remora::sim {
namespace {

constexpr Duration kOperatorDelay = 10s;
constexpr Duration kAttachTimeout = 30s;

size_t count_hosts(const proto::VolumeRecord& record, MemberPredicate predicate) {
  std::set<std::string_view> hosts;
  for (const proto::Member& member : record.members()) {
    if (predicate(member)) hosts.insert(member.host());
  }
  return hosts.size();
}

}  // namespace

bool WaitResolver::is_host_lost(const proto::Member& member) const {
  return cluster_.get_host(member.host()).is_lost();
}

bool WaitResolver::is_store_lost(const proto::Member& member) const {
  return cluster_.get_host(member.host()).find_device(StoreId(member.store_id())) == nullptr;
}

// A member that is not intact counts as missing, while a missing one may still answer.
bool WaitResolver::lacks_seal(const proto::VolumeRecord& record) const {
  const auto count_counted_hosts = [&](MemberPredicate predicate) {
    return count_hosts(record, [&](const proto::Member& member) {
      return !member.is_excluded() && predicate(member);
    });
  };
  const size_t host_count = count_counted_hosts([](const proto::Member&) { return true; });
  const size_t missing_count =
      count_counted_hosts(std::bind_front(&WaitResolver::is_store_lost, this));
  size_t unproven_count = count_counted_hosts([this](const proto::Member& member) {
    return is_store_lost(member) || cluster_.get_host(member.host()).may_lack_restart_evidence();
  });
  const bool have_all_restarted =
      count_counted_hosts([this](const proto::Member& member) {
        return !is_store_lost(member) && !cluster_.get_host(member.host()).has_restarted();
      }) == 0;
  if (have_all_restarted && !has_all_witnesses(record))
    unproven_count = std::max(unproven_count, missing_count + 1);
  return record.opened_epoch() < record.epoch() &&
         unproven_count >= std::min<size_t>(kCopyCount, host_count);
}

bool WaitResolver::lacks_witnesses(const proto::VolumeRecord& record) const {
  return count_hosts(record, [&](const proto::Member& member) {
           return member.is_witness() && !is_store_lost(member);
         }) < record.witness_quorum();
}

// A recovery cannot prove the record while lost stores make a quorum of its possible witnesses.
bool WaitResolver::lacks_proof(const proto::VolumeRecord& record) const {
  return record.has_missing_proof() && count_hosts(record, [&](const proto::Member& member) {
                                         return is_possible_witness(record, member) &&
                                                is_store_lost(member);
                                       }) >= record.witness_quorum();
}

void WaitResolver::resolve_waits(bool may_remove_host) {
  if (removed_host_ != nullptr) return continue_removal();
  const Duration now = cluster_.environment.scheduler.get_time();
  const auto observe_volume = [&](const proto::VolumeRecord& record, bool is_waiting) {
    Duration& start_time = wait_start_times_.try_emplace(record.id(), now).first->second;
    if (is_waiting && now < start_time + kOperatorDelay) return;
    start_time = now;
    if (is_waiting) resolve_wait(record, may_remove_host);
  };
  for (const MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
    observe_volume(volume->record, lacks_seal(volume->record) || lacks_witnesses(volume->record) ||
                                       lacks_proof(volume->record));
  }
  // The forced deletion of a volume that a recovery has revived needs a takeover too.
  for (const MonitoredVolume* volume : cluster_.monitor.list_revived_volumes()) {
    const proto::VolumeRecord record = cluster_.monitor.read_record(*volume);
    observe_volume(record, lacks_seal(record) ||
                               count_hosts(record, [this](const proto::Member& member) {
                                 return cluster_.get_host(member.host()).is_storage_damaged();
                               }) >= kCopyCount - 1);
  }
}

void WaitResolver::resolve_wait(const proto::VolumeRecord& record, bool may_remove_host) {
  if (removed_host_ != nullptr) return;
  for (const proto::Member& member : record.members()) {
    if (!is_host_lost(member)) continue;
    Host& host = cluster_.get_host(member.host());
    if (may_remove_host && !is_draining(cluster_, member.host()) &&
        cluster_.environment.get_random().draw_boolean())
      return remove_host(host);
    ++cluster_.environment.counters["host: replaced to end a wait"];
    return host.replace_host();
  }
  if (!may_remove_host || !lacks_witnesses(record)) return;
  const auto is_lost_witness = [&](const proto::Member& member) {
    return is_possible_witness(record, member) && is_store_lost(member);
  };
  if (count_hosts(record, is_lost_witness) < record.witness_quorum()) return;
  if (cluster_.hosts.size() == kCopyCount) return confirm_attachment(record);
  remove_host(cluster_.get_host(std::ranges::find_if(record.members(), is_lost_witness)->host()));
}

void WaitResolver::confirm_attachment(const proto::VolumeRecord& record) {
  if (!has_guest(record)) return;
  // The operator's other remedies wait until no command is pending.
  wait_start_times_.at(record.id()) += kAttachTimeout;
  for (MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
    if (volume->record.id() != record.id()) continue;
    ++cluster_.environment.counters["volume: attached to end a wait"];
    operator_.send_command(Command::kForcedAttach, *volume, record.attachment().host());
  }
}

void WaitResolver::remove_host(Host& host) {
  ++cluster_.environment.counters["host: removed to end a wait"];
  host.set_absent(true);
  removed_host_ = &host;
  removal_time_ = cluster_.environment.scheduler.get_time();
  operator_.remove_host(host.get_name());
}

void WaitResolver::continue_removal() {
  if (cluster_.environment.scheduler.get_time() < removal_time_ + kOperatorDelay) return;
  Host& host = *std::exchange(removed_host_, nullptr);
  host.set_absent(false);
  if (!host.is_lost()) operator_.set_draining(host.get_name(), false);
}

}  // namespace remora::sim
