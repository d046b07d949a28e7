// Feeds arbitrary bytes to every parser of the data file and the map database. Most inputs get a
// valid checksum first, so that they reach the code behind it.
#include "base/check.h"
#include "simulation/io/simulated_disk.h"
#include "store/format/history_rows.h"
#include "store/format/segment_summary.h"
#include "store/format/superblock.h"
#include "store/simulated_map_database.h"
#include "store/store_components.h"
#include "store/store_recovery.h"

namespace remora::store {
namespace {

constexpr Geometry kGeometry{
    .segment_blocks = 66, .segment_count = 64, .checkpoint_interval_blocks = 66};
constexpr ReplicaKey kKey = 1;

// Has one row, whatever the key.
class SingleRowReader final : public MapReader {
 public:
  SingleRowReader(const RowKey& key, std::string value)
      : key_(encode_key(key)), value_(std::move(value)) {}

  absl::StatusOr<Rows> find_rows(std::span<const std::string> keys) override {
    return Rows(keys.size(), value_);
  }
  absl::Status scan_rows(std::string_view /*prefix*/, RowVisitor visit) override {
    return visit(key_, value_);
  }
  PageFile& get_page_file() override { fail_check(__FILE__, __LINE__, "no page is in the log"); }

 private:
  std::string key_;
  std::string value_;
};

template <class Message>
Message parse_message(std::string_view input) {
  Message message;
  if (!message.ParseFromArray(input.data(), static_cast<int>(input.size()))) message.Clear();
  return message;
}

SingleRowReader make_reader(const RowKey& key, const google::protobuf::MessageLite& message) {
  MapBatch batch;
  put_row(batch, key, message);
  return {key, batch.changes.front().value};
}

std::vector<std::byte> copy_to_blocks(std::string_view input, size_t offset_bytes,
                                      size_t block_count) {
  std::vector<std::byte> blocks(block_count * kBlockBytes);
  std::ranges::copy(std::as_bytes(std::span(input.substr(0, blocks.size() - offset_bytes))),
                    &blocks[offset_bytes]);
  return blocks;
}

void recover(LoadedStore store) {
  sim::Scheduler scheduler(0);
  sim::Process process(scheduler, "host");
  sim::SimulatedDisk disk(process, kGeometry.get_block_count() * kBlockBytes);
  SimulatedMapState map_state;
  const auto database = create_simulated_map_database(process, map_state);
  StoreComponents parts(process, disk, *database, kGeometry, {});
  store.geometry = kGeometry;
  store.checkpoint.header.set_log_segment(1);
  StoreRecovery recovery(store, parts.segments, parts.replicas);
  while (!recovery.recover_slice().value_or(true)) continue;
}

void fuzz_superblock(std::string_view input) {
  std::vector<std::byte> slots = copy_to_blocks(input, 0, kSuperblockSlotCount);
  const uint32_t checksum =
      compute_checksum(Bytes(slots).first(kBlockBytes).subspan(sizeof(uint32_t)));
  std::memcpy(slots.data(), &checksum, sizeof(checksum));
  decode_superblock(slots).IgnoreError();
}

void fuzz_batch(std::string_view input) {
  const Address address = kGeometry.get_address(1);
  decode_batch_header(copy_to_blocks(input, 0, 1), 0, address);
  const BatchHeader header{
      .address = address,
      .record_bytes = static_cast<uint16_t>(std::min(input.size(), kMaxRecordBytes)),
      .data_block_count = 3};
  absl::StatusOr<DecodedBatch> batch =
      decode_batch(header, copy_to_blocks(input, sizeof(header), 4));
  if (!batch.ok()) return;
  LoadedStore store;
  store.checkpoint.replicas.emplace_back(kKey, proto::ReplicaCheckpoint())
      .second.set_chunk_count(4);
  store.log.batches.push_back(*std::move(batch));
  recover(std::move(store));
}

void fuzz_replica_row(std::string_view input) {
  LoadedStore store;
  store.checkpoint.replicas.emplace_back(kKey, parse_message<proto::ReplicaCheckpoint>(input));
  recover(std::move(store));
}

void fuzz_map_rows(std::string_view input) {
  const RowKey page_key{Table::kPage, kKey, input.size() % 2 * kFirstZeroPage};
  for (SingleRowReader reader :
       {SingleRowReader(page_key, std::string(input)),
        make_reader(page_key, parse_message<proto::MapPage>(input)),
        SingleRowReader(page_key,
                        patch_row(encode_key(page_key), std::nullopt, std::array{input}))}) {
    PageStorage(kGeometry)
        .read_pages(reader, std::array{PageId{kKey, static_cast<PageIndex>(page_key.index)}},
                    [](size_t, const RunList&) {})
        .IgnoreError();
  }
  SingleRowReader reader =
      make_reader({Table::kSegmentSummary, 0, 1}, parse_message<proto::SegmentSummary>(input));
  read_segment_summary(reader, kGeometry, 1, /*includes_old_formats=*/false).IgnoreError();
  decode_group({}, parse_message<proto::ChunkGroup>(input)).IgnoreError();
}

void fuzz_history_row(std::string_view input) {
  for (const PageId id : {PageId{kKey, 1}, PageId{kKey, kFirstZeroPage + 1}}) {
    const RowKey key{Table::kHistory, kKey, id.index};
    const std::array patches{input.substr(0, input.size() / 2), input.substr(input.size() / 2)};
    const std::string value = patch_row(encode_key(key), std::nullopt, std::array{input});
    for (SingleRowReader reader :
         {SingleRowReader(key, std::string(input)),
          make_reader(key, parse_message<proto::MapHistory>(input)),
          SingleRowReader(key, patch_row(encode_key(key), value, patches))}) {
      const auto rows = read_history_rows(reader, kGeometry, std::array{id});
      if (!rows.ok() || rows->front().empty()) continue;
      coalesce_runs(resolve_runs(rows->front(), {{Sequence(2), Sequence(100)}, Sequence()}));
      MapBatch batch;
      write_history_row(batch, id, rows->front());
      SingleRowReader rewritten(key, batch.changes.front().value);
      REMORA_CHECK(read_history_rows(rewritten, kGeometry, std::array{id}) == rows);
    }
  }
}

void fuzz_page_block(std::string_view input) {
  visit_page_records(view_text(input), [](const PageId& id, Bytes bytes) {
    const auto page = PackedPage::parse_bytes(bytes, is_zero_page(id.index), kGeometry);
    if (!page) return;
    const RunList runs = page->unpack_runs();
    REMORA_CHECK(PackedPage(runs, is_zero_page(id.index)).unpack_runs() == runs);
    for (uint64_t offset = 0; offset < kBlocksPerPage; ++offset)
      REMORA_CHECK(page->get_entry(offset) == runs.get_entry(offset));
  });
}

// The reader returns its row to the scans of both tables.
void fuzz_page_directory(std::string_view input) {
  const RowKey key{Table::kDirectoryGroup, kKey, 1};
  SingleRowReader reader = make_reader(key, parse_message<proto::PageDirectoryGroup>(input));
  PageDirectory directory;
  directory.load_groups(reader).IgnoreError();
  directory.load_journal(reader).IgnoreError();
  directory.replay_journal();
}

// The first byte selects the parser.
void fuzz_target(std::string_view input) {
  static constexpr std::array kTargets{fuzz_superblock,    fuzz_batch,       fuzz_replica_row,
                                       fuzz_map_rows,      fuzz_history_row, fuzz_page_block,
                                       fuzz_page_directory};
  if (!input.empty())
    kTargets.at(static_cast<uint8_t>(input[0]) % kTargets.size())(input.substr(1));
}

}  // namespace
}  // namespace remora::store

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  remora::store::fuzz_target(std::string(data, data + size));
  return 0;
}
