#include "cli/client/progress_output.h"

#include <fmt/core.h>

#include "placement/control/conditions.h"

namespace remora::cli {

std::string format_drain(const proto::DrainStatus& drain) {
  return fmt::format("{}: {}{}", drain.host(), format_progress(drain.progress()),
                     format_volume_reasons(drain.stuck_volumes(), drain.stuck_volume_count()));
}

Json make_progress_json(const proto::Progress& progress) {
  return {{"remaining_volume_count", progress.remaining_volume_count()},
          {"remaining_bytes", progress.remaining_bytes()},
          {"bytes_per_second", progress.bytes_per_second()},
          {"remaining_seconds",
           progress.has_remaining_seconds() ? Json(progress.remaining_seconds()) : Json()}};
}

Json make_volume_reasons_json(const VolumeReasons& reasons) {
  Json json = Json::array();
  for (const proto::VolumeReason& entry : reasons) {
    json.push_back({{"volume", entry.volume()}, {"reason", entry.reason()}});
  }
  return json;
}

Json make_drain_json(const proto::DrainStatus& drain) {
  Json json{{"host", drain.host()}, {"is_complete", drain.is_complete()}};
  json.update(make_progress_json(drain.progress()));
  json["stuck_volume_count"] = drain.stuck_volume_count();
  json["stuck_volumes"] = make_volume_reasons_json(drain.stuck_volumes());
  return json;
}

std::string format_subject(const proto::Condition& condition) {
  if (!condition.volume().empty()) return "volume " + condition.volume();
  if (!condition.store().empty()) return "store " + condition.host() + ":" + condition.store();
  return condition.host().empty() ? "cluster" : "host " + condition.host();
}

Json make_condition_json(const proto::Condition& condition) {
  return {{"code", condition.code()},
          {"severity", placement::format_severity(condition.severity())},
          {"subject", format_subject(condition)},
          {"host", make_string_or_null(condition.host())},
          {"store", make_string_or_null(condition.store())},
          {"volume", make_string_or_null(condition.volume())},
          {"message", condition.message()}};
}

Json make_maintenance_json(proto::MaintenanceState state) {
  if (state == proto::MAINTENANCE_STATE_NONE) return {};
  return state == proto::MAINTENANCE_STATE_GRANTED ? "granted" : "requested";
}

}  // namespace remora::cli
