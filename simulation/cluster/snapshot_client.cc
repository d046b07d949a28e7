#include "simulation/cluster/snapshot_client.h"

#include "metadata/snapshots.h"
#include "proto/admin.pb.h"
#include "proto/volumes.pb.h"
#include "replication/snapshot/layered_reader.h"

namespace remora::sim {
namespace {

constexpr Duration kCommandTimeout = 40s;
constexpr int kMaxSnapshotCount = 5;  // Of one volume, so that their history fits the disks.
constexpr size_t kMaxReadCount = 4;
constexpr size_t kMaxVolumeCount = 5;

}  // namespace

std::vector<BlockSet::Interval> list_window_ranges(const MonitoredVolume& volume,
                                                   uint64_t size_bytes) {
  std::vector<BlockSet::Interval> ranges;
  for (const SectorRange& window : volume.data.get_windows(size_bytes)) {
    const uint64_t end_block = divide_rounding_up(window.end, kSectorsPerBlock);
    for (uint64_t begin = window.begin / kSectorsPerBlock, end = 0; begin < end_block;
         begin = end) {
      end = std::min(end_block, (begin / kMaxTransferBlocks + 1) * kMaxTransferBlocks);
      ranges.push_back({BlockIndex(begin), BlockIndex(end)});
    }
  }
  return ranges;
}

SnapshotClient::SnapshotClient(Cluster& cluster, Operator& administrator)
    : cluster_(cluster),
      operator_(administrator),
      environment_(cluster.environment),
      process_(environment_.scheduler, "snapshot client"),
      network_(environment_.fabric, process_, PeerRole::kAdministrator),
      channels_(process_, network_,
                [this](const std::string& host) { return cluster_.get_host(host).get_address(); }) {
}

size_t SnapshotClient::get_pending_count() const {
  const auto is_awaited = [](const Read& read) { return !read.volume.is_unrecoverable; };
  return pending_count_ + std::ranges::count_if(reads_, is_awaited);
}

void SnapshotClient::start_random_commands() {
  is_active_ = true;
  schedule_random_command();
}

void SnapshotClient::schedule_random_command() {
  const Duration max_delay = cluster_.parameters.fault_phase_duration / 4;
  process_.post(environment_.get_random().draw_log_uniform(2ms, max_delay), [this] {
    if (!is_active_) return;
    send_random_command();
    schedule_random_command();
  });
}

void SnapshotClient::send_random_command() {
  Random& random = environment_.get_random();
  std::vector<MonitoredVolume*> volumes = cluster_.monitor.list_live_volumes();
  if (volumes.empty()) return;
  MonitoredVolume& volume = *random.draw_element(volumes);
  const size_t snapshot_count = volume.record.snapshots_size();
  if (random.draw_boolean(0.7)) cluster_.schedule_bursts(20ms);
  if (cluster_.parameters.creates_clones && (snapshot_count > 0 || volume.record.has_lineage()) &&
      random.draw_boolean(0.4)) {
    return send_clone_command(volume);
  }
  if (snapshot_count > 0 && random.draw_boolean(0.6)) {
    const proto::Snapshot& snapshot =
        volume.record.snapshots(static_cast<int>(random.draw_index(snapshot_count)));
    if (cluster_.parameters.runs_transfers && random.draw_boolean(0.3)) {
      const bool is_attached = snapshot.attached_hosts().empty() || random.draw_boolean(0.2);
      return set_attached(volume, snapshot,
                          is_attached ? random.draw_element(cluster_.hosts)->get_name()
                                      : snapshot.attached_hosts(0),
                          is_attached);
    }
    if (random.draw_boolean(0.3)) return delete_snapshot(volume, snapshot);
    if (reads_.size() < kMaxReadCount) read_snapshot(volume, snapshot);
    return;
  }
  std::erase_if(volumes, [&](const MonitoredVolume* other) {
    return other->record.snapshots_size() >= kMaxSnapshotCount ||
           (other != &volume && random.draw_boolean());
  });
  if (!volumes.empty() && pending_count_ < kMaxSnapshotCount) create_snapshots(volumes);
}

void SnapshotClient::send_clone_command(MonitoredVolume& volume) {
  Random& random = environment_.get_random();
  const auto& snapshots = volume.record.snapshots();
  if (volume.record.lineage().has_flattened_sequence() && random.draw_boolean()) {
    const proto::Ancestor& ancestor = volume.record.lineage().ancestors(0);
    MonitoredVolume& parent = cluster_.monitor.get_volume(VolumeId(ancestor.volume_id()));
    if (const auto* snapshot = metadata::find_snapshot(parent.record, ancestor.snapshot_id()))
      return delete_snapshot(parent, *snapshot);
  }
  if (snapshots.empty() || (volume.record.has_lineage() && random.draw_boolean(0.3)))
    return flatten_volume(volume);
  const proto::Snapshot snapshot = snapshots[static_cast<int>(random.draw_index(snapshots.size()))];
  if (cluster_.monitor.list_live_volumes().size() + pending_count_ >= kMaxVolumeCount) return;
  create_clone(volume, snapshot);
  if (!random.draw_boolean(0.2)) return;
  process_.post(random.draw_log_uniform(10us, 20ms),
                [this, &volume, snapshot] { delete_snapshot(volume, snapshot); });
}

template <class Request, class Response, class Function>
void SnapshotClient::call_leader(const rpc::Method<Request, Response>& method,
                                 const Request& request, const Function& on_success) {
  const std::string description =
      spdlog::should_log(spdlog::level::info) ? request.ShortDebugString() : "";
  spdlog::info("{} {}", method.name, description);
  ++pending_count_;
  operator_.get_leader_channel().call(
      method, request, kCommandTimeout,
      [=, this, name = method.name](const absl::StatusOr<Response>& response) {
        spdlog::info("{} {} returned {}", name, description, response.status().ToString());
        ++environment_.counters[fmt::format("command: {}{}", name, response.ok() ? "" : " failed")];
        --pending_count_;
        last_status_ = response.status();
        if (response.ok()) on_success(*response);
      });
}

std::string SnapshotClient::create_snapshots(const std::vector<MonitoredVolume*>& volumes) {
  const std::string name = fmt::format("snapshot{}", group_count_++);
  proto::CreateSnapshotsRequest request;
  request.set_request_id(process_.draw_random() | 1);
  std::vector<Sequence> min_sequences;
  for (const MonitoredVolume* volume : volumes) {
    proto::SnapshotName& snapshot = *request.add_snapshots();
    snapshot.set_volume(volume->record.name());
    snapshot.set_name(name);
    min_sequences.push_back(volume->durability.get_commit_point());
  }
  call_leader(rpc::kCreateSnapshots, request, [=, this](const proto::SnapshotList& list) {
    if (list.snapshots_size() != std::ssize(volumes)) {
      return environment_.report_violation("a group is incomplete: name={} snapshot_count={}", name,
                                           list.snapshots_size());
    }
    std::map<MonitoredVolume*, const SnapshotChecker::State*> group;
    for (int index = 0; index < list.snapshots_size(); ++index) {
      const auto* state = volumes[index]->snapshots.acknowledge_creation(list.snapshots(index).id(),
                                                                         min_sequences[index]);
      if (state != nullptr) group[volumes[index]] = state;
    }
    for (MonitoredVolume* volume : volumes) {
      for (MonitoredVolume* other : volumes) {
        if (volume == other || !group.contains(volume) || !group.contains(other)) continue;
        volume->snapshots.check_group_order(group[volume]->snapshot.id(), other->snapshots,
                                            *group[other]);
      }
    }
  });
  return name;
}

void SnapshotClient::delete_snapshot(MonitoredVolume& volume, const proto::Snapshot& snapshot) {
  proto::SnapshotRequest request;
  request.set_name(volume.record.name());
  request.set_snapshot(snapshot.name());
  volume.snapshots.request_deletion(snapshot.id());
  call_leader(rpc::kDeleteSnapshot, request, [&volume, id = snapshot.id()](const proto::Empty&) {
    volume.snapshots.acknowledge_deletion(id);
  });
}

void SnapshotClient::set_attached(const MonitoredVolume& volume, const proto::Snapshot& snapshot,
                                  const std::string& host, bool is_attached) {
  proto::SnapshotRequest request;
  request.set_name(volume.record.name());
  request.set_snapshot(snapshot.name());
  request.set_host(host);
  const auto ignore_response = [](const auto& /*response*/) {};
  is_attached ? call_leader(rpc::kAttachSnapshot, request, ignore_response)
              : call_leader(rpc::kDetachSnapshot, request, ignore_response);
}

std::string SnapshotClient::create_clone(const MonitoredVolume& parent,
                                         const proto::Snapshot& snapshot) {
  proto::CreateVolumeRequest request;
  request.set_name(fmt::format("clone{}", clone_count_++));
  request.mutable_parent()->set_volume(parent.record.name());
  request.mutable_parent()->set_name(snapshot.name());
  request.set_size_bytes(parent.record.size_bytes());
  call_leader(rpc::kCloneVolume, request, [=, this](const proto::VolumeStatus& status) {
    MonitoredVolume& clone = cluster_.monitor.get_volume(status.name());
    clone.is_confirmed_clone = true;
    // The checkers take the clone's initial content from the parent that its record names.
    const auto& ancestors = clone.record.lineage().ancestors();
    const bool has_parent = !ancestors.empty() && ancestors[0].snapshot_id() == snapshot.id();
    if (!has_parent && !clone.is_deleted() && !clone.record.lineage().has_flattened_sequence())
      return environment_.report_violation("a clone has another parent: volume={}", status.name());
    if (!is_active_) return;
    operator_.send_command(Command::kAttach, clone,
                           environment_.get_random().draw_element(cluster_.hosts)->get_name());
  });
  return request.name();
}

void SnapshotClient::flatten_volume(const MonitoredVolume& volume) {
  proto::VolumeUpdate update;
  update.set_name(volume.record.name());
  update.set_starts_flatten(true);
  call_leader(rpc::kFlattenVolume, update,
              [this](const proto::VolumeSummary&) { cluster_.schedule_bursts(5ms); });
}

std::unique_ptr<SnapshotReader> SnapshotClient::open_reader(const proto::Ancestor& layer) {
  const proto::VolumeRecord& record =
      cluster_.monitor.get_volume(VolumeId(layer.volume_id())).record;
  auto reader = std::make_unique<MemberSnapshotReader>(
      process_, channels_, environment_.get_random().draw_element(cluster_.hosts)->get_name(),
      make_snapshot(layer), [&record](ResultCallback<proto::VolumeRecord> done) { done(record); });
  reader->set_record(record);
  return reader;
}

void SnapshotClient::read_snapshot(MonitoredVolume& volume, const proto::Snapshot& snapshot) {
  reads_.push_front({volume, snapshot.id(), list_window_ranges(volume, snapshot.size_bytes()),
                     add_ancestors(open_reader(metadata::make_ancestor(volume.record, snapshot)),
                                   metadata::get_ancestors(volume.record, snapshot),
                                   std::bind_front(&SnapshotClient::open_reader, this))});
  continue_read(reads_.begin());
}

void SnapshotClient::continue_read(std::list<Read>::iterator read) {
  if (read->remaining_ranges.empty()) {
    reads_.erase(read);
    return;
  }
  const BlockSet::Interval blocks = read->remaining_ranges.back();
  read->remaining_ranges.pop_back();
  read->reader->read_blocks(blocks, [=, this](IoError error, const BlockListing&, Bytes data) {
    ++environment_.counters[error == IoError::kNone ? "snapshot: read" : "snapshot: failed read"];
    if (error == IoError::kNone) {
      read->volume.snapshots.check_blocks(read->snapshot_id, blocks.begin, data);
    } else {
      ++failed_read_count_;
    }
    continue_read(read);
  });
}

}  // namespace remora::sim
