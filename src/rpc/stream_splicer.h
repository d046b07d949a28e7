#pragma once

#include <list>
#include <memory>

#include "io/network.h"

namespace remora::rpc {

// Passes frames between pairs of streams, so that this thread does the encryption and the system
// calls for a connection that another one uses. Thread ownership: the streams' event loop.
class StreamSplicer {
 public:
  StreamSplicer();
  ~StreamSplicer();

  // Starts both streams and resumes their input. When one closes, so does the other.
  void splice_streams(std::unique_ptr<Stream> first, std::unique_ptr<Stream> second);

 private:
  struct Splice;

  std::list<Splice> splices_;
};

}  // namespace remora::rpc
