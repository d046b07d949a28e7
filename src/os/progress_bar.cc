#include "os/progress_bar.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <utility>

#include "os/command_output.h"

namespace remora {
namespace {

constexpr int kBarWidth = 30;

}  // namespace

ProgressBar::ProgressBar(std::string title)
    : title_(std::move(title)), is_terminal_(isatty(STDERR_FILENO) == 1) {}

ProgressBar::~ProgressBar() {
  if (is_terminal_) print_diagnostic("");
}

void ProgressBar::set_fraction(double fraction) {
  const int percent = std::clamp(static_cast<int>(fraction * 100), 0, 100);
  const std::string line = fmt::format(
      "{} [{:<{}}] {:3}%  {} s", title_, std::string(percent * kBarWidth / 100, '#'), kBarWidth,
      percent, (std::chrono::steady_clock::now() - start_time_) / std::chrono::seconds(1));
  if (is_terminal_) {
    static_cast<void>(std::fputs(("\r" + line).c_str(), stderr));
  } else if (std::exchange(printed_tenth_count_, percent / 10) != percent / 10) {
    print_diagnostic(line);
  }
}

}  // namespace remora
