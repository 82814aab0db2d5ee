#pragma once

#include <array>
#include <span>
#include <string>
#include <string_view>

#include "history/codec/bit_stream.h"

namespace subspace {

// Codes each of a series of payloads against its predecessor; the first follows the empty string.
// Games keep numbers at fixed offsets, such as timers and fuel. So the coder tracks a few 32-bit
// little-endian words and extrapolates each linearly. Any other change is a byte patch.
class PayloadCoder {
 public:
  // How a version follows its predecessor.
  struct Step {
    uint32_t sequence_gap;
    // Whether the change is typical enough to predict the next one.
    bool is_regular;
  };

  const std::string& get_value() const { return value_; }
  std::string& get_mutable_value() { return value_; }

  // The value against which the first one is coded: `value` if zstd shrinks it, otherwise empty.
  void encode_initial_value(std::string_view value, BitWriter& bits);
  void decode_initial_value(BitReader& bits);

  void encode(std::string_view value, Step step, BitWriter& bits);
  void decode(Step step, BitReader& bits);

  // Passes each integer of the state, which is all but the value, to `visit` by reference.
  void visit_state(auto&& visit) {
    visit(word_count_);
    word_count_ = std::min(word_count_, kMaxWordCount);
    for (Word& word : get_words()) {
      visit(word.index);
      visit(word.rate);
    }
  }

 private:
  static constexpr size_t kMaxWordCount = 8;

  struct Word {
    uint32_t predict_change(Step step) const {
      return static_cast<uint32_t>(rate) * step.sequence_gap;
    }
    void observe_change(uint32_t change, Step step);

    uint16_t index = 0;
    // The change per version.
    int32_t rate = 0;
  };

  std::span<Word> get_words() { return std::span(words_).first(word_count_); }
  // Writes a flag, and the tracked words if nothing else differs. Returns false if a patch must
  // follow.
  bool encode_words(std::string_view value, Step step, BitWriter& bits);
  void track_changed_words(std::string_view old_value, std::string_view new_value);

  std::string value_;
  std::array<Word, kMaxWordCount> words_;
  size_t word_count_ = 0;
};

}  // namespace subspace
