// Runs other programs, and captures their output.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "os/process.h"

namespace remora {

// A child that leads its own session, so Ctrl-C does not interrupt it. It is killed on destruction,
// and when the thread that started it ends.
class Subprocess {
 public:
  // The first argument is the program, which is searched in PATH; fails with kNotFound if it is
  // absent. Copies no page tables, so the other threads of this process keep running.
  static absl::StatusOr<std::unique_ptr<Subprocess>> start(
      const std::vector<std::string>& arguments);
  Subprocess(const Subprocess&) = delete;
  Subprocess& operator=(const Subprocess&) = delete;
  ~Subprocess();

  pid_t get_pid() const { return process_->get_pid(); }
  // Returns the status from waitpid(), or nothing after `timeout`.
  std::optional<int> wait_for_exit(Duration timeout);

  // These return all that the child has written so far, to stdout and to stderr.
  absl::StatusOr<std::string> read_output() const;
  absl::StatusOr<std::string> read_errors() const;

 private:
  Subprocess();

  // Unlike pipes, files need no concurrent reader, and no end of file from the child's children.
  FileDescriptor output_;
  FileDescriptor errors_;
  std::optional<Process> process_;
  std::optional<int> wait_status_;
};

// Returns the program's stdout. If it fails, the error holds the command and its stderr. It is
// killed after `timeout`. Thread-safe.
absl::StatusOr<std::string> run_subprocess(const std::vector<std::string>& arguments,
                                           std::chrono::duration<double> timeout);

// Returns the path of `name` in the directory of this executable.
std::string get_sibling_program(const std::string& name);

// Returns a null-terminated array, as exec() takes it.
std::vector<char*> make_pointer_array(const std::vector<std::string>& strings);

}  // namespace remora
