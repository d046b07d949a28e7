#pragma once

namespace remora {

// Returns the OpenSSL property query that selects the fastest AES-128-GCM for TLS records.
//
// OpenSSL 3.0 does not use the VAES instructions, which are over three times as fast, and an owner
// encrypts each write once per remote member. So on x86-64 this registers an OpenSSL provider that
// calls intel-ipsec-mb. The protocol stays OpenSSL's. The provider has only what its record layer
// uses: a 12-byte nonce, then the associated data in one call, the text, and a 16-byte tag.
// Thread-safe.
const char* get_fast_cipher_query();

}  // namespace remora
