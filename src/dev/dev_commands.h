// The `remora dev` commands. Each returns the resulting state of the processes that it concerns.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "dev/dev_setup.h"
#include "os/command_output.h"

namespace remora::dev {

// Each command uses the fields that its options set.
struct DevArguments {
  DevOptions options;
  std::vector<std::string> names;  // Of processes.
};

// Creates the directory's files and starts no process.
CommandResult initialize_cluster(const std::filesystem::path& directory,
                                 const DevArguments& arguments);
// Creates the cluster unless it exists. Returns once the placement service reports every host as
// up; after a failure, no process remains.
CommandResult start_cluster(const std::filesystem::path& directory, const DevArguments& arguments);
CommandResult stop_cluster(const std::filesystem::path& directory, const DevArguments& arguments);
CommandResult show_cluster(const std::filesystem::path& directory, const DevArguments& arguments);

CommandResult kill_processes(const std::filesystem::path& directory, const DevArguments& arguments);
CommandResult pause_processes(const std::filesystem::path& directory,
                              const DevArguments& arguments);
CommandResult resume_processes(const std::filesystem::path& directory,
                               const DevArguments& arguments);
// A process that is not ready in time keeps running, since it may be waiting for etcd.
CommandResult restart_processes(const std::filesystem::path& directory,
                                const DevArguments& arguments);
CommandResult wipe_hosts(const std::filesystem::path& directory, const DevArguments& arguments);

}  // namespace remora::dev
