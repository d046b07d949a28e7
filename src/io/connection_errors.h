// Reasons for the failure of a TLS connection, whose code is always kUnavailable.
#pragma once

#include "base/error.h"

namespace remora {

// Nothing listens at the peer's address.
inline constexpr ErrorReason kConnectionRefused("connection_refused");
// This side has rejected the peer's certificate, or the peer does not know this side's authority
// or has revoked its key.
inline constexpr ErrorReason kCertificateRejected("certificate_rejected");

}  // namespace remora
