#pragma once

#include <chrono>
#include <string>

namespace remora {

// Shows a transfer's progress on stderr: one line that is redrawn on a terminal, and otherwise a
// line for each tenth.
class ProgressBar {
 public:
  explicit ProgressBar(std::string title);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  void set_fraction(double fraction);

 private:
  const std::string title_;
  const bool is_terminal_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  int printed_tenth_count_ = 0;
};

}  // namespace remora
