#include "store/store_loader.h"

#include "base/parallel.h"
#include "base/status_macros.h"
#include "store/format/superblock.h"

namespace remora::store {
namespace {

absl::Status read_checkpoint(MapReader& reader, uint64_t max_segment_count,
                             LoadedCheckpoint& checkpoint) {
  absl::Status status = read_row(reader, {Table::kCheckpoint}, checkpoint.header);
  if (!status.ok()) return status;
  proto::ReplicaCheckpoint replica;
  status.Update(scan_table(reader, Table::kReplica, std::nullopt, replica, [&](const RowKey& key) {
    checkpoint.replicas.emplace_back(key.owner, replica);
    return absl::OkStatus();
  }));
  status.Update(checkpoint.rows.load_rows(reader, checkpoint.header.number(), max_segment_count));
  return status;
}

absl::Status check_pairing(const proto::Superblock& superblock,
                           const proto::StoreCheckpoint& checkpoint) {
  // A format clears the map database first, so no crash leads here. Each part may be intact.
  if (checkpoint.format_id() != superblock.format_id()) {
    return absl::FailedPreconditionError(
        "the data file and the map database belong to different stores; check which device `log` "
        "links to, or empty the directory to discard the store");
  }
  if (checkpoint.number() < superblock.min_checkpoint() ||
      checkpoint.number() > superblock.max_checkpoint()) {
    return absl::DataLossError(
        fmt::format("the map database has checkpoint {}, but the data file requires {} to {}",
                    checkpoint.number(), superblock.min_checkpoint(), superblock.max_checkpoint()));
  }
  return absl::OkStatus();
}

}  // namespace

StoreLoader::StoreLoader(EventLoop& loop, Disk& disk, MapDatabase& database,
                         const StoreOptions& options, ResultCallback<LoadedStore> done)
    : device_(loop, disk, database),
      disk_bytes_(disk.get_size_bytes()),
      options_(options),
      done_(std::move(done)) {
  const Buffer slots(kSuperblockSlotCount * kBlockBytes);
  if (disk_bytes_ < slots.size()) {
    finish_loading(absl::NotFoundError("the data file is too small for a superblock"));
    return;
  }
  device_.read(Address(), slots, [this, slots](IoError error) {
    load_checkpoint(error == IoError::kNone ? decode_superblock(slots.bytes())
                                            : absl::UnavailableError("cannot read the superblock"));
  });
}

void StoreLoader::load_checkpoint(const absl::StatusOr<proto::Superblock>& superblock) {
  PageLog& page_log = *store_.checkpoint.page_log;
  // In a large store, each takes over a second.
  std::array<MapDatabase::ReadJob, 3> jobs{
      [this](MapReader& reader) {
        return read_checkpoint(reader, disk_bytes_ / kMinSegmentBytes, store_.checkpoint);
      },
      std::bind_front(&PageLog::load_directory_groups, &page_log),
      std::bind_front(&PageLog::load_directory_journal, &page_log)};
  run_in_parallel(
      jobs,
      [this](MapDatabase::ReadJob& job, const auto& finish) { run_job(std::move(job), finish); },
      [this, superblock] { load_page_log(superblock); });
}

void StoreLoader::load_page_log(const absl::StatusOr<proto::Superblock>& superblock) {
  const auto check_and_scan_log = [this, superblock] {
    absl::Status checkpoint_status;
    for (const absl::Status& job_status : job_statuses_) checkpoint_status.Update(job_status);
    const absl::Status status = check_store(superblock, checkpoint_status);
    status.ok() ? scan_log() : finish_loading(status);
  };
  if (!std::ranges::all_of(job_statuses_, &absl::Status::ok)) return check_and_scan_log();
  run_job(
      [this](MapReader& reader) {
        return store_.checkpoint.page_log->load_checkpoint(reader, store_.checkpoint.header);
      },
      check_and_scan_log);
}

// A job's failure must not take the device out of service, which would reject the others.
void StoreLoader::run_job(MapDatabase::ReadJob job, Callback<void()> done) {
  device_.read_map(
      [job = std::move(job), &status = job_statuses_.emplace_back()](MapReader& reader) mutable {
        status = job(reader);
        return absl::OkStatus();
      },
      [done = std::move(done)](IoError) mutable { done(); });
}

absl::Status StoreLoader::check_store(const absl::StatusOr<proto::Superblock>& superblock,
                                      const absl::Status& checkpoint_status) {
  // Every reason to refuse takes precedence over damage, which may lead to formatting.
  absl::Status status;
  for (const absl::Status& part : {superblock.status(), checkpoint_status}) {
    if (!absl::IsDataLoss(part) && !absl::IsNotFound(part)) status.Update(part);
  }
  const proto::StoreCheckpoint& header = store_.checkpoint.header;
  if (superblock.ok()) {
    store_.superblock = *superblock;
    status.Update(check_host_name("data file", superblock->host_name(), options_.host_name));
    status.Update(check_geometry());
  }
  if (header.number() != 0)
    status.Update(check_host_name("map database", header.host_name(), options_.host_name));
  if (absl::IsDataLoss(checkpoint_status)) status.Update(checkpoint_status);
  if (header.number() == 0) {
    const bool holds_data = superblock.ok() && is_format_complete(*superblock);
    status.Update(holds_data && !options_.is_format_requested
                      ? absl::DataLossError(
                            "the data file holds a store, but the map database has no checkpoint")
                      : absl::NotFoundError("the map database is empty"));
  }
  status.Update(superblock.status());
  status.Update(check_pairing(store_.superblock, header));
  return status;
}

absl::Status StoreLoader::check_geometry() {
  const uint64_t segment_bytes = store_.superblock.segment_blocks() * kBlockBytes;
  const uint64_t formatted_bytes = get_formatted_bytes(store_.superblock);
  if (disk_bytes_ < formatted_bytes) {
    return absl::FailedPreconditionError(fmt::format(
        "a capacity of {} bytes is less than the store's {} bytes; a store cannot shrink",
        disk_bytes_, formatted_bytes));
  }
  const absl::StatusOr<Geometry> geometry = make_geometry(disk_bytes_, segment_bytes, options_);
  if (geometry.ok()) store_.geometry = *geometry;
  return geometry.status();
}

void StoreLoader::scan_log() {
  const proto::StoreCheckpoint& header = store_.checkpoint.header;
  const LogCursor start{header.log_nonce(), header.log_position(), header.log_segment(),
                        header.log_offset_blocks(), header.log_next_segment()};
  if (!store_.geometry.is_data_segment(start.segment) ||
      !store_.geometry.is_data_segment(start.next_segment)) {
    finish_loading(make_malformed_row_error({Table::kCheckpoint}));
    return;
  }
  scanner_.emplace(device_, store_.geometry, start, [this](absl::StatusOr<RecoveredLog> log) {
    finish_loading(log.status());
    if (log.ok()) store_.log = *std::move(log);
  });
}

void StoreLoader::finish_loading(const absl::Status& status) {
  device_.defer([this, status] {
    ResultCallback<LoadedStore> done = std::move(done_);
    if (status.ok()) {
      done(std::move(store_));
    } else {
      done(status);
    }
  });
}

}  // namespace remora::store
