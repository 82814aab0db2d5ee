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

TEST(ByteReader, FailsOnTruncatedInput) {
  ByteReader reader("\x05text");
  EXPECT_EQ(reader.read_length_prefixed(), "");
  EXPECT_TRUE(reader.has_failed());
  EXPECT_EQ(reader.read_big_endian<uint32_t>(), 0U);
}

}  // namespace
}  // namespace subspace
