#include "placement/placement_service.h"

#include <spdlog/spdlog.h>

#include <optional>

#include "base/check.h"
#include "metadata/generation_guard.h"
#include "metadata/snapshots.h"
#include "placement/commands/authorization.h"
#include "placement/events/command_event.h"
#include "placement/events/event_log.h"
#include "placement/leader.h"
#include "placement/leader_election.h"
#include "placement/succession.h"
#include "rpc/server.h"

namespace remora {

using placement::AttachmentCommands;
using placement::HostCommands;
using placement::Leader;
using placement::MaintenanceCommands;
using placement::MigrationCommands;
using placement::SnapshotCommands;
using placement::VolumeCommands;

namespace {

// A command that waits is one event, however often it polls.
template <class Request>
bool is_repetition(const Request& request) {
  if constexpr (requires { request.is_repeated(); }) return request.is_repeated();
  return false;
}

template <class Commands>
bool is_awaited_by_guest(const rpc::RawMethod& method) {
  return (std::is_same_v<Commands, AttachmentCommands> ||
          std::is_same_v<Commands, MigrationCommands>) &&
         method.roles == rpc::kHypervisors;
}

bool is_query(const rpc::RawMethod& method) {
  return method.roles == rpc::kReaders || method.id == rpc::kCheckFence.id;
}

absl::Status make_reloading_error() {
  return absl::UnavailableError("the placement service is loading the recovered metadata");
}

// Some methods serve several commands.
template <class Request, class Response>
std::string get_command_name(const rpc::Method<Request, Response>& method, const Request& request) {
  if constexpr (std::is_same_v<Request, proto::SetHostDrainingRequest>) {
    if (!request.is_draining()) return "host undrain";
  } else if constexpr (std::is_same_v<Request, proto::VolumeSourcesRequest>) {
    if (request.command() == Request::COMMAND_SEND) return "snapshot send";
    if (request.command() == Request::COMMAND_SALVAGE) return rpc::kFindSalvageSources.name;
  }
  return method.name;
}

// Returns the arguments of each event of a command. A group of snapshots has one for each volume.
template <class Request>
auto list_event_arguments(const Request& request) {
  if constexpr (std::is_same_v<Request, proto::CreateSnapshotsRequest>) {
    const bool is_dry_run = request.request_id() == 0;
    std::vector<proto::SnapshotRequest> parts(
        is_dry_run ? 0 : std::min(request.snapshots_size(), metadata::kMaxSnapshotGroupSize));
    for (int index = 0; index < std::ssize(parts); ++index) {
      parts[index].set_name(request.snapshots(index).volume());
      parts[index].set_snapshot(request.snapshots(index).name());
    }
    return parts;
  } else {
    return std::span(&request, 1);
  }
}

}  // namespace

class PlacementService::Instance {
 public:
  Instance(EventLoop& loop, Network& network, KeyValueStore& store, PlacementOptions options)
      : loop_(loop),
        network_(network),
        store_(loop, store, "the placement service", [] {}),
        options_(std::move(options)),
        event_log_(loop, store_) {
    add_command(rpc::kCreateVolume, &VolumeCommands::create_volume);
    add_command(rpc::kCloneVolume, &VolumeCommands::clone_volume);
    add_command(rpc::kFlattenVolume, &VolumeCommands::update_volume);
    add_command(rpc::kDeleteVolume, &VolumeCommands::delete_volume);
    add_command(rpc::kLabelVolume, &VolumeCommands::update_volume);
    add_command(rpc::kResizeVolume, &VolumeCommands::update_volume);
    add_command(rpc::kLimitVolume, &VolumeCommands::update_volume);
    add_command(rpc::kPlaceVolume, &VolumeCommands::update_volume);
    add_command(rpc::kStartRestore, &VolumeCommands::update_volume);
    add_command(rpc::kFinishImport, &VolumeCommands::update_volume);
    add_command(rpc::kListVolumes, &VolumeCommands::list_volumes);
    add_command(rpc::kShowVolume, &VolumeCommands::show_volume);
    add_command(rpc::kVerifyVolume, &VolumeCommands::verify_volume);
    add_command(rpc::kFindVolumeSources, &VolumeCommands::find_volume_sources);
    add_command(rpc::kFindSalvageSources, &VolumeCommands::find_salvage_sources);
    add_command(rpc::kFinishSalvage, &VolumeCommands::finish_salvage);
    add_command(rpc::kCheckFence, &VolumeCommands::check_fence);
    add_command(rpc::kCreateSnapshots, &SnapshotCommands::create_snapshots);
    add_command(rpc::kListSnapshots, &SnapshotCommands::list_snapshots);
    add_command(rpc::kDeleteSnapshot, &SnapshotCommands::delete_snapshot);
    add_command(rpc::kAttachSnapshot, &SnapshotCommands::attach_snapshot);
    add_command(rpc::kDetachSnapshot, &SnapshotCommands::detach_snapshot);
    add_command(rpc::kRollBackVolume, &SnapshotCommands::roll_back_volume);
    add_command(rpc::kAttachVolume, &AttachmentCommands::attach_volume);
    add_command(rpc::kDetachVolume, &AttachmentCommands::detach_volume);
    add_command(rpc::kPrepareMigration, &MigrationCommands::prepare_migration);
    add_command(rpc::kMigrateVolume, &MigrationCommands::migrate_volume);
    add_command(rpc::kAbortMigration, &MigrationCommands::abort_migration);
    add_command(rpc::kListAttachments, &AttachmentCommands::list_attachments);
    add_command(rpc::kSetHostDraining, &HostCommands::set_draining);
    add_command(rpc::kRankVolumes, &HostCommands::rank_volumes);
    add_command(rpc::kListHosts, &HostCommands::list_hosts);
    server_.add_handler(rpc::kCheckLeader, [this](const proto::Empty&, rpc::Responder responder) {
      if (leader_ && leader_->is_ready()) return responder.reply();
      const absl::Status error = make_not_leader_error();
      const bool can_lead = store_.get_status().ok() && election_->get_lease_status().ok();
      responder.fail(can_lead ? set_reason(error, placement::kStandby) : error);
    });
    server_.add_handler(rpc::kListEvents, [this](const auto& request, rpc::Responder responder) {
      if (!leader_) return responder.fail(make_not_leader_error());
      send_result(responder, event_log_.list_events(request));
    });
    add_command(rpc::kRemoveHost, &HostCommands::remove_host);
    add_command(rpc::kDiscardStore, &HostCommands::discard_store);
    add_command(rpc::kReadmitStore, &HostCommands::readmit_store);
    add_command(rpc::kGetClusterStatus, &HostCommands::get_cluster_status);
    add_command(rpc::kStartMaintenance, &MaintenanceCommands::start_maintenance);
    add_command(rpc::kEndMaintenance, &MaintenanceCommands::end_maintenance);
    add_command(rpc::kPlanMaintenance, &MaintenanceCommands::plan_maintenance);
    add_command(rpc::kLimitCopies, &placement::CopyLimiter::limit_copies);
  }

