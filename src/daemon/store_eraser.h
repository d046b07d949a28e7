// `remora store erase`. See docs/devices.md.
#pragma once

#include <string>

#include "os/command_output.h"

namespace remora {

// Overwrites the data file or device of the store in `directory` with zeros, and removes the store.
// Fails if a daemon has it open. Unless `is_forced`, also fails if it does not open or has a
// replica. Needs no cluster. As root, it first changes to the directory's owner.
CommandResult erase_store(const std::string& directory, bool is_forced);

}  // namespace remora
