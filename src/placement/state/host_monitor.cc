#include "placement/state/host_monitor.h"

#include "metadata/keys.h"
#include "metadata/names.h"
#include "placement/state/continuation.h"
#include "proto/maintenance.pb.h"
#include "rpc/call_failure.h"

namespace remora::placement {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kStandbyPollInterval = 5s;
constexpr Duration kPollTick = 10ms;
constexpr Duration kPollTimeout = 2s;
// Merges the requests of a burst of record changes.
constexpr Duration kRequestedPollDelay = 5ms;
// How long a command waits to learn of a host that has just started.
constexpr Duration kRefreshTimeout = 1s;
// A burst of more polls would delay commands, so more hosts are awaited at their regular interval.
constexpr size_t kMaxRequestedPollCount = 32;
constexpr Duration kReportCheckInterval = 10ms;

std::string get_host_name(const std::string& key) {
  return std::string(metadata::get_trailing_name(key));
}

}  // namespace

HostMonitor::HostMonitor(EventLoop& loop, Network& network, KeyValueStore& store, HostTable& table,
                         Duration replacement_delay, DomainGroups domain_groups, Events events)
    : loop_(loop),
      store_(store),
      table_(table),
      replacement_delay_(replacement_delay),
      domain_groups_(std::move(domain_groups)),
      events_(std::move(events)),
      poll_interval_(kStandbyPollInterval),
      records_(
          store, metadata::kHostPrefix,
          [this](const std::string& key, const auto* /*previous*/, const auto* current) {
            handle_record(get_host_name(key), current != nullptr ? &current->record : nullptr);
          },
          [this] { events_.on_cache_update(); }),
      policies_(
          store, metadata::kHostPolicyPrefix,
          [this](const std::string& key, const auto* /*previous*/, const auto* current) {
            update_view(get_host_name(key), [&](HostView& host) {
              host.is_draining = current != nullptr && current->record.is_draining();
              host.policy_revision = current != nullptr ? current->revision : 0;
              host.is_retiring = current != nullptr && current->record.is_retiring();
            });
          },
          [this] { events_.on_cache_update(); }),
      channels_(loop, network, [this](const std::string& name) {
        const auto* entry = records_.find(metadata::get_host_key(name));
        return entry != nullptr ? entry->record.address() : std::string();
      }) {}

std::vector<std::string> HostMonitor::list_hosts() const {
  std::vector<std::string> names;
  names.reserve(hosts_.size());
  for (const auto& [name, host] : hosts_) names.push_back(name);
  return names;
}

const proto::HostRecord& HostMonitor::get_record(const std::string& name) const {
  return records_.find(metadata::get_host_key(name))->record;
}

const ReportedState& HostMonitor::get_reported_state(const std::string& name) const {
  static const ReportedState kEmptyState;
  const auto found = hosts_.find(name);
  return found == hosts_.end() ? kEmptyState : found->second.state;
}

void HostMonitor::request_report(const std::string& name) {
  if (!is_registered(name)) return;
  Host& host = hosts_.at(name);
  if (std::exchange(host.is_report_requested, true)) return;
  if (host.poll_timer.is_running()) schedule_poll(name, kRequestedPollDelay);
}

void HostMonitor::await_reports(std::vector<std::string> names, Callback<void()> done) {
  if (names.size() <= kMaxRequestedPollCount) {
    for (const std::string& name : names) request_report(name);
  }
  check_reports(std::move(names), poll_count_, std::move(done));
}

// A silent host always has a poll pending, so its state is current.
void HostMonitor::check_reports(std::vector<std::string> names, uint64_t poll_id,
                                Callback<void()> done) {
  std::erase_if(names, [&](const std::string& name) {
    return !is_registered(name) || hosts_.at(name).is_silent ||
           (hosts_.at(name).applied_poll_id > poll_id && !table_.get_host(name).is_awaiting_poll);
  });
  if (names.empty()) return done();
  loop_.start_timer(
      loop_.get_time() + kReportCheckInterval,
      lifetime_.guard([this, names = std::move(names), poll_id, done = std::move(done)]() mutable {
        check_reports(std::move(names), poll_id, std::move(done));
      }));
}

