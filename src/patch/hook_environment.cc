#include "patch/hook_environment.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <sys/wait.h>

#include "os/command_output.h"

namespace remora::patch {
namespace {

constexpr Duration kExitPollInterval = 20ms;
constexpr Duration kSyntaxCheckTimeout = 60s;

bool has_valid_syntax(const std::string& script) {
  return run_subprocess({"/bin/sh", "-n", "-c", script}, kSyntaxCheckTimeout).ok();
}

// The first operand of exec_hook is the number of appended arguments. If `hook` expands to no word,
// as an unset variable does, `exec` would run the first of them, such as patch(1).
std::string make_hook_script(const std::string& hook) {
  return R"(exec_hook() {
  [ $# -gt $(($1 + 1)) ] || { echo '--hook expands to no command'; exit 127; }
  shift; exec "$@"
}; exec_hook $# )" +
         hook + R"( "$@" 2>&1)";
}

}  // namespace

absl::Status validate_hook(const std::string& hook) {
  // The word list of `for` has the syntax of a simple command without redirections. An escaped
  // character starts none.
  const std::string words = absl::StrReplaceAll(hook, {{"\\\\", "_"},
                                                       {"\\>", "_"},
                                                       {"\\<", "_"},
                                                       {">|", " "},
                                                       {">&", " "},
                                                       {"<&", " "},
                                                       {">", " "},
                                                       {"<", " "}});
  // A command that is complete at a line break cannot consume the text that is appended to it.
  if (has_valid_syntax("{ : " + hook + "\n}") &&
      has_valid_syntax("for word in " + words + " \"$@\"; do :; done")) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      "--hook must be a single command with balanced quotes and complete redirections, and without "
      "`|`, `&`, `;`, a comment, a line break or a final backslash; put several commands in a "
      "script");
}

void HookEnvironment::migrate_guests(const std::string& source, const Destinations& destinations,
                                     StatusCallback done) {
  std::vector<std::string> arguments{"migrate", source};
  for (const auto& [volume, host] : destinations) {
    arguments.push_back(fmt::format("{}={}", volume, host));
  }
  run_hook(std::move(arguments), std::move(done));
}

void HookEnvironment::patch_host(const std::string& host, StatusCallback done) {
  run_hook({"patch", host}, std::move(done));
}

absl::Status HookEnvironment::save_state(const PatchState& state) {
  return save_patch_state(state_path_, state);
}

void HookEnvironment::report_progress(const std::string& message) {
  print_diagnostic(fmt::format("{:%FT%TZ} {}", fmt::gmtime(std::time(nullptr)), message));
}

void HookEnvironment::run_hook(std::vector<std::string> arguments, StatusCallback done) {
  const std::string label = fmt::format("hook `{} {}`", arguments[0], arguments[1]);
  arguments.insert(arguments.begin(), {"/bin/sh", "-c", make_hook_script(hook_), "sh"});
  auto child = Subprocess::start(arguments);
  if (!child.ok()) return done(child.status());
  auto watchdog = SessionWatchdog::start((*child)->get_pid());
  if (!watchdog.ok()) return done(watchdog.status());
  await_hook({label, *std::move(child), *std::move(watchdog)}, std::move(done));
}

// A command that a failed or interrupted hook has started could reboot a host after its grant ends.
void HookEnvironment::await_hook(RunningHook hook, StatusCallback done) {
  const std::optional<int> status = hook.process->wait_for_exit(0s);
  if (!status) {
    loop_.start_timer(loop_.get_time() + kExitPollInterval,
                      [this, hook = std::move(hook), done = std::move(done)]() mutable {
                        await_hook(std::move(hook), std::move(done));
                      });
    return;
  }
  auto& [label, child, watchdog] = hook;
  if (*status == 0) watchdog->cancel_kill();
  watchdog.reset();
  const std::string output = child->read_output().value_or("") + child->read_errors().value_or("");
  for (const auto line : absl::StrSplit(output, '\n', absl::SkipEmpty())) {
    report_progress(fmt::format("{}: {}", label, std::string(line)));
  }
  if (*status == 0) return done(absl::OkStatus());
  done(absl::UnknownError(WIFEXITED(*status)
                              ? fmt::format("{} exited with status {}", label, WEXITSTATUS(*status))
                              : fmt::format("{} ended on signal {}", label, WTERMSIG(*status))));
}

}  // namespace remora::patch
