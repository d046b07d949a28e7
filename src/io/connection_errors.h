// Reasons for the failure of a TLS connection, whose code is always kUnavailable.
#pragma once

#include "base/error.h"

namespace remora {

// Nothing listens at the peer's address.
inline constexpr ErrorReason kConnectionRefused("connection_refused");
// This side has rejected the peer's certificate, or the peer does not know this side's authority
// or has revoked its key.
inline constexpr ErrorReason kCertificateRejected("certificate_rejected");
// The peer has a valid certificate of this cluster, with another name than the expected one.
inline constexpr ErrorReason kUnexpectedPeer("unexpected_peer");

}  // namespace remora
