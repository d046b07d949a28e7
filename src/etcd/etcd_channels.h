#pragma once

#include <grpcpp/channel.h>

#include <memory>
#include <string>
#include <vector>

#include "tls/certificates.h"

namespace remora {

// Returns a mutual TLS channel for each "HOST:PORT" in `endpoints`. Does not connect.
absl::StatusOr<std::vector<std::shared_ptr<grpc::Channel>>> create_etcd_channels(
    const std::vector<std::string>& endpoints, const TlsFiles& files);

}  // namespace remora
