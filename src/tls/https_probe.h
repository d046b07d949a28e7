#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "tls/certificates.h"

namespace remora {

// Whether the HTTPS server at `endpoint` answers a client with `files`. False if it closes the
// connection instead. A failed TCP connection or a timeout is an error, and not a refusal. Blocks.
absl::StatusOr<bool> is_client_accepted(const std::string& endpoint, const TlsFiles& files);
// Returns get_key_id() of the certificate that the server presents. Blocks.
absl::StatusOr<std::string> fetch_server_key_id(const std::string& endpoint, const TlsFiles& files);
// Returns the response to a GET of `path`, with its headers. Blocks.
absl::StatusOr<std::string> fetch_https_response(const std::string& endpoint, const TlsFiles& files,
                                                 const std::string& path);

}  // namespace remora
