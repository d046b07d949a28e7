#pragma once

#include <set>

#include "proto/backup.pb.h"
#include "rpc/host_channels.h"

namespace remora::backup {

// Reads a volume's current record. An export retries kUnavailable and kDeadlineExceeded.
using SourceFinder = Callback<void(const std::string& name, ResultCallback<proto::VolumeSources>)>;

// What the parts of one export share. Thread ownership: `loop`, as for all of them.
struct ExportContext {
  ExportContext(EventLoop& event_loop, Network& network, SourceFinder source_finder)
      : loop(event_loop),
        find_sources(std::move(source_finder)),
        channels(loop, network, [this](const std::string& host) { return addresses[host]; }) {}

  EventLoop& loop;
  SourceFinder find_sources;
  std::map<std::string, std::string> addresses;  // By host.
  rpc::HostChannels channels;

  std::set<VolumeId> lagging_volumes;  // Their taps have a backlog, so slices wait.
  Instant last_pass_start_time;
  Duration stall_duration{};                                            // Since the last slice.
  std::string stall_cause = "an owner lacks writes that a member has";  // The last retried error.
  absl::Status fatal_error;
};

}  // namespace remora::backup
