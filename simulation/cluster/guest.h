// Simulated virtual machines, which drive BlockDevice directly.
#pragma once

#include <map>
#include <vector>

#include "io/block_device.h"
#include "io/switchover_listener.h"
#include "simulation/checkers/volume_monitor.h"
#include "simulation/io/process.h"

namespace remora::sim {

// Shared by all guests.
struct Workload {
  bool is_running = true;
  Duration mean_burst_interval{};
  uint64_t max_queue_depth = 1;
  uint64_t max_sector_count = 1;     // Of a read or write.
  double unaligned_probability = 0;  // Of a range that may start or end inside a block.
  std::vector<RequestKind> kinds;    // Drawn uniformly, so repetition is weight.
};

class GuestExporter;

// The guest of one attachment, for as long as its export exists. It issues bursts of requests, also
// after its attachment has ended, and reports each result to the volume's checkers.
class Guest final : public Export, public SwitchoverListener {
 public:
  Guest(GuestExporter& exporter, MonitoredVolume& volume, AttachmentId id, BlockDevice& device);
  Guest(const Guest&) = delete;
  Guest& operator=(const Guest&) = delete;
  ~Guest() override;

  // Returns the attachment that a guest's URI names.
  static AttachmentId parse_uri(const std::string& uri);
  ExportAddresses get_addresses() const override;
  size_t get_connection_count() const override;

  // A simulated guest has one volume, so only its outgoing phase matters.
  void set_attachment(IncomingAttachment& /*attachment*/) override {}
  void handle_preparation() override {}
  void handle_preparation_end() override {}
  bool admit_writes() override { return true; }
  OutgoingPhase poll_outgoing_phase() override { return outgoing_phase_; }
  void set_outgoing_phase(OutgoingPhase phase) { outgoing_phase_ = phase; }

  uint64_t get_size_bytes() const { return device_.get_size_bytes(); }

  // These five call the device in the host's process.
  void schedule_device_call(Callback<void(BlockDevice&)> call);
  void schedule_event(GuestEvent event);
  void schedule_burst(Duration delay);
  void schedule_request(RequestKind kind, SectorRange sectors, Callback<void()> on_success = {});
  // Writes one sector and reads every window.
  void schedule_full_check();
  const MonitoredVolume& get_volume() const { return volume_; }
  bool is_idle() const { return pending_requests_.empty() && !is_full_check_scheduled_; }

 private:
  struct PendingRequest {
    GuestRequest request;
    bool is_fenced = false;
    Buffer data;
    Callback<void()> on_success;
  };

  void schedule_periodic_burst();
  void start_burst();
  SectorRange draw_range(RequestKind kind);
  void start_request(RequestKind kind, SectorRange sectors, Callback<void()> on_success = {});
  void finish_request(Tick start, IoError error, std::span<const AllocationExtent> extents);

  GuestExporter& exporter_;
  Environment& environment_;
  MonitoredVolume& volume_;
  AttachmentId id_;
  BlockDevice& device_;
  std::map<Tick, PendingRequest> pending_requests_;
  Duration reconnect_time_{};  // After an error, a guest may disconnect until this time.
  OutgoingPhase outgoing_phase_ = OutgoingPhase::kUnmonitored;
  bool is_full_check_scheduled_ = false;
  Lifetime lifetime_;
};

// One host's exporter. Outlives its guests.
class GuestExporter final : public Exporter {
 public:
  GuestExporter(Environment& environment, Process& process, VolumeMonitor& monitor,
                const Workload& workload)
      : environment_(environment), process_(process), monitor_(monitor), workload_(workload) {}

  absl::StatusOr<std::unique_ptr<Export>> create_export(EventLoop& loop,
                                                        const std::string& volume_name,
                                                        AttachmentId attachment_id,
                                                        BlockDevice& device) override;
  const std::map<AttachmentId, Guest*>& get_guests() const { return guests_; }
  // While the daemon shuts down, an export may end although its volume is attached.
  void set_shutting_down(bool is_shutting_down) { is_shutting_down_ = is_shutting_down; }
  bool is_shutting_down() const { return is_shutting_down_; }

 private:
  friend class Guest;

  Environment& environment_;
  Process& process_;
  VolumeMonitor& monitor_;
  const Workload& workload_;
  std::map<AttachmentId, Guest*> guests_;
  bool is_shutting_down_ = false;
};

}  // namespace remora::sim
