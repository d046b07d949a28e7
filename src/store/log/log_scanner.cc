#include "store/log/log_scanner.h"

#include <algorithm>

namespace remora::store {

LogScanner::LogScanner(Device& device, const Geometry& geometry, const LogCursor& start,
                       ResultCallback<RecoveredLog> done)
    : device_(device), geometry_(geometry), start_(start), done_(std::move(done)) {
  const Buffer block(kBlockBytes);
  device_.read(kAttestationAddress, block, [this, block](IoError error) {
    if (error != IoError::kNone)
      return done_(absl::UnavailableError("cannot read the attestation"));
    // That of an earlier run has another nonce, and the checkpoint covers it.
    const auto attestation = decode_batch_header(block.bytes(), start_.nonce, kAttestationAddress);
    if (attestation) durable_position_ = std::max(durable_position_, attestation->durable_position);
    read_first_segment();
  });
}

void LogScanner::read_first_segment() {
  if (start_.offset_blocks < geometry_.segment_blocks) {
    read_segment(start_.segment, start_.offset_blocks, start_.next_segment);
  } else {
    read_segment(start_.next_segment, 0, 0);
  }
}

void LogScanner::read_segment(SegmentIndex segment, uint64_t offset_blocks,
                              SegmentIndex next_segment) {
  const Address address = geometry_.get_address(segment, offset_blocks);
  const Buffer buffer((geometry_.segment_blocks - offset_blocks) * kBlockBytes);
  device_.read(address, buffer, [=, this](IoError error) mutable {
    const absl::Status status =
        error == IoError::kNone
            ? scan_blocks(address, buffer.bytes(), next_segment)
            : absl::UnavailableError(fmt::format("cannot read log segment {}", segment));
    if (!status.ok()) {
      done_(status);
    } else if (next_segment == 0) {
      verify_external_data();
    } else {
      read_segment(next_segment, 0, 0);
    }
  });
}

absl::Status LogScanner::scan_blocks(Address address, Bytes blocks, SegmentIndex& next_segment) {
  while (!blocks.empty()) {
    uint64_t block_count = 1;
    const auto header = decode_batch_header(blocks.first(kBlockBytes), start_.nonce, address);
    // A reused segment still has batches from before the checkpoint.
    if (header && header->position >= start_.position) {
      absl::StatusOr<DecodedBatch> batch = decode_batch(*header, blocks);
      if (!batch.ok()) return batch.status();
      if (!geometry_.is_data_segment(header->next_segment) ||
          !batches_.emplace(header->position, *std::move(batch)).second) {
        return absl::DataLossError(
            fmt::format("log commit {} has an invalid successor", header->position));
      }
      durable_position_ = std::max(durable_position_, header->durable_position);
      next_segment = header->next_segment;
      block_count += header->data_block_count;
    }
    address = address + block_count;
    blocks = blocks.subspan(block_count * kBlockBytes);
  }
  return absl::OkStatus();
}

void LogScanner::verify_external_data() {
  for (auto& [position, batch] : batches_) {
    for (const LogRecord& record : batch.records) {
      if (!record.is_external) continue;
      if (!geometry_.is_data_extent(record.address, record.checksums.size())) {
        return finish_verification(absl::DataLossError(fmt::format(
            "log commit {} has the invalid address {}", position, record.address.value())));
      }
      if (position < durable_position_) continue;
      ++pending_verification_count_;
      const Buffer data(record.checksums.size() * kBlockBytes);
      device_.read(record.address, data, [this, &batch, &record, data](IoError error) {
        if (error != IoError::kNone) {
          return finish_verification(absl::UnavailableError(
              fmt::format("cannot read the data of log commit {}", batch.header.position)));
        }
        batch.has_intact_data &= verify_blocks(record.checksums, data.bytes());
        finish_verification(absl::OkStatus());
      });
    }
  }
  finish_verification(absl::OkStatus());
}

void LogScanner::finish_verification(const absl::Status& status) {
  verification_status_.Update(status);
  if (--pending_verification_count_ > 0) return;
  done_(verification_status_.ok() ? select_batches() : verification_status_);
}

absl::StatusOr<RecoveredLog> LogScanner::select_batches() {
  RecoveredLog log{.end = start_};
  for (auto& [position, batch] : batches_) {
    // Bad data in a durable batch is bit rot, which reads and the scrub report.
    const bool is_torn = position >= durable_position_ && !batch.has_intact_data;
    if (position != log.end.position || is_torn) break;
    const BatchHeader& header = batch.header;
    ++log.end.position;
    log.end.segment = geometry_.get_segment(header.address);
    log.end.offset_blocks =
        header.address - geometry_.get_address(log.end.segment) + 1 + header.data_block_count;
    log.end.next_segment = header.next_segment;
    log.batches.push_back(std::move(batch));
  }
  if (log.end.position < durable_position_) {
    return absl::DataLossError(
        fmt::format("log commit {} is damaged, and commits below {} were durable", log.end.position,
                    durable_position_));
  }
  return log;
}

}  // namespace remora::store
