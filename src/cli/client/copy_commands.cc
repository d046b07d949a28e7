#include "cli/client/copy_commands.h"

#include <fmt/format.h>

#include "config/sizes.h"

namespace remora::cli {

CommandResult limit_copies(PlacementClient& client, const CopyArguments& arguments) {
  proto::CopyLimits request;
  if (arguments.is_paused) request.set_is_paused(*arguments.is_paused);
  if (const auto rate = arguments.host_bytes_per_second) request.set_host_bytes_per_second(*rate);
  if (const auto rate = arguments.domain_bytes_per_second) {
    request.set_domain_bytes_per_second(*rate);
  }
  if (request.ByteSizeLong() == 0) {
    return absl::InvalidArgumentError("expected --host-rate or --domain-rate");
  }
  REMORA_ASSIGN_OR_RETURN(const auto limits,
                          client.call_without_late_resend(rpc::kLimitCopies, request));
  const std::string text = format_copy_limits(limits);
  return Output{make_copy_limits_json(limits),
                fmt::format("Copying: {}.\n", text.empty() ? "no cluster-wide limit" : text)};
}

std::string format_copy_limits(const proto::CopyLimits& limits) {
  std::vector<std::string> rates;
  for (const auto& [rate, scope] : {std::pair(limits.host_bytes_per_second(), "host"),
                                    {limits.domain_bytes_per_second(), "domain"}}) {
    if (rate != 0) rates.push_back(fmt::format("{}/s into each {}", format_size(rate), scope));
  }
  std::string text = rates.empty() ? "" : fmt::format("at most {}", fmt::join(rates, " and "));
  if (!limits.is_paused()) return text;
  return "paused, except for repairs" + (text.empty() ? "" : "; after the pause, " + text);
}

Json make_copy_limits_json(const proto::CopyLimits& limits) {
  const auto make_rate_json = [](uint64_t rate) { return rate == 0 ? Json() : Json(rate); };
  return {{"is_paused", limits.is_paused()},
          {"host_bytes_per_second", make_rate_json(limits.host_bytes_per_second())},
          {"domain_bytes_per_second", make_rate_json(limits.domain_bytes_per_second())}};
}

}  // namespace remora::cli
