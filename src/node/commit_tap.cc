#include "node/commit_tap.h"

namespace remora {

void CommitTap::add_reader(uint64_t reader_id, Sequence commit_point) {
  readers_[reader_id] = {commit_point, loop_.get_time()};
}

void CommitTap::add_record(const RecordDescriptor& record, const Buffer& data) {
  if (!has_readers()) return;
  buffered_bytes_ += entries_.push_back({record, data, loop_.get_time()}).get_size_bytes();
  while (buffered_bytes_ > kMaxBufferedBytes) {
    std::erase_if(readers_, [&](const auto& reader) {
      return reader.second.position < entries_.front().record.header.sequence;
    });
    discard_read_entries();
  }
}

absl::StatusOr<std::vector<Buffer>> CommitTap::read_records(const proto::ReadTapRequest& request,
                                                            proto::ReadTapResponse& response) {
  const Sequence position(request.after_sequence());
  const auto reader = readers_.find(request.reader_id());
  if (reader == readers_.end()) {
    return absl::ResourceExhaustedError(
        fmt::format("the export fell more than {} MiB or {} s behind the volume's writes",
                    kMaxBufferedBytes / kMiB, kReaderTimeout / 1s));
  }
  if (position < reader->second.position || position > kMaxSequence) {
    return absl::InvalidArgumentError(fmt::format("after_sequence={} is outside {}..{}", position,
                                                  reader->second.position, kMaxSequence));
  }
  reader->second = {position, loop_.get_time()};
  discard_read_entries();

  std::vector<Buffer> data;
  if (entries_.empty()) return data;
  const Instant end_time =
      request.has_before_time_ns() ? Instant(Duration(request.before_time_ns())) : Instant::max();
  uint64_t response_bytes = 0;
  for (size_t index = position + 1 - entries_.front().record.header.sequence;
       index < entries_.size() && entries_[index].commit_time < end_time; ++index) {
    const Entry& entry = entries_[index];
    response_bytes += entry.get_size_bytes();
    response.set_has_more(response_bytes > kMaxResponseBytes);
    if (response.has_more()) break;
    append_bytes(entry.record.encode(), *response.mutable_records());
    if (entry.data.size() > 0) data.push_back(entry.data);
  }
  return data;
}

void CommitTap::drop_idle_readers() {
  std::erase_if(readers_, [now = loop_.get_time()](const auto& reader) {
    return now - reader.second.request_time >= kReaderTimeout;
  });
  discard_read_entries();
}

void CommitTap::discard_read_entries() {
  Sequence position = kMaxSequence;
  for (const auto& [id, reader] : readers_) position = std::min(position, reader.position);
  while (!entries_.empty() && entries_.front().record.header.sequence <= position) {
    buffered_bytes_ -= entries_.pop_front().get_size_bytes();
  }
}

}  // namespace remora
