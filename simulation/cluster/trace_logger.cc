#include "simulation/cluster/trace_logger.h"

#include <spdlog/sinks/base_sink.h>

#include <cstdlib>

#include "simulation/io/process.h"

namespace remora::sim {
namespace {

class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(const Scheduler& scheduler) : scheduler_(scheduler) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const Process* process = scheduler_.get_running_process();
    fmt::print("{:11.6f} {:<10} {}\n", convert_to_seconds(scheduler_.get_time()),
               process == nullptr ? "-" : process->get_name(), message.payload);
    flush_();  // A failed check aborts the process.
  }
  void flush_() override { std::fflush(stdout); }

  const Scheduler& scheduler_;
};

}  // namespace

TraceLogger::TraceLogger(const Scheduler& scheduler, spdlog::level::level_enum level) {
  auto logger =
      std::make_shared<spdlog::logger>("simulation", std::make_shared<TraceSink>(scheduler));
  logger->set_level(std::getenv("REMORA_SIM_TRACE") != nullptr ? spdlog::level::debug : level);
  spdlog::set_default_logger(std::move(logger));
}

}  // namespace remora::sim
