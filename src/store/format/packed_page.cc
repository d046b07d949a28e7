#include "store/format/packed_page.h"

#include <algorithm>

namespace remora::store {
namespace {

struct Header {
  uint64_t entry_mask = 0;  // The offsets with an entry. In a zero page, the number of runs.
  uint64_t base_version = 0;
  uint64_t base_address : 48 = 0;  // One below the lowest, so that offset zero means "no data".
  uint64_t version_bits : 8 = 0;
  uint64_t address_bits : 7 = 0;
  uint64_t is_zero_page : 1 = 0;
};
static_assert(sizeof(Header) == 24);

// A wider field could span nine bytes, so it is widened to 64 bits, which are aligned.
constexpr uint64_t kMaxUnalignedBits = 57;
constexpr uint64_t kMaxAddressBits = 48;

// An array of integers of `width` bits, from byte `offset` of a page. Each access uses the eight
// bytes that end with the field. The header precedes every array, so those are inside the page.
struct BitArray {
  size_t offset = 0;
  uint64_t width = 0;

  size_t get_end_offset(size_t count) const { return offset + (((count * width) + 7) / 8); }
  uint64_t get_max_value() const { return width == 0 ? 0 : UINT64_MAX >> (64 - width); }

  uint64_t load_field(const std::byte* page, size_t index) const {
    if (width == 0) return 0;
    const auto [word_offset, shift] = locate_field(index);
    uint64_t word = 0;
    std::memcpy(&word, page + word_offset, sizeof(word));
    return (word >> shift) & get_max_value();
  }

  void store_field(std::byte* page, size_t index, uint64_t value) const {
    if (width == 0) return;
    const auto [word_offset, shift] = locate_field(index);
    uint64_t word = 0;
    std::memcpy(&word, page + word_offset, sizeof(word));
    word = (word & ~(get_max_value() << shift)) | (value << shift);
    std::memcpy(page + word_offset, &word, sizeof(word));
  }

  // Has the effect of store_field() for each run, whose overlapping loads would stall the
  // processor.
  template <class Function>
  void store_fields(std::byte* page, std::span<const RunList::Run> runs, Function get_value) const {
    std::byte* output = page + offset;
    uint64_t word = 0;
    uint64_t bit_count = 0;
    for (const RunList::Run& run : runs) {
      const uint64_t value = get_value(run);
      word |= value << bit_count;
      bit_count += width;
      if (bit_count < 64) continue;
      std::memcpy(std::exchange(output, output + sizeof(word)), &word, sizeof(word));
      bit_count -= 64;
      word = bit_count == 0 ? 0 : value >> (width - bit_count);
    }
    std::memcpy(output, &word, (bit_count + 7) / 8);
  }

  std::pair<size_t, size_t> locate_field(size_t index) const {
    const size_t word_offset = get_end_offset(index + 1) - sizeof(uint64_t);
    return {word_offset, (8 * offset) + (index * width) - (8 * word_offset)};
  }
};

Header make_header(std::span<const RunList::Run> runs, bool is_zero_page) {
  Header header{.is_zero_page = is_zero_page ? 1U : 0U};
  if (runs.empty()) return header;
  header.base_version = UINT64_MAX;
  uint64_t max_version = 0;
  uint64_t base_address = UINT64_MAX;
  uint64_t max_address = 0;
  for (const RunList::Run& run : runs) {
    header.entry_mask += is_zero_page ? 1 : 1ULL << run.begin;
    header.base_version = std::min(header.base_version, run.entry.version.value());
    max_version = std::max(max_version, run.entry.version.value());
    base_address = std::min(base_address, run.entry.address.value() - 1);  // Zero wraps around.
    max_address = std::max(max_address, run.entry.address.value());
  }
  const uint64_t version_bits = std::bit_width(max_version - header.base_version);
  header.version_bits = version_bits > kMaxUnalignedBits ? 64 : version_bits;
  if (max_address == 0) return header;
  header.base_address = base_address;
  header.address_bits = std::bit_width(max_address - base_address);
  return header;
}

}  // namespace

struct PackedPage::Layout {
  explicit Layout(const Header& header)
      : header(header),
        count(header.is_zero_page != 0 ? header.entry_mask : std::popcount(header.entry_mask)),
        versions{words.get_end_offset(count), header.version_bits},
        addresses{versions.get_end_offset(count), header.address_bits} {}
  explicit Layout(Bytes page) : Layout(consume_struct<Header>(page).value_or(Header())) {}

  size_t get_size_bytes() const { return addresses.get_end_offset(count); }
  uint64_t encode_version(const BlockEntry& entry) const {
    return entry.version.value() - header.base_version;
  }
  uint64_t encode_address(const BlockEntry& entry) const {
    return entry.has_data() ? entry.address.value() - header.base_address : 0;
  }

  [[gnu::always_inline]] BlockEntry load_entry(const std::byte* page, size_t index) const {
    const Sequence version(header.base_version + versions.load_field(page, index));
    const uint64_t address = addresses.load_field(page, index);
    if (address == 0) return {.version = version};
    return {version, Address(header.base_address + address),
            static_cast<uint32_t>(words.load_field(page, index))};
  }

  // Returns the begin and the end of a run of a zero page.
  std::pair<uint16_t, uint16_t> load_range(const std::byte* page, size_t index) const {
    const uint64_t word = words.load_field(page, index);
    return {word & UINT16_MAX, word >> 16U};
  }

