#include "metadata/report_digest.h"

#include <isa-l/crc64.h>

#include <string>

namespace remora::metadata {

void abbreviate_report(proto::HostReport& report, uint64_t known_digest) {
  std::string encoding;
  for (proto::OwnedVolumeReport owned : report.owned_volumes()) {
    owned.clear_read_counts();
    owned.AppendToString(&encoding);
  }
  // The seed makes the digest of an empty list nonzero.
  report.set_owned_volumes_digest(crc64_ecma_refl(
      /*init_crc=*/1, reinterpret_cast<const unsigned char*>(encoding.data()), encoding.size()));
  if (known_digest != 0 && known_digest == report.owned_volumes_digest()) {
    report.clear_owned_volumes();
  }
}

}  // namespace remora::metadata
