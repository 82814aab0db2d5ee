#include <algorithm>

#include "fuzz_target.h"
#include "storage/log_format.h"

namespace subspace {
namespace {

constexpr uint64_t kSalt = 42;

std::vector<std::string> make_payloads() { return {"first", std::string(600, 'x'), "third"}; }

}  // namespace

std::vector<std::string> make_seed_inputs() {
  std::string segment = encode_segment_header({SegmentNumber(1), kSalt});
  for (const std::string& payload : make_payloads()) {
    segment += encode_log_record(kSalt, segment.size(), payload);
  }
  return {segment};
}

// However the segment is damaged, what is read is a prefix of what was written.
void check_input(std::string_view input) {
  const StatusOr<SegmentHeader> header = decode_segment_header(input);
  SUBSPACE_CHECK(!header.ok() || header->salt == kSalt);
  const std::vector<std::string_view> payloads = decode_log_records(kSalt, input).payloads;
  SUBSPACE_CHECK(std::ranges::mismatch(payloads, make_payloads()).in1 == payloads.end());
}

}  // namespace subspace
