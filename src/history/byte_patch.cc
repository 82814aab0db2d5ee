#include "history/byte_patch.h"

#include <algorithm>
#include <cstring>

namespace subspace {
namespace {

// A longer run of equal bytes costs more to repeat than a new edit does.
constexpr size_t kMaxRepeatedBytes = 2;

size_t count_common_prefix(std::string_view left, std::string_view right) {
  constexpr size_t kWordBytes = 8;
  const size_t size = std::min(left.size(), right.size());
  size_t count = 0;
  while (count + kWordBytes <= size && std::memcmp(&left[count], &right[count], kWordBytes) == 0) {
    count += kWordBytes;
  }
  while (count < size && left[count] == right[count]) ++count;
  return count;
}

size_t count_common_suffix(std::string_view left, std::string_view right) {
  return std::mismatch(left.rbegin(), left.rend(), right.rbegin(), right.rend()).first -
         left.rbegin();
}

}  // namespace

void BytePatchCoder::compute_edits(std::string_view value) {
  const std::string_view old_value = value_;
  edits_.swap(previous_edits_);
  edits_.clear();
  if (value.size() != old_value.size()) {
    const size_t prefix = count_common_prefix(old_value, value);
    const size_t common =
        prefix + count_common_suffix(old_value.substr(prefix), value.substr(prefix));
    edits_.push_back({prefix, old_value.size() - common, value.size() - common});
    return;
  }
  for (size_t offset = 0;;) {
    const size_t start =
        offset + count_common_prefix(old_value.substr(offset), value.substr(offset));
    if (start == value.size()) return;
    size_t end = start + 1;
    for (size_t index = end; index < value.size() && index <= end + kMaxRepeatedBytes; ++index) {
      if (value[index] != old_value[index]) end = index + 1;
    }
    edits_.push_back({start - offset, end - start, end - start});
    offset = end;
  }
}

void BytePatchCoder::encode(std::string_view value, BitWriter& bits, std::string& literals) {
  const bool has_changed = value != value_;
  bits.write_bits(has_changed, 1);
  if (!has_changed) return;

  compute_edits(value);
  const bool has_new_edits = edits_ != previous_edits_;
  bits.write_bits(has_new_edits, 1);
  if (has_new_edits) bits.write_count(edits_.size() - 1);
  size_t offset = 0;
  for (const Edit& edit : edits_) {
    if (has_new_edits) {
      bits.write_count(edit.copied_count);
      bits.write_count(edit.erased_count);
      bits.write_count(edit.inserted_count);
    }
    literals += value.substr(offset + edit.copied_count, edit.inserted_count);
    offset += edit.copied_count + edit.inserted_count;
  }
  value_ = value;
}

BytePatchCoder::Result BytePatchCoder::decode(BitReader& bits, ByteReader& literals) {
  if (bits.read_bits(1) == 0) return Result::kUnchanged;
  if (bits.read_bits(1) != 0) {
    edits_.clear();
    for (uint64_t count = bits.read_count() + 1; count > 0 && !bits.has_failed(); --count) {
      edits_.push_back({bits.read_count(), bits.read_count(), bits.read_count()});
    }
  }
  ByteReader old_value(value_);
  next_value_.clear();
  for (const Edit& edit : edits_) {
    next_value_ += old_value.read_bytes(edit.copied_count);
    old_value.read_bytes(edit.erased_count);
    next_value_ += literals.read_bytes(edit.inserted_count);
  }
  next_value_ += old_value.get_remainder();
  value_.swap(next_value_);
  return old_value.has_failed() || literals.has_failed() ? Result::kMalformed : Result::kChanged;
}

}  // namespace subspace