  absl::Status start() {
    auto listener = network_.listen(
        options_.listen_address,
        [this](std::unique_ptr<Stream> stream) { server_.accept(std::move(stream)); });
    if (!listener.ok()) return listener.status();
    listener_ = *std::move(listener);
    election_.emplace(loop_, store_, get_address(),
                      [this](bool is_leading) { set_leading(is_leading); });
    standby_ = create_leader();
    succession_.emplace(loop_, store_, *election_, get_address(), [this] { return count_hosts(); });
    return absl::OkStatus();
  }

  std::string get_address() const { return listener_->get_address(); }

 private:
  // `command` takes the request, optionally its CommandLimits, and the callback for the response.
  template <class Request, class Response, class Commands, class... Parameters>
  void add_command(const rpc::Method<Request, Response>& method,
                   void (Commands::*command)(const Request&, Parameters...)) {
    REMORA_CHECK(method.has_deadline || method.roles == rpc::kReaders);
    Request::GetDescriptor();  // The first use of reflection is too slow for a migration's pause.
    server_.add_handler(method, [this, method, command](const Request& request,
                                                        rpc::Responder responder,
                                                        std::optional<Instant> client_deadline) {
      if (!leader_ || !leader_->is_ready()) return responder.fail(make_not_leader_error());
      // The caches may be wrong. A prepared migration's switchover does not depend on them.
      if (method.id != rpc::kMigrateVolume.id) {
        if (!store_.get_status().ok()) return responder.fail(store_.get_status());
        if (store_.has_outdated_watches()) return responder.fail(make_reloading_error());
      }
      const PeerIdentity caller = responder.get_caller();
      std::vector<placement::CommandEvent> events;
      if (method.roles != rpc::kReaders && !is_repetition(request)) {
        for (const auto& arguments : list_event_arguments(request)) {
          events.emplace_back(event_log_.get_recorder(), caller.name,
                              get_command_name(method, request), arguments);
        }
      }
      if (is_awaited_by_guest<Commands>(method)) leader_->prioritize_commands();
      const auto shared_responder = std::make_shared<rpc::Responder>(std::move(responder));
      auto reply = [this, method, command_id = ++last_command_id_,
                    generation = store_.get_generation(), caller, shared_responder,
                    events = std::move(events)](absl::StatusOr<Response> result) mutable {
        // The query's own read of etcd may have found a generation that the caches lack.
        if (is_query(method) && generation != store_.get_generation()) {
          result = make_reloading_error();
        }
        if constexpr (requires { placement::redact_reply(caller, *result); }) {
          if (result.ok()) placement::redact_reply(caller, *result);
        }
        if (!result.ok())
          result = leader_->get_context().tokens.annotate_failure(command_id, result.status());
        send_result(*shared_responder, result);
        for (placement::CommandEvent& event : events) event.record_outcome(result.status());
      };
      const placement::Context context = leader_->get_context();
      std::erase_if(responders_, [](const auto& entry) { return entry.second.expired(); });
      responders_[last_command_id_] = shared_responder;
      const placement::CommandDeadline deadline(loop_, client_deadline.value_or(Instant::max()),
                                                responders_, last_command_id_);
      auto run_command = [=, commands = &leader_->get_commands<Commands>()](
                             const Request& permitted, ResultCallback<Response> done) {
        if constexpr (sizeof...(Parameters) == 1) {
          (commands->*command)(permitted, std::move(done));
        } else {
          (commands->*command)(
              permitted,
              placement::make_command_limits(context, caller, method.id, permitted, deadline),
              std::move(done));
        }
      };
      auto start_command =
          [=, done = placement::on_success(std::move(reply), std::move(run_command))]() mutable {
            placement::authorize_command(context, caller, method, request, std::move(done));
          };
      // A migration may be decided from the caches alone. If a later leader has granted the
      // destination's maintenance, a new report of that host ends this term first.
      if constexpr (std::is_same_v<Request, proto::MigrateVolumeRequest>) {
        if (election_->get_leased_revision() == 0) {
          return context.monitor.await_reports({request.host()}, std::move(start_command));
        }
      }
      start_command();
    });
  }

