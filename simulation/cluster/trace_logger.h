#pragma once

#include <spdlog/spdlog.h>

#include <memory>

#include "simulation/io/scheduler.h"

namespace remora::sim {

// Replaces spdlog's default logger during its lifetime. Messages at `level` and above go to stdout,
// with the simulated time and the name of the running process.
class TraceLogger {
 public:
  TraceLogger(const Scheduler& scheduler, spdlog::level::level_enum level);
  TraceLogger(const TraceLogger&) = delete;
  TraceLogger& operator=(const TraceLogger&) = delete;
  ~TraceLogger() { spdlog::set_default_logger(previous_logger_); }

 private:
  std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
};

}  // namespace remora::sim
