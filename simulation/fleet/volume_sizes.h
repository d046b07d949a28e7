#pragma once

#include <cmath>
#include <random>

#include "proto/admin.pb.h"
#include "simulation/fleet/options.h"

namespace remora::fleet {

// A VM's size is log-uniform, with a mean of 195 GiB. A volume has its share of that.
class VolumeSizes {
 public:
  explicit VolumeSizes(const FleetOptions& options) : options_(options), random_(options.seed) {}

  proto::CreateVolumeRequest make_request(int volume_index) {
    proto::CreateVolumeRequest request;
    request.set_name(fmt::format("volume{}", volume_index));
    request.set_size_bytes(std::llround(std::exp(log_size_(random_)) * options_.get_vm_share()) *
                           kGiB);
    request.set_host(get_host_name(volume_index % options_.host_count));
    return request;
  }

 private:
  const FleetOptions& options_;
  std::mt19937_64 random_;
  std::uniform_real_distribution<double> log_size_{std::log(kMinVmBytes / kGiB),
                                                   std::log(kMaxVmBytes / kGiB)};
};

}  // namespace remora::fleet
