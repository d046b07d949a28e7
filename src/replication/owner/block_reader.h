#pragma once

#include "base/callback.h"
#include "replication/protocol/wire.h"

namespace remora {

// Reads a volume's latest committed blocks. A read waits until it can be answered, and fails only
// with kDamaged. Destruction drops the running reads.
class BlockReader {
 public:
  // `result` satisfies ReadQuery::is_valid_result(), and is valid during the call.
  using Completion = Callback<void(IoError, Bytes result)>;

  virtual ~BlockReader() = default;
  virtual void read(const ReadQuery& query, Completion done) = 0;
};

}  // namespace remora
