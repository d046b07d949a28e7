#include "simulation/cluster/cluster.h"

#include "base/check.h"

namespace remora::sim {
namespace {

// Far above any healthy simulation, so that a retry loop without a delay ends as a violation.
constexpr uint64_t kMaxEventCount = 3'000'000;

}  // namespace

PlacementInstance::PlacementInstance(Environment& environment, const Parameters& parameters,
                                     size_t index)
    : options_{.listen_address = fmt::format("10.0.1.{}:7000", index),
               .host_replacement_delay = parameters.host_replacement_delay,
               .max_overcommit = parameters.max_overcommit},
      process_(environment.scheduler, fmt::format("placement{}", index)),
      network_(environment.fabric, process_, PeerIdentity{"placement", PeerRole::kAdministrator}),
      key_values_(environment.etcd, process_) {
  process_.add_crash_handler([this](CrashKind /*kind*/) {
    service_.reset();
    recovery_resumer_.reset();
  });
}

void PlacementInstance::start_service() {
  if (service_ != nullptr) return;
  process_.restart();
  service_ = std::make_unique<PlacementService>(process_, network_, key_values_, options_);
  REMORA_CHECK(service_->start().ok());
  recovery_resumer_.emplace(process_, network_, key_values_);
}

Cluster::Cluster(Environment& environment, Parameters initial_parameters)
    : environment(environment), parameters(std::move(initial_parameters)), monitor(environment) {
  for (size_t i = 0; i < parameters.host_count; ++i) {
    hosts.push_back(std::make_unique<Host>(environment, monitor, parameters, i));
  }
  for (size_t i = 0; i < parameters.placement_count; ++i) {
    placements.push_back(std::make_unique<PlacementInstance>(environment, parameters, i));
  }
}

Host& Cluster::get_host(const std::string& name) {
  const auto host = std::ranges::find(hosts, name, &Host::get_name);
  REMORA_CHECK(host != hosts.end());
  return **host;
}

Guest* Cluster::find_guest(const MonitoredVolume& volume) {
  if (!volume.has_guest() || volume.record.opened_epoch() != volume.record.epoch()) return nullptr;
  const auto& guests = get_host(volume.record.attachment().host()).get_guests();
  const auto entry = guests.find(AttachmentId(volume.record.attachment().id()));
  return entry == guests.end() ? nullptr : entry->second;
}

void Cluster::schedule_bursts(Duration max_delay) {
  for (const auto& host : hosts) {
    for (const auto& [id, guest] : host->get_guests()) {
      guest->schedule_burst(environment.get_random().draw_log_uniform(1us, max_delay));
    }
  }
}

bool Cluster::run_until(absl::FunctionRef<bool()> is_done, Duration timeout) {
  Scheduler& scheduler = environment.scheduler;
  const bool has_ended = scheduler.run_until(
      [&] {
        if (scheduler.get_event_count() > kMaxEventCount) {
          environment.report_violation("livelock: event_count={}", scheduler.get_event_count());
        }
        return !environment.violation.empty() || is_done();
      },
      timeout);
  return has_ended && environment.violation.empty();
}

}  // namespace remora::sim