  // Returns the index of the entry or run that has `offset`.
  std::optional<size_t> find_index(const std::byte* page, uint16_t offset) const {
    if (header.is_zero_page == 0) {
      if (((header.entry_mask >> offset) & 1U) == 0) return std::nullopt;
      return std::popcount(header.entry_mask & ((1ULL << offset) - 1));
    }
    for (size_t low = 0, high = count; low < high;) {
      const size_t middle = (low + high) / 2;
      const auto [begin, end] = load_range(page, middle);
      if (offset >= begin && offset < end) return middle;
      offset < begin ? high = middle : low = middle + 1;
    }
    return std::nullopt;
  }

  Header header;
  size_t count;
  BitArray words{sizeof(Header), 32};  // Checksums, or the ranges of a zero page.
  BitArray versions;
  BitArray addresses;
};

PackedPage::PackedPage(const RunList& page, bool is_zero_page) {
  using Run = RunList::Run;
  const std::span<const Run> runs = page.get_runs();
  const Layout layout(make_header(runs, is_zero_page));
  bytes_ = decltype(bytes_)(layout.get_size_bytes());
  std::byte* const data = bytes_.data();
  copy_bytes(view_struct(layout.header), data);
  layout.words.store_fields(data, runs, [&](const Run& run) {
    return is_zero_page ? run.begin | (uint32_t{run.end} << 16U) : run.entry.checksum;
  });
  layout.versions.store_fields(data, runs,
                               [&](const Run& run) { return layout.encode_version(run.entry); });
  layout.addresses.store_fields(data, runs,
                                [&](const Run& run) { return layout.encode_address(run.entry); });
}

std::optional<PackedPage> PackedPage::parse_bytes(Bytes bytes, bool is_zero_page,
                                                  const Geometry& geometry) {
  const Layout layout(bytes);
  const Header& header = layout.header;
  if ((header.is_zero_page != 0) != is_zero_page || layout.count > kBlocksPerChunk ||
      (header.version_bits > kMaxUnalignedBits && header.version_bits != 64) ||
      header.address_bits > (is_zero_page ? 0 : kMaxAddressBits) ||
      bytes.size() != layout.get_size_bytes()) {
    return std::nullopt;
  }
  uint16_t previous_end = 0;
  for (size_t index = 0; index < layout.count; ++index) {
    const BlockEntry entry = layout.load_entry(bytes.data(), index);
    if (entry.version == Sequence() || !has_valid_address(entry, geometry)) return std::nullopt;
    if (!is_zero_page) continue;
    const auto [begin, end] = layout.load_range(bytes.data(), index);
    if (begin < std::exchange(previous_end, end) || begin >= end || end > kBlocksPerChunk)
      return std::nullopt;
  }
  return PackedPage(bytes);
}

BlockEntry PackedPage::get_entry(uint16_t offset) const {
  const Layout layout(get_bytes());
  const std::optional<size_t> index = layout.find_index(bytes_.data(), offset);
  return index ? layout.load_entry(bytes_.data(), *index) : BlockEntry();
}

RunList PackedPage::unpack_runs() const {
  const Layout layout(get_bytes());
  const std::byte* const data = bytes_.data();
  RunList page;
  page.reserve(layout.count);
  uint64_t mask = layout.header.entry_mask;
  for (size_t index = 0; index < layout.count; ++index, mask &= mask - 1) {
    const int offset = std::countr_zero(mask);
    const auto [begin, end] = layout.header.is_zero_page != 0
                                  ? layout.load_range(data, index)
                                  : std::pair<uint16_t, uint16_t>(offset, offset + 1);
    page.append_run(begin, end, layout.load_entry(data, index));
  }
  return page;
}

void PackedPage::merge_runs(const RunList& newer) {
  const bool is_zero_page = Layout(get_bytes()).header.is_zero_page != 0;
  std::span<const RunList::Run> runs = newer.get_runs();
  while (!is_zero_page && !runs.empty() && try_merge_in_place(runs.front())) runs = runs.subspan(1);
  if (runs.empty()) return;
  RunList page = unpack_runs();
  page.reserve(page.get_runs().size() + runs.size());
  for (const auto& [entry, begin, end] : runs) {
    if (is_zero_page) {
      page.merge_run(begin, end, entry);
    } else if (entry.version >= page.get_entry(begin).version) {
      page.set_entry(begin, entry);
    }
  }
  *this = PackedPage(page, is_zero_page);
}

void PackedPage::move_block(uint16_t offset, Address from, Address to) {
  BlockEntry entry = get_entry(offset);
  if (std::exchange(entry.address, to) != from) return;
  RunList moved;
  moved.set_entry(offset, entry);
  merge_runs(moved);
}

bool PackedPage::try_merge_in_place(const RunList::Run& run) {
  const Layout layout(get_bytes());
  const BlockEntry& entry = run.entry;
  const std::optional<size_t> index = layout.find_index(bytes_.data(), run.begin);
  if (!index) return false;
  if (entry.version < layout.load_entry(bytes_.data(), *index).version) return true;
  if (layout.encode_version(entry) > layout.versions.get_max_value() ||
      (entry.has_data() && entry.address.value() <= layout.header.base_address) ||
      layout.encode_address(entry) > layout.addresses.get_max_value()) {
    return false;
  }
  layout.words.store_field(bytes_.data(), *index, entry.checksum);
  layout.versions.store_field(bytes_.data(), *index, layout.encode_version(entry));
  layout.addresses.store_field(bytes_.data(), *index, layout.encode_address(entry));
  return true;
}

}  // namespace remora::store
