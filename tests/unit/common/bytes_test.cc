#include "common/bytes.h"

#include <limits>

#include <gtest/gtest.h>

namespace subspace {
namespace {

TEST(ByteReader, DecodesExtremeValues) {
  std::string bytes;
  append_varint(bytes, std::numeric_limits<uint64_t>::max());
  append_signed_varint(bytes, std::numeric_limits<int64_t>::min());
  append_big_endian(bytes, uint16_t{0x0102});
  append_length_prefixed(bytes, "text");

  ByteReader reader(bytes);
  EXPECT_EQ(reader.read_varint(), std::numeric_limits<uint64_t>::max());
  EXPECT_EQ(reader.read_signed_varint(), std::numeric_limits<int64_t>::min());
  EXPECT_EQ(reader.read_bytes(2), "\x01\x02");
  EXPECT_EQ(reader.read_length_prefixed(), "text");
  EXPECT_TRUE(reader.is_empty());
  EXPECT_FALSE(reader.has_failed());
}

TEST(ByteReader, VarintsOfEveryWidthMatchTheBytewiseEncoding) {
  for (int shift = 0; shift < 64; ++shift) {
    for (const uint64_t pattern : {uint64_t{1} << 63, ~uint64_t{0}, uint64_t{0x9e3779b97f4a7c15}}) {
      const uint64_t value = pattern >> shift;
      std::string expected;
      for (uint64_t rest = value; rest > 0; rest >>= 7) {
        expected.push_back(static_cast<char>(rest >= 0x80 ? rest | 0x80 : rest));
      }
      std::string bytes;
      append_varint(bytes, value);
      EXPECT_EQ(bytes, expected);
      EXPECT_EQ(ByteReader(bytes).read_varint(), value);

      bytes += "following bytes";
      ByteReader reader(bytes);
      EXPECT_EQ(reader.read_varint(), value);
      EXPECT_EQ(reader.get_remainder(), "following bytes");

      expected.pop_back();
      ByteReader truncated(expected);
      EXPECT_EQ(truncated.read_varint(), 0U);
      EXPECT_TRUE(truncated.has_failed());
    }
  }
}

TEST(ByteReader, FailsOnTruncatedInput) {
  ByteReader reader("\x05text");
  EXPECT_EQ(reader.read_length_prefixed(), "");
  EXPECT_TRUE(reader.has_failed());
  EXPECT_EQ(reader.read_big_endian<uint32_t>(), 0U);
}

}  // namespace
}  // namespace subspace
