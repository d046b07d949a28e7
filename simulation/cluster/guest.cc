#include "simulation/cluster/guest.h"

#include "base/check.h"
#include "simulation/cluster/snapshot_guest.h"

namespace remora::sim {
namespace {

constexpr std::array kRequestKindNames{"read", "write", "write zeroes", "get extents"};

const char* get_kind_name(RequestKind kind) { return kRequestKindNames[static_cast<size_t>(kind)]; }

}  // namespace

Guest::Guest(GuestExporter& exporter, MonitoredVolume& volume, AttachmentId id, BlockDevice& device)
    : exporter_(exporter),
      environment_(exporter.environment_),
      volume_(volume),
      id_(id),
      device_(device) {
  REMORA_CHECK(exporter.guests_.emplace(id, this).second);
  schedule_burst(environment_.get_random().draw_log_uniform(1us, 100ms));
  schedule_periodic_burst();
}

Guest::~Guest() {
  exporter_.guests_.erase(id_);
  for (const auto& [start, pending] : pending_requests_)
    volume_.data.abandon_request(pending.request);
  if (!exporter_.process_.is_crashed() && !exporter_.is_shutting_down_) {
    volume_.ownership.handle_end(id_);
  }
}

AttachmentId Guest::parse_uri(const std::string& uri) {
  return AttachmentId(std::stoull(uri, nullptr, 16));
}

ExportAddresses Guest::get_addresses() const { return {.nbd_uri = fmt::format("{:016x}", id_)}; }

size_t Guest::get_connection_count() const {
  return environment_.scheduler.get_time() >= reconnect_time_ || !is_idle() ? 1 : 0;
}

void Guest::schedule_device_call(Callback<void(BlockDevice&)> call) {
  exporter_.process_.post(
      0s, lifetime_.guard([this, call = std::move(call)]() mutable { call(device_); }));
}

void Guest::schedule_event(GuestEvent event) {
  schedule_device_call([event](BlockDevice& device) { device.handle_guest_event(event); });
}

void Guest::schedule_burst(Duration delay) {
  exporter_.process_.post(delay, lifetime_.guard([this] { start_burst(); }));
}

void Guest::schedule_request(RequestKind kind, SectorRange sectors, Callback<void()> on_success) {
  exporter_.process_.post(0s,
                          lifetime_.guard([=, this, on_success = std::move(on_success)]() mutable {
                            start_request(kind, sectors, std::move(on_success));
                          }));
}

void Guest::schedule_periodic_burst() {
  if (!exporter_.workload_.is_running) return;
  exporter_.process_.post(
      environment_.get_random().draw_duration(0s, 2 * exporter_.workload_.mean_burst_interval),
      lifetime_.guard([this] {
        schedule_periodic_burst();
        start_burst();
      }));
}

void Guest::schedule_full_check() {
  is_full_check_scheduled_ = true;
  exporter_.process_.post(0s, lifetime_.guard([this] {
    is_full_check_scheduled_ = false;
    start_request(RequestKind::kWrite, {0, 1});
    for (const SectorRange& window : volume_.data.get_windows(device_.get_size_bytes()))
      start_request(RequestKind::kRead, window);
  }));
}

void Guest::start_burst() {
  const Workload& workload = exporter_.workload_;
  if (!workload.is_running || !volume_.ownership.can_read(id_) || get_connection_count() == 0 ||
      volume_.ownership.is_transfer(id_))
    return;
  Random& random = environment_.get_random();
  for (uint64_t count = random.draw_log_uniform(1, workload.max_queue_depth); count > 0; --count) {
    const RequestKind kind =
        volume_.ownership.can_write(id_) ? random.draw_element(workload.kinds) : RequestKind::kRead;
    // Each kind has its own limit, so that an isolated owner with stalled writes still gets reads.
    const uint64_t pending_count = std::ranges::count(
        pending_requests_, kind, [](const auto& entry) { return entry.second.request.kind; });
    if (pending_count < workload.max_queue_depth) start_request(kind, draw_range(kind));
  }
}

SectorRange Guest::draw_range(RequestKind kind) {
  Random& random = environment_.get_random();
  const auto windows = volume_.data.get_windows(device_.get_size_bytes());
  SectorRange bounds = random.draw_element(windows);
  uint64_t max_sector_count = exporter_.workload_.max_sector_count;
  const bool has_data = kind == RequestKind::kRead || kind == RequestKind::kWrite;
  // A partial block of zeros is stored as data, so a range outside the windows is aligned.
  const bool is_wide = !has_data && random.draw_boolean(0.2);
  if (is_wide) {
    bounds = {0, device_.get_size_bytes() / kSectorBytes};
    max_sector_count = bounds.end;
  }
  const uint64_t count =
      random.draw_log_uniform(1, std::min(max_sector_count, bounds.end - bounds.begin));
  const uint64_t begin = random.draw_integer(bounds.begin, bounds.end - count);
  if (!is_wide && random.draw_boolean(exporter_.workload_.unaligned_probability))
    return {begin, begin + count};
  const uint64_t end = divide_rounding_up(begin + count, kSectorsPerBlock) * kSectorsPerBlock;
  return {std::max(bounds.begin, begin - begin % kSectorsPerBlock), std::min(bounds.end, end)};
}

void Guest::start_request(RequestKind kind, SectorRange sectors, Callback<void()> on_success) {
  const GuestRequest request = volume_.data.start_request(kind, sectors);
  spdlog::debug("guest {:016x} of {} starts request={}: {} sectors [{}, {})", id_,
                volume_.record.name(), request.start, get_kind_name(kind), sectors.begin,
                sectors.end);
  PendingRequest& pending = pending_requests_[request.start];
  pending.request = request;
  pending.on_success = std::move(on_success);
  pending.is_fenced = volume_.ownership.is_fenced(id_, request.is_write());
  auto done =
      lifetime_.guard([this, start = request.start](
                          IoError error, const std::vector<AllocationExtent>& extents = {}) {
        finish_request(start, error, extents);
      });
  const uint64_t offset_bytes = sectors.get_offset_bytes();
  if (kind == RequestKind::kWriteZeroes) {
    return device_.write_zeroes(offset_bytes, sectors.get_size_bytes(), std::move(done));
  }
  if (kind == RequestKind::kGetExtents) {
    return device_.get_extents(offset_bytes, sectors.get_size_bytes(), std::move(done));
  }
  // A read's buffer starts with a value that no write has, which exposes bytes left unfilled.
  pending.data = Buffer(sectors.get_size_bytes());
  encode_sectors(request.start, sectors.begin, pending.data.bytes());
  if (kind == RequestKind::kRead) return device_.read(offset_bytes, pending.data, std::move(done));
  device_.write(offset_bytes, pending.data, std::move(done));
}

void Guest::finish_request(Tick start, IoError error, std::span<const AllocationExtent> extents) {
  auto [request, is_fenced, data, on_success] =
      std::move(pending_requests_.extract(start).mapped());
  spdlog::debug("guest {:016x} finishes request={} with error={}", id_, start,
                static_cast<int>(error));
  if (error != IoError::kNone) {
    ++environment_.counters["guest: failed request"];
    volume_.data.abandon_request(request);
    if (error != IoError::kNotOwner) {
      environment_.report_violation("unexpected guest error: volume={} request={} error={}",
                                    volume_.record.name(), start, static_cast<int>(error));
    }
    volume_.ownership.handle_end(id_);
    reconnect_time_ =
        environment_.scheduler.get_time() + environment_.get_random().draw_log_uniform(1ms, 10s);
    return;
  }
  ++environment_.counters[request.is_write() ? "guest: write" : "guest: read"];
  volume_.ownership.handle_success(id_, request.is_write(), is_fenced);
  if (request.is_write()) {
    volume_.durability.acknowledge_write(request);
    volume_.data.complete_write(request);
  } else if (request.kind == RequestKind::kRead) {
    volume_.data.complete_read(request, data.bytes());
  } else {
    volume_.data.complete_extents(request, extents);
  }
  if (on_success) on_success();
  // A dependent request exposes a completion that precedes the effect.
  if (environment_.get_random().draw_boolean(0.2) && pending_requests_.empty()) schedule_burst(0s);
}

absl::StatusOr<std::unique_ptr<Export>> GuestExporter::create_export(EventLoop& /*loop*/,
                                                                     const std::string& volume_name,
                                                                     AttachmentId attachment_id,
                                                                     BlockDevice& device) {
  if (device.is_read_only()) {
    return std::make_unique<SnapshotGuest>(
        environment_, process_, workload_,
        monitor_.get_volume(volume_name.substr(0, volume_name.find('@'))), device);
  }
  return std::make_unique<Guest>(*this, monitor_.get_volume(volume_name), attachment_id, device);
}

}  // namespace remora::sim
