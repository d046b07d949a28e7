#include "base/chunk_bitmap.h"

#include <algorithm>
#include <bit>

#include "base/bytes.h"

namespace remora {
namespace {

constexpr uint64_t kWordBits = 64;
constexpr uint64_t kFullWord = ~uint64_t{0};

struct GroupHeader {
  uint32_t empty_word_count;
  uint32_t full_word_count;
  uint32_t literal_word_count;
};

// Returns the bits of word `index` that are in [begin, end), which overlaps that word.
uint64_t get_range_mask(uint64_t index, uint64_t begin, uint64_t end) {
  const uint64_t first_bit = index * kWordBits;
  const uint64_t low_mask = kFullWord << (std::max(begin, first_bit) - first_bit);
  return low_mask & kFullWord >> (kWordBits - std::min(end - first_bit, kWordBits));
}

void assign_bit(std::vector<uint64_t>& words, uint64_t bit, bool value) {
  const uint64_t mask = uint64_t{1} << bit % kWordBits;
  uint64_t& word = words[bit / kWordBits];
  word = value ? word | mask : word & ~mask;
}

// Returns the first bit at or above `from` that equals `value`, or a bit past the end of `words`.
uint64_t find_bit(const std::vector<uint64_t>& words, uint64_t from, bool value) {
  for (; from / kWordBits < words.size(); from += kWordBits - from % kWordBits) {
    const uint64_t word = words[from / kWordBits];
    const uint64_t matches = (value ? word : ~word) >> from % kWordBits;
    if (matches != 0) return from + static_cast<uint64_t>(std::countr_zero(matches));
  }
  return from;
}

ChunkIndex get_lowest_chunk(uint64_t index, uint64_t word) {
  return ChunkIndex(index * kWordBits + static_cast<uint64_t>(std::countr_zero(word)));
}

}  // namespace

void ChunkBitmap::add(ChunkIndex begin, ChunkIndex end) {
  if (begin >= end) return;
  for (uint64_t index = begin.value() / kWordBits; index * kWordBits < end.value(); ++index) {
    set_word(index, get_word(index) | get_range_mask(index, begin.value(), end.value()));
  }
}

void ChunkBitmap::add(const ChunkBitmap& other) {
  for (uint64_t index = find_bit(other.nonempty_words_, 0, true); index < other.words_.size();
       index = find_bit(other.nonempty_words_, index + 1, true)) {
    set_word(index, get_word(index) | other.words_[index]);
  }
}

void ChunkBitmap::remove(ChunkIndex begin, ChunkIndex end) {
  end = std::min(end, ChunkIndex(words_.size() * kWordBits));
  if (begin >= end) return;
  for (uint64_t index = begin.value() / kWordBits; index * kWordBits < end.value(); ++index) {
    set_word(index, words_[index] & ~get_range_mask(index, begin.value(), end.value()));
  }
}

void ChunkBitmap::remove(const ChunkBitmap& other) {
  for (uint64_t index = find_bit(other.nonempty_words_, 0, true); index < other.words_.size();
       index = find_bit(other.nonempty_words_, index + 1, true)) {
    set_word(index, get_word(index) & ~other.words_[index]);
  }
}

bool ChunkBitmap::contains(ChunkIndex chunk) const {
  return (get_word(chunk.value() / kWordBits) >> chunk.value() % kWordBits & 1) != 0;
}

std::optional<ChunkIndex> ChunkBitmap::find_first(ChunkIndex from) const {
  uint64_t index = from.value() / kWordBits;
  const uint64_t matches = get_word(index) & kFullWord << from.value() % kWordBits;
  if (matches != 0) return get_lowest_chunk(index, matches);
  index = find_bit(nonempty_words_, index + 1, true);
  if (index >= words_.size()) return std::nullopt;
  return get_lowest_chunk(index, words_[index]);
}

ChunkIndex ChunkBitmap::find_first_missing(ChunkIndex from) const {
  uint64_t index = from.value() / kWordBits;
  const uint64_t matches = ~get_word(index) & kFullWord << from.value() % kWordBits;
  if (matches != 0) return get_lowest_chunk(index, matches);
  index = find_bit(full_words_, index + 1, false);
  return get_lowest_chunk(index, ~get_word(index));
}

ChunkIndex ChunkBitmap::find_run_end(ChunkIndex from, ChunkIndex limit) const {
  return std::min(limit,
                  contains(from) ? find_first_missing(from) : find_first(from).value_or(limit));
}

bool ChunkBitmap::operator==(const ChunkBitmap& other) const {
  if (chunk_count_ != other.chunk_count_) return false;
  // With equal counts and an equal common prefix, the other words of the longer set are empty.
  const auto [left, right] = std::ranges::mismatch(words_, other.words_);
  return left == words_.end() || right == other.words_.end();
}

std::string ChunkBitmap::encode() const {
  std::string encoded;
  for (uint64_t index = 0;;) {
    const uint64_t full_index = find_bit(nonempty_words_, index, true);
    if (full_index >= words_.size()) return encoded;
    const uint64_t literal_index = find_bit(full_words_, full_index, false);
    uint64_t end_index = literal_index;
    while (get_word(end_index) != 0 && get_word(end_index) != kFullWord) ++end_index;
    const GroupHeader header{static_cast<uint32_t>(full_index - index),
                             static_cast<uint32_t>(literal_index - full_index),
                             static_cast<uint32_t>(end_index - literal_index)};
    append_bytes(view_struct(header), encoded);
    append_bytes(std::as_bytes(std::span(words_).subspan(literal_index, header.literal_word_count)),
                 encoded);
    index = end_index;
  }
}

absl::StatusOr<ChunkBitmap> ChunkBitmap::decode(std::string_view encoded, uint64_t chunk_count) {
  const auto make_range_error = [&] {
    return absl::InvalidArgumentError(
        fmt::format("chunk bitmap extends past chunk_count={}", chunk_count));
  };
  ChunkBitmap bitmap;
  uint64_t index = 0;
  for (Bytes bytes = view_text(encoded); !bytes.empty();) {
    const auto header = consume_struct<GroupHeader>(bytes);
    if (!header || bytes.size() / sizeof(uint64_t) < header->literal_word_count) {
      return absl::InvalidArgumentError("chunk bitmap is truncated");
    }
    index += header->empty_word_count;
    const uint64_t literal_index = index + header->full_word_count;
    const uint64_t end_index = literal_index + header->literal_word_count;
    if (end_index > divide_rounding_up(chunk_count, kWordBits)) return make_range_error();
    while (index < literal_index) bitmap.set_word(index++, kFullWord);
    while (index < end_index) bitmap.set_word(index++, consume_struct<uint64_t>(bytes).value_or(0));
  }
  if (bitmap.find_first(ChunkIndex(chunk_count))) return make_range_error();
  return bitmap;
}

void ChunkBitmap::set_word(uint64_t index, uint64_t word) {
  const uint64_t previous = get_word(index);
  if (word == previous) return;
  if (index >= words_.size()) {
    words_.resize(index + 1);
    nonempty_words_.resize(index / kWordBits + 1);
    full_words_.resize(index / kWordBits + 1);
  }
  words_[index] = word;
  assign_bit(nonempty_words_, index, word != 0);
  assign_bit(full_words_, index, word == kFullWord);
  chunk_count_ += static_cast<uint64_t>(std::popcount(word));
  chunk_count_ -= static_cast<uint64_t>(std::popcount(previous));
}

}  // namespace remora
