#include "client/progress_text.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include "config/sizes.h"
#include "os/command_output.h"

namespace remora {

std::string format_progress(const proto::Progress& progress) {
  std::string text =
      fmt::format("{} and {} left", format_count(progress.remaining_volume_count(), "volume"),
                  format_size(progress.remaining_bytes()));
  if (!progress.has_remaining_seconds()) return text;
  return fmt::format("{}, {}/s, about {}", text, format_size(progress.bytes_per_second()),
                     absl::FormatDuration(absl::Seconds(progress.remaining_seconds())));
}

std::string format_volume_reasons(const VolumeReasons& reasons, uint32_t total_count) {
  std::string text;
  for (const proto::VolumeReason& entry : reasons) {
    text += fmt::format("\n  volume {}: {}", entry.volume(), entry.reason());
  }
  if (std::cmp_greater(total_count, reasons.size())) {
    text += fmt::format("\n  and {} more", total_count - reasons.size());
  }
  return text;
}

std::string format_blockers(const proto::HostReadiness& readiness) {
  if (readiness.is_held_by_other_cycle()) {
    return "\n  another patch cycle holds it; if that was abandoned, run `host maintenance --end`";
  }
  const std::string& risk = readiness.control_plane_risk();
  return (risk.empty() ? "" : "\n  " + risk + " (--allow-control-plane-outage overrides this)") +
         format_volume_reasons(readiness.blocking_volumes(), readiness.blocking_volume_count());
}

}  // namespace remora
