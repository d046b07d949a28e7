#include <iostream>

#include "bench/load/command_line.h"
#include "bench/load/hook_server.h"
#include "bench/load/text_report.h"
#include "os/interrupt.h"
#include "os/process.h"

namespace remora::bench {
namespace {

ExitStatus get_exit_status(const Json& report) {
  if (report.at("wrong_read_count") != 0) return ExitStatus::kWrongRead;
  if (report.at("io_error_count") != 0) return ExitStatus::kIoError;
  return report.at("passed") == true ? ExitStatus::kSuccess : ExitStatus::kOtherFailure;
}

void print_failure(const absl::Status& status) {
  if (!status.ok()) std::cerr << "remora-bench: " << status.message() << '\n';
}

ExitStatus run_invocation(const Invocation& invocation) {
  reserve_descriptor_table();
  reserve_heaps();
  install_interrupt_handler();
  Session session(invocation.session);
  const absl::Status status = invocation.run_scenario(session);
  const absl::Status release_status = session.release_resources();

  const Json report =
      session.make_report(invocation.scenario_name, status.ok() ? release_status : status);
  std::cout << (invocation.is_json ? format_json(report) + '\n' : format_report(report));
  print_failure(status);
  if (release_status != status) print_failure(release_status);

  const ExitStatus exit_status = get_exit_status(report);
  if (invocation.output_path.empty()) return exit_status;
  const absl::Status output_status = write_json_file(invocation.output_path, report);
  print_failure(output_status);
  const bool is_only_failure = !output_status.ok() && exit_status == ExitStatus::kSuccess;
  return is_only_failure ? ExitStatus::kOtherFailure : exit_status;
}

ExitStatus run_main(int argument_count, const char* const* arguments) {
  try {
    if (argument_count > 2 && arguments[1] == kHookCommand) {
      const absl::Status status =
          call_hook(arguments[2], {arguments + 3, arguments + argument_count});
      print_failure(status);
      return status.ok() ? ExitStatus::kSuccess : ExitStatus::kOtherFailure;
    }
    const auto parsed = parse_command_line(argument_count, arguments);
    if (const auto* invocation = std::get_if<Invocation>(&parsed)) {
      return run_invocation(*invocation);
    }
    return std::get<ExitStatus>(parsed);
  } catch (const std::exception& error) {
    print_failure(absl::InternalError(error.what()));
    return ExitStatus::kOtherFailure;
  }
}

}  // namespace
}  // namespace remora::bench

int main(int argument_count, char** arguments) {
  return static_cast<int>(remora::bench::run_main(argument_count, arguments));
}
