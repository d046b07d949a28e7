// A disk with one hardware queue completes every request on one core, where a kernel thread then
// issues the flush of each synced write. A thread that computes there stalls all batches for up to
// a scheduler tick, whatever its policy or priority; see journal/tail-latency.md.
#pragma once

#include <optional>
#include <string_view>

namespace remora {

// Returns the core that ran more than half of the BLOCK interrupts in the text of /proc/softirqs.
std::optional<int> find_disk_completion_core(std::string_view softirq_table);

// Removes that core from the calling thread's affinity, which its later threads and processes
// inherit. Does nothing if fewer than seven cores would remain.
void avoid_disk_completion_core();

}  // namespace remora
