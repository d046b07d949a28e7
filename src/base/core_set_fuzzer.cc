// A list that parses must survive formatting.
#include "base/check.h"
#include "base/core_set.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (const auto cores = remora::parse_cores({data, data + size}); cores.ok()) {
    REMORA_CHECK(remora::parse_cores(remora::format_cores(*cores)) == cores);
  }
  return 0;
}
