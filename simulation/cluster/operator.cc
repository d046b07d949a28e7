#include "simulation/cluster/operator.h"

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "proto/admin.pb.h"
#include "proto/host_control.pb.h"
#include "proto/volumes.pb.h"

namespace remora::sim {
namespace {

constexpr Duration kCommandTimeout = 40s;
constexpr size_t kMaxVolumeCount = 4;
constexpr uint64_t kMaxAddedChunkCount = 2;

template <class Request = proto::NamedVolumeRequest>
Request make_request(const MonitoredVolume& volume) {
  Request request;
  request.set_name(volume.record.name());
  return request;
}

bool is_applicable(Command command, const MonitoredVolume& volume) {
  switch (command) {
    case Command::kAttach:
    case Command::kDelete:
      return !volume.has_guest();
    case Command::kDetach:
    case Command::kForcedDetach:
    case Command::kPrepareMigration:
    case Command::kMigrate:
    case Command::kFence:
      return volume.has_guest();
    case Command::kFirstWrite:
      return volume.record.has_successor();
    case Command::kAbortMigration:
      return volume.record.has_successor() || volume.record.has_predecessor();
    default:
      return true;
  }
}

std::string read_leader_address(const Cluster& cluster) {
  return metadata::decode_value<proto::Leader>(cluster.environment.etcd.read(metadata::kLeaderKey))
      .value_or(proto::Leader())
      .address();
}

bool is_rollback_known_to_leader(const Cluster& cluster) {
  return cluster.monitor.is_metadata_frozen() ||
         std::ranges::any_of(cluster.placements, [&](const auto& placement) {
           return placement->get_address() == read_leader_address(cluster) &&
                  placement->get_key_values().has_seen_rollback();
         });
}

}  // namespace

Operator::Operator(Cluster& cluster)
    : cluster_(cluster),
      environment_(cluster.environment),
      process_(environment_.scheduler, "operator"),
      network_(environment_.fabric, process_, PeerRole::kAdministrator) {}

void Operator::start_random_commands() {
  is_active_ = true;
  command_checker_.enable_checks();
  schedule_random_command();
}

void Operator::schedule_failover(const std::string& host) {
  for (MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
    if (volume->record.attachment().host() != host) continue;
    schedule_command(500ms, Command::kForcedAttach, *volume,
                     draw_host(Command::kForcedAttach, *volume));
  }
}

void Operator::schedule_command(Duration max_delay, Command command, MonitoredVolume& volume,
                                const std::string& host) {
  process_.post(environment_.get_random().draw_log_uniform(10us, max_delay),
                [this, command, &volume, host] {
                  if (is_active_) send_command(command, volume, host);
                });
}

void Operator::schedule_random_command() {
  if (cluster_.parameters.commands.empty()) return;
  Random& random = environment_.get_random();
  // Some commands follow at once, and race with the previous one.
  const Duration delay =
      random.draw_boolean(0.2)
          ? random.draw_log_uniform(10us, 50ms)
          : random.draw_duration(0s, 2 * cluster_.parameters.mean_command_interval);
  process_.post(delay, [this] {
    if (!is_active_) return;
    send_random_command();
    schedule_random_command();
  });
}

void Operator::send_random_command() {
  Random& random = environment_.get_random();
  const std::vector<MonitoredVolume*> volumes = cluster_.monitor.list_live_volumes();
  if (volumes.empty()) return create_volume();
  MonitoredVolume& volume = *random.draw_element(volumes);
  Command command = random.draw_element(cluster_.parameters.commands);
  for (int attempt = 0; attempt < 3 && !is_applicable(command, volume); ++attempt) {
    command = random.draw_element(cluster_.parameters.commands);
  }
  if (!volume.has_guest() && random.draw_boolean(0.4)) command = Command::kAttach;
  if (command == Command::kCreate && volumes.size() >= kMaxVolumeCount) return;
  if (random.draw_boolean(0.7)) cluster_.schedule_bursts(20ms);
  send_command(command, volume, draw_host(command, volume));
}

std::string Operator::draw_host(Command command, const MonitoredVolume& volume) {
  Random& random = environment_.get_random();
  if (command == Command::kMigrate && volume.record.has_successor() && random.draw_boolean(0.8)) {
    return volume.record.successor().attachment().host();
  }
  if (command == Command::kFence) {
    const proto::VolumeRecord& record = volume.record;
    const proto::Attachment* guest =
        random.draw_element({&record.attachment(), &record.attachment(),
                             &record.successor().attachment(), &record.predecessor().attachment()});
    if (!guest->host().empty()) return guest->host();
  }
  return random.draw_element(cluster_.hosts)->get_name();
}

void Operator::send_command(Command command, MonitoredVolume& volume, const std::string& host) {
  const auto ignore_response = [](const proto::Empty& /*response*/) {};
  switch (command) {
    case Command::kCreate:
      return create_volume();
    case Command::kDelete:
      return call_leader(
          rpc::kDeleteVolume, make_request(volume),
          [&volume](const proto::Empty& /*response*/) { volume.confirmed.is_deleted = true; });
    case Command::kAttach:
    case Command::kForcedAttach:
      return attach_volume(volume, host, command == Command::kForcedAttach);
    case Command::kDetach:
    case Command::kForcedDetach:
      return detach_volume(volume, command == Command::kForcedDetach);
    case Command::kPrepareMigration:
    case Command::kMigrate:
      return migrate_volume(volume, host, command == Command::kPrepareMigration);
    case Command::kFence:
      return fence_host(volume, host);
    case Command::kFirstWrite:
      return start_first_write(volume);
    case Command::kAbortMigration:
      volume.ownership.observe_command(OwnershipCommand::kAbort);
      return call_leader(rpc::kAbortMigration, make_request(volume), ignore_response);
    case Command::kDrain:
    case Command::kUndrain:
      return set_draining(host, command == Command::kDrain);
    case Command::kStartMaintenance:
      return start_maintenance(host);
    case Command::kEndMaintenance:
      return end_maintenance(host);
    case Command::kShow:
      return show_volume(volume);
    case Command::kVerify:
      return verify_volume(volume);
    case Command::kResize:
      return resize_volume(volume);
    case Command::kLimit:
      return limit_volume(volume, environment_.get_random().draw_element<uint64_t>({0, 100, 1000}));
    case Command::kCount:
      break;
  }
}

rpc::Channel& Operator::get_leader_channel() {
  const std::string address = read_leader_address(cluster_);
  auto connect = [this, address] { return network_.connect(address, "placement"); };
  return channels_.try_emplace(address, process_, "placement", std::move(connect)).first->second;
}

template <class Request, class Response, class Function>
void Operator::call_leader(const rpc::Method<Request, Response>& method, const Request& request,
                           const Function& on_success, StatusCallback done) {
  const std::string description =
      spdlog::should_log(spdlog::level::info) ? request.ShortDebugString() : "";
  spdlog::info("{} {}", method.name, description);
  ++pending_count_;
  const size_t index = command_checker_.begin_command(method.name, request);
  get_leader_channel().call(
      method, request, kCommandTimeout,
      [this, index, name = method.name, description, on_success,
       done = std::move(done)](absl::StatusOr<Response> response) mutable {
        spdlog::info("{} {} returned {}", name, description, response.status().ToString());
        ++environment_.counters[fmt::format("command: {}{}", name, response.ok() ? "" : " failed")];
        --pending_count_;
        command_checker_.end_command(index, response.status());
        last_status_ = response.status();
        if (response.ok()) on_success(*response);
        if (done) done(response.status());
      });
}

void Operator::create_volume() {
  Random& random = environment_.get_random();
  proto::CreateVolumeRequest request;
  request.set_name(fmt::format("volume{}", created_volume_count_++));
  request.set_size_bytes(random.draw_integer(1, cluster_.parameters.max_initial_chunk_count) *
                         kChunkBytes);
  if (random.draw_boolean(0.3)) {
    const uint64_t sector_count = random.draw_integer(1, kChunkBytes / kSectorBytes - 1);
    request.set_size_bytes(request.size_bytes() - sector_count * kSectorBytes);
  }
  if (random.draw_boolean()) request.set_host(random.draw_element(cluster_.hosts)->get_name());
  call_leader(rpc::kCreateVolume, request, [](const proto::VolumeStatus& /*status*/) {});
}

void Operator::attach_volume(MonitoredVolume& volume, const std::string& host, bool is_forced) {
  auto request = make_request<proto::AttachVolumeRequest>(volume);
  request.set_host(host);
  request.set_is_forced(is_forced);
  volume.ownership.observe_command(
      is_forced ? OwnershipCommand::kForcedAttach : OwnershipCommand::kAttach, host);
  call_leader(rpc::kAttachVolume, request, [&volume](const proto::AttachmentInfo& info) {
    volume.ownership.confirm_owner(Guest::parse_uri(info.nbd_uri()));
  });
}

void Operator::attach_for_transfer(MonitoredVolume& volume, const std::string& host,
                                   uint64_t transfer_id, StatusCallback done) {
  auto request = make_request<proto::AttachVolumeRequest>(volume);
  request.set_host(host);
  request.set_transfer_id(transfer_id);
  volume.ownership.observe_command(OwnershipCommand::kAttach, host);
  const auto confirm_owner = [&volume](const proto::AttachmentInfo& info) {
    volume.ownership.confirm_owner(Guest::parse_uri(info.nbd_uri()));
  };
  call_leader(rpc::kAttachVolume, request, confirm_owner, std::move(done));
}

void Operator::detach_transfer(MonitoredVolume& volume, uint64_t transfer_id) {
  auto request = make_request<proto::DetachVolumeRequest>(volume);
  request.set_transfer_id(transfer_id);
  volume.ownership.observe_command(OwnershipCommand::kDetach);
  call_leader(rpc::kDetachVolume, request, [](const proto::DetachVolumeResponse& /*response*/) {});
}

void Operator::detach_volume(MonitoredVolume& volume, bool is_forced) {
  auto request = make_request<proto::DetachVolumeRequest>(volume);
  request.set_is_forced(is_forced);
  volume.ownership.observe_command(is_forced ? OwnershipCommand::kForcedDetach
                                             : OwnershipCommand::kDetach);
  const AttachmentId id(volume.record.attachment().id());
  const bool is_open = volume.has_guest() && volume.ownership.can_read(id);
  const bool was_rollback_known = is_rollback_known_to_leader(cluster_);
  call_leader(rpc::kDetachVolume, request,
              [=, this, &volume](const proto::DetachVolumeResponse& /*response*/) {
                if (!was_rollback_known && cluster_.monitor.has_rollback_hidden(volume, id)) {
                  ++cluster_.environment.counters["command: detach acted on a rolled-back record"];
                  return;
                }
                if (is_open) volume.ownership.confirm_detach(id);
              });
}

void Operator::fence_host(MonitoredVolume& volume, const std::string& host) {
  auto request = make_request<proto::DetachVolumeRequest>(volume);
  request.set_is_forced(true);
  request.set_host(host);
  volume.ownership.observe_command(OwnershipCommand::kFence, host);
  call_leader(rpc::kDetachVolume, request,
              [&volume, ids = volume.ownership.list_attachments_on(host)](
                  const proto::DetachVolumeResponse& /*response*/) {
                if (volume.is_rolled_back) return;
                for (const AttachmentId id : ids) volume.ownership.confirm_fence(id);
              });
}

void Operator::migrate_volume(MonitoredVolume& volume, const std::string& host,
                              bool is_preparation) {
  auto request = make_request<proto::MigrateVolumeRequest>(volume);
  request.set_host(host);
  // A switchover stays unrecorded for too short a time to meet a uniformly drawn fence.
  if (is_active_ && volume.has_guest() &&
      std::ranges::count(cluster_.parameters.commands, Command::kFence) > 0 &&
      environment_.get_random().draw_boolean(0.3)) {
    schedule_command(
        2s, Command::kFence, volume,
        environment_.get_random().draw_boolean(0.7) ? volume.record.attachment().host() : host);
  }
  if (is_preparation) {
    if (!incoming_domain_uuid_.empty()) {
      request.mutable_vm()->set_uuid(incoming_domain_uuid_);
      request.mutable_vm()->set_is_incoming(true);
    }
    return call_leader(rpc::kPrepareMigration, request,
                       [this, &volume, host](const proto::AttachmentInfo& /*info*/) {
                         const Command next = environment_.get_random().draw_element(
                             {Command::kFirstWrite, Command::kFirstWrite, Command::kMigrate,
                              Command::kAbortMigration, Command::kShow});
                         schedule_command(2s, next, volume, host);
                       });
  }
  volume.ownership.observe_command(OwnershipCommand::kMigrate, host);
  call_leader(rpc::kMigrateVolume, request, [this, &volume](const proto::AttachmentInfo& info) {
    volume.ownership.confirm_owner(Guest::parse_uri(info.nbd_uri()));
    // An abort succeeds only until the destination writes, so it has to follow at once.
    Random& random = environment_.get_random();
    if (is_active_ &&
        std::ranges::count(cluster_.parameters.commands, Command::kAbortMigration) > 0 &&
        random.draw_boolean()) {
      schedule_command(10ms, Command::kAbortMigration, volume, "");
    } else if (random.draw_boolean()) {
      cluster_.schedule_bursts(5ms);
    }
  });
}

void Operator::resize_volume(MonitoredVolume& volume) {
  const uint64_t growth_bytes =
      environment_.get_random().draw_integer(1, 2 * kChunkBytes / kSectorBytes) * kSectorBytes;
  auto request = make_request<proto::VolumeUpdate>(volume);
  request.set_size_bytes(
      std::min(volume.record.size_bytes() + growth_bytes,
               (cluster_.parameters.max_initial_chunk_count + kMaxAddedChunkCount) * kChunkBytes));
  call_leader(rpc::kResizeVolume, request, [this, &volume](const proto::VolumeSummary& summary) {
    volume.confirmed.size_bytes = std::max(volume.confirmed.size_bytes, summary.size_bytes());
    cluster_.schedule_bursts(5ms);
  });
}

void Operator::repeat_resize(const MonitoredVolume& volume) {
  set_size(volume, volume.max_size_bytes);
}

void Operator::set_size(const MonitoredVolume& volume, uint64_t size_bytes) {
  auto request = make_request<proto::VolumeUpdate>(volume);
  request.set_size_bytes(size_bytes);
  call_leader(rpc::kResizeVolume, request,
              [this](const proto::VolumeSummary& /*summary*/) { cluster_.schedule_bursts(5ms); });
}

void Operator::start_domain(const MonitoredVolume& volume, StatusCallback done) {
  auto request = make_request<proto::AttachVolumeRequest>(volume);
  request.set_host(volume.record.attachment().host());
  request.mutable_vm()->set_uuid("domain");
  call_leader(
      rpc::kAttachVolume, request, [](const proto::AttachmentInfo& /*info*/) {}, std::move(done));
}

void Operator::finish_salvage(const MonitoredVolume& volume, Sequence end_sequence) {
  proto::VolumeRecord record = volume.record;
  record.set_committed_sequence(end_sequence.value());
  call_leader(rpc::kFinishSalvage, record, [](const proto::Empty& /*response*/) {});
}

void Operator::force_deletion(const MonitoredVolume& volume) {
  proto::NamedVolumeRequest request = make_request(volume);
  request.set_is_forced(true);
  call_leader(rpc::kDeleteVolume, request, [](const proto::Empty& /*response*/) {});
}

void Operator::limit_volume(MonitoredVolume& volume, uint64_t iops) {
  auto request = make_request<proto::VolumeUpdate>(volume);
  request.set_iops(iops);
  call_leader(rpc::kLimitVolume, request,
              [&volume, version = volume.record.limits_version() +
                                  1](const proto::VolumeSummary& /*summary*/) {
                // A recovery may have lowered the version before the request arrived.
                volume.confirmed.limits_version = std::min(version, volume.record.limits_version());
              });
}

void Operator::start_first_write(MonitoredVolume& volume) {
  if (!volume.record.has_successor() || volume.record.successor().is_abort()) return;
  spdlog::info("the destination of {} starts writing", volume.record.name());
  ++environment_.counters["command: first write"];
  volume.ownership.allow_writes(AttachmentId(volume.record.successor().attachment().id()));
  cluster_.schedule_bursts(1ms);
}

void Operator::set_draining(const std::string& host, bool is_draining) {
  proto::SetHostDrainingRequest request;
  request.set_host(host);
  request.set_is_draining(is_draining);
  call_leader(rpc::kSetHostDraining, request, [](const proto::Empty& /*response*/) {});
}

void Operator::remove_host(const std::string& host) {
  proto::NamedHostRequest request;
  request.set_host(host);
  call_leader(rpc::kRemoveHost, request, [](const proto::HostReadiness& /*response*/) {});
}

void Operator::send_store_command(const rpc::Method<proto::StoreRequest, proto::Empty>& method,
                                  const std::string& host, const std::string& path,
                                  bool is_forced) {
  proto::StoreRequest request;
  request.set_host(host);
  request.set_store(path);
  request.set_is_forced(is_forced);
  call_leader(method, request, [](const proto::Empty& /*response*/) {});
}

void Operator::start_maintenance(const std::string& host) {
  proto::StartMaintenanceRequest request;
  request.set_host(host);
  request.set_allows_attached_volumes(environment_.get_random().draw_boolean());
  call_leader(rpc::kStartMaintenance, request, [this](const proto::HostReadiness& readiness) {
    if (readiness.is_ready()) ++environment_.counters["command: host maintenance granted"];
  });
}

void Operator::end_maintenance(const std::string& host) {
  proto::NamedHostRequest request;
  request.set_host(host);
  call_leader(rpc::kEndMaintenance, request, [](const proto::HostReadiness& /*readiness*/) {});
}

void Operator::show_volume(const MonitoredVolume& volume) {
  call_leader(rpc::kShowVolume, make_request(volume), [this](const proto::VolumeStatus& status) {
    if (status.min_durable_copies() >= kCopyCount) return;
    last_status_ = absl::InternalError(
        fmt::format("show reports min_durable_copies={}", status.min_durable_copies()));
  });
}

void Operator::verify_volume(const MonitoredVolume& volume) {
  call_leader(rpc::kVerifyVolume, make_request(volume),
              [this](const proto::VerifyVolumeResponse& response) {
                if (!response.problems().empty())
                  last_status_ = absl::InternalError(response.problems(0));
              });
}

}  // namespace remora::sim
