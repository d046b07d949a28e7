#include "images/qemu_img.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <sys/wait.h>

#include "base/status_macros.h"
#include "os/command_output.h"
#include "os/interrupt.h"
#include "os/progress_bar.h"
#include "os/subprocess.h"

namespace remora::images {
namespace {

constexpr Duration kPollInterval = 100ms;

// Receives all of stdout so far. An error kills qemu-img.
using OutputHandler = absl::FunctionRef<absl::Status(const std::string&)>;

absl::StatusOr<std::string> run_qemu_img(std::vector<std::string> arguments,
                                         OutputHandler on_output) {
  arguments.insert(arguments.begin(), "qemu-img");
  const auto child = Subprocess::start(arguments);
  if (absl::IsNotFound(child.status())) {
    return absl::FailedPreconditionError("cannot run qemu-img; install the package qemu-utils");
  }
  REMORA_RETURN_IF_ERROR(child.status());
  std::optional<int> wait_status;
  std::string output;
  while (!wait_status) {
    wait_status = (*child)->wait_for_exit(kPollInterval);
    REMORA_ASSIGN_OR_RETURN(output, (*child)->read_output());
    REMORA_RETURN_IF_ERROR(on_output(output));
  }
  if (wait_status == 0) return output;
  if (WIFSIGNALED(*wait_status)) {
    return absl::UnknownError(fmt::format("qemu-img ended on signal {}", WTERMSIG(*wait_status)));
  }
  REMORA_ASSIGN_OR_RETURN(const std::string errors, (*child)->read_errors());
  return absl::UnknownError(absl::StripAsciiWhitespace(errors));
}

// qemu-img -p prints lines such as "    (12.34/100%)\r".
double parse_progress(const std::string& output) {
  const size_t end = output.rfind("/100%)");
  const size_t begin = output.rfind('(', end) + 1;
  double percent = 0;
  return end != std::string::npos && absl::SimpleAtod(output.substr(begin, end - begin), &percent)
             ? percent / 100
             : 0;
}

}  // namespace

absl::StatusOr<ImageInfo> inspect_image(const std::filesystem::path& path,
                                        const std::string& format) {
  std::vector<std::string> arguments{"info", "--output=json", path};
  if (!format.empty()) arguments.push_back("--format=" + format);
  REMORA_ASSIGN_OR_RETURN(
      const std::string output,
      run_qemu_img(std::move(arguments), [](const std::string&) { return absl::OkStatus(); }));
  try {
    const Json info = Json::parse(output);
    return ImageInfo{
        info.at("format"), info.at("virtual-size"),
        info.value("backing-filename",
                   info.value(Json::json_pointer("/format-specific/data/data-file"), "")),
        info.value("encrypted", false)};
  } catch (const Json::exception& error) {
    return absl::UnknownError(fmt::format("unexpected output of qemu-img info: {}", error.what()));
  }
}

// The two sizes of a qcow2 copy differ by its unallocated clusters. Smaller clusters cannot address
// the largest volume.
absl::StatusOr<uint64_t> measure_image_data(const std::filesystem::path& path,
                                            const ImageInfo& image) {
  REMORA_ASSIGN_OR_RETURN(const std::string output,
                          run_qemu_img({"measure", "--output=json", "-f", image.format, "-O",
                                        "qcow2", "-o", "cluster_size=8192", path},
                                       [](const std::string&) { return absl::OkStatus(); }));
  try {
    const Json sizes = Json::parse(output);
    const uint64_t hole_bytes =
        sizes.at("fully-allocated").get<uint64_t>() - sizes.at("required").get<uint64_t>();
    return image.size_bytes - std::min(image.size_bytes, hole_bytes);
  } catch (const Json::exception& error) {
    return absl::UnknownError(
        fmt::format("unexpected output of qemu-img measure: {}", error.what()));
  }
}

absl::Status convert_image(const std::vector<std::string>& arguments, ProgressHandler on_progress) {
  std::vector<std::string> command{"convert", "-p"};
  command.insert(command.end(), arguments.begin(), arguments.end());
  return run_qemu_img(
             std::move(command),
             [&](const std::string& output) { return on_progress(parse_progress(output)); })
      .status();
}

absl::Status convert_with_progress_bar(const std::string& title,
                                       const std::vector<std::string>& arguments) {
  ProgressBar bar(title);
  absl::Status status = convert_image(arguments, [&](double fraction) {
    bar.set_fraction(fraction);
    return is_interrupted() ? absl::CancelledError("interrupted") : absl::OkStatus();
  });
  if (status.ok()) bar.set_fraction(1);
  return status;
}

}  // namespace remora::images
