// Decodes frames with correct checksums and arbitrary fields, followed by arbitrary bytes.
#include <fuzzer/FuzzedDataProvider.h>

#include "backup/test_stream.h"
#include "base/check.h"

namespace remora::backup {
namespace {

uint64_t consume_count(FuzzedDataProvider& provider) {
  return provider.ConsumeBool() ? provider.ConsumeIntegral<uint8_t>()
                                : provider.ConsumeIntegral<uint64_t>();
}

void decode_fuzzed_stream(FuzzedDataProvider provider) {
  std::string stream;
  StreamWriter writer = make_string_writer(stream);
  const uint64_t size_bytes = consume_count(provider) * kBlockBytes;
  writer
      .write_header({provider.ConsumeRandomLengthString(), size_bytes, consume_count(provider), 0})
      .IgnoreError();
  bool is_within_volume = true;
  while (provider.ConsumeBool()) {
    const BlockIndex first_block(consume_count(provider));
    const uint64_t block_count = consume_count(provider);
    is_within_volume &= static_cast<unsigned __int128>(first_block.value()) + block_count <=
                        size_bytes / kBlockBytes;
    (block_count == 1 ? writer.write_blocks(first_block, view_text(std::string(kBlockBytes, 'x')))
                      : writer.zero_blocks(first_block, block_count))
        .IgnoreError();
  }
  writer.finish_image({}).IgnoreError();
  const auto result = reencode_stream(stream);
  REMORA_CHECK(!result.ok() || (is_within_volume && *result == stream));
  stream.resize(provider.ConsumeIntegralInRange<size_t>(0, stream.size()));
  reencode_stream(stream + provider.ConsumeRemainingBytesAsString()).IgnoreError();
}

}  // namespace
}  // namespace remora::backup

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  remora::backup::decode_fuzzed_stream({data, size});
  return 0;
}
