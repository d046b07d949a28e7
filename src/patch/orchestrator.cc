#include "patch/orchestrator.h"

#include <fmt/format.h>

#include "base/parallel.h"
#include "base/status_macros.h"
#include "client/progress_text.h"
#include "client/waiting.h"
#include "os/command_output.h"

namespace remora::patch {
namespace {

constexpr Duration kFirstReportDelay = 2s;
constexpr Duration kReportInterval = 60s;
constexpr Duration kFirstGuestCheckDelay = 2s;
constexpr Duration kGuestCheckInterval = 10s;
constexpr Duration kReservationDuration = 20s;
constexpr Duration kRenewalInterval = 5s;

auto make_readiness_describer(const char* subject) {
  return [subject](const proto::HostReadiness& readiness) -> absl::StatusOr<std::string> {
    return readiness.is_ready() ? "" : subject + format_blockers(readiness);
  };
}

absl::StatusOr<std::string> describe_drain(const proto::ListHostsResponse& response) {
  const proto::HostStatus& host = response.hosts(0);
  if (!host.is_draining()) return absl::AbortedError("it was undrained");
  if (host.drain().is_complete()) return "";
  return "draining, " + format_progress(host.drain().progress()) +
         format_volume_reasons(host.drain().stuck_volumes(), host.drain().stuck_volume_count());
}

}  // namespace

void Orchestrator::run_steps(std::deque<Step> steps, StatusCallback done) {
  if (steps.empty()) return done(absl::OkStatus());
  const Step step = std::move(steps.front());
  steps.pop_front();
  step([steps = std::move(steps), done = std::move(done)](const absl::Status& status) mutable {
    status.ok() ? run_steps(std::move(steps), std::move(done)) : done(status);
  });
}

Orchestrator::Step Orchestrator::make_parallel_step(const HostSet& hosts, HostStep step) {
  const auto start_step = [this, step](const std::string& host, const auto& finish) {
    (this->*step)(host, [this, host, finish](const absl::Status& status) {
      if (!status.ok() && !absl::IsCancelled(status)) {
        const std::string message = host + " failed: " + std::string(status.message());
        environment_.report_progress(message);
        first_failure_.Update({status.code(), message});
      }
      first_failure_.Update(status);
      finish();
    });
  };
  return [this, &hosts, start_step](StatusCallback done) {
    run_in_parallel(HostSet(hosts), start_step,
                    [this, done = std::move(done)]() mutable { done(first_failure_); });
  };
}

// The grant of a host that an earlier run rebooted could block the others.
void Orchestrator::run_cycle(StatusCallback done) {
  renew_reservations();
  run_steps({make_parallel_step(state_.rebooted_hosts, &Orchestrator::end_maintenance),
             std::bind_front(&Orchestrator::run_batches, this)},
            std::move(done));
}

void Orchestrator::run_batches(StatusCallback done) {
  if (state_.list_unfinished_hosts().empty()) return done(absl::OkStatus());
  run_steps({std::bind_front(&Orchestrator::load_hosts, this),
             std::bind_front(&Orchestrator::plan_batch, this),
             // All at once, so that no copy moves from one host of the batch to another.
             make_parallel_step(batch_hosts_, &Orchestrator::start_drain),
             make_parallel_step(batch_hosts_, &Orchestrator::maintain_host),
             std::bind_front(&Orchestrator::load_hosts, this),
             make_parallel_step(state_.rebooted_hosts, &Orchestrator::end_drain),
             std::bind_front(&Orchestrator::return_guests, this),
             make_parallel_step(reserved_hosts_, &Orchestrator::release_reservation),
             [this](StatusCallback finish) { finish(finish_batch()); }},
            [this, done = std::move(done)](const absl::Status& status) mutable {
              status.ok() ? run_batches(std::move(done)) : done(status);
            });
}

void Orchestrator::load_hosts(StatusCallback done) { load_host_pages({}, std::move(done)); }

void Orchestrator::load_host_pages(proto::ListHostsResponse listing, StatusCallback done) {
  proto::ListHostsRequest request;
  request.set_start_after(listing.next_start_after());
  listing.clear_next_start_after();
  auto add_page = [this, listing = std::move(listing),
                   done = std::move(done)](const auto& page) mutable {
    if (!page.ok()) return done(page.status());
    listing.MergeFrom(*page);
    if (!listing.next_start_after().empty())
      return load_host_pages(std::move(listing), std::move(done));
    host_statuses_.clear();
    for (const proto::HostStatus& host : listing.hosts()) host_statuses_[host.name()] = host;
    done(absl::OkStatus());
  };
  client_.call_idempotent(rpc::kListHosts, request, std::move(add_page));
}

// Plans anew for each batch, because VMs are created and deleted during a cycle.
void Orchestrator::plan_batch(StatusCallback done) {
  batch_hosts_.clear();
  const HostSet& hosts = state_.started_hosts.empty() ? state_.pending_hosts : state_.started_hosts;
  // A resumed batch whose hosts have all rebooted only needs its last steps.
  if (state_.started_hosts.empty() && !state_.rebooted_hosts.empty()) return done(absl::OkStatus());
  // The grants of an interrupted run may block its other hosts, so their hosts come first.
  HostSet granted_hosts = state_.started_hosts;
  std::erase_if(granted_hosts, [this](const std::string& host) {
    return host_statuses_[host].maintenance() != proto::MAINTENANCE_STATE_GRANTED;
  });
  request_plan(granted_hosts.empty() ? hosts : granted_hosts,
               [this, done = std::move(done)](const auto& plan) mutable {
                 done(plan.ok() ? start_batch(plan->batches(0)) : plan.status());
               });
}

void Orchestrator::request_plan(const HostSet& hosts, ResultCallback<proto::MaintenancePlan> done) {
  proto::PlanMaintenanceRequest request;
  request.mutable_hosts()->Add(hosts.begin(), hosts.end());
  request.set_max_batch_size(state_.max_batch_size);
  request.set_max_volumes_per_host(state_.max_volumes_per_host);
  request.set_assumes_drains(state_.drains_hosts);
  request.set_max_batch_count(1);
  client_.call_idempotent(rpc::kPlanMaintenance, request, std::move(done));
}

absl::Status Orchestrator::add_moves(const proto::MaintenancePlan::Batch& batch) {
  for (const proto::MaintenancePlan::Move& move : batch.moves()) {
    if (move.destination().empty()) {
      return absl::FailedPreconditionError(
          fmt::format("no host can take volume {} from {}: each other host is out of service, "
                      "is in this batch, lacks space, or would exceed --max-volumes-per-host",
                      move.volume(), move.source()));
    }
    moves_[move.source()][move.volume()] = move.destination();
  }
  for (const proto::MaintenancePlan::Move& move : batch.return_moves()) {
    state_.return_hosts.emplace(move.volume(), move.destination());
  }
  return absl::OkStatus();
}

absl::Status Orchestrator::start_batch(const proto::MaintenancePlan::Batch& batch) {
  REMORA_RETURN_IF_ERROR(add_moves(batch));
  batch_hosts_ = {batch.hosts().begin(), batch.hosts().end()};
  for (const std::string& host : batch_hosts_) {
    state_.pending_hosts.erase(host);
    state_.started_hosts.insert(host);
    if (state_.drains_hosts && !host_statuses_[host].is_draining()) {
      state_.drained_hosts.insert(host);
    }
  }
  environment_.report_progress(
      fmt::format("batch {}: {}", state_.batch_count + 1, fmt::join(batch_hosts_, " ")));
  return environment_.save_state(state_);
}

void Orchestrator::return_guests(StatusCallback done) {
  has_refused_moves_ = false;
  plan_return_moves();
  make_parallel_step(return_sources_, &Orchestrator::migrate_guests)(
      [this, done = std::move(done)](const absl::Status& status) mutable {
        if (!status.ok() || !has_refused_moves_) return done(status);
        run_steps({std::bind_front(&Orchestrator::load_hosts, this),
                   std::bind_front(&Orchestrator::return_guests, this)},
                  std::move(done));
      });
}

// Uses each volume's current host, so a VM that was deleted or has already returned is omitted.
void Orchestrator::plan_return_moves() {
  return_sources_.clear();
  for (const auto& [source, status] : host_statuses_) {
    for (const std::string& volume : status.attached_volumes()) {
      if (!state_.return_hosts.contains(volume)) continue;
      const std::string& host = state_.return_hosts.at(volume);
      if (host == source || !state_.rebooted_hosts.contains(host) ||
          !host_statuses_.contains(host) || host_statuses_.at(host).is_draining()) {
        continue;
      }
      if (host_statuses_.at(host).maintenance() != proto::MAINTENANCE_STATE_NONE) {
        environment_.report_progress(
            fmt::format("{}: someone else keeps it in maintenance, so volume {} stays on {}", host,
                        volume, source));
        continue;
      }
      return_sources_.insert(source);
      moves_[source][volume] = host;
    }
  }
}

absl::Status Orchestrator::finish_batch() {
  const HostSet hosts = std::exchange(state_.rebooted_hosts, {});
  std::erase_if(state_.return_hosts, [&](const auto& move) { return hosts.contains(move.second); });
  state_.finished_host_count += hosts.size();
  ++state_.batch_count;
  environment_.report_progress(
      fmt::format("{} of {} hosts are patched", state_.finished_host_count,
                  state_.finished_host_count + state_.list_unfinished_hosts().size()));
  return environment_.save_state(state_);
}

void Orchestrator::start_drain(const std::string& host, StatusCallback done) {
  state_.drains_hosts ? set_draining(host, true, std::move(done)) : done(absl::OkStatus());
}

void Orchestrator::maintain_host(const std::string& host, StatusCallback done) {
  std::deque<Step> steps;
  for (const HostStep step :
       {&Orchestrator::migrate_guests, &Orchestrator::await_drain, &Orchestrator::await_grant,
        &Orchestrator::reboot_host, &Orchestrator::end_maintenance}) {
    steps.emplace_back(std::bind_front(step, this, host));
  }
  run_steps(std::move(steps), std::move(done));
}

void Orchestrator::migrate_guests(const std::string& host, StatusCallback done) {
  const auto moves = moves_.extract(host);
  if (!moves) return done(absl::OkStatus());
  const size_t move_count = moves.mapped().size();
  environment_.report_progress(host + ": migrating " + format_count(move_count, "volume"));
  environment_.migrate_guests(host, moves.mapped(),
                              [this, destinations = moves.mapped(),
                               done = std::move(done)](const absl::Status& status) mutable {
                                if (!status.ok())
                                  return handle_failed_moves(destinations, status, std::move(done));
                                state_.move_count += destinations.size();
                                done(status);
                              });
}

// The next plan omits such a destination, so a hook that fails for another cause fails again.
void Orchestrator::handle_failed_moves(const Destinations& destinations,
                                       const absl::Status& failure, StatusCallback done) {
  load_hosts([=, this, done = std::move(done)](const absl::Status& status) mutable {
    if (!status.ok()) return done(failure);
    for (const auto& [volume, host] : destinations) {
      const auto found = host_statuses_.find(host);
      if (found == host_statuses_.end() ||
          found->second.maintenance() == proto::MAINTENANCE_STATE_NONE)
        continue;
      environment_.report_progress(fmt::format(
          "{}: someone else has started its maintenance, so the move of volume {} is planned again",
          host, volume));
      has_refused_moves_ = true;
      return done(absl::OkStatus());
    }
    done(failure);
  });
}

// A VM may have started on the host, or arrived there, since the batch was planned.
void Orchestrator::migrate_remaining_guests(const std::string& host, StatusCallback done) {
  const Step plan_moves = [this, host](StatusCallback finish) {
    request_plan({host}, [this, finish = std::move(finish)](const auto& plan) mutable {
      const absl::Status status = plan.ok() ? add_moves(plan->batches(0)) : plan.status();
      finish(status.ok() ? environment_.save_state(state_) : status);
    });
  };
  // Unlike that of a plan, the cost of this request does not grow with the cluster.
  proto::ListHostsRequest request;
  request.set_host(host);
  client_.call_idempotent(
      rpc::kListHosts, request, [=, this, done = std::move(done)](const auto& response) mutable {
        if (!response.ok() || response->hosts(0).attached_volumes().empty()) {
          return done(response.status());
        }
        run_steps({plan_moves, std::bind_front(&Orchestrator::migrate_guests, this, host)},
                  std::move(done));
      });
}

void Orchestrator::await_drain(const std::string& host, StatusCallback done) {
  if (!state_.drains_hosts) return done(absl::OkStatus());
  proto::ListHostsRequest request;
  request.set_host(host);
  request.set_awaits_reports(true);
  poll_leader(rpc::kListHosts, request, describe_drain,
              start_evacuation_wait(host, std::move(done)));
}

void Orchestrator::await_grant(const std::string& host, StatusCallback done) {
  proto::StartMaintenanceRequest request;
  request.set_host(host);
  for (const std::string& address : client_.get_endpoints()) {
    request.add_placement_endpoints(address);
  }
  request.set_cycle_id(state_.get_holder_id(host));
  request.set_allows_control_plane_outage(options_.allows_control_plane_outage);
  poll_leader(rpc::kStartMaintenance, request, make_readiness_describer("must not go down yet"),
              start_evacuation_wait(host, std::move(done)));
}

void Orchestrator::reboot_host(const std::string& host, StatusCallback done) {
  if (!first_failure_.ok()) return done(absl::CancelledError());
  environment_.report_progress(host + ": patching");
  environment_.patch_host(host,
                          [this, host, done = std::move(done)](const absl::Status& status) mutable {
                            if (!status.ok()) return done(status);
                            state_.rebooted_hosts.insert(state_.started_hosts.extract(host));
                            done(environment_.save_state(state_));
                          });
}

void Orchestrator::end_maintenance(const std::string& host, StatusCallback done) {
  proto::NamedHostRequest request;
  request.set_host(host);
  request.set_cycle_id(state_.get_holder_id(host));
  if (std::ranges::any_of(state_.return_hosts,
                          [&](const auto& move) { return move.second == host; })) {
    request.set_reservation_seconds(kReservationDuration / 1s);
    reserved_hosts_.insert(host);
  }
  poll_leader(rpc::kEndMaintenance, request,
              make_readiness_describer("not yet up with all its copies complete"),
              start_wait(host, std::move(done)));
}

void Orchestrator::release_reservation(const std::string& host, StatusCallback done) {
  reserved_hosts_.erase(host);
  send_reservation(host, Duration::zero(), std::move(done));
}

// Reports no error, because a reservation expires.
void Orchestrator::send_reservation(const std::string& host, Duration duration,
                                    StatusCallback done) {
  proto::NamedHostRequest request;
  request.set_host(host);
  request.set_cycle_id(state_.cycle_id);
  request.set_is_repeated(true);
  request.set_reservation_seconds(duration / 1s);
  client_.call_idempotent(
      rpc::kEndMaintenance, request,
      [done = std::move(done)](const auto& /*response*/) mutable { done(absl::OkStatus()); });
}

// Two cycles that each waited for a host that the other has reserved would deadlock.
void Orchestrator::renew_reservations() {
  renewal_timer_.start(kRenewalInterval, [this] { renew_reservations(); });
  const bool is_waiting = std::exchange(has_waited_for_other_cycle_, false);
  for (const std::string& host : reserved_hosts_) {
    send_reservation(host, is_waiting ? Duration::zero() : kReservationDuration,
                     [](const absl::Status&) {});
  }
}

// An undrain would also cancel a retirement.
void Orchestrator::end_drain(const std::string& host, StatusCallback done) {
  if (!state_.drained_hosts.contains(host) || !host_statuses_.contains(host) ||
      host_statuses_.at(host).is_retiring()) {
    return done(absl::OkStatus());
  }
  set_draining(host, false, std::move(done));
}

void Orchestrator::set_draining(const std::string& host, bool is_draining, StatusCallback done) {
  proto::SetHostDrainingRequest request;
  request.set_host(host);
  request.set_is_draining(is_draining);
  request.set_cycle_id(state_.get_holder_id(host));
  client_.call_idempotent(
      rpc::kSetHostDraining, request,
      [done = std::move(done)](const auto& response) mutable { done(response.status()); });
}

Orchestrator::Wait Orchestrator::start_wait(const std::string& host, StatusCallback done) const {
  return {host, loop_.get_time(), loop_.get_time() + kFirstReportDelay, std::move(done)};
}

Orchestrator::Wait Orchestrator::start_evacuation_wait(const std::string& host,
                                                       StatusCallback done) const {
  Wait wait = start_wait(host, std::move(done));
  wait.next_guest_check_time = wait.start_time + kFirstGuestCheckDelay;
  return wait;
}

template <class Request, class Response, class Function>
void Orchestrator::poll_leader(const rpc::Method<Request, Response>& method, const Request& request,
                               Function describe_wait, Wait wait) {
  auto handle_response = [=, this, request = request, wait = std::move(wait)](
                             const absl::StatusOr<Response>& response) mutable {
    const absl::StatusOr<std::string> reason =
        response.ok() ? describe_wait(*response) : response.status();
    if (!reason.ok() || reason->empty()) return wait.done(reason.status());
    // The failed host's grant or drain may be the reason.
    if (!first_failure_.ok()) return wait.done(absl::CancelledError());
    const Instant now = loop_.get_time();
    if (options_.wait_timeout && now - wait.start_time >= *options_.wait_timeout) {
      return wait.done(absl::DeadlineExceededError("timed out: " + *reason));
    }
    if (now >= wait.next_report_time) {
      environment_.report_progress(wait.host + ": " + *reason);
      wait.next_report_time = now + kReportInterval;
    }
    bool is_recorded = true;
    if constexpr (requires { request.is_repeated(); }) {
      is_recorded = !response->is_held_by_other_cycle();
      request.set_is_repeated(is_recorded);
      has_waited_for_other_cycle_ |= !is_recorded;
    }
    const Instant poll_time = now + get_poll_interval(now - wait.start_time);
    const std::string host = wait.host;
    const bool checks_guests = is_recorded && now >= wait.next_guest_check_time;
    auto poll_again = [=, this, wait = std::move(wait)](const absl::Status& status = {}) mutable {
      if (!status.ok()) return wait.done(status);
      if (checks_guests) wait.next_guest_check_time = loop_.get_time() + kGuestCheckInterval;
      poll_leader(method, request, describe_wait, std::move(wait));
    };
    if (checks_guests) return migrate_remaining_guests(host, std::move(poll_again));
    loop_.start_timer(poll_time, lifetime_.guard(std::move(poll_again)));
  };
  client_.call_idempotent(method, request, lifetime_.guard(std::move(handle_response)));
}

}  // namespace remora::patch
