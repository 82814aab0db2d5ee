#include "history/codec/byte_patch.h"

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

void write_edit(BitWriter& bits, size_t copied_count, size_t erased_count,
                std::string_view inserted_bytes) {
  bits.write_bits(1, 1);
  bits.write_count(copied_count);
  bits.write_count(inserted_bytes.size());
  bits.write_count(erased_count == inserted_bytes.size() ? 0 : erased_count + 1);
  bits.write_bytes(inserted_bytes);
}

// Both values have the same size.
void write_replacements(BitWriter& bits, std::string_view old_value, std::string_view new_value) {
  for (size_t offset = 0;;) {
    const size_t start =
        offset + count_common_prefix(old_value.substr(offset), new_value.substr(offset));
    if (start == new_value.size()) return;
    size_t end = start + 1;
    for (size_t index = end; index < new_value.size() && index <= end + kMaxRepeatedBytes;
         ++index) {
      if (new_value[index] != old_value[index]) end = index + 1;
    }
    write_edit(bits, start - offset, end - start, new_value.substr(start, end - start));
    offset = end;
  }
}

}  // namespace

void write_patch(BitWriter& bits, std::string_view old_value, std::string_view new_value) {
  if (new_value.size() != old_value.size()) {
    const size_t prefix = count_common_prefix(old_value, new_value);
    const size_t common =
        prefix + count_common_suffix(old_value.substr(prefix), new_value.substr(prefix));
    write_edit(bits, prefix, old_value.size() - common,
               new_value.substr(prefix, new_value.size() - common));
  } else if (new_value != old_value) {
    write_replacements(bits, old_value, new_value);
  }
  write_empty_patch(bits);
}

bool apply_patch(BitReader& bits, std::string& value) {
  bool has_edit = false;
  for (size_t offset = 0; bits.read_bits(1) != 0; has_edit = true) {
    offset += bits.read_count();
    const size_t inserted_count = bits.read_count();
    const size_t erasure_code = bits.read_count();
    const size_t erased_count = erasure_code == 0 ? inserted_count : erasure_code - 1;
    if (offset + erased_count > value.size()) bits.mark_failed();
    if (bits.has_failed()) break;
    value.replace(offset, erased_count, bits.read_bytes(inserted_count));
    offset += inserted_count;
  }
  return has_edit;
}

}  // namespace subspace
