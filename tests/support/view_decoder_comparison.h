#pragma once

#include <string>
#include <string_view>

#include "bench/view_decoder.h"
#include "client/difference_decoder.h"

namespace subspace::bench {

// Decodes one connection's frames with both the bots' ViewDecoder and the SDK's DifferenceDecoder.
class ViewDecoderComparison {
 public:
  explicit ViewDecoderComparison(DecodingWorkspace& workspace)
      : workspace_(workspace), decoder_(workspace) {}

  // Aborts if the ViewDecoder accepts the frame and the two disagree. Returns whether it accepts.
  bool compare_frame(std::string_view bytes) {
    StackMessage<v1::ServerFrame> storage;
    const StatusOr<v1::ServerFrame*> frame = decoder_.decode_frame(bytes, storage);
    if (!frame.ok()) return false;
    StackMessage<v1::ServerFrame> expected_storage;
    DecodingBuffer buffer;
    v1::ServerFrame* expected = expected_storage.parse_bytes(bytes);
    SUBSPACE_CHECK(expected != nullptr);
    if (expected->has_welcome()) expected_decoder_ = {};
    if (expected->has_view())
      SUBSPACE_CHECK(expected_decoder_.decode_update(*expected->mutable_view(), buffer).ok());
    SUBSPACE_CHECK(std::ssize(workspace_.versions) == expected->view().versions_size());
    size_t index = 0;
    for (const v1::VesselVersion& version : expected->view().versions()) {
      SUBSPACE_CHECK(workspace_.digests[index]->value == make_digest(version));
      compare_version(*workspace_.versions[index++], version);
    }
    v1::ServerFrame remainder = *expected;
    if (remainder.has_view()) remainder.mutable_view()->clear_versions();
    SUBSPACE_CHECK((*frame)->SerializeAsString() == remainder.SerializeAsString());
    return true;
  }

 private:
  static checker::VersionDigest make_digest(const v1::VesselVersion& version) {
    return checker::make_digest(version, checker::Form::kOriginal);
  }

  static void compare_version(const DecodedVersion& version, const v1::VesselVersion& expected) {
    VersionFields fields = version.get_fields();
    fields.payload = version.get_payload();
    SUBSPACE_CHECK(fields == get_version_fields(expected));
    SUBSPACE_CHECK(version.is_update == (expected.write_kind() == v1::WRITE_KIND_UPDATE));
    SUBSPACE_CHECK(version.has_attributes == expected.has_attributes());
    if (!version.has_attributes) return;
    SUBSPACE_CHECK(version.attributes == expected.attributes().SerializeAsString());
    SUBSPACE_CHECK(version.definition_key ==
                   make_definition_key(expected.attributes().definition_hash()));
  }

  DecodingWorkspace& workspace_;
  ViewDecoder decoder_;
  DifferenceDecoder expected_decoder_;
};

}  // namespace subspace::bench