void HostMonitor::refresh_host(const std::string& name, ResultCallback<const HostView*> done) {
  if (absl::Status status = metadata::validate_host_name(name); !status.ok()) return done(status);
  records_.read(metadata::get_host_key(name), [this, name, deadline = CommandDeadline(loop_),
                                               done = std::move(done)](auto entry) mutable {
    if (absl::IsNotFound(entry.status())) {
      return done(make_unknown_host_error(name));
    }
    if (!entry.ok()) return done(entry.status());
    poll_host_if_down(name, [this, name, deadline, done = std::move(done)]() mutable {
      if (absl::Status status = deadline.check(); !status.ok()) return done(status);
      done(&table_.get_host(name));
    });
  });
}

// KeyValueStore reads a prefix only as the first update of a watch.
void HostMonitor::refresh_all_hosts(Callback<void()> done) {
  const auto read = snapshot_reads_.emplace(snapshot_reads_.end(), loop_);
  const auto finish = [this, read, done = std::make_shared<Callback<void()>>(std::move(done))] {
    snapshot_reads_.erase(read);
    run_in_parallel(list_hosts(), std::bind_front(&HostMonitor::poll_host_if_down, this),
                    std::move(*done));
  };
  read->timer.start(kRefreshTimeout, finish);
  read->watch =
      store_.watch(metadata::kHostPrefix, [this, read, finish](const WatchUpdate& update) {
        for (const KeyValue& change : update.changes) records_.apply_change(change);
        read->timer.start(Duration::zero(), finish);
      });
}

void HostMonitor::poll_all_hosts(Callback<void()> done) {
  const auto poll_unless_silent = [this](const std::string& name, const auto& finish) {
    hosts_.at(name).is_silent ? finish() : poll_host(name, kPollTimeout, finish);
  };
  run_in_parallel(list_hosts(), poll_unless_silent, std::move(done));
}

void HostMonitor::set_unreachable(Host& host, bool is_unreachable) {
  if (std::exchange(host.is_unreachable, is_unreachable) == is_unreachable) return;
  reachability_.record_change(is_unreachable, loop_.get_time());
}

void HostMonitor::start_leading() {
  poll_interval_ = kPollInterval;
  for (auto& [name, host] : hosts_) {
    if (!host.down_since) continue;
    host.down_since = loop_.get_time();
    update_view(name, [](HostView& view) { view.is_absent = false; });
  }
}

void HostMonitor::merge_policy(const std::string& name,
                               metadata::Versioned<proto::HostPolicy> policy) {
  policies_.merge(metadata::get_host_policy_key(name), std::move(policy));
}

proto::HostTime HostMonitor::convert_deadline(const std::string& name,
                                              CommandDeadline deadline) const {
  return is_registered(name) ? hosts_.at(name).clock.convert_time(deadline.get_time())
                             : proto::HostTime();
}

absl::Status HostMonitor::annotate_error(const std::string& name, const absl::Status& status) {
  absl::Status error =
      set_message(status, fmt::format("host '{}': {}", name, std::string(status.message())));
  if (rpc::is_call_failure(status)) error = set_reason(error, rpc::kHostUnreachable);
  return absl::IsUnavailable(error) ? set_code(error, absl::StatusCode::kFailedPrecondition)
                                    : error;
}

void HostMonitor::handle_record(const std::string& name, const proto::HostRecord* record) {
  if (record == nullptr) {
    parsed_report_.Clear();
    hosts_.at(name).state.apply_report(parsed_report_, events_.on_volume_report);
    set_unreachable(hosts_.at(name), false);
    hosts_.erase(name);
    update_view(name, [](HostView& view) {
      view.is_up = false;
      view.is_awaiting_poll = false;
      view.is_absent = true;
    });
    return;
  }
  Host& host = hosts_.try_emplace(name, loop_).first->second;
  host.is_silent = false;
  host.leader_revision = 0;
  host.applied_poll_id = poll_count_;  // Pending polls may have gone to the previous boot.
  const HostView& previous = table_.get_host(name);
  if (previous.boot_count != 0 && record->boot_count() > previous.boot_count &&
      !previous.has_grant()) {
    restarts_.record_restart(name, loop_.get_time());
  }
  update_view(name, [&](HostView& view) { view.apply_record(*record, domain_groups_); });
  poll_host(name, kPollTimeout, [] {});
}

