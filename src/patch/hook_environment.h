#pragma once

#include "os/subprocess.h"
#include "patch/orchestrator.h"
#include "patch/session_watchdog.h"

namespace remora::patch {

// Fails unless `hook` is one simple shell command. In a list or pipeline, another command would get
// the appended arguments, or decide the exit status.
absl::Status validate_hook(const std::string& hook);

// The environment of `remora host patch`: the operator's hook, a state file, and stderr.
class HookEnvironment final : public PatchEnvironment {
 public:
  // `hook` is a shell command, to which the arguments are appended.
  HookEnvironment(EventLoop& loop, std::string hook, std::filesystem::path state_path)
      : loop_(loop), hook_(std::move(hook)), state_path_(std::move(state_path)) {}

  void migrate_guests(const std::string& source, const Destinations& destinations,
                      StatusCallback done) override;
  void patch_host(const std::string& host, StatusCallback done) override;
  absl::Status save_state(const PatchState& state) override;
  void report_progress(const std::string& message) override;

 private:
  struct RunningHook {
    std::string label;
    std::unique_ptr<Subprocess> process;
    std::unique_ptr<SessionWatchdog> watchdog;
  };

  // The first two arguments are the operation and the host.
  void run_hook(std::vector<std::string> arguments, StatusCallback done);
  void await_hook(RunningHook hook, StatusCallback done);

  EventLoop& loop_;
  std::string hook_;
  std::filesystem::path state_path_;
};

}  // namespace remora::patch
