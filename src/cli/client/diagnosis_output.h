// Latencies and copy bottlenecks, as `volume show` and `top` print them.
#pragma once

#include "os/command_output.h"
#include "proto/admin.pb.h"

namespace remora::cli {

// A latency of zero is unknown: these return "-" and null.
std::string format_latency(uint64_t latency_ns);
Json make_microseconds_json(uint64_t latency_ns);

// Returns the fields to add to the member's JSON.
Json make_diagnosis_json(const proto::VolumeStatus::MemberStatus& member);
// Adds a row for each slow member, and for each running copy.
void add_diagnosis_rows(const proto::VolumeStatus& volume, Table& fields);

}  // namespace remora::cli
