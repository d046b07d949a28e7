#include "bench/load/text_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/text_table.h"

namespace remora::bench {
namespace {

constexpr int kLocalityBarWidth = 20;
constexpr size_t kMaxPrintedListSize = 8;
constexpr size_t kLabelColumnCount = 3;

using Row = std::vector<std::string>;

std::string format_integer(const Json& value) { return fmt::format("{:.0f}", value.get<double>()); }

Row make_row(Row labels, const Json& summary) {
  for (const char* key : {"per_second", "mib_per_second", "p50_us", "p99_us", "p999_us", "max_us",
                          "worst_second_p99_us"}) {
    labels.push_back(format_integer(summary.at(key)));
  }
  return labels;
}

// The phases of one group and operation are adjacent rows. All phases have the same groups.
std::string format_phases(const Json& phases) {
  if (phases.empty()) return "";
  Table rows = {{"guest", "op", "phase", "ops/s", "MiB/s", "p50 us", "p99 us", "p99.9 us", "max us",
                 "worst 1 s p99"}};
  for (const auto& group : phases.front().at("guests").items()) {
    for (const char* operation : {"write", "read"}) {
      for (const auto& [phase_name, phase] : phases.items()) {
        const Json& summary = phase.at("guests").at(group.key()).at(operation);
        if (summary.at("count") == 0) continue;
        rows.push_back(make_row({group.key(), operation, phase_name}, summary));
      }
    }
  }
  return format_table(rows, kLabelColumnCount) + '\n';
}

// One row for each element of `objects`, which all have the same keys.
std::string format_objects(const std::string& title, const Json& objects) {
  if (objects.empty()) return "";
  Table rows = {{title}};
  for (const auto& field : objects.front().items()) rows.front().push_back(field.key());
  for (const auto& [name, object] : objects.items()) {
    Row& row = rows.emplace_back(1, name);
    for (const Json& value : object) row.push_back(format_json(value));
  }
  return format_table(rows, 1) + '\n';
}

std::string format_lateness(const Json& phases) {
  Json groups;
  for (const auto& [phase_name, phase] : phases.items()) {
    for (const auto& [group, summary] : phase.at("guests").items()) {
      groups[group][phase_name] = std::lround(summary.at("lateness_p99_us").get<double>());
    }
  }
  return format_objects("generator lateness, p99 us", groups);
}

std::string format_fields(const Json& fields, size_t indentation) {
  std::string text;
  for (const auto& [key, value] : fields.items()) {
    const std::string label = std::string(indentation, ' ') + key;
    if (value.is_object()) {
      text += label + '\n' + format_fields(value, indentation + 2);
    } else if (value.size() <= kMaxPrintedListSize) {
      text += fmt::format("{:<33} {}\n", label,
                          value.is_string() ? value.get<std::string>() : format_json(value));
    }
  }
  return text;
}

}  // namespace

std::string format_progress(const Json& entry) {
  std::string line = fmt::format("{:5.1f} s  {:<10}", entry.at("time_s").get<double>(),
                                 entry.at("phase").get<std::string>());
  if (entry.at("guests").contains(kDatabaseGroup)) {
    for (const char* operation : {"write", "read"}) {
      const Json& summary = entry.at("guests").at(kDatabaseGroup).at(operation);
      line += fmt::format(" {:>6} {}s/s p99 {:>6} us", format_integer(summary.at("per_second")),
                          operation, format_integer(summary.at("p99_us")));
    }
  }
  if (entry.contains("locality")) {
    const double locality = std::clamp(entry.at("locality").get<double>(), 0.0, 1.0);
    line += fmt::format("  {} [{:.<{}}] {:3}% local", entry.at("owner").get<std::string>(),
                        std::string(static_cast<size_t>(locality * kLocalityBarWidth), '#'),
                        kLocalityBarWidth, static_cast<int>(locality * 100));
  }
  return line + '\n';
}

std::string format_report(const Json& report) {
  Json fields = report.at("result");
  for (const char* key :
       {"wrong_read_count", "io_error_count", "reconnect_count", "read_back_bytes", "passed"}) {
    fields[key] = report.at(key);
  }
  const std::string daemons = format_objects("daemon", fields["daemons"]);
  fields.erase("daemons");
  const Json& phases = report.at("phases");
  return format_phases(phases) + format_lateness(phases) + daemons + format_fields(fields, 0);
}

}  // namespace remora::bench