  template <class Response>
  static void send_result(rpc::Responder& responder, const absl::StatusOr<Response>& result) {
    result.ok() ? responder.reply(*result) : responder.fail(result.status());
  }

  absl::Status make_not_leader_error() const {
    if (!store_.get_status().ok()) return store_.get_status();
    const absl::Status& lease_status = election_->get_lease_status();
    return absl::UnavailableError(
        fmt::format("the placement service at {} is not the leader{}", get_address(),
                    lease_status.ok()
                        ? ""
                        : ", and etcd grants it no lease: " + std::string(lease_status.message())));
  }

  void set_leading(bool is_leading) {
    spdlog::info("the placement service at {} {}", get_address(),
                 is_leading ? "is the leader" : "is no longer the leader");
    leader_ = std::exchange(standby_, is_leading ? nullptr : create_leader());
    if (!is_leading) return;
    leader_->take_over();
    proto::Event event = metadata::make_event(metadata::kPlacementActor, "leader change");
    event.set_detail(fmt::format("the instance at {} leads", get_address()));
    event_log_.get_recorder().record_event(event);
  }

  placement::Succession::HostCounts count_hosts() const {
    const Leader& term = leader_ ? *leader_ : *standby_;
    if (!term.is_ready()) return {};
    const placement::Context context = term.get_context();
    placement::Succession::HostCounts counts;
    for (const std::string& name : context.monitor.list_hosts()) {
      const placement::HostView& host = context.hosts.get_host(name);
      ++counts.registered_count;
      if (host.is_up || host.is_awaiting_poll) ++counts.reachable_count;
    }
    return counts;
  }

  std::unique_ptr<Leader> create_leader() {
    return std::make_unique<Leader>(loop_, network_, store_, event_log_, *election_, options_);
  }

  EventLoop& loop_;
  placement::CommandResponders responders_;
  uint64_t last_command_id_ = 0;
  Network& network_;
  metadata::GenerationGuard store_;
  PlacementOptions options_;
  rpc::Server server_{loop_};
  placement::EventLog event_log_;
  std::unique_ptr<Listener> listener_;
  // After start(), exactly one of these two exists.
  std::unique_ptr<Leader> leader_;
  std::unique_ptr<Leader> standby_;
  std::optional<placement::LeaderElection> election_;
  std::optional<placement::Succession> succession_;
};

PlacementService::PlacementService(EventLoop& loop, Network& network, KeyValueStore& store,
                                   PlacementOptions options)
    : instance_(std::make_unique<Instance>(loop, network, store, std::move(options))) {}

PlacementService::~PlacementService() = default;

absl::Status PlacementService::start() { return instance_->start(); }

}  // namespace remora
