#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

namespace remora {

// Starts the process `remora-unmap`, which shares this process's address space and none of its
// descriptors, and exits once this process has exited or executed another program.
//
// Linux frees the page tables of an exiting process before it closes its descriptors and notifies
// its parent, which takes seconds with guests' memory mapped. With a second user of the address
// space, that work falls to the holder. The holder is no child of this process.
// Call it once, from the main thread. Returns the holder's id.
absl::StatusOr<pid_t> start_address_space_holder();

}  // namespace remora
