#include "simulation/cluster/bit_rot.h"

#include "store/format/log_format.h"

namespace remora::sim {
namespace {

// Accepts any nonce: log positions continue across the boots of a store.
std::optional<store::BatchHeader> read_batch_header(const DiskImage& image,
                                                    store::Address address) {
  std::array<std::byte, kBlockBytes> block;
  image.read(address.value() * kBlockBytes, block);
  Bytes bytes = block;
  const uint64_t nonce =
      consume_struct<store::BatchHeader>(bytes).value_or(store::BatchHeader()).nonce;
  return store::decode_batch_header(block, nonce, address);
}

}  // namespace

std::vector<uint64_t> list_attested_offsets(const DiskImage& image) {
  const auto attestation = read_batch_header(image, store::kAttestationAddress);
  const uint64_t attested_position = attestation ? attestation->durable_position : 0;
  std::vector<uint64_t> offsets;
  store::Address unattested_end;
  for (const uint64_t offset : image.list_allocated_offsets()) {
    const store::Address address(offset / kBlockBytes);
    const auto header = read_batch_header(image, address);
    if (header && header->position >= attested_position) {
      unattested_end = std::max(unattested_end, address + 1 + header->data_block_count);
    }
    if (address >= unattested_end && address != store::kAttestationAddress) {
      offsets.push_back(offset);
    }
  }
  return offsets;
}

void flip_random_bits(DiskImage& image, const std::vector<uint64_t>& offsets, Random& random) {
  if (offsets.empty()) return;
  for (uint64_t count = random.draw_log_uniform(1, offsets.size()); count > 0; --count) {
    image.flip_bit(random.draw_element(offsets) + random.draw_log_uniform(1, kBlockBytes) - 1,
                   random.draw_index(8));
  }
}

}  // namespace remora::sim
