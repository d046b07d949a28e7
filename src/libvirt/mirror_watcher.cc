#include "libvirt/mirror_watcher.h"

#include <absl/strings/match.h>
#include <unistd.h>

#include "base/status_macros.h"
#include "frontend/common/guest_start.h"
#include "libvirt/background_process.h"
#include "libvirt/start_watcher.h"

namespace remora::libvirt {
namespace {

using enum IncomingPhase;
using Fifos = std::map<std::string, StartFifo>;  // By volume name.

constexpr Duration kPollInterval = 250ms;
// `virsh migrate` prints QEMU's log only if the source had started all its mirrors before the kill.
constexpr Duration kQueryDelay = 2s;

// Returns a volume with a delayed write, or nothing after kPollInterval.
std::optional<std::string> wait_for_write(const Fifos& fifos) {
  std::vector<pollfd> descriptors;
  for (const auto& [volume, fifo] : fifos) descriptors.push_back({fifo.file.get(), POLLIN, 0});
  wait_until_readable(descriptors, kPollInterval);
  std::optional<std::string> written_volume;
  for (const auto& [volume, fifo] : fifos) {
    for (char byte = 0; read(fifo.file.get(), &byte, 1) > 0;) written_volume = volume;
  }
  return written_volume;
}

// Returns once the domain has arrived, or `qemu` has exited.
void wait_for_arrival(const LibvirtDomain& domain, const Process& qemu, const VirshProxy& virsh,
                      const Fifos& fifos) {
  using Clock = std::chrono::steady_clock;
  Clock::time_point query_time = Clock::time_point::max();
  bool may_be_mirror = false;
  while (true) {
    const std::optional<std::string> volume = wait_for_write(fifos);  // Must precede the phase.
    const auto status = virsh.get_domain_status(domain.name);
    const IncomingPhase phase = status.ok() ? status->incoming_phase : kCopyingMemory;
    if (phase == kNone || qemu.wait_for_exit(0s)) return;
    if (!volume) continue;
    may_be_mirror |= phase != kFinishing;
    query_time = std::min(query_time, Clock::now() + kQueryDelay);
    if (Clock::now() < query_time) continue;
    query_time = Clock::time_point::max();
    // libvirt ignores some failures to save the status file, so libvirtd must confirm the phase.
    const std::string state = virsh.get_domain_state(domain.uuid).value_or("");
    if (state.starts_with("running")) return;
    if (!absl::StrContains(state, "(migrating)")) continue;
    // QEMU can write a qcow2 image's header before it starts the CPUs. libvirt would have stopped a
    // failed migration's domain within kQueryDelay.
    if (!may_be_mirror) return;
    if (phase == kCopyingStorage) {
      virsh.log_kill_reason(domain.name, *volume, KillReason::kMirrorOntoItself).IgnoreError();
      qemu.kill().IgnoreError();
    }
  }
}

absl::Status start_watcher(const LibvirtDomain& domain, const Process& qemu,
                           const VirshProxy& virsh) {
  Fifos fifos;
  for (const auto& [volume, link] : domain.nbd_sockets) {
    REMORA_ASSIGN_OR_RETURN(fifos[volume], create_start_fifo(link));
  }
  return start_background_process([&] {
    wait_for_arrival(domain, qemu, virsh, fifos);
    for (const auto& [volume, fifo] : fifos) unlink(fifo.path.c_str());
  });
}

}  // namespace

absl::Status watch_storage_migration(const LibvirtDomain& domain, const Process& qemu,
                                     const VirshProxy& virsh) {
  if (domain.nbd_sockets.empty()) return absl::OkStatus();
  REMORA_ASSIGN_OR_RETURN(const DomainStatus status, virsh.get_domain_status(domain.name));
  if (status.incoming_phase != kCopyingStorage) return absl::OkStatus();
  return start_watcher(domain, qemu, virsh);
}

absl::Status restart_storage_watcher(const LibvirtDomain& domain, const LibvirtLinks& links,
                                     const Process& qemu, const VirshProxy& virsh) {
  for (const auto& [volume, link] : domain.nbd_sockets) {
    if (std::filesystem::exists(links.get_nbd_socket_path(volume).string() + kGuestStartFifoSuffix))
      return start_watcher(domain, qemu, virsh);
  }
  return absl::OkStatus();
}

}  // namespace remora::libvirt
