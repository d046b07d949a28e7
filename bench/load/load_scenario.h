// `load` and `verify`: a plain workload on an existing export. See docs/remora-bench.md.
#pragma once

#include <string>

#include "bench/load/session.h"

namespace remora::bench {

// Exactly one of `uri` and `volume_name` is set.
struct Target {
  std::string uri;
  std::string volume_name;
  std::string state_path;
};

struct LoadOptions {
  Target target;
  WorkloadOptions workload;
  int connection_count = 1;
  Seconds duration{10};
  bool is_prefilled = false;
  bool is_read_back_skipped = false;
  bool is_interactive = false;
  bool is_waiting_for_start = false;
};

struct VerifyOptions {
  Target target;
  WorkloadOptions coverage;  // Only `range` and `covers_all_chunks` apply.
};

absl::Status run_load(Session& session, const LoadOptions& options);
absl::Status run_verify(Session& session, const VerifyOptions& options);

}  // namespace remora::bench
