#pragma once

#include "replication/owner/member_links.h"

namespace remora {

// True if the last timed append of every remote copy exceeded that copy's minimum latency by 8 ms
// more than the local copy took. The queue is then likely in the owner's own network link.
bool is_owner_link_congested(const MemberLinks& links);

}  // namespace remora