// A host rewrites its record at each boot, which ends a declaration even if no instance was
// running.
bool HostMonitor::is_declared_lost(const std::string& name) const {
  const auto* policy = policies_.find(metadata::get_host_policy_key(name));
  const auto* record = records_.find(metadata::get_host_key(name));
  return policy != nullptr && policy->record.is_declared_lost() &&
         (record == nullptr || record->revision < policy->revision);
}

// A host that answers may acknowledge writes whose loss the operator has not accepted. The next
// poll repeats a failed swap.
void HostMonitor::revoke_loss_declaration(const std::string& name) {
  const std::string key = metadata::get_host_policy_key(name);
  const auto* entry = policies_.find(key);
  if (entry == nullptr || !entry->record.is_declared_lost()) return;
  proto::HostPolicy policy = entry->record;
  policy.set_is_declared_lost(false);
  store_.execute(
      {.conditions = {{key, entry->revision}}, .puts = {{key, metadata::encode_value(policy)}}},
      [](const absl::StatusOr<TransactionResult>& /*result*/) {});
}

void HostMonitor::update_view(const std::string& name, absl::FunctionRef<void(HostView&)> update) {
  const auto previous_state = table_.get_host(name).encode_planning_state();
  table_.update_host(name, [&](HostView& host) {
    update(host);
    host.is_declared_lost = host.is_retiring && is_declared_lost(name);
  });
  const HostView& view = table_.get_host(name);
  if (view.encode_planning_state() != previous_state) events_.on_host_change(view);
}

void HostMonitor::poll_host(const std::string& name, Duration timeout, Callback<void()> done) {
  Host& host = hosts_.at(name);
  host.poll_timer.cancel();
  host.is_report_requested = false;
  exchange_leader_revision(name);
  proto::HostReportRequest request;
  // The reply to a pending poll could replace the state that the version refers to.
  if (host.applied_poll_id >= host.last_poll_id)
    request.set_known_version(host.state.get_version());
  host.last_poll_id = ++poll_count_;
  channels_.get_channel(name).call_raw(
      rpc::kGetHostReport, {view_text(request.SerializeAsString())}, timeout,
      [this, name, poll_id = poll_count_, send_time = loop_.get_time(), done = std::move(done)](
          const absl::Status& status, rpc::Payload reply) mutable {
        if (is_registered(name) && poll_id > hosts_.at(name).applied_poll_id) {
          Host& polled = hosts_.at(name);
          polled.applied_poll_id = poll_id;
          apply_poll_result(name, send_time, status, reply.body);
          // A silent host always has a poll pending, so that it is up as soon as it resumes.
          const bool is_urgent = polled.is_report_requested || polled.is_silent;
          if (poll_id == polled.last_poll_id) {
            schedule_poll(name, is_urgent ? kRequestedPollDelay : draw_poll_delay());
          }
        }
        done();
      });
}

// Precedes a poll on its connection, so the reply precedes the report.
void HostMonitor::exchange_leader_revision(const std::string& name) {
  const std::optional<Revision> revision = events_.get_leader_revision();
  if (!revision || (*revision != 0 && *revision == hosts_.at(name).leader_revision)) return;
  proto::LeaderRevision request;
  request.set_revision(*revision);
  call_host(name, rpc::kExchangeLeaderRevision, request, kPollTimeout,
            [this, name](const auto& reply) {
              if (!reply.ok() || !is_registered(name)) return;
              hosts_.at(name).leader_revision = reply->revision();
              events_.on_leader_revision(reply->revision());
            });
}

