#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "history/bit_stream.h"

namespace subspace {

// Codes each of a series of byte strings as edits to its predecessor; the first follows the empty
// string. Edits at the same offsets as the previous ones cost two bits plus the new bytes.
class BytePatchCoder {
 public:
  const std::string& get_value() const { return value_; }

  void encode(std::string_view value, BitWriter& bits, std::string& literals);

  enum class Result { kUnchanged, kChanged, kMalformed };
  Result decode(BitReader& bits, ByteReader& literals);

 private:
  struct Edit {
    friend bool operator==(const Edit&, const Edit&) = default;

    size_t copied_count;
    size_t erased_count;
    size_t inserted_count;
  };

  void compute_edits(std::string_view value);

  std::string value_;
  std::string next_value_;
  std::vector<Edit> edits_;
  std::vector<Edit> previous_edits_;
};

}  // namespace subspace
