#include "history/codec/payload_coder.h"

#include <cstring>

#include <zstd.h>

#include "history/codec/byte_patch.h"
#include "history/codec/residual_coding.h"
#include "model/zstd_contexts.h"

namespace subspace {
namespace {

constexpr size_t kWordBytes = sizeof(uint32_t);
// A frame's headers take about 20 bytes.
constexpr size_t kMinCompressedValueBytes = 48;
constexpr size_t kMaxCompressedValueBytes = size_t{1} << 16;

bool has_word(std::string_view value, size_t index) { return index < value.size() / kWordBytes; }

// Zero past the end of `value`.
uint32_t load_word(std::string_view value, size_t index) {
  if (!has_word(value, index)) return 0;
  return boost::endian::load_little_u32(
      reinterpret_cast<const unsigned char*>(&value[index * kWordBytes]));
}

void store_word(std::string& value, size_t index, uint32_t word) {
  if (!has_word(value, index)) return;
  boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(&value[index * kWordBytes]),
                                  word);
}

// The values have the same size. Each byte after the last whole word counts as a word.
size_t count_changed_words(std::string_view left, std::string_view right) {
  using Words = std::array<uint32_t, 4>;
  Words counts{};
  size_t offset = 0;
  for (; offset + sizeof(Words) <= left.size(); offset += sizeof(Words)) {
    Words left_words;
    Words right_words;
    std::memcpy(&left_words, &left[offset], sizeof(Words));
    std::memcpy(&right_words, &right[offset], sizeof(Words));
    for (size_t lane = 0; lane < counts.size(); ++lane)
      counts[lane] += left_words[lane] != right_words[lane] ? 1 : 0;
  }
  size_t count = counts[0] + counts[1] + counts[2] + counts[3];
  for (; offset + kWordBytes <= left.size(); offset += kWordBytes)
    count += load_word(left, offset / kWordBytes) != load_word(right, offset / kWordBytes) ? 1 : 0;
  for (; offset < left.size(); ++offset) count += left[offset] != right[offset] ? 1 : 0;
  return count;
}

// A residual is a flag that it is not zero, the index of its highest bit, and the lower bits.
constexpr int kBitIndexWidth = 5;

void write_residual(BitWriter& bits, uint32_t difference) {
  const uint64_t residual = encode_residual(static_cast<int32_t>(difference), 0);
  if (residual == 0) return code_flag(bits, false);
  const int highest_bit = static_cast<int>(std::bit_width(residual)) - 1;
  const uint64_t lower_bits = residual ^ uint64_t { 1 } << highest_bit;
  bits.write_bits((lower_bits << kBitIndexWidth | highest_bit) << 1 | 1,
                  1 + kBitIndexWidth + highest_bit);
}

uint32_t read_residual(BitReader& bits) {
  if (bits.read_bits(1) == 0) return 0;
  const auto highest_bit = static_cast<int>(bits.read_bits(kBitIndexWidth));
  return decode_residual(bits.read_bits(highest_bit) | uint64_t{1} << highest_bit, 0);
}

}  // namespace

void PayloadCoder::Word::observe_change(uint32_t change, Step step) {
  const auto gap = static_cast<int32_t>(step.sequence_gap);
  if (step.is_regular && gap > 0 && change != predict_change(step)) {
    rate = static_cast<int32_t>(change) / gap;
  }
}

void PayloadCoder::track_changed_words(std::string_view old_value, std::string_view new_value) {
  if (old_value.size() != new_value.size()) {
    word_count_ = 0;
    return;
  }
  for (size_t index = 0; has_word(new_value, index) && index <= UINT16_MAX; ++index) {
    if (load_word(old_value, index) == load_word(new_value, index) ||
        std::ranges::count(get_words(), index, &Word::index) > 0) {
      continue;
    }
    if (word_count_ == kMaxWordCount) {
      word_count_ = 0;  // the payload was replaced, so the next patch starts a new list
      return;
    }
    words_[word_count_++] = {static_cast<uint16_t>(index)};
  }
}

// Storing the tracked words and then comparing the values would stall the wide loads of memcmp().
bool PayloadCoder::encode_words(std::string_view value, Step step, BitWriter& bits) {
  std::array<uint32_t, kMaxWordCount> changes{};
  size_t changed_count = 0;
  for (size_t slot = 0; slot < word_count_; ++slot) {
    changes[slot] = load_word(value, words_[slot].index) - load_word(value_, words_[slot].index);
    changed_count += changes[slot] != 0 ? 1 : 0;
  }
  const bool has_other_changes =
      value.size() != value_.size() || count_changed_words(value_, value) != changed_count;
  code_flag(bits, has_other_changes);
  if (has_other_changes) return false;
  for (size_t slot = 0; slot < word_count_; ++slot) {
    Word& word = words_[slot];
    store_word(value_, word.index, load_word(value, word.index));
    write_residual(bits, changes[slot] - word.predict_change(step));
    word.observe_change(changes[slot], step);
  }
  return true;
}

void PayloadCoder::encode_initial_value(std::string_view value, BitWriter& bits) {
  if (value.size() < kMinCompressedValueBytes || value.size() > kMaxCompressedValueBytes) {
    return bits.write_count(0);
  }
  // Compression fails unless it saves more than the frame's size field costs.
  std::string frame(value.size() - kWordBytes, '\0');
  const size_t size = ZSTD_compressCCtx(get_compression_context(), frame.data(), frame.size(),
                                        value.data(), value.size(), /*compressionLevel=*/1);
  if (ZSTD_isError(size) != 0) return bits.write_count(0);
  bits.write_count(size);
  bits.write_bytes({frame.data(), size});
  value_ = value;
}

void PayloadCoder::decode_initial_value(BitReader& bits) {
  const size_t frame_size = bits.read_count();
  if (frame_size == 0) return;
  const std::string_view frame = bits.read_bytes(frame_size);
  const size_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  value_.resize(std::min(size, kMaxCompressedValueBytes));
  if (ZSTD_decompressDCtx(get_decompression_context(), value_.data(), value_.size(), frame.data(),
                          frame.size()) != value_.size()) {
    bits.mark_failed();
  }
}

void PayloadCoder::encode(std::string_view value, Step step, BitWriter& bits) {
  if (encode_words(value, step, bits)) return;
  write_patch(bits, value_, value);
  track_changed_words(value_, value);
  value_ = value;
}

void PayloadCoder::decode(Step step, BitReader& bits) {
  if (bits.read_bits(1) != 0) {
    const std::string old_value = value_;
    apply_patch(bits, value_);
    return track_changed_words(old_value, value_);
  }
  for (Word& word : get_words()) {
    const uint32_t change = word.predict_change(step) + read_residual(bits);
    store_word(value_, word.index, load_word(value_, word.index) + change);
    word.observe_change(change, step);
  }
}

}  // namespace subspace
