#include "fuzz_target.h"
#include "storage/log_format.h"

namespace subspace {
namespace {

constexpr uint64_t kSalt = 42;

}  // namespace

std::vector<std::string> make_seed_inputs() {
  std::string segment = encode_segment_header({SegmentNumber(1), kSalt});
  for (const size_t payload_size : {5, 600, 1}) {
    segment += encode_log_record(kSalt, segment.size(), std::string(payload_size, 'x'));
  }
  return {segment};
}

// Each record that is read is, but for its padding, exactly what the writer stores at that offset.
void check_input(std::string_view input) {
  decode_segment_header(input).IgnoreError();
  decode_log_records({.salt = kSalt, .format_version = 1}, input);
  const SegmentRecords records = decode_log_records({.salt = kSalt}, input);
  uint64_t offset = kDiskBlockBytes;
  for (const std::string_view payload : records.payloads) {
    const std::string record = encode_log_record(kSalt, offset, payload);
    SUBSPACE_CHECK(record.starts_with(std::string_view(input.begin() + offset, payload.end())));
    offset += record.size();
  }
  SUBSPACE_CHECK(records.end_offset == offset);
}

}  // namespace subspace