void HostMonitor::poll_host_if_down(const std::string& name, Callback<void()> done) {
  if (!is_registered(name) || table_.get_host(name).is_up || hosts_.at(name).is_silent) {
    return done();
  }
  const auto get_revision = [this, key = metadata::get_host_key(name)] {
    const auto* entry = records_.find(key);
    return entry != nullptr ? entry->revision : 0;
  };
  // A new record discards the pending polls, so their completion says nothing about the host.
  poll_host(name, kRefreshTimeout,
            [=, this, revision = get_revision(), done = std::move(done)]() mutable {
              get_revision() == revision ? done() : poll_host_if_down(name, std::move(done));
            });
}

void HostMonitor::schedule_poll(const std::string& name, Duration delay) {
  hosts_.at(name).poll_timer.start(delay, [this, name] { poll_host(name, kPollTimeout, [] {}); });
}

// Without jitter, the polls of all hosts would stay in one burst that delays commands. Those of
// one tick share a wakeup of the thread, which costs about as much as a poll.
Duration HostMonitor::draw_poll_delay() const {
  const Duration delay =
      poll_interval_ * 3 / 4 + Duration(loop_.draw_random() % (poll_interval_.count() / 2));
  return delay - (loop_.get_time().time_since_epoch() + delay) % kPollTick;
}

absl::Status HostMonitor::parse_report(const std::string& name, Bytes encoding) {
  if (!parsed_report_.ParseFromArray(encoding.data(), static_cast<int>(encoding.size()))) {
    return absl::InternalError("its report is malformed");
  }
  const uint64_t base_version = parsed_report_.base_version();
  if (base_version != 0 && base_version != hosts_.at(name).state.get_version()) {
    return absl::InternalError(
        fmt::format("its report has the unknown base_version={}", base_version));
  }
  return table_.get_host(name).matches_report(parsed_report_)
             ? absl::OkStatus()
             : absl::FailedPreconditionError("its stores are not those in its record");
}

void HostMonitor::apply_poll_result(const std::string& name, Instant send_time, absl::Status status,
                                    Bytes encoding) {
  Host& host = hosts_.at(name);
  if (status.ok()) {
    status = parse_report(name, encoding);
    host.clock = {parsed_report_.time(), loop_.get_time()};
  }
  const bool is_up = status.ok();
  if (!is_up) parsed_report_.Clear();
  host.is_silent = absl::IsDeadlineExceeded(status);
  const HostView& previous = table_.get_host(name);
  set_unreachable(host, !is_up && !previous.has_grant());
  // After a power cut this instance starts too, and may not have seen the host's previous record.
  if (is_up && previous.report_time == Instant::min() && previous.boot_count > 1 &&
      parsed_report_.has_uptime_ms() && !previous.has_grant()) {
    restarts_.record_restart(name, loop_.get_time(), parsed_report_.uptime_ms() * 1ms);
  }
  if (is_up && previous.is_retiring) revoke_loss_declaration(name);
  if (is_up && host.down_since) {
    spdlog::info("host {} is up", name);
    host.down_since.reset();
  } else if (!is_up && !host.down_since) {
    spdlog::warn("host {} is down: {}", name, format_status(status));
    host.down_since = loop_.get_time();
  }
  for (const auto& handover : parsed_report_.stored_handovers())
    events_.on_stored_handover(handover);
  host.state.apply_report(parsed_report_, events_.on_volume_report);
  update_view(name, [&](HostView& view) {
    view.is_up = is_up;
    view.is_incompatible = has_reason(status, rpc::kVersionMismatch);
    view.is_awaiting_poll = false;
    // A host that is registered again is still absent from its removal.
    const bool was_overdue = view.is_absent && host.down_since < loop_.get_time();
    view.is_absent = !is_up && view.is_overdue(was_overdue, *host.down_since, loop_.get_time(),
                                               replacement_delay_);
    if (!is_up) return;
    view.apply_report(parsed_report_, send_time, replacement_delay_);
    fill_rates_.record_report(view, table_.get_copy_limits().is_paused());
  });
}

}  // namespace remora::placement
