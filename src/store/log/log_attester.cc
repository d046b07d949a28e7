#include "store/log/log_attester.h"

namespace remora::store {

void LogAttester::schedule_attestation() {
  if (!is_writing_ && !timer_.is_running()) timer_.start(kDelay, [this] { write_attestation(); });
}

void LogAttester::attest_now(Disk::Completion done) {
  waiters_.push_back(std::move(done));
  if (!is_writing_) write_attestation();
}

void LogAttester::write_attestation() {
  timer_.cancel();
  is_writing_ = true;
  const uint64_t position = log_.get_durable_position();
  const Buffer block(kBlockBytes);
  encode_batch_header(
      {.nonce = log_.get_nonce(), .durable_position = position, .address = kAttestationAddress},
      block.bytes());
  device_.write(kAttestationAddress, block, Disk::Durability::kSynced,
                [this, position, waiters = std::exchange(waiters_, {})](IoError error) mutable {
                  is_writing_ = false;
                  if (!waiters_.empty()) {
                    write_attestation();
                  } else if (log_.get_durable_position() > position) {
                    schedule_attestation();
                  }
                  for (Disk::Completion& done : waiters) done(error);
                });
}

}  // namespace remora::store
